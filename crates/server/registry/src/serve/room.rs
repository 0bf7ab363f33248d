//! Holds each commit to its publisher's quota of bytes, on the word of origins alone.
//!
//! The log's rule knows only the lengths of names, and the quota counts shared bytes once. While the
//! lengths fit the quota, that is enough. Past that, the leader turns the weights in the receipts into
//! a bound on the lengths. Names that an origin had not yet counted are taken at their full lengths.

use ridgeline_control::Peer;
use ridgeline_proof::Weight;
use ridgeline_proof::catalogue::Entry;
use ridgeline_registry_client::{Change, Quota, Refusal};

use super::checks::receipts_for;
use super::requests::{Desk, Unanswered};
use crate::limits::{OVERTAKING_ENTRIES_MAX, UNWEIGHED_ENTRIES_MAX};
use crate::state::Ledger;

/// What is known of the room that one commit takes.
pub(super) struct Demand {
    quota: Quota,
    /// The sum of its names' lengths.
    lengths: u64,
    /// Those of its receipts. `None` if the lengths alone show that it fits.
    weights: Option<Vec<(Weight, u64)>>,
    /// Whether it came as version 0.3.1 sends it, which gives up when it hears of a quota.
    is_plain: bool,
}

impl Demand {
    /// `None` for a change that adds no name.
    pub(super) fn of(ledger: &Ledger, peer: &Peer, change: &Change) -> Option<Self> {
        let (Change::Commit(commit) | Change::Publish(commit, _)) = change else { return None };
        let Peer::Publisher(key) = peer else { return None };
        let account = ledger.account(key.publisher()).ok().filter(|_| ledger.level() >= 2)?;
        let quota = match key.folder() {
            Some(_) => Quota::of_folder_key(account),
            None => Quota::of(account),
        };
        let lengths =
            commit.bindings.iter().map(|binding| binding.length).fold(0, u64::saturating_add);
        let mut weights = None;
        if counted(ledger, &quota).saturating_add(lengths) > quota.live.bytes || ledger.has_claims()
        {
            weights =
                Some(receipts_for(ledger, commit).filter_map(|receipt| receipt.weight).collect());
        }
        Some(Self { quota, lengths, weights, is_plain: matches!(change, Change::Commit(_)) })
    }

    /// The refusal as its sender is to hear it.
    pub(super) fn explain(&self, refusal: Refusal) -> Refusal {
        let fits = |(weight, _): &(Weight, u64)| spare(&self.quota, *weight, 0).is_some();
        if self.is_plain && refusal.is_over_bytes() && self.weights.iter().flatten().all(fits) {
            return Refusal::StaleReceipts;
        }
        refusal
    }
}

impl Desk {
    /// The least bound that any receipt allows. There is none if the commit adds no byte, or if all
    /// its receipts are from origins of version 0.3.1.
    pub(super) async fn lengths_max(&self, demand: &Demand) -> Result<Option<u64>, Unanswered> {
        let Demand { quota, lengths, weights, .. } = demand;
        let Some(weights) = weights else { return Ok(Some(quota.live.bytes)) };
        let ledger = self.node.state.ledger();
        let with_commit = counted(&ledger, quota).saturating_add(*lengths);
        let mut bounds = Vec::new();
        for &(weight, since) in weights.iter().filter(|(weight, _)| weight.added > 0) {
            let rivals = self.lengths_bound_between(quota, since, ledger.catalogue.size).await?;
            let bound = spare(quota, weight, rivals).map(|spare| with_commit.saturating_add(spare));
            bounds.push(bound.unwrap_or(0).max(quota.live.bytes));
        }
        Ok(bounds.into_iter().min())
    }

    /// The sum of the lengths in the publisher's bindings among these entries, or more.
    async fn lengths_bound_between(
        &self,
        quota: &Quota,
        start: u64,
        end: u64,
    ) -> Result<u64, Unanswered> {
        if end.saturating_sub(start) > UNWEIGHED_ENTRIES_MAX {
            return Ok(u64::MAX);
        }
        let mut lengths = 0_u64;
        for page in (start..end).step_by(OVERTAKING_ENTRIES_MAX as usize) {
            let publisher = quota.publisher.clone();
            let with_page = self.read(move |_, names| {
                let mut sum = lengths;
                for position in page..end.min(page + OVERTAKING_ENTRIES_MAX) {
                    if let Entry::Bind(binding) = names.catalogue.entry(position)?
                        && binding.name.publisher() == publisher
                    {
                        sum = sum.saturating_add(binding.length);
                    }
                }
                Ok(sum)
            });
            lengths = with_page.await?;
        }
        Ok(lengths)
    }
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
