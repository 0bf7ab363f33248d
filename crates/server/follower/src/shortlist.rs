//! The parents that a node which starts far behind asks for pages first, for a limited time.
//!
//! When a region restarts, its parents are busy or are still copying too. Waiting for them is quicker
//! than taking whole pages across an ocean, and keeps a mass restart from falling on the registry.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_control::LinkError;
use ridgeline_proof::{Member, Role, Tables, Time};

use crate::limits::{
    CATALOGUE_FANOUT, HOME_ENTRIES_MIN, HOME_PATIENCE, LONG_CATALOGUE_ENTRIES, PAGE_TIME_MIN,
    SOURCE_ENTRIES_PER_SECOND_MIN, SOURCE_SILENCE_MAX,
};
use crate::rank;

/// The parents that are still worth asking.
#[derive(Debug, Default)]
pub(crate) struct Shortlist {
    parents: VecDeque<SocketAddr>,
    /// When all of them are given up.
    until: Time,
    order: Order,
}

#[derive(Debug, Default)]
enum Order {
    /// Any will do. One that is not ready is asked again later, and one that fails is not.
    #[default]
    InTurn,
    /// The first is waited for until it has long been silent, since it may be about to start.
    FirstUntilSilent { heard: Time },
}

/// What came of asking for a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Page,
    /// The parent's own copy is not ready.
    NotReady,
    /// It did not answer, or lied.
    Failed,
}

impl Shortlist {
    /// The region's parents. There are none unless `me` is `missing` many entries, and has parents in other
    /// regions too. The `current` parent of its rounds is known to answer, so it comes first if it is one.
    pub fn of_region(
        me: &Member,
        tables: &Tables,
        current: Option<SocketAddr>,
        missing: u64,
        now: Time,
    ) -> Self {
        let (near, far): (Vec<_>, Vec<_>) =
            tables.serving_as(me.role.follows()).partition(|row| row.region == me.region);
        if missing < HOME_ENTRIES_MIN || far.is_empty() {
            return Self::default();
        }
        let ranked = rank(me.id.as_str().as_bytes(), near).into_iter();
        let mut parents: Vec<_> =
            ranked.map(|row| row.addresses.control_for(&me.addresses)).collect();
        parents.sort_by_key(|&parent| Some(parent) != current);
        Self { parents: parents.into(), until: now + HOME_PATIENCE, order: Order::InTurn }
    }

    /// Other cores. There are none unless `me` is a core that is `missing` very many entries.
    pub fn of_cores(me: &Member, tables: &Tables, missing: u64, now: Time) -> Self {
        if me.role != Role::Core || missing < LONG_CATALOGUE_ENTRIES {
            return Self::default();
        }
        let parents = ancestors(me, tables);
        let copy = Duration::from_secs(missing.div_ceil(SOURCE_ENTRIES_PER_SECOND_MIN));
        let until = now + (SOURCE_SILENCE_MAX + copy).saturating_mul(parents.len() as u32 + 1);
        Self { parents, until, order: Order::FirstUntilSilent { heard: now } }
    }

    /// The parent to ask, or `None` once the list has had its time.
    pub fn next(&mut self, now: Time) -> Option<SocketAddr> {
        if let Order::FirstUntilSilent { heard } = &mut self.order
            && now - *heard > SOURCE_SILENCE_MAX
        {
            self.parents.pop_front();
            *heard = now;
        }
        self.parents.front().copied().filter(|_| now < self.until)
    }

    /// How long that parent may take over a page.
    pub fn page_time(&self) -> Duration {
        if self.is_of_cores() { PAGE_TIME_MIN } else { HOME_PATIENCE }
    }

    /// Whether [`Shortlist::of_cores`] made it.
    pub fn is_of_cores(&self) -> bool {
        matches!(self.order, Order::FirstUntilSilent { .. })
    }

    pub fn note(&mut self, now: Time, outcome: Outcome) {
        match (&mut self.order, outcome) {
            (Order::InTurn, Outcome::NotReady) => self.parents.rotate_left(1),
            (Order::InTurn, Outcome::Failed) => _ = self.parents.pop_front(),
            (Order::FirstUntilSilent { heard }, Outcome::Page | Outcome::NotReady) => *heard = now,
            _ => {}
        }
    }
}

/// Each region's cores form a tree, whose root copies from the registry. Nearest first.
fn ancestors(me: &Member, tables: &Tables) -> VecDeque<SocketAddr> {
    let region = tables.serving_as(Role::Core).filter(|core| core.region == me.region);
    let cores = rank(b"catalogue", region);
    let above = |at: &usize| Some(at.checked_sub(1)? / CATALOGUE_FANOUT);
    let path = std::iter::successors(cores.iter().position(|core| core.id == me.id), above);
    path.skip(1).map(|at| cores[at].addresses.control_for(&me.addresses)).collect()
}

/// Whether a core that failed in this way may only lack its first bulletin. Until then it knows no
/// member's address, and closes every link.
pub(crate) fn may_be_starting(error: &LinkError) -> bool {
    match error {
        LinkError::Closed => true,
        LinkError::Io(error) => {
            matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{label, member};

    use super::*;

    #[test]
    fn a_core_that_closes_the_link_may_be_starting_and_a_dead_or_frozen_one_is_not() {
        let failure =
            |kind: ErrorKind| LinkError::Io(ridgeline_control::explain_reset(kind.into()));
        let starting = [ErrorKind::ConnectionReset, ErrorKind::UnexpectedEof].map(failure);
        assert!(starting.iter().all(may_be_starting));
        let gone = [failure(ErrorKind::ConnectionRefused), LinkError::TimedOut];
        assert!(!gone.iter().any(may_be_starting));
    }

    #[test]
    fn an_edge_waits_for_its_regions_cores_until_they_fail_or_time_is_up() {
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let mut tables = Tables::default();
        for (port, region) in [(1, "main"), (2, "main"), (3, "far")] {
            let core = member(&format!("core-{port}"), Role::Core, address(port));
            tables.members = tables.members.with(Member { region: label(region), ..core }).unwrap();
        }
        let (edge, now) = (member("edge", Role::Edge, address(4)), Time::ZERO);
        let new = |current, missing| {
            Shortlist::of_region(&edge, &tables, Some(address(current)), missing, now)
        };
        assert_eq!(new(1, HOME_ENTRIES_MIN - 1).next(now), None);
        assert!(new(3, HOME_ENTRIES_MIN).next(now).is_some_and(|first| first != address(3)));

        let mut home = new(2, HOME_ENTRIES_MIN);
        for port in [2, 1, 2] {
            assert_eq!(home.next(now), Some(address(port)));
            home.note(now, Outcome::NotReady);
        }
        assert_eq!(home.next(now + HOME_PATIENCE), None);
        home.note(now, Outcome::Failed);
        assert_eq!(home.next(now), Some(address(2)));
        home.note(now, Outcome::Failed);
        assert_eq!(home.next(now), None);
    }

    #[test]
    fn a_silent_source_is_left_soon_and_a_stalling_one_in_the_end() {
        let mut tables = Tables::default();
        for port in 0..30 {
            let core = member(&format!("core-{port}"), Role::Core, ([127, 0, 0, 1], port).into());
            tables.members = tables.members.with(core).unwrap();
        }
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let all =
            tables.members.rows().map(|core| Shortlist::of_cores(core, &tables, 100_000, at(0)));
        let mut all: Vec<_> = all.collect();
        all.sort_by_key(|sources| sources.parents.len());
        assert_eq!([0, 1, 8, 9, 29].map(|core| all[core].parents.len()), [0, 1, 1, 2, 2]);

        let mut deepest = all.pop().unwrap();
        let [parent, root] = [0, 1].map(|step| Some(deepest.parents[step]));
        assert_eq!([3, 4].map(|second| deepest.next(at(second))), [parent, root]);
        for second in 5..15 {
            deepest.note(at(second), Outcome::NotReady);
            assert_eq!(deepest.next(at(second)), root);
        }
        assert_eq!(deepest.next(at(15)), None);
    }
}
