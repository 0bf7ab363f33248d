//! Filling a claim from the disk. A worker reads only what the kernel has at hand. Other threads
//! wait for the rest, and if they wait long the parents are asked instead.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use ridgeline_proof::Time;
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout};

use crate::limits::{DISK_PASSED_OVER, DISK_PATIENCE, READERS_PER_WORKER, disk_queue_patience};
use crate::{Claim, RunRoots, Store, Worker, read_stored};

pub(crate) struct DiskReads {
    /// Reads wait here and not in the threads' own queue, where a hung disk would keep their memory.
    threads: Semaphore,
    /// Reads that were given up. The disk cache is passed over until all have ended.
    hung: Cell<usize>,
}

impl Default for DiskReads {
    fn default() -> Self {
        Self { threads: Semaphore::new(READERS_PER_WORKER), hung: Cell::new(0) }
    }
}

impl Worker {
    /// Reads what is stored of `claim`, and goes on with the rest.
    pub(crate) fn read_stored(self: &Rc<Self>, now: Time, mut claim: Claim, roots: RunRoots) {
        let Some(store) = self.relay.store.as_ref().filter(|_| self.disk_reads.hung.get() == 0)
        else {
            return self.go_on(now, claim, roots);
        };
        if read_stored(&**store, &mut claim, &roots, (now, false), &self.relay.metrics) {
            self.go_on(now, claim, roots);
        } else {
            spawn_local(self.clone().wait_for_disk(store.clone(), claim, roots));
        }
    }

    async fn wait_for_disk(
        self: Rc<Self>,
        store: Arc<dyn Store>,
        mut claim: Claim,
        roots: RunRoots,
    ) {
        let (DiskReads { threads, hung }, metrics) = (&self.disk_reads, &self.relay.metrics);
        // An origin has nowhere else to turn.
        let is_cache = self.relay.disk.is_some();
        let _thread = if is_cache {
            let patience = disk_queue_patience(claim.bytes_left());
            let Ok(thread) = timeout(patience, threads.acquire()).await else {
                metrics.count_drop("disk_busy");
                return self.go_on(Time::now(), claim, roots);
            };
            thread
        } else {
            threads.acquire().await
        };
        if !claim.is_wanted() {
            return;
        }
        let (run, relay) = (claim.run().clone(), self.relay.clone());
        let mut reading = spawn_blocking(move || {
            read_stored(&*store, &mut claim, &roots, (Time::now(), true), &relay.metrics);
            (claim, roots)
        });
        let mut read_so_far = metrics.disk_segments.get();
        let read = loop {
            if let Ok(read) = timeout(DISK_PATIENCE, &mut reading).await {
                break read;
            }
            // A disk that delivers to others has a queue. One that does not may never answer.
            let before = std::mem::replace(&mut read_so_far, metrics.disk_segments.get());
            if read_so_far == before && is_cache {
                metrics.count_drop("disk_stalled");
                hung.update(|hung| hung + 1);
                self.relay.cache.discard(&run);
                drop(run);
                let waited = self.relay.disk.as_ref().map(|disk| disk.begin_work());
                drop((reading.await, waited));
                sleep(DISK_PASSED_OVER).await;
                return hung.update(|hung| hung - 1);
            }
        };
        read.into_iter().for_each(|(claim, roots)| self.go_on(Time::now(), claim, roots));
    }
}
