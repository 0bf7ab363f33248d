//! Bounds the memory that trees take while they arrive or are read back, so that a key whose
//! uploads stall holds up only the keys that may sign the same names.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{GrantedKey, Label, Name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{
    INTAKE_BYTES_MAX, INTAKE_BYTES_MIN, INTAKE_BYTES_PER_PUBLISHER_MAX,
    INTAKE_BYTES_PER_PUBLISHER_MIN, INTAKE_SHARE,
};

/// Those who share an allowance.
#[derive(PartialEq, Eq, Hash)]
enum Sharers {
    /// A publisher's keys that are limited to no folder.
    Publisher(Label),
    /// The keys for one folder.
    Folder(Name),
    /// The keys for all of a publisher's folders.
    Folders(Label),
    Everyone,
}

/// Only valid keys get this far, so the operator bounds the allowances.
pub struct Intake {
    bytes: usize,
    bytes_per_publisher: usize,
    allowances: Mutex<HashMap<Sharers, Arc<Semaphore>>>,
}

/// Room for one tree, until it is dropped.
pub type Room = Vec<OwnedSemaphorePermit>;

impl Intake {
    /// For a host with this much memory, if that is known. One publisher and its folders never fill it.
    pub fn new(memory_bytes: Option<u64>) -> Self {
        let share = memory_bytes.unwrap_or(u64::MAX) / INTAKE_SHARE;
        let bytes =
            (share.min(INTAKE_BYTES_MAX as u64) as usize).max(4 * INTAKE_BYTES_PER_PUBLISHER_MIN);
        let bytes_per_publisher = (bytes / 4).min(INTAKE_BYTES_PER_PUBLISHER_MAX);
        Self { bytes, bytes_per_publisher, allowances: Mutex::default() }
    }

    /// Waits for room, first come first served.
    pub async fn admit(&self, key: &GrantedKey, bytes: usize) -> Room {
        let (publisher, bytes) = (key.publisher().clone(), bytes.max(INTAKE_BYTES_MIN) as u32);
        let own = match key.folder() {
            None => vec![(Sharers::Publisher(publisher), self.bytes_per_publisher)],
            Some(folder) => vec![
                (Sharers::Folder(folder.clone()), self.bytes_per_publisher),
                (Sharers::Folders(publisher), 2 * self.bytes_per_publisher),
            ],
        };
        let mut room = Room::new();
        for (sharers, limit) in own.into_iter().chain([(Sharers::Everyone, self.bytes)]) {
            let new = || Arc::new(Semaphore::new(limit));
            let allowance = self.allowances.lock().entry(sharers).or_insert_with(new).clone();
            room.push(allowance.acquire_many_owned(bytes).await.expect("none is ever closed"));
        }
        room
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use ridgeline_proof::testing::TestKey;

    use super::*;

    #[test]
    fn uploads_take_a_quarter_of_a_small_host_and_the_largest_tree_always_fits() {
        let taken_mib = |host_mib: u64| {
            let intake = Intake::new(Some(host_mib << 20));
            let keys = (0..40).map(|number| TestKey::new(&format!("studio-{number}"), 0).granted);
            let admit = |key| intake.admit(&key, INTAKE_BYTES_PER_PUBLISHER_MIN).now_or_never();
            let rooms = Vec::from_iter(keys.filter_map(admit));
            (rooms.len() * INTAKE_BYTES_PER_PUBLISHER_MIN) >> 20
        };
        assert_eq!([1, 512, 1024, 65_536].map(taken_mib), [128, 128, 256, 512]);
    }
}
