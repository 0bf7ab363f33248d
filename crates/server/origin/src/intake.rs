//! Bounds the memory that trees take while they arrive or are read back, in total and for each publisher.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::Label;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{INTAKE_BYTES_MAX, INTAKE_BYTES_MIN, INTAKE_BYTES_PER_PUBLISHER_MAX};

pub struct Intake {
    total: Arc<Semaphore>,
    /// Only publishers with an account get this far.
    publishers: Mutex<HashMap<Label, Arc<Semaphore>>>,
}

/// Room for one tree, until it is dropped.
pub type Room = [OwnedSemaphorePermit; 2];

impl Default for Intake {
    fn default() -> Self {
        Self { total: Arc::new(Semaphore::new(INTAKE_BYTES_MAX)), publishers: Mutex::default() }
    }
}

impl Intake {
    /// Waits for room, first come first served.
    pub async fn admit(&self, publisher: Label, bytes: usize) -> Room {
        let bytes = bytes.max(INTAKE_BYTES_MIN) as u32;
        let new = || Arc::new(Semaphore::new(INTAKE_BYTES_PER_PUBLISHER_MAX));
        let own = self.publishers.lock().entry(publisher).or_insert_with(new).clone();
        let take = async |from: Arc<Semaphore>| {
            from.acquire_many_owned(bytes).await.expect("the semaphores are never closed")
        };
        [take(own).await, take(self.total.clone()).await]
    }
}
