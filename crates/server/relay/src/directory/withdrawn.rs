//! The names that have lately been withdrawn. Caches have no catalogue, and ask for these.

use std::collections::VecDeque;

use ridgeline_proof::Time;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::withdrawals::ShortId;
use ridgeline_wire::{WITHDRAWN_LISTED_FOR, WITHDRAWN_PER_PAGE};

/// As many as pages can be asked for. Past it the oldest are dropped, and left to a cache's sweep.
const NAMES_MAX: usize = WITHDRAWN_PER_PAGE << u8::BITS;

/// Oldest first.
#[derive(Default)]
pub struct Withdrawn(VecDeque<(Time, ShortId)>);

impl Withdrawn {
    pub fn note(&mut self, now: Time, entries: &[Entry]) {
        let names = entries.iter().filter_map(Entry::withdrawn);
        self.0.extend(names.map(|name| (now, name.id().into())));
        self.0.drain(..self.first_listed(now).max(self.0.len().saturating_sub(NAMES_MAX)));
    }

    /// The newest come first, so that a later page can repeat a name but not miss one.
    pub fn page(&self, now: Time, page: u8) -> Vec<ShortId> {
        let listed = self.0.range(self.first_listed(now)..).rev();
        let page = listed.skip(usize::from(page) * WITHDRAWN_PER_PAGE).take(WITHDRAWN_PER_PAGE);
        page.map(|(_, name)| *name).collect()
    }

    fn first_listed(&self, now: Time) -> usize {
        self.0.partition_point(|(at, _)| now - *at > WITHDRAWN_LISTED_FOR)
    }
}
