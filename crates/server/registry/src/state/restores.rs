//! Holds delivery back after a restore or a recovery, which may have lost retires and moves.

use std::collections::BTreeSet;
use std::sync::Arc;

use ridgeline_proof::{Audience, Label, Role};
use ridgeline_registry_client::Refusal;

use super::Ledger;

impl Ledger {
    pub(crate) fn audience(&self) -> Audience {
        if self.holds_back_delivery() { Audience::OriginsOnly } else { Audience::All }
    }

    /// For the state that an era begins from. Only origins know what came after it.
    pub(crate) fn await_origins(&mut self) {
        let origins = self.tables.serving_as(Role::Origin).map(|origin| origin.id.clone());
        self.sections.awaited_origins = Arc::new(origins.collect());
    }

    pub(crate) fn awaited_origins(&self) -> &BTreeSet<Label> {
        &self.sections.awaited_origins
    }

    /// Whether relays must get no lease, since they might serve what had been withdrawn.
    pub(crate) fn holds_back_delivery(&self) -> bool {
        !self.awaited_origins().is_empty()
    }

    /// Stops waiting for one origin, or for all.
    pub(super) fn settle_era(&mut self, era: u64, origin: Option<&Label>) -> Result<(), Refusal> {
        if era != self.era {
            return Err(Refusal::Forbidden);
        }
        let awaited = Arc::make_mut(&mut self.sections.awaited_origins);
        awaited.retain(|other| origin.is_some_and(|settled| settled != other));
        Ok(())
    }
}
