//! What a delta was made under, which must still hold when it is committed.

use std::sync::Arc;

use ridgeline_proof::{Binding, Name, Paywall};
use ridgeline_release::delta_name;

use crate::{Error, Publisher};

/// The paid folders as they were before a delta was made. They decide what it may show of its base.
#[derive(Clone, Debug)]
pub struct DeltaPremise {
    /// The release that the delta is from.
    pub base: Name,
    /// The one that it leads to.
    pub release: Name,
    /// The account's rules then.
    pub paywall: Arc<Paywall>,
}

impl Publisher {
    /// Its account's present rules on tickets.
    pub async fn paywall(&self) -> Result<Arc<Paywall>, Error> {
        Ok(self.account(&self.own_tables().await?)?.paywall.clone().unwrap_or_default())
    }

    /// Fails if `commit` has a delta whose premise no longer holds. The leader refuses the receipts
    /// if the account changes after them, so this look must follow them.
    pub(crate) async fn check_premises(&self, commit: &[Binding]) -> Result<(), Error> {
        let is_at_stake = |premise: &&DeltaPremise| {
            let delta = delta_name(&premise.release, Some(&premise.base));
            delta.is_ok_and(|delta| commit.iter().any(|binding| binding.name == delta))
        };
        let at_stake = Vec::from_iter(self.premises.iter().filter(is_at_stake));
        if at_stake.is_empty() {
            return Ok(());
        }
        // Far seats would take longer to confirm this than the receipts last.
        let leader = self.registry().clone().with_seating(None);
        let tables = leader.outlook(Vec::new(), &[]).await?.tables;
        let Some(now) = &self.account(&tables)?.paywall else { return Ok(()) };
        for DeltaPremise { base, release, paywall } in at_stake {
            if now.outdates_delta(paywall, base, release) {
                return Err(Error::BecamePaid(base.clone()));
            }
        }
        Ok(())
    }
}
