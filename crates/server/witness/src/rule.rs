//! When a witness counts, and when a change is acknowledged. No I/O.
//!
//! The rules keep one fact true: *the witnesses that count and lack an acknowledged change are too few
//! to give a lease*, under the present seating and under every earlier one.
//!
//! 1. A change is acknowledged once most witnesses have stored it, more than may lose their disks, and the
//!    others give no lease. Nor may they give one under an earlier seating, together with those that have
//!    left and do not know it.
//! 2. One that may have forgotten counts again once it has copied from enough for a lease. One of those
//!    has each acknowledged change.
//! 3. A change that is on its way may not have reached any of them, while its sender has counted the
//!    forgotten copy. So a witness changes its *stamp* when it starts, and when it answers one that has
//!    forgotten. A sender counts only answers whose stamp it knew before it began to ask.
//! 4. An earlier seating may go on acknowledging until something is acknowledged under a later one, since a
//!    witness can forget that it had moved on. So until then a lease must include a holder under each.
//!    That first change also carries every revocation over: its holders must have all that any answer showed.
//!
//! Three more rules let the registry be recovered from origins alone:
//!
//! 5. An origin holds a change only once its copy of the log has it, unless it has first taken away the mark that
//!    calls the copy *whole*. A copy gets that mark on reaching a state that its witness held while it counted,
//!    and while it waited for the copy.
//! 6. So the furthest of some copies has every acknowledged change, if the other witnesses could not have
//!    acknowledged one without the origins of the whole ones, under that copy's seating or any later one.
//! 7. Delivery resumes unasked only if nobody has heard of more than was recovered. Origins are asked, and cores
//!    too unless the copies are enough with any one left out. If they are not enough at all, each must answer.

#[cfg(test)]
mod copies_model;
#[cfg(test)]
mod hearsay_model;
#[cfg(test)]
mod model;
#[cfg(test)]
mod sums;

use ridgeline_proof::limits::{DEPARTED_MAX, SEATS_MAX, WITNESS_ORIGINS_MAX};
use ridgeline_proof::{FormerPanel, Panel, Places, PublicKey, Rank, Seating, lab};

const PLACES_MAX: usize = SEATS_MAX + WITNESS_ORIGINS_MAX + DEPARTED_MAX;

/// The rules under one seating. Places are those of [`Seating::witnesses_and_departed`].
#[derive(Clone, Debug)]
pub(crate) struct Rule {
    pub panel: Panel,
    pub rank: Rank,
    /// The earlier panels that may still give leases. A poll must go by what was known when it began.
    pub former: Vec<FormerPanel>,
}

/// Whom a witness has copied from since it started. Each had stored the present seating, or that it has left.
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

/// How well some whole copies of the log show that the furthest has every acknowledged change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proof {
    /// A change may have been acknowledged without any of them.
    #[default]
    Lacking,
    /// They are enough, unless one is stolen or rolled back.
    Bare,
    /// They are enough with any one left out.
    WithOneToSpare,
}

impl Proof {
    /// That of the copies of the origins with these keys. The furthest was signed under the seating of the
    /// rank `reached`, and `latest` is the last that any of them knows.
    pub fn of(origins: &[PublicKey], latest: &Seating, reached: Rank) -> Self {
        let all = latest.witnesses_and_departed().enumerate();
        let places = all.filter(|(_, it)| origins.contains(&it.key)).map(|(place, _)| place);
        Rule::new(latest, reached).proof_of(places.collect())
    }

    /// Whether a core may know of an acknowledged change that the copies lack.
    pub fn needs_cores(self) -> bool {
        self < Self::WithOneToSpare
    }

    /// Whether delivery may resume though a node that was asked has not answered.
    pub fn bears_silence(self) -> bool {
        self > Self::Lacking
    }
}

impl Rule {
    /// Something has been acknowledged under the `settled` seating, so no earlier one gives a lease any
    /// more. An earlier rank only makes the rules stricter.
    pub fn new(seating: &Seating, settled: Rank) -> Self {
        let former = seating.former.iter().filter(|former| former.rank >= settled);
        Self { panel: seating.panel(), rank: seating.rank(), former: former.copied().collect() }
    }

    /// Whether no earlier panel matters any more.
    pub fn is_settled(&self) -> bool {
        self.former.is_empty()
    }

    /// Whether the answer of the witness at this place can matter.
    pub fn concerns(&self, place: usize) -> bool {
        place < self.panel.size() || self.former.iter().any(|former| former.contains(place))
    }

    /// Whether a witness has left, and knows that from the seating that it has stored.
    pub fn has_left(&self, place: usize, stored_under: Option<Rank>) -> bool {
        let Some(stored) = stored_under else { return false };
        let mut its_panels = self.former.iter().filter(|former| former.contains(place));
        // A seating after the present one might name it again.
        place >= self.panel.size()
            && stored <= self.rank
            && its_panels.all(|former| former.rank < stored)
    }

    /// Whether a change is safe with these witnesses. Each has forgotten nothing, and either counts and
    /// has stored the change, or [has left](Self::has_left).
    pub fn acknowledges(&self, informed: Places) -> bool {
        if lab::planted("ack-few-witnesses") {
            return self.panel.others(informed).count() <= self.panel.lease_size();
        }
        let unaware = informed.complement();
        let could_hide_it = |former: &FormerPanel| {
            former.can_be_misled_by(unaware) || former.can_be_revived_by(unaware, self.panel)
        };
        self.panel.acknowledges(informed) && !self.former.iter().any(could_hide_it)
    }

    /// Whether these, which count, include a holder of every acknowledged change. A relay can check only
    /// the present panel, so whoever gathers their words checks the earlier ones.
    pub fn gives_lease(&self, places: Places) -> bool {
        self.panel.gives_lease(places)
            && !self.former.iter().any(|former| former.acknowledges(places.complement()))
    }

    /// Whether each acknowledged change has a holder among these.
    pub fn leave_out_no_change(&self, places: Places) -> bool {
        let others = places.complement();
        !self.panel.acknowledges(others)
            && !self.former.iter().any(|former| former.acknowledges(others))
    }

    /// That of the whole copies at these places.
    pub fn proof_of(&self, copies: Places) -> Proof {
        let without = |place| copies.intersection(Places::from_iter([place]).complement());
        if !self.leave_out_no_change(copies) {
            Proof::Lacking
        } else if (0..PLACES_MAX).all(|place| self.leave_out_no_change(without(place))) {
            Proof::WithOneToSpare
        } else {
            Proof::Bare
        }
    }

    /// Whether a witness that has copied from these has every acknowledged change that it may not lack.
    pub fn lets_count(&self, heard: &Heard) -> bool {
        // What was acknowledged under the former seating is with one of those.
        let is_handed_over = |(panel, former): (Panel, Places)| {
            heard.counting.count() > 0 || panel.gives_lease(former)
        };
        self.gives_lease(heard.counting)
            || heard.former.is_some_and(is_handed_over)
            // Without origins, the whole panel may have gone back to an earlier seating.
            || (self.panel.origins > 0 || heard.has_registry) && self.includes_a_holder(heard.all)
    }

    /// After a power cut, none counts. Those that are heard must include a holder of each acknowledged
    /// change, whichever minority of the replicas and of all origins has lost its disks.
    fn includes_a_holder(&self, heard: Places) -> bool {
        self.panel.starts_from(heard)
            && !self.former.iter().any(|former| former.may_depend_on(heard.complement()))
    }
}
