//! Keeps each live or held name with the origin group that gave the receipts for it.
//!
//! Every node works out a name's possible groups from its publisher's latest account. If that answer changed, cores
//! would ask the wrong origins, and an origin that indexed the name afresh would delete its trees.

use std::io;

use ridgeline_proof::catalogue::Entry;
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

    /// The one group that stores all of a commit: of those that may, the one with the most `signers`.
    /// One that is being emptied takes only names that are signed again.
    pub(super) fn group_for(
        &self,
        publisher: &Label,
        bindings: &[Binding],
        signers: &[Label],
        only_live: bool,
    ) -> Result<&Label, Refusal> {
        let account = self.ledger.account(publisher)?;
        let Some(Binding { name, .. }) = bindings.first() else { return Ok(&account.group) };
        let dealt_to = account.spread_group(name);
        if bindings.iter().any(|other| account.spread_group(&other.name) != dealt_to) {
            return Err(Refusal::SeveralGroups);
        }
        let groups =
            if only_live { account.groups_of(name, None) } else { account.open_groups(name, None) };
        let receipts = |group: &&Label| {
            self.ledger.tables.origins(group).filter(|origin| signers.contains(&origin.id)).count()
        };
        Ok(groups.into_iter().max_by_key(receipts).unwrap_or(&account.group))
    }

    /// Tells origins where the binding is stored that the entries from `start` on make, if its name does
    /// not. With no `group`, it stays where it was held.
    pub(super) fn place(&mut self, publisher: &Label, start: usize, group: Option<&Label>) {
        if !self.ledger.account(publisher).is_ok_and(|account| !account.pool.is_empty()) {
            return;
        }
        let more = (self.entries.len() - start) as u32;
        if let Some(at) = self.last_placed
            && let Entry::Placed { group: last, entries } = &mut self.entries[at]
            && last.as_ref() == group
            && at + 1 + *entries as usize == start
        {
            *entries += more;
            return;
        }
        let length = self.append(publisher, Entry::Placed { group: group.cloned(), entries: more });
        // It is shorter than the binding that it comes with, and no name's end would give it back.
        if self.ledger.level() >= 3 {
            self.refund(publisher, length);
        }
        self.entries[start..].rotate_right(1);
        self.last_placed = Some(start);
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
