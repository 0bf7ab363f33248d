//! The places of requests that wait for the registry to confirm or deny a name.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::limits::SMALL_PART;
use crate::scheduler::Payer;

/// Once all are taken, a payer who has few still gets one, so that nobody can keep others' new names
/// out. The table of connections bounds those.
pub(crate) struct Waiters {
    places: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    in_all: usize,
    by_payer: HashMap<Payer, usize>,
}

/// It is given back when it is dropped.
pub(crate) struct Place<'a>(&'a Waiters, Payer);

impl Waiters {
    pub fn new(places: usize) -> Self {
        Self { places, taken: Mutex::default() }
    }

    pub(crate) fn take(&self, payer: Payer) -> Option<Place<'_>> {
        let mut taken = self.taken.lock();
        let is_full = taken.in_all >= self.places;
        let own = taken.by_payer.entry(payer).or_default();
        if is_full && *own >= self.places.div_ceil(SMALL_PART as usize) {
            return None;
        }
        *own += 1;
        taken.in_all += 1;
        Some(Place(self, payer))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.taken.lock();
        taken.in_all -= 1;
        if let Some(own @ 2..) = taken.by_payer.remove(&self.1) {
            taken.by_payer.insert(self.1, own - 1);
        }
    }
}
