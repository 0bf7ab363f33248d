//! Holds delivery back after a rewind, which has lost retires and moves.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Audience, Label, Name, PublicKey, Revocation, Role, Signed};
use ridgeline_registry_client::Refusal;

use super::{Ledger, State};
use crate::limits::BARRED_NAMES_MAX;

impl State {
    /// For the state that an era begins from, which must not know these names. Players may have had other
    /// content under them, so edges must not resume them blindly.
    pub(crate) fn keep_freeings(
        &self,
        ledger: &mut Ledger,
        names: &BTreeSet<Name>,
    ) -> io::Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        let entries = Vec::from_iter(names.iter().cloned().map(Entry::Free));
        ledger.sections.frees_kept_from.get_or_insert(ledger.catalogue.size);
        self.index.load().add(ledger.catalogue.size, &entries)?;
        self.logs.append(&entries, &[], ledger)
    }
}

impl Ledger {
    pub(crate) fn audience(&self) -> Audience {
        if self.holds_back_delivery() { Audience::OriginsOnly } else { Audience::All }
    }

    /// For the state that an era begins from. The wait is stored as one for these cores, or else for every origin.
    pub(crate) fn hold_back_delivery(&mut self, cores: Option<&[Label]>) {
        let origins = self.tables.serving_as(Role::Origin).map(|origin| &origin.id);
        let nodes = cores.map_or_else(|| origins.cloned().collect(), <[_]>::to_vec);
        self.sections.awaited_origins = Arc::new(nodes.into_iter().collect());
    }

    /// For the same state. It counts only if it proves its key's end.
    pub(crate) fn take_revocation(&mut self, signed: &Signed<Revocation>, anchor: &PublicKey) {
        let Ok(Revocation { key }) = signed.peek_unverified() else { return };
        if self.key(key).is_ok_and(|own| !own.is_revoked() && own.is_ended_by(signed, anchor)) {
            // The table has the row, so there is room.
            let _ = self.revoke(key, signed.clone());
        }
    }

    pub(crate) fn awaited_origins(&self) -> &BTreeSet<Label> {
        &self.sections.awaited_origins
    }

    /// Whether relays must get no lease, since they might serve what had been withdrawn.
    pub(crate) fn holds_back_delivery(&self) -> bool {
        !self.awaited_origins().is_empty()
    }

    /// Whether a restore or a recovery has begun this era.
    pub(crate) fn was_restored(&self) -> bool {
        self.holds_back_delivery()
            || self.seats().in_force.as_ref().is_some_and(|seating| seating.era.is_some())
    }

    pub(super) fn bar(&mut self, names: &[Name]) -> Result<(), Refusal> {
        let barred = Arc::make_mut(&mut self.sections.barred);
        barred.extend(names.iter().map(Name::id));
        if barred.len() > BARRED_NAMES_MAX { Err(Refusal::TableFull) } else { Ok(()) }
    }

    /// It counts only until the name is bound.
    pub(super) fn is_barred(&self, name: &Name) -> bool {
        !self.sections.barred.is_empty() && self.sections.barred.contains(&name.id())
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
