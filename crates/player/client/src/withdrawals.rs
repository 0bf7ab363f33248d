//! Names that an edge has proved to be retired.
//!
//! A binding stays in the catalogue for ever, so a dishonest edge can always prove one. It is beaten
//! by a later entry that withdraws the name, and that by a still later binding.

use std::collections::HashMap;

use parking_lot::Mutex;
use ridgeline_proof::NameId;

use crate::limits::WITHDRAWALS_MAX;

/// An entry's era, and its position in that era's catalogue.
pub(crate) type Place = (u64, u64);

#[derive(Debug, Default)]
pub(crate) struct Withdrawals(Mutex<HashMap<NameId, Place>>);

impl Withdrawals {
    pub fn note(&self, name: NameId, place: Place) {
        let mut known = self.0.lock();
        if known.len() >= WITHDRAWALS_MAX && !known.contains_key(&name) {
            known.clear();
        }
        let latest = known.entry(name).or_insert(place);
        *latest = place.max(*latest);
    }

    /// Whether the name was withdrawn after its binding at `place`.
    pub fn overtake(&self, name: &NameId, (era, position): Place) -> bool {
        self.0.lock().get(name).is_some_and(|&(at_era, at)| at_era == era && at > position)
    }
}
