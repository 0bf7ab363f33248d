//! What all the links of one key share on a listener: a number of places, and a few turns.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::LinkError;
use crate::limits::{
    LINKS_PER_KEY_MAX, SHORT_FRAME_BYTES_MAX, STREAMING_BYTES_MAX, STREAMING_LINKS_PER_KEY_MAX,
    STREAMING_PAUSE_MAX, TRANSFER_BYTES_PER_SECOND_MIN, TURN_BYTES, TURNS_PER_KEY,
};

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
    intake: Mutex<Intake>,
}

/// What a link has brought.
#[derive(Debug, Default)]
struct Intake {
    /// The length of its messages, which its session may still remember.
    told: usize,
    streams_until: Option<Instant>,
}

impl Place {
    fn is_streaming(&self, now: Instant) -> bool {
        let intake = self.intake.lock();
        intake.told <= STREAMING_BYTES_MAX && intake.streams_until.is_some_and(|until| now < until)
    }
}

impl Slots {
    /// Makes room if need be, so that a thief's links cannot keep the key's owner out.
    pub(crate) fn take(&self, key: PublicKey, from: IpAddr) -> Option<Slot> {
        let mut shares = self.0.lock();
        let turns = || Arc::new(Semaphore::new(TURNS_PER_KEY as usize));
        let share = shares.entry(key).or_insert_with(|| Share { links: vec![], turns: turns() });
        if share.links.len() >= LINKS_PER_KEY_MAX && !share.make_room(Instant::now()) {
            return None;
        }
        let place =
            Arc::new(Place { from, displaced: CancellationToken::new(), intake: Mutex::default() });
        share.links.push(place.clone());
        Some(Slot { slots: self.clone(), key, place, turns: share.turns.clone() })
    }
}

impl Share {
    /// The oldest streaming links keep their places, since they are nearest their end. Of the others, it
    /// displaces the oldest of the address that has most. Says whether there is room.
    fn make_room(&self, now: Instant) -> bool {
        let mut displaced = 0;
        let mut streaming = 0;
        let mut others = Vec::new();
        let mut counts = HashMap::<_, usize>::new();
        for place in &self.links {
            if place.displaced.is_cancelled() {
                displaced += 1;
            } else if streaming < STREAMING_LINKS_PER_KEY_MAX && place.is_streaming(now) {
                streaming += 1;
            } else {
                others.push(place);
                *counts.entry(place.from).or_default() += 1;
            }
        }
        // Displaced links that are still busy must not pile up.
        if displaced >= LINKS_PER_KEY_MAX {
            return false;
        }
        // There are several too many if some have stopped streaming.
        let excess = (others.len() + 1).saturating_sub(LINKS_PER_KEY_MAX);
        others.sort_by_key(|place| Reverse(counts[&place.from]));
        for place in &others[..excess] {
            place.displaced.cancel();
        }
        true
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

    /// Notes a message that the link has brought.
    pub(crate) fn note_message(&self, length: usize) {
        self.place.intake.lock().told += length;
    }

    /// Notes that a frame of plain bytes has begun to arrive.
    pub(crate) fn note_arriving(&self, length: usize) {
        self.stream(length, Duration::MAX);
    }

    /// Notes that it is whole.
    pub(crate) fn note_arrived(&self, length: usize) {
        self.stream(length, STREAMING_PAUSE_MAX);
    }

    /// A frame earns the time that it takes at the lowest rate.
    fn stream(&self, length: usize, time_max: Duration) {
        let earned = Duration::from_secs(length as u64) / TRANSFER_BYTES_PER_SECOND_MIN;
        self.place.intake.lock().streams_until =
            (length <= STREAMING_BYTES_MAX).then(|| Instant::now() + earned.min(time_max));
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

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::secret;

    use super::*;

    fn open(slots: &Slots, host: usize) -> Slot {
        slots
            .take(secret("key").public(), std::net::Ipv4Addr::from_bits(host as u32).into())
            .unwrap()
    }

    fn streaming(slots: &Slots, host: usize) -> Slot {
        let slot = open(slots, host);
        slot.note_arriving(STREAMING_BYTES_MAX);
        slot
    }

    fn is_open(slot: &Slot) -> bool {
        !slot.place.displaced.is_cancelled()
    }

    /// Opens idle links, and drops each that is displaced.
    fn crowd_in(slots: &Slots, count: usize) -> Vec<Slot> {
        let mut links = Vec::new();
        for host in 0..count {
            links.push(open(slots, 100_000 + host));
            links.retain(is_open);
        }
        links
    }

    #[tokio::test(start_paused = true)]
    async fn no_newcomer_ends_an_upload_whose_bytes_arrive() {
        let slots = Slots::default();
        let uploads = Vec::from_iter((0..2000).map(|_| streaming(&slots, 1)));
        assert_eq!(crowd_in(&slots, 2 * LINKS_PER_KEY_MAX).len(), LINKS_PER_KEY_MAX);
        assert!(uploads.iter().all(is_open));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_light_link_that_keeps_its_rate_streams() {
        let slots = Slots::default();
        let [steady, stalled, done, trickling, long, talkative] =
            [(); 6].map(|()| streaming(&slots, 1));
        done.note_arrived(STREAMING_BYTES_MAX);
        tokio::time::advance(STREAMING_PAUSE_MAX).await;
        assert!(stalled.place.is_streaming(Instant::now()));
        assert!(!done.place.is_streaming(Instant::now()));
        tokio::time::advance(Duration::from_secs(30)).await;
        steady.note_arriving(STREAMING_BYTES_MAX);
        trickling.note_arrived(100);
        long.note_arriving(STREAMING_BYTES_MAX + 1);
        talkative.note_message(STREAMING_BYTES_MAX + 1);
        talkative.note_arriving(STREAMING_BYTES_MAX);
        tokio::time::advance(Duration::from_secs(1)).await;

        let _crowd = crowd_in(&slots, LINKS_PER_KEY_MAX);
        assert!(is_open(&steady));
        assert_eq!([&stalled, &done, &trickling, &long, &talkative].map(is_open), [false; 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_outlasts_many_later_ones_in_a_table_that_is_full_of_streams() {
        let slots = Slots::default();
        let places = STREAMING_LINKS_PER_KEY_MAX + LINKS_PER_KEY_MAX;
        let mut thiefs = Vec::from_iter((0..places).map(|host| streaming(&slots, host)));
        let owners = open(&slots, 999_999);
        for host in places..places + LINKS_PER_KEY_MAX - 1 {
            thiefs.retain(is_open);
            thiefs.push(streaming(&slots, host));
        }
        thiefs.retain(is_open);
        assert!(is_open(&owners));
        assert_eq!(thiefs.len(), places - 1);
    }
}
