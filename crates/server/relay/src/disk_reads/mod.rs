//! Filling a claim from the disk. A worker reads only what the kernel has at hand. Whole pages of the disk
//! cache come in [`Batches`], and a thread of its own waits for each other read. If either takes long, the
//! parents are asked instead.

mod aio;
mod batches;

use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use tokio::sync::oneshot;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout};

pub(crate) use self::batches::Batches;
use crate::disk::Pages;
use crate::limits::{DISK_PASSED_OVER, DISK_PATIENCE, PAGE_BYTES, disk_queue_patience};
use crate::{Claim, Relay, Run, RunRoots, Store, Worker, read_stored};

/// A read on another thread. It gives nothing if it was taken back, or nobody wanted it any more.
type Outcome = oneshot::Receiver<(Claim, RunRoots)>;

/// A read that no thread has begun.
struct Order {
    job: Arc<Mutex<Job>>,
    errand: Errand,
}

/// One that a thread has, without its claim.
struct Begun {
    roots: RunRoots,
    errand: Errand,
}

/// What such a thread needs of the worker.
struct Errand {
    relay: Arc<Relay>,
    store: Arc<dyn Store>,
    outcome: oneshot::Sender<(Claim, RunRoots)>,
}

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

impl Order {
    fn begin(self) -> Option<(Claim, Begun)> {
        let (claim, roots) = self.job.lock().begin()?;
        Some((claim, Begun { roots, errand: self.errand }))
    }

    fn give_to_thread(self) {
        spawn_blocking(|| self.begin().map(|(claim, begun)| begun.finish(claim)));
    }
}

impl Begun {
    /// Reads the rest, and waits for the disk.
    fn finish(self, mut claim: Claim) {
        let Errand { relay, store, .. } = &self.errand;
        let stored = (&**store, &relay.macs);
        read_stored(stored, &mut claim, &self.roots, (Time::now(), true), &relay.metrics);
        self.end(claim);
    }

    fn finish_on_thread(self, claim: Claim) {
        spawn_blocking(|| self.finish(claim));
    }

    fn end(self, claim: Claim) {
        // The worker may have ended.
        let _ = self.errand.outcome.send((claim, self.roots));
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

    /// Where the front of `claim` lies in the disk cache, if it can be read directly and then checked.
    fn pages_for(&self, claim: &mut Claim) -> Option<Pages> {
        let is_aligned = claim.room().as_ptr().addr().is_multiple_of(PAGE_BYTES);
        let is_ready = is_aligned && claim.run().proof().is_some() && !claim.is_in_place();
        self.relay.disk.as_ref().filter(|_| is_ready)?.pages(claim.run().file(), &claim.rest())
    }

    async fn wait_for_disk(
        self: Rc<Self>,
        store: Arc<dyn Store>,
        mut claim: Claim,
        roots: RunRoots,
    ) {
        let (patience, pages) =
            (disk_queue_patience(claim.bytes_left()), self.pages_for(&mut claim));
        // Threads take one job after another without the worker, who may be busy. Until one has, the
        // worker can take it back.
        let job = Arc::new(Mutex::new(Job::Queued(claim, roots)));
        let (outcome, mut read) = oneshot::channel();
        let errand = Errand { relay: self.relay.clone(), store, outcome };
        let order = Order { job: job.clone(), errand };
        match pages {
            Some(pages) => self.batches.add(order, pages),
            None => order.give_to_thread(),
        }
        let done = match timeout(patience, &mut read).await {
            Ok(done) => done.ok(),
            // An origin has nowhere else to turn.
            Err(_) if self.relay.disk.is_none() => read.await.ok(),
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
    async fn watch(&self, mut read: Outcome, run: Arc<Run>) -> Option<(Claim, RunRoots)> {
        let metrics = &self.relay.metrics;
        loop {
            let before = metrics.disk_segments.get();
            if let Ok(done) = timeout(DISK_PATIENCE, &mut read).await {
                return done.ok();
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
