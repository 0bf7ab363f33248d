//! Holds each commit to its publisher's quota of bytes, on the word of origins alone.
//!
//! The log's rule knows only the lengths of names, and the quota counts shared bytes once. While the
//! lengths fit the quota, that is enough. Past that, the leader turns the weights in the receipts into
//! a bound on the lengths. Names that an origin had not yet counted are taken at their full lengths.
//! Every replica checks that bound when it applies the commit.

use std::io;
use std::ops::Range;

use ridgeline_control::Peer;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Label, Weight};
use ridgeline_registry_client::{Change, Quota};

use super::checks::receipts_for;
use super::requests::{Desk, Unanswered};
use crate::limits::{OVERTAKING_ENTRIES_MAX, UNWEIGHED_ENTRIES_MAX};
use crate::state::{Ledger, Names};

/// What is known of the room that one commit takes.
pub(crate) struct Demand {
    quota: Quota,
    /// The sum of its names' lengths.
    lengths: u64,
    /// Those of its receipts. `None` if the lengths alone show that it fits.
    weights: Option<Vec<(Weight, u64)>>,
}

impl Demand {
    /// `None` for a change that adds no name.
    pub(crate) fn of(ledger: &Ledger, peer: &Peer, change: &Change) -> Option<Self> {
        let commit = change.commit()?;
        let Peer::Publisher(key) = peer else { return None };
        let account = ledger.account(key.publisher()).ok().filter(|_| ledger.level() >= 2)?;
        let quota = match key.folder() {
            Some(_) => Quota::of_folder_key(account),
            None => Quota::of(account),
        };
        // A staged commit counts together with the earlier ones of its upload.
        let staged = ledger.staging(commit.upload).filter(|_| matches!(change, Change::Stage(..)));
        let (staged_lengths, staged_weight) =
            staged.map_or((0, 0), |it| (it.added.bytes, it.weight));
        let lengths = commit.bindings.iter().map(|binding| binding.length);
        let lengths = lengths.fold(staged_lengths, u64::saturating_add);
        let mut weights = None;
        let taken = counted(ledger, &quota).saturating_add(ledger.claimed_bytes(&account.name));
        if taken.saturating_add(lengths) > quota.live.bytes {
            let with_staged = |(weight, since): (Weight, u64)| {
                (Weight { added: weight.added.saturating_add(staged_weight), ..weight }, since)
            };
            let given = receipts_for(ledger, commit).filter_map(|receipt| receipt.weight);
            weights = Some(given.map(with_staged).collect());
        }
        Some(Self { quota, lengths, weights })
    }

    /// The leader's bound, or this replica's own if that is lower. The catalogue is read again only
    /// for a commit that the leader lets pass the quota, so none that is refused holds up the log.
    pub(crate) fn check_bound(
        &self,
        ledger: &Ledger,
        names: &Names,
        claimed: Option<u64>,
    ) -> io::Result<Option<u64>> {
        if claimed.is_some_and(|bound| bound <= self.quota.live.bytes) {
            return Ok(claimed);
        }
        let mut rivals = Vec::new();
        for entries in self.unweighed(ledger) {
            let read = |entries| lengths_in(names, &self.quota.publisher, entries);
            rivals.push(entries.map_or(Ok(u64::MAX), read)?);
        }
        Ok(claimed.into_iter().chain(self.bound(ledger, rivals)).min())
    }

    /// The weights that add some bytes.
    fn adding(&self) -> impl Iterator<Item = &(Weight, u64)> {
        self.weights.iter().flatten().filter(|(weight, _)| weight.added > 0)
    }

    /// For each of those, the entries that its origin had not counted, unless they are too many.
    fn unweighed(&self, ledger: &Ledger) -> Vec<Option<Range<u64>>> {
        let end = ledger.catalogue.size;
        let is_recent = |since: u64| end.saturating_sub(since) <= UNWEIGHED_ENTRIES_MAX;
        self.adding().map(|&(_, since)| is_recent(since).then_some(since..end)).collect()
    }

    /// The least bound that any receipt allows, given the lengths of its `rivals`. There is none if
    /// the commit adds no byte, or if all its receipts may be from origins of version 0.3.1.
    fn bound(&self, ledger: &Ledger, rivals: Vec<u64>) -> Option<u64> {
        let Self { quota, lengths, weights, .. } = self;
        // Origins weigh only if the leader's challenge asks them to.
        if weights.as_ref().is_none_or(|weights| weights.is_empty() && ledger.needs_orders()) {
            return Some(quota.live.bytes);
        }
        let with_commit = counted(ledger, quota).saturating_add(*lengths);
        let bounds = self.adding().zip(rivals).map(|(&(weight, _), rivals)| {
            let bound = spare(quota, weight, rivals).map(|spare| with_commit.saturating_add(spare));
            bound.unwrap_or(0).max(quota.live.bytes)
        });
        bounds.min()
    }
}

impl Desk {
    /// Reads the catalogue in pages, so that other changes come in between.
    pub(super) async fn lengths_max(&self, demand: &Demand) -> Result<Option<u64>, Unanswered> {
        let ledger = self.node.state.ledger();
        let mut rivals = Vec::new();
        for entries in demand.unweighed(&ledger) {
            let Some(Range { start, end }) = entries else {
                rivals.push(u64::MAX);
                continue;
            };
            let mut lengths = 0_u64;
            for first in (start..end).step_by(OVERTAKING_ENTRIES_MAX as usize) {
                let publisher = demand.quota.publisher.clone();
                let page = first..end.min(first + OVERTAKING_ENTRIES_MAX);
                let read =
                    self.read(move |_, names| Ok(lengths_in(names, &publisher, page.clone())?));
                lengths = lengths.saturating_add(read.await?);
            }
            rivals.push(lengths);
        }
        Ok(demand.bound(&ledger, rivals))
    }
}

/// The sum of the lengths in a publisher's bindings among these entries.
fn lengths_in(names: &Names, publisher: &Label, entries: Range<u64>) -> io::Result<u64> {
    let mut sum = 0_u64;
    for position in entries {
        if let Entry::Bind(binding) = names.catalogue.entry(position)?
            && binding.name.publisher() == *publisher
        {
            sum = sum.saturating_add(binding.length);
        }
    }
    Ok(sum)
}

/// What the lengths of the publisher's names count for.
fn counted(ledger: &Ledger, quota: &Quota) -> u64 {
    let balance = ledger.balance(&quota.publisher);
    quota.counted_bytes(balance.live.bytes, balance.held.bytes)
}

/// The room that is left beside a commit and the bytes of its `rivals`, if they fit.
fn spare(quota: &Quota, weight: Weight, rivals: u64) -> Option<u64> {
    quota.live.bytes.checked_sub(weight.used)?.checked_sub(weight.added)?.checked_sub(rivals)
}
