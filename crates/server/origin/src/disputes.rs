//! An origin deletes no name's bytes on the registry's word alone.
//!
//! If the catalogue ends a name before this origin's own clock has ended its hold, that is a *dispute*, and
//! the collector treats the name as still held. The clock settles it, or the operator does: by a signed
//! order that the registry hands on, or by calling the origin. An end from before the overlay had seats
//! needs no order: see [`crate::before_seats`].

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::time::Duration;

use ridgeline_control::Peer;
use ridgeline_follower::View;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, Name, PublicKey, Time};
use ridgeline_registry_client::{Change, SignedOrder};
use ridgeline_upload::{Ranges, leaves_of};

use crate::Replica;
use crate::before_seats::BeforeSeats;
use crate::limits::ORDER_RETRY_PAUSE;
use crate::store::{Dispute, Edit, Fate, Indexed, NamePlace, TreeRow};

/// The bindings that a batch of entries ends.
#[derive(Default)]
pub struct Ends(Vec<(u64, NamePlace, Binding)>);

impl Ends {
    /// The entry at `position` ends a binding.
    pub fn add(&mut self, position: u64, place: NamePlace, binding: Binding) {
        self.0.push((position, place, binding));
    }

    /// That entry is a new binding. If it is one that the registry's rules allow, nothing is lost.
    pub fn replace(&mut self, position: u64, new: &Binding, view: &View, anchor: &PublicKey) {
        let is_revoked = |old: &Binding| {
            view.tables
                .keys
                .get(&old.key)
                .is_some_and(|key| key.proved_revocation(anchor).is_some())
        };
        self.0.pop_if(|(at, _, old)| {
            *at == position && old.same_content(new) && (old.same_trees(new) || is_revoked(old))
        });
    }

    /// Notes those that come too early. Call it while the index still has their holds.
    pub fn dispute(self, edit: &mut Edit, now: Duration, hold: Duration) -> Indexed<()> {
        for (ended_at, place, binding) in self.0 {
            let until = edit.held_since(place)?.unwrap_or(now).saturating_add(hold);
            if until <= now {
                continue;
            }
            for (tree, leaves) in leaves_of(&binding) {
                edit.dispute(&Dispute {
                    root: tree.root,
                    leaves,
                    name: binding.name.clone(),
                    digest: binding.digest,
                    bound_at: place.binding,
                    ended_at,
                    until,
                })?;
            }
        }
        Ok(())
    }
}

/// The row as it would be if the disputed names were still held.
pub fn as_held(row: &TreeRow, disputes: &[Dispute]) -> TreeRow {
    let mut held = row.clone();
    if !disputes.is_empty() {
        held.holds += 1;
        let mut leaves = Vec::from_iter(disputes.iter().map(|dispute| dispute.leaves.clone()));
        leaves.sort_by_key(|range| range.start);
        held.leaves.set(&Ranges::from_iter(leaves), Fate::Held);
    }
    held
}

/// What an origin knows of when the catalogue's entries were made, without the registry's word.
struct Past {
    era: u64,
    /// Earlier eras, each with a number of entries that were there by its end.
    earlier: Vec<(u64, u64)>,
}

impl Past {
    async fn of(replica: &Replica, view: &View) -> io::Result<Self> {
        let read = |replica: &Replica| replica.store.read(|index| index.read_in_earlier_eras());
        let mut earlier = replica.blocking(read).await?;
        earlier.extend(view.branch().map(|branch| (branch.era, branch.catalogue.size)));
        Ok(Self { era: view.bulletin.era, earlier })
    }

    /// How many of the first entries are known to have been this era's too. An order of that era covers
    /// no others: it may be of a history that a restore has given up.
    fn entries_made_by(&self, era: u64) -> u64 {
        let known = self.earlier.iter().filter(|(other, _)| *other == era);
        match era.cmp(&self.era) {
            Ordering::Less => known.map(|(_, entries)| *entries).max().unwrap_or(0),
            Ordering::Equal => u64::MAX,
            Ordering::Greater => 0,
        }
    }
}

/// What the operator has ordered to be deleted.
#[derive(Default)]
struct Ordered {
    names: HashSet<Name>,
    /// Later bindings were made after the order.
    catalogue_size: u64,
}

impl Ordered {
    fn open(order: &SignedOrder, anchor: &PublicKey, past: &Past) -> Option<Self> {
        let (author, order) = order.open(anchor).ok()?;
        let (Change::Purge(names) | Change::Free(names)) = order.change else { return None };
        if author != Peer::Operator {
            return None;
        }
        let catalogue_size = order.from.catalogue_size.min(past.entries_made_by(order.from.era));
        Some(Self { names: names.into_iter().collect(), catalogue_size })
    }

    fn covers(&self, name: &Name, bound_at: u64) -> bool {
        bound_at < self.catalogue_size && self.names.contains(name)
    }
}

/// Asks the registry for orders, and remembers for a while where it had none.
#[derive(Default)]
pub struct Settler {
    /// By the start of a range of the catalogue, its end and when the registry was asked.
    without_order: BTreeMap<u64, (u64, Time)>,
    before_seats: BeforeSeats,
}

impl Settler {
    /// Settles those of the disputes that the clock or the operator has decided.
    pub async fn settle(
        &mut self,
        replica: &Replica,
        view: &View,
        disputes: Vec<Dispute>,
    ) -> io::Result<()> {
        let now = replica.store.running_time();
        let Some(earliest) = disputes.iter().map(|dispute| dispute.ended_at).min() else {
            return Ok(());
        };
        let before_seats = self.before_seats.entries(replica, view.bulletin.era, earliest).await?;
        let is_over = |dispute: &Dispute| dispute.until <= now || dispute.ended_at < before_seats;
        let (over, mut open): (Vec<_>, Vec<_>) = disputes.into_iter().partition(is_over);
        remove(replica, over).await?;
        self.without_order.retain(|_, (_, asked)| Time::now() < *asked + ORDER_RETRY_PAUSE);
        let mut to_ask = ends_of(replica, open.clone()).await?;
        to_ask.retain(|(at, _)| {
            let known = self.without_order.range(..=at).next_back();
            known.is_none_or(|(_, (end, _))| end <= at)
        });
        to_ask.sort_by_key(|(at, _)| *at);
        let past = Past::of(replica, view).await?;
        let mut rest = &to_ask[..];
        let mut purged_at = HashMap::new();
        let mut lacks_an_order = false;
        while let Some(first) = rest.first().map(|(at, _)| *at) {
            let (order, end) =
                replica.registry()?.purge_order(first).await.map_err(io::Error::other)?;
            let end = end.max(first + 1);
            let anchor = replica.follower.identity().anchor();
            let order =
                order.and_then(|order| Ordered::open(&order, anchor, &past)).unwrap_or_default();
            let of_one_change;
            (of_one_change, rest) = rest.split_at(rest.partition_point(|(at, _)| *at < end));
            let mut covered = 0;
            for (at, dispute) in
                of_one_change.iter().filter(|(_, it)| order.covers(&it.name, it.bound_at))
            {
                purged_at.insert(dispute.name.clone(), *at);
                covered += 1;
            }
            lacks_an_order |= covered < of_one_change.len();
            if covered == 0 {
                self.without_order.insert(first, (end, Time::now()));
            }
        }
        if lacks_an_order {
            // A restart must not begin their wait again.
            replica
                .blocking(move |replica| {
                    replica.store.change(move |edit| edit.set_running_time(now))
                })
                .await?;
        }
        // An earlier end of a purged name would keep the same bytes.
        open.retain(|dispute| {
            purged_at.get(&dispute.name).is_some_and(|at| dispute.ended_at <= *at)
        });
        remove(replica, open).await
    }
}

/// The places of the entries whose orders could settle each dispute: its own, and its name's last if that
/// is a later end. The purge of a name whose hold is over makes such an entry.
async fn ends_of(replica: &Replica, disputes: Vec<Dispute>) -> io::Result<Vec<(u64, Dispute)>> {
    let find = |replica: &Replica| {
        let mut ends = Vec::new();
        for dispute in disputes {
            if let Some((at, Entry::Retire(_) | Entry::Free(_))) =
                replica.follower.catalogue().latest(&dispute.name.id(), true)?
                && at > dispute.ended_at
            {
                ends.push((at, dispute.clone()));
            }
            ends.push((dispute.ended_at, dispute));
        }
        Ok(ends)
    };
    replica.blocking(find).await
}

async fn remove(replica: &Replica, settled: Vec<Dispute>) -> io::Result<()> {
    if settled.is_empty() {
        return Ok(());
    }
    let remove = move |edit: &mut Edit| settled.iter().try_for_each(|dispute| edit.settle(dispute));
    replica.blocking(|replica| replica.store.change(remove)).await
}

#[cfg(test)]
mod tests {
    use ridgeline_control::{Credential, Identity};
    use ridgeline_proof::testing::{name, operator, replica, secret};
    use ridgeline_registry_client::{ChangeId, Moment};

    use super::*;

    #[test]
    fn only_the_operators_order_for_that_very_binding_settles_a_dispute() {
        let anchor = operator().public();
        let root = Identity::operator(operator());
        let credential = Credential::Node(operator().sign(&replica(0)));
        let thief = Identity::new(anchor, secret("registry-0"), credential).unwrap();
        let leak = || vec![name("/a/leak")];
        for (author, change, era, catalogue_size, expected) in [
            (&root, Change::Purge(leak()), 1, 6, true),
            (&root, Change::Free(leak()), 1, 6, true),
            (&thief, Change::Purge(leak()), 1, 6, false),
            (&root, Change::Retire(leak()), 1, 6, false),
            (&root, Change::Purge(vec![name("/a/other")]), 1, 6, false),
            (&root, Change::Purge(leak()), 2, 6, false),
            (&root, Change::Purge(leak()), 1, 5, false),
        ] {
            let from = Moment { era, sequence: 9, catalogue_size };
            let order = SignedOrder::sign(author, ChangeId([1; 16]), from, change.clone());
            let past = Past { era: 1, earlier: Vec::new() };
            let ordered = Ordered::open(&order, &anchor, &past).unwrap_or_default();
            assert_eq!(ordered.covers(&name("/a/leak"), 5), expected, "{change:?} {from:?}");
        }
    }

    #[test]
    fn an_order_of_an_earlier_era_covers_no_entry_that_may_be_of_another_history() {
        let past = Past { era: 5, earlier: vec![(2, 10), (4, 30)] };
        let covered = [1, 2, 3, 4, 5, 6].map(|era| past.entries_made_by(era));
        assert_eq!(covered, [0, 10, 0, 30, u64::MAX, 0]);
    }
}
