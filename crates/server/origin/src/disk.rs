//! What is known of the disk, for those who must not wait for it.
//!
//! Even a read of the index can wait for a sync, since redb syncs under its lock when its file grows.

use std::convert::Infallible;
use std::io;

use ridgeline_upload::limits::TREE_BYTES_MAX;
use tokio::time::sleep;

use crate::Replica;
use crate::limits::{INDEX_PAUSE, PURGE_ROOM_BYTES_MAX};

/// What the last look found.
#[derive(Default)]
pub struct Disk {
    pub index_failure: Option<String>,
    pub is_full: bool,
}

pub async fn run(replica: &Replica) -> Infallible {
    loop {
        sleep(INDEX_PAUSE).await;
        let look = |replica: &Replica| {
            replica.look_at_disk();
            if !replica.disk.lock().is_full {
                replica.purge_room.lock().top_up();
            }
        };
        replica.blocking(look).await;
    }
}

impl Replica {
    /// Erasing takes room itself, for the catalogue's entries and the index's commits. Blocks.
    pub fn make_room_to_erase(&self) -> io::Result<()> {
        if self.store.free_bytes()? < PURGE_ROOM_BYTES_MAX {
            self.purge_room.lock().release(u64::MAX)?;
        }
        Ok(())
    }

    /// Blocks. A read that fails also has the index opened again.
    pub fn look_at_disk(&self) {
        self.metrics.origin_free_bytes.set(self.store.free_bytes().unwrap_or(0) as i64);
        let is_full = self.store.check_room(TREE_BYTES_MAX as u64).is_err();
        let index_failure = self.store.read(|index| index.cursor()).err().map(|it| it.to_string());
        *self.disk.lock() = Disk { index_failure, is_full };
    }
}
