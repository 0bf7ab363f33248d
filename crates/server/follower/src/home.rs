//! A node that starts far behind copies the catalogue within its region if it can.
//!
//! When a region restarts, its parents are busy or are still copying too. Waiting for them is
//! quicker than calling each far parent in turn and then taking whole pages across an ocean.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::SocketAddr;

use ridgeline_control::LinkError;
use ridgeline_proof::{Member, Role, Tables, Time};

use crate::limits::{HOME_ENTRIES_MIN, HOME_PATIENCE};
use crate::rank;

/// The region's parents that are still worth asking.
#[derive(Debug, Default)]
pub(crate) struct Home {
    parents: VecDeque<SocketAddr>,
    /// When all of them are given up.
    until: Time,
}

impl Home {
    /// There are none unless `me` is `missing` many entries, and has parents in other regions too.
    /// The `current` parent of its rounds is known to answer, so it comes first if it is one.
    pub fn new(
        me: &Member,
        tables: &Tables,
        current: Option<SocketAddr>,
        missing: u64,
        now: Time,
    ) -> Self {
        let role = if me.role == Role::Edge { Role::Core } else { Role::Registry };
        let (near, far): (Vec<_>, Vec<_>) =
            tables.serving_as(role).partition(|row| row.region == me.region);
        if missing < HOME_ENTRIES_MIN || far.is_empty() {
            return Self::default();
        }
        let ranked = rank(me.id.as_str().as_bytes(), near).into_iter();
        let mut parents: Vec<_> =
            ranked.map(|row| row.addresses.control_for(&me.addresses)).collect();
        parents.sort_by_key(|&parent| Some(parent) != current);
        Self { parents: parents.into(), until: now + HOME_PATIENCE }
    }

    /// The parent to ask, or `None` to follow the rounds.
    pub fn next(&self, now: Time) -> Option<SocketAddr> {
        self.parents.front().copied().filter(|_| now < self.until)
    }

    /// That parent's own copy is not ready.
    pub fn ask_later(&mut self) {
        self.parents.rotate_left(1);
    }

    /// That parent did not answer, or lied.
    pub fn give_up(&mut self) {
        self.parents.pop_front();
    }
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
        let new =
            |current, missing| Home::new(&edge, &tables, Some(address(current)), missing, now);
        assert_eq!(new(1, HOME_ENTRIES_MIN - 1).next(now), None);
        assert!(new(3, HOME_ENTRIES_MIN).next(now).is_some_and(|first| first != address(3)));

        let mut home = new(2, HOME_ENTRIES_MIN);
        for port in [2, 1, 2] {
            assert_eq!(home.next(now), Some(address(port)));
            home.ask_later();
        }
        assert_eq!(home.next(now + HOME_PATIENCE), None);
        home.give_up();
        assert_eq!(home.next(now), Some(address(2)));
        home.give_up();
        assert_eq!(home.next(now), None);
    }
}
