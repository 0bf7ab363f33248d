//! What all the links of one key share on a listener: a number of places, and a few turns.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::LinkError;
use crate::limits::{LINKS_PER_KEY_MAX, SHORT_FRAME_BYTES_MAX, TURN_BYTES, TURNS_PER_KEY};

/// The open links of one listener, for each key that the operator has signed. A share outlasts its
/// links, since work that holds its turns may.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slots(Arc<Mutex<HashMap<PublicKey, Share>>>);

#[derive(Debug)]
struct Share {
    /// Oldest first. One that has been displaced stays until it is dropped.
    links: Vec<Arc<Place>>,
    turns: Arc<Semaphore>,
}

#[derive(Debug)]
struct Place {
    from: IpAddr,
    displaced: CancellationToken,
}

impl Slots {
    /// Makes room if need be, so that a thief's idle links cannot keep the key's owner out.
    pub(crate) fn take(&self, key: PublicKey, from: IpAddr) -> Option<Slot> {
        let mut shares = self.0.lock();
        let turns = || Arc::new(Semaphore::new(TURNS_PER_KEY as usize));
        let share = shares.entry(key).or_insert_with(|| Share { links: vec![], turns: turns() });
        // Displaced links that are still busy must not pile up.
        if share.links.len() >= 2 * LINKS_PER_KEY_MAX {
            return None;
        }
        if share.links.len() >= LINKS_PER_KEY_MAX {
            share.make_room();
        }
        let place = Arc::new(Place { from, displaced: CancellationToken::new() });
        share.links.push(place.clone());
        Some(Slot { slots: self.clone(), key, place, turns: share.turns.clone() })
    }
}

impl Share {
    /// Displaces the oldest link of the address that has most.
    fn make_room(&self) {
        let open = Vec::from_iter(self.links.iter().filter(|it| !it.displaced.is_cancelled()));
        let mut counts = HashMap::<_, usize>::new();
        open.iter().for_each(|place| *counts.entry(place.from).or_default() += 1);
        if open.len() >= LINKS_PER_KEY_MAX
            && let Some(oldest) = open.iter().rev().max_by_key(|place| counts[&place.from])
        {
            oldest.displaced.cancel();
        }
    }
}

/// Counts one open link against its key.
#[derive(Debug)]
pub(crate) struct Slot {
    slots: Slots,
    key: PublicKey,
    place: Arc<Place>,
    turns: Arc<Semaphore>,
}

impl Slot {
    /// A slot for the same link, under another key.
    pub(crate) fn for_key(&self, key: PublicKey) -> Option<Self> {
        self.slots.take(key, self.place.from)
    }

    pub(crate) fn allowance(&self) -> Allowance {
        Allowance { turns: Some(self.turns.clone()), displaced: self.place.displaced.clone() }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if let Some(share) = self.slots.0.lock().get_mut(&self.key) {
            share.links.retain(|place| !Arc::ptr_eq(place, &self.place));
        }
    }
}

/// A link's claim on what its key may use. A link that no listener accepted has no bounds.
#[derive(Clone, Debug, Default)]
pub struct Allowance {
    turns: Option<Arc<Semaphore>>,
    displaced: CancellationToken,
}

impl Allowance {
    /// Waits for so many of the key's [`TURNS_PER_KEY`], or for all if that is more.
    pub async fn take_turns(&self, count: u32) -> Result<Turns, LinkError> {
        let Some(turns) = self.turns.clone() else { return Ok(Turns { _permit: None }) };
        let permit = self.wait(turns.acquire_many_owned(count.min(TURNS_PER_KEY))).await?;
        Ok(Turns { _permit: permit.ok() })
    }

    /// Waits for `step`, unless a newer link of the key displaces this one first.
    pub async fn wait<T>(&self, step: impl Future<Output = T>) -> Result<T, LinkError> {
        self.displaced.run_until_cancelled(step).await.ok_or(LinkError::Closed)
    }
}

/// Some of a key's [`TURNS_PER_KEY`], until this is dropped.
#[derive(Debug)]
pub struct Turns {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Turns {
    /// How many a frame of this length takes. A short one takes none, and so never waits.
    pub fn for_frame(length: usize) -> u32 {
        if length > SHORT_FRAME_BYTES_MAX { length.div_ceil(TURN_BYTES) as u32 } else { 0 }
    }
}
