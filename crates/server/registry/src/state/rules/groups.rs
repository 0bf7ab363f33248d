//! Keeps each live or held name with the origin group that gave the receipts for it.
//!
//! Every node works out a name's group from its publisher's latest account. If that answer changed, cores
//! would ask the wrong origins, and an origin that indexed the name afresh would delete its trees.

use std::io;

use ridgeline_proof::{Binding, Label, Name, Publisher};
use ridgeline_registry_client::{Life, Refusal, Span};

use super::{Draft, Failure};

impl Draft<'_> {
    /// Refuses an account that spreads a folder differently while it has names.
    pub(super) fn check_no_name_moves(&self, new: &Publisher) -> Result<(), Failure> {
        let Ok(old) = self.ledger.account(&new.name) else { return Ok(()) };
        if old.serial >= new.serial {
            return Ok(());
        }
        for spread in old.spread.iter().chain(&new.spread) {
            let [before, after] = [old, new]
                .map(|account| account.spread.iter().filter(|other| other.folder == spread.folder));
            if before.ne(after) && self.has_names_under(&spread.folder)? {
                return Err(Refusal::FolderInUse(spread.folder.clone()).into());
            }
        }
        Ok(())
    }

    /// The one group that stores all of a commit.
    pub(super) fn group_for(
        &self,
        publisher: &Label,
        bindings: &[Binding],
    ) -> Result<&Label, Refusal> {
        let account = self.ledger.account(publisher)?;
        let mut groups = bindings.iter().map(|binding| account.group_of(&binding.name));
        let first = groups.next().unwrap_or(&account.group);
        if groups.any(|other| other != first) {
            return Err(Refusal::SeveralGroups);
        }
        Ok(first)
    }

    fn has_names_under(&self, folder: &Name) -> io::Result<bool> {
        let span = Span::Prefix(format!("{folder}/"));
        let mut after = None;
        loop {
            let page = self.names.survey(&span, u64::MAX..u64::MAX, after.as_ref())?;
            if page.names.iter().any(|known| known.life != Life::Gone) {
                return Ok(true);
            }
            after = page.next;
            if after.is_none() {
                return Ok(false);
            }
        }
    }
}
