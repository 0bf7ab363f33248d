//! When a witness counts, and when a change is acknowledged. No I/O.
//!
//! The rules keep one fact true: *the witnesses that count and lack an acknowledged change are too few
//! to give a lease*, under the present seating and under every earlier one.
//!
//! 1. A change is acknowledged once most witnesses have stored it, and the others give no lease.
//! 2. One that may have forgotten counts again once it has copied from enough for a lease. One of those
//!    has each acknowledged change.
//! 3. A change that is on its way may not have reached any of them, while its sender has counted the
//!    forgotten copy. So a witness changes its *stamp* when it starts, and when it answers one that has
//!    forgotten. A sender counts only answers whose stamp it knew before it began to ask.

#[cfg(test)]
mod model;
#[cfg(test)]
mod sums;

use ridgeline_proof::{Panel, Places, Seating, lab};
use serde::{Deserialize, Serialize};

/// Orders seatings.
pub(crate) type Rank = (u64, u64);

/// A seating under which something has been acknowledged. No earlier one gives a lease any more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Settled {
    pub rank: Rank,
    pub turnover: u64,
}

impl Settled {
    pub fn of(seating: &Seating) -> Self {
        Self { rank: seating.rank(), turnover: seating.turnover }
    }
}

/// The rules under one seating.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rule {
    pub panel: Panel,
    pub seating: Settled,
    /// The latest that is known. An earlier one only makes the rules stricter. A poll must go by
    /// what was known when it began.
    pub settled: Settled,
}

/// Whom a witness has copied from since it started. Each of them had stored the present seating.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heard {
    /// All of them, and itself.
    pub all: Places,
    /// Those that counted under the present seating.
    pub counting: Places,
    /// If it has counted under an earlier seating and forgotten nothing since: that one's panel, and
    /// those, by their places there, which had last counted under it too.
    pub former: Option<(Panel, Places)>,
    /// Whether its host is a replica that has met its own rule for starting.
    pub has_registry: bool,
}

impl Rule {
    pub fn new(seating: &Seating, settled: Settled) -> Self {
        Self { panel: seating.panel(), seating: Settled::of(seating), settled }
    }

    /// Whether a change is safe with these witnesses, which count and have stored it. `told` have left
    /// since the settled seating, and have stored that.
    pub fn acknowledges(&self, holders: Places, told: usize) -> bool {
        let lacking = self.panel.others(holders);
        if lab::planted("ack-few-witnesses") {
            return holders.count() + self.panel.lease_size() >= self.panel.size();
        }
        if 2 * holders.count() <= self.panel.size() {
            return false;
        }
        if self.settled == self.seating {
            return !self.panel.gives_lease(lacking);
        }
        // Under an earlier seating, those that have left since could give a lease with the lacking.
        // One of the told may have added no turnover, if a lease came to need one fewer as it left.
        let departed = self.turnover().saturating_sub(told.saturating_sub(1) as u64);
        let unaware = departed.saturating_add(lacking.count() as u64);
        lacking.count() == 0 || unaware < self.panel.lease_size() as u64
    }

    /// Whether a witness that has copied from these has every acknowledged change that it may not lack.
    pub fn lets_count(&self, heard: &Heard) -> bool {
        // What was acknowledged under the former seating is with one of those, and no more can be.
        let is_handed_over = |(panel, former): (Panel, Places)| {
            heard.counting.count() > 0 || panel.gives_lease(former)
        };
        self.panel.gives_lease(heard.counting)
            || heard.former.is_some_and(is_handed_over)
            // Without origins, the whole panel may have gone back to an earlier seating.
            || (self.panel.origins > 0 || heard.has_registry)
                && self.panel.others(heard.all).count() <= self.unheard_max()
    }

    /// After a power cut, none counts. Few can have lost their disks, so two that have a change are left.
    fn unheard_max(&self) -> usize {
        let has_lost_no_holder = match self.panel.size() {
            ..4 => return 0,
            // A fifth may have left without any turnover, since a lease then needs one fewer.
            4 => self.settled == self.seating,
            _ => self.turnover() == 0,
        };
        usize::from(has_lost_no_holder && self.panel.origins > 0)
    }

    fn turnover(&self) -> u64 {
        self.seating.turnover.saturating_sub(self.settled.turnover)
    }
}
