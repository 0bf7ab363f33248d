//! Which stripe leaves the memory cache: S3-FIFO, where a use is a change of reader.
//!
//! A new stripe is on probation. It joins the main queue only if a second asker reads it, or if it
//! is wanted again soon after it left. So a sweep of cold names displaces only other newcomers.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use ridgeline_core::lab;

use super::Stripe;
use crate::id::StripeId;

/// Probation gives up stripes for as long as it holds more than one part in this many.
const PROBATION_PARTS: u64 = 10;

/// The top bit of [`Stripe::bytes`], set while the stripe is in the main queue.
const IN_MAIN: u64 = 1 << 63;

#[derive(Default)]
struct Queue {
    stripes: VecDeque<Arc<Stripe>>,
    bytes: u64,
}

fn bytes(stripe: &Stripe) -> u64 {
    stripe.bytes.load(Relaxed) & !IN_MAIN
}

impl Queue {
    fn push(&mut self, stripe: Arc<Stripe>) {
        self.bytes += bytes(&stripe);
        self.stripes.push_back(stripe);
    }

    fn pop(&mut self) -> Option<Arc<Stripe>> {
        self.stripes.pop_front().inspect(|stripe| self.bytes -= bytes(stripe))
    }
}

/// Hashes of the stripes that last failed probation. A collision only skips a probation.
#[derive(Default)]
struct Ghosts {
    order: VecDeque<u64>,
    present: HashSet<u64, RandomState>,
    hasher: RandomState,
}

impl Ghosts {
    fn add(&mut self, id: StripeId, most: usize) {
        let hash = self.hasher.hash_one(id);
        self.present.insert(hash);
        self.order.push_back(hash);
        for old in self.order.drain(..self.order.len().saturating_sub(most)) {
            self.present.remove(&old);
        }
    }

    fn take(&mut self, id: StripeId) -> bool {
        self.present.remove(&self.hasher.hash_one(id))
    }
}

pub(super) struct Eviction {
    capacity: u64,
    probation: Queue,
    main: Queue,
    ghosts: Ghosts,
}

impl Eviction {
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            probation: Queue::default(),
            main: Queue::default(),
            ghosts: Ghosts::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.probation.bytes + self.main.bytes
    }

    pub fn admit(&mut self, stripe: Arc<Stripe>) {
        if self.ghosts.take(stripe.id) || lab::switch("no-scan-resistance") {
            self.promote(stripe);
        } else {
            self.probation.push(stripe);
        }
    }

    pub fn grow(&mut self, stripe: &Stripe, by: u64) {
        let in_main = stripe.bytes.fetch_add(by, Relaxed) & IN_MAIN != 0;
        let queue = if in_main { &mut self.main } else { &mut self.probation };
        queue.bytes += by;
    }

    /// Takes a stripe out of the queues, if the cache is over its capacity.
    pub fn next_victim(&mut self) -> Option<StripeId> {
        while self.bytes() > self.capacity {
            if self.probation.bytes > self.capacity / PROBATION_PARTS {
                let stripe = self.probation.pop()?;
                if stripe.uses.load(Relaxed) == 0 {
                    let cached = self.probation.stripes.len() + self.main.stripes.len();
                    self.ghosts.add(stripe.id, cached);
                    return Some(stripe.id);
                }
                self.promote(stripe);
            } else {
                let stripe = self.main.pop()?;
                match stripe.uses.load(Relaxed).checked_sub(1) {
                    Some(uses) => stripe.uses.store(uses, Relaxed),
                    None => return Some(stripe.id),
                }
                self.main.push(stripe);
            }
        }
        None
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Stripe) -> bool) {
        for queue in [&mut self.probation, &mut self.main] {
            queue.stripes.retain(|stripe| keep(stripe));
            queue.bytes = queue.stripes.iter().map(|stripe| bytes(stripe)).sum();
        }
    }

    fn promote(&mut self, stripe: Arc<Stripe>) {
        stripe.bytes.fetch_or(IN_MAIN, Relaxed);
        self.main.push(stripe);
    }
}
