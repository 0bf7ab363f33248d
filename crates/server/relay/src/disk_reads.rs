//! Filling a claim from the disk. A worker reads only what the kernel has at hand. Other threads
//! wait for the rest, and if they wait long the parents are asked instead.

use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use tokio::task::{JoinHandle, spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout};

use crate::limits::{DISK_PASSED_OVER, DISK_PATIENCE, disk_queue_patience};
use crate::{Claim, Run, RunRoots, Store, Worker, read_stored};

/// A read on another thread. It gives nothing if it was taken back, or nobody wanted it any more.
type Read = JoinHandle<Option<(Claim, RunRoots)>>;

enum Job {
    Queued(Claim, RunRoots),
    Begun(Arc<Run>),
    Over,
}

impl Job {
    fn take(job: &Mutex<Self>) -> Self {
        std::mem::replace(&mut job.lock(), Self::Over)
    }

    fn begin(&mut self) -> Option<(Claim, RunRoots)> {
        match std::mem::replace(self, Self::Over) {
            Self::Queued(claim, roots) if claim.is_wanted() => {
                *self = Self::Begun(claim.run().clone());
                Some((claim, roots))
            }
            _ => None,
        }
    }
}

impl Worker {
    /// Reads what is stored of `claim`, and goes on with the rest.
    pub(crate) fn read_stored(self: &Rc<Self>, now: Time, mut claim: Claim, roots: RunRoots) {
        let Some(store) = self.relay.store.as_ref().filter(|_| self.hung_reads.get() == 0) else {
            return self.go_on(now, claim, roots);
        };
        if read_stored(
            (&**store, &self.relay.macs),
            &mut claim,
            &roots,
            (now, false),
            &self.relay.metrics,
        ) {
            self.go_on(now, claim, roots);
        } else {
            spawn_local(self.clone().wait_for_disk(store.clone(), claim, roots));
        }
    }

    async fn wait_for_disk(self: Rc<Self>, store: Arc<dyn Store>, claim: Claim, roots: RunRoots) {
        let patience = disk_queue_patience(claim.bytes_left());
        // Threads take one job after another without the worker, who may be busy. Until one has, the
        // worker can take it back.
        let job = Arc::new(Mutex::new(Job::Queued(claim, roots)));
        let (shared, relay) = (job.clone(), self.relay.clone());
        let mut read = spawn_blocking(move || {
            let (mut claim, roots) = shared.lock().begin()?;
            read_stored(
                (&*store, &relay.macs),
                &mut claim,
                &roots,
                (Time::now(), true),
                &relay.metrics,
            );
            Some((claim, roots))
        });
        let done = match timeout(patience, &mut read).await {
            Ok(done) => done.ok().flatten(),
            // An origin has nowhere else to turn.
            Err(_) if self.relay.disk.is_none() => read.await.ok().flatten(),
            Err(_) => match Job::take(&job) {
                Job::Queued(claim, roots) => {
                    self.relay.metrics.count_drop("disk_busy");
                    Some((claim, roots))
                }
                Job::Begun(run) => self.watch(read, run).await,
                Job::Over => None,
            },
        };
        if let Some((claim, roots)) = done {
            self.go_on(Time::now(), claim, roots);
        }
    }

    /// Waits for a read of the disk cache that has begun. If the disk hangs, the run's readers start
    /// again, and the disk is passed over until the read has ended.
    async fn watch(&self, mut read: Read, run: Arc<Run>) -> Option<(Claim, RunRoots)> {
        let metrics = &self.relay.metrics;
        loop {
            let before = metrics.disk_segments.get();
            if let Ok(done) = timeout(DISK_PATIENCE, &mut read).await {
                return done.ok().flatten();
            }
            // A disk that delivers to others has a queue. One that does not may never answer.
            if metrics.disk_segments.get() == before {
                break;
            }
        }
        metrics.count_drop("disk_stalled");
        self.hung_reads.update(|hung| hung + 1);
        self.relay.cache.discard(&run);
        drop(run);
        let waited = self.relay.disk.as_ref().map(|disk| disk.begin_work());
        drop((read.await, waited));
        sleep(DISK_PASSED_OVER).await;
        self.hung_reads.update(|hung| hung - 1);
        None
    }
}
