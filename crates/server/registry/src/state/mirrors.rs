//! The operator's orders about mirrors. The book is a section, and the table of keys has its row.

use std::sync::Arc;

use ridgeline_proof::{MirrorOrder, Mirrors, PublicKey, Signed};
use ridgeline_registry_client::{MirrorBook, Refusal, is_all_paid};

use super::Ledger;
use super::ledger::put;

impl Ledger {
    pub(crate) fn mirrors(&self) -> &MirrorBook {
        &self.sections.mirrors
    }

    pub(super) fn order_mirror(&mut self, signed: &Signed<MirrorOrder>) -> Result<(), Refusal> {
        if self.level() < 4 {
            return Err(Refusal::NotUpgraded);
        }
        let era = self.era_number();
        let before = self.sections.mirrors.clone();
        Arc::make_mut(&mut self.sections.mirrors).obey(signed, era)?;
        if before == self.sections.mirrors {
            return Ok(());
        }
        let order = signed.peek_unverified().ok().filter(|order| order.era == era);
        let added = order.and_then(MirrorOrder::into_mirror);
        for folder in added.into_iter().flat_map(|mirror| mirror.folders) {
            let publisher = folder.split('/').nth(1).and_then(|first| first.parse().ok());
            let account = self.account(&publisher.ok_or(Refusal::Malformed)?)?;
            if account.paywall.as_ref().is_some_and(|paywall| is_all_paid(&folder, paywall)) {
                return Err(Refusal::MirrorOfPaid(folder));
            }
        }
        self.list_mirrors()
    }

    /// For the state that an era begins from, if that may lack a removal.
    pub(crate) fn take_mirrors_off(&mut self) {
        Arc::make_mut(&mut self.sections.mirrors).take_all_off();
        self.list_mirrors().expect("the table has the row, or needs none");
    }

    fn list_mirrors(&mut self) -> Result<(), Refusal> {
        if self.lists_its_mirrors() {
            return Ok(());
        }
        put(&mut self.tables.keys, self.sections.mirrors.row())
    }

    fn lists_its_mirrors(&self) -> bool {
        Mirrors::row(Mirrors::orders(&self.tables)) == self.mirrors().row()
    }

    /// Whether the mirrors of `next` follow from ours by signed orders.
    pub(super) fn authorises_mirrors(&self, next: &Self, anchor: &PublicKey) -> bool {
        let is_same = Arc::ptr_eq(&self.sections.mirrors, &next.sections.mirrors)
            && self.tables.keys.head() == next.tables.keys.head();
        // An empty replica also takes the mirrors that a recovery has kept.
        let era = self.applied.as_ref().map(|_| next.era_number());
        is_same || self.mirrors().leads_to(next.mirrors(), era, anchor) && next.lists_its_mirrors()
    }

    fn era_number(&self) -> u64 {
        self.seats().in_force.as_ref().map_or(0, |seating| seating.era_number())
    }
}
