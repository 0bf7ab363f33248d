//! Telling a parent that invents roots from one that has the name in other trees.
//!
//! A name that is purged and published again gets new trees under the same key, and either side may
//! have yet to hear. Only the registry can tell, so the fetch is set aside while the driver asks.
//! If this node is the one behind, any other parent would send the same for nothing.

use std::time::Duration;

use ridgeline_proof::{BoundFile, Invalid, Time};
use ridgeline_wire::Refusal;

use super::{Event, Fetch, Fetcher, ParentId};

/// A fetch whose parent has sent a proof of other trees. Give it back to [`Fetcher::settle`].
pub struct Dispute {
    parent: ParentId,
    invalid: Invalid,
    fetch: Fetch,
    patience: Duration,
}

impl Dispute {
    /// The binding that the proof does not fit.
    pub fn file(&self) -> &BoundFile {
        self.fetch.claim.run().file()
    }

    /// How long the fetch may wait for a verdict: no longer than a parent could have kept it anyway.
    pub fn patience(&self) -> Duration {
        self.patience
    }
}

impl Fetcher {
    /// Moves the fetch on. Unless the proof is known to be forged, it counts as a refusal.
    pub fn settle(&mut self, now: Time, dispute: Dispute, is_forged: bool) {
        let Dispute { parent, invalid, mut fetch, .. } = dispute;
        if !is_forged {
            return self.go_elsewhere(now, parent, fetch, Refusal::Stale);
        }
        self.shun(now, parent, invalid);
        fetch.tried.push(parent);
        self.route(now, fetch);
    }

    pub(super) fn dispute(&mut self, id: ParentId, ask: u32, invalid: Invalid) {
        let Some(fetch) = self.cancel(id, ask) else { return };
        let patience = self.patience(id).with_idleness();
        self.events.push_back(Event::Disputed(Dispute { parent: id, invalid, fetch, patience }));
    }
}

/// Whether an honest parent's proof of other trees can fail like this. A proof names only its first
/// root, so in a run across several trees a later one shows as a bad path.
pub(super) fn fits_other_trees(invalid: Invalid, trees: usize) -> bool {
    invalid == Invalid::UnknownRoot || (invalid == Invalid::BadPath && trees > 1)
}
