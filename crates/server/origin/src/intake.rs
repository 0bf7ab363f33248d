//! Bounds the memory that trees take while they arrive or are read back, so that a key whose
//! uploads stall holds up only the keys that may sign the same names.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{GrantedKey, Label, Name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{
    INTAKE_BYTES_MAX, INTAKE_BYTES_MIN, INTAKE_BYTES_OF_FOLDERS_MAX, INTAKE_BYTES_PER_PUBLISHER_MAX,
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
#[derive(Default)]
pub struct Intake(Mutex<HashMap<Sharers, Arc<Semaphore>>>);

/// Room for one tree, until it is dropped.
pub type Room = Vec<OwnedSemaphorePermit>;

impl Intake {
    /// Waits for room, first come first served.
    pub async fn admit(&self, key: &GrantedKey, bytes: usize) -> Room {
        let (publisher, bytes) = (key.publisher().clone(), bytes.max(INTAKE_BYTES_MIN) as u32);
        let own = match key.folder() {
            None => vec![(Sharers::Publisher(publisher), INTAKE_BYTES_PER_PUBLISHER_MAX)],
            Some(folder) => vec![
                (Sharers::Folder(folder.clone()), INTAKE_BYTES_PER_PUBLISHER_MAX),
                (Sharers::Folders(publisher), INTAKE_BYTES_OF_FOLDERS_MAX),
            ],
        };
        let mut room = Room::new();
        for (sharers, limit) in own.into_iter().chain([(Sharers::Everyone, INTAKE_BYTES_MAX)]) {
            let new = || Arc::new(Semaphore::new(limit));
            let allowance = self.0.lock().entry(sharers).or_insert_with(new).clone();
            room.push(allowance.acquire_many_owned(bytes).await.expect("none is ever closed"));
        }
        room
    }
}
