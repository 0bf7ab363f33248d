//! Whom a node asks, and in what order.

use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_proof::limits::WITNESS_ORIGINS_MAX;
use ridgeline_proof::{Hash, Label, Member, Role, Seating, Standing, Tables};

use crate::limits::{PARENTS_BEFORE_ORIGINS, PARENTS_MAX, RETRY_PAUSE_MAX, RETRY_PAUSE_MIN};

/// Rendezvous order: everyone ranks the same members alike for one `key`, and removing a member
/// moves only the keys that ranked it first. Draining members come last.
pub fn rank<'a>(key: &[u8], members: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Member> {
    let mut members: Vec<_> = members.into_iter().collect();
    members.sort_by_cached_key(|member| {
        let weight = Hash::of(&[key, member.id.as_str().as_bytes()].concat());
        (member.standing != Standing::Active, weight)
    });
    members
}

/// The control addresses that `me` follows the registry through, in the order to try them.
///
/// The usual ones are its region's cores for an edge, and the registry's replicas for any other
/// node. The remaining cores stand in for them. After two of the usual ones the two kinds
/// alternate, so a node soon gets past a dead region or a cut, however many parents are behind it.
pub fn parents_of(me: &Member, tables: &Tables) -> Vec<SocketAddr> {
    let nearest = |role| {
        let others = tables.serving_as(role).filter(|row| row.id != me.id);
        let mut rows = rank(me.id.as_str().as_bytes(), others);
        rows.sort_by_key(|row| row.region != me.region);
        rows
    };
    let (usual, spare) = match me.role {
        Role::Edge => nearest(Role::Core).into_iter().partition(|core| core.region == me.region),
        _ => (nearest(Role::Registry), nearest(Role::Core)),
    };
    let mut rows: Vec<_> = (0..).zip(usual).chain((1..).zip(spare)).collect();
    rows.sort_by_key(|&(turn, _)| turn);
    rows.iter().take(PARENTS_MAX).map(|(_, row)| row.addresses.control_for(&me.addresses)).collect()
}

/// Adds the origins that give rounds when the usual parents do not: the witnesses, or any few if none
/// is one. An origin's own address stands for asking the witnesses itself.
pub(crate) fn with_origins(
    mut parents: Vec<SocketAddr>,
    me: &Member,
    tables: &Tables,
    seating: Option<&Seating>,
) -> Vec<SocketAddr> {
    let Some(seating) = seating else { return parents };
    let is_wanted = |origin: &&Member| {
        origin.id != me.id
            && (seating.origins.is_empty() || seating.witness_place(&origin.key).is_some())
    };
    let mut rows =
        rank(me.id.as_str().as_bytes(), tables.serving_as(Role::Origin).filter(is_wanted));
    rows.sort_by_key(|row| row.region != me.region);
    rows.truncate(WITNESS_ORIGINS_MAX);
    let unlisted = seating.origins.iter().map(|origin| &origin.seat);
    let unlisted =
        unlisted.filter(|seat| seat.id != me.id && tables.members.get(&seat.id).is_none());
    let own = Some(me.addresses.control).filter(|_| me.role == Role::Origin);
    let listed = rows.iter().map(|row| row.addresses.control_for(&me.addresses));
    let origins =
        Vec::from_iter(own.into_iter().chain(listed).chain(unlisted.map(|seat| seat.address)));
    parents.retain(|parent| !origins.contains(parent));
    for (turn, origin) in origins.into_iter().enumerate() {
        parents.insert(parents.len().min(PARENTS_BEFORE_ORIGINS + 2 * turn), origin);
    }
    parents
}

/// For a core, a witnessing origin of its region. For such an origin, itself.
pub(crate) fn near_origin(
    me: &Member,
    tables: &Tables,
    seating: Option<&Seating>,
) -> Option<SocketAddr> {
    let seating = seating?;
    let is_near_witness = |origin: &&Member| {
        origin.region == me.region && seating.witness_place(&origin.key).is_some()
    };
    match me.role {
        Role::Core => {
            let origins = tables.serving_as(Role::Origin).filter(is_near_witness);
            let origin = *rank(me.id.as_str().as_bytes(), origins).first()?;
            Some(origin.addresses.control_for(&me.addresses))
        }
        Role::Origin if is_near_witness(&me) => Some(me.addresses.control),
        _ => None,
    }
}

/// The address of the replica that a parent says is leading.
pub(crate) fn leader_address(tables: &Tables, leader: Option<Label>) -> Option<SocketAddr> {
    let row = tables.members.get(&leader?)?;
    (row.role == Role::Registry).then_some(row.addresses.control)
}

/// A place in the list of parents. It stays with one that answers, and moves on from one that fails.
#[derive(Clone, Debug, Default)]
pub(crate) struct Route {
    parents: Vec<SocketAddr>,
    current: usize,
    failures: u32,
}

impl Route {
    pub fn parents(&self) -> &[SocketAddr] {
        &self.parents
    }

    /// Replaces the list, and keeps the place if that parent is still in it.
    pub fn set_parents(&mut self, parents: Vec<SocketAddr>) {
        let kept = self.current().and_then(|now| parents.iter().position(|&p| p == now));
        (self.parents, self.current) = (parents, kept.unwrap_or(0));
    }

    /// Every parent, beginning with the current one.
    pub fn in_order(&self) -> impl Iterator<Item = SocketAddr> {
        let (before, after) = self.parents.split_at(self.current);
        after.iter().chain(before).copied()
    }

    pub fn current(&self) -> Option<SocketAddr> {
        self.in_order().next()
    }

    /// The parents that come before the current one.
    pub fn preferred(&self) -> &[SocketAddr] {
        &self.parents[..self.current]
    }

    pub fn is_failing(&self) -> bool {
        self.failures > 0
    }

    pub fn answered(&mut self, parent: SocketAddr) {
        self.current = self.position(parent).unwrap_or(self.current);
        self.failures = 0;
    }

    /// Moves to `leader` if there is one, or else past `parent`. Returns how long to pause.
    pub fn failed(&mut self, parent: SocketAddr, leader: Option<SocketAddr>) -> Duration {
        if self.position(parent) == Some(self.current) {
            let leader = leader.filter(|&leader| leader != parent).and_then(|to| self.position(to));
            self.current = leader.unwrap_or((self.current + 1) % self.parents.len());
        }
        let pause = self.doubled(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        self.failures = self.failures.saturating_add(1);
        pause
    }

    /// `least`, doubled for each failure in a row, up to `most`.
    pub fn doubled(&self, least: Duration, most: Duration) -> Duration {
        least.saturating_mul(2_u32.saturating_pow(self.failures)).min(most)
    }

    fn position(&self, parent: SocketAddr) -> Option<usize> {
        self.parents.iter().position(|&known| known == parent)
    }
}
