//! Retiring names, bringing them back, and ending their holds.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::rc::Rc;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, KeyId, Kind, Name};
use ridgeline_registry_client::{Event, Life, Refusal, Usage};
use ridgeline_release::is_short_cut;

use super::purged_bases::Bases;
use super::{Draft, Failure, Stage};
use crate::limits::PLAIN_FOLDERS_KEPT;
use crate::state::records::Release;

/// How far a name is taken back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Withdrawal {
    /// It is no longer served, and origins keep its trees.
    Hold,
    /// Origins delete its trees too.
    Purge,
    /// It no longer stands for its content either.
    Free,
}

/// What the name of a folder stands for.
#[derive(Clone)]
pub(super) enum Folder {
    Plain,
    RetiredRelease,
    /// With its key, the position at which it was first bound, and its record.
    LiveRelease(KeyId, u64, Rc<Release>),
}

/// The folders that one change has looked at or retired.
pub(super) type Folders = HashMap<Name, Folder>;

impl Draft<'_> {
    pub(super) fn withdraw(&mut self, names: Vec<Name>, how: Withdrawal) -> Result<(), Failure> {
        let channels = self.ledger.tables.channels.clone();
        let targets: HashMap<_, _> =
            channels.rows().map(|row| (&row.release, &row.channel)).collect();
        let (mut seen, mut folders) = (HashSet::new(), Folders::new());
        let mut bases = Bases::new();
        for name in names.into_iter().filter(|name| seen.insert(name.clone())) {
            let Some((binding, life)) = self.names.find(&name)? else {
                return Err(Refusal::UnknownName(name).into());
            };
            if life == Life::Live {
                if let Some(&channel) = targets.get(&name) {
                    return Err(Refusal::InUse { name, channel: channel.clone() }.into());
                }
                self.check_unneeded(&binding, how, &mut folders)?;
            }
            match (how, life) {
                (Withdrawal::Hold, Life::Live) => self.hold(&binding),
                // An origin that missed the hold keeps the bytes until it finds an order.
                (Withdrawal::Purge, Life::Gone)
                    if self.ledger.level() >= 3 && !self.names.is_purged(&name)? =>
                {
                    self.entries.push(Entry::Retire(name.clone()));
                    self.note_purge(&binding, &mut bases)?;
                }
                (Withdrawal::Hold, _) | (_, Life::Gone) => {}
                _ => {
                    self.purge(&binding, life)?;
                    self.note_purge(&binding, &mut bases)?;
                }
            }
            if how == Withdrawal::Free {
                let mut signers = self.names.signers(&name)?.into_iter();
                if let Some(key) = signers.find(|&key| !self.ledger.tables.is_revoked(key)) {
                    return Err(Refusal::StillSigned { name, key }.into());
                }
                if self.ledger.level() >= 3 {
                    self.ledger.sections.frees_kept_from.get_or_insert(self.names.catalogue.size());
                }
                self.append(&name.publisher(), Entry::Free(name));
            }
        }
        Ok(())
    }

    pub(super) fn restore(&mut self, names: Vec<Name>) -> Result<(), Failure> {
        let (mut seen, mut added) = (HashSet::new(), Usage::default());
        // A key's names are all of one publisher, and the operator is bound by no quota.
        let limited = names.first().filter(|_| self.by.key.is_some()).map(Name::publisher);
        let before = limited.as_ref().map(|it| self.with_claims(it, self.ledger.balance(it), None));
        let mut may_repeat = false;
        for name in names.into_iter().filter(|name| seen.insert(name.clone())) {
            match self.names.find(&name)? {
                None => return Err(Refusal::UnknownName(name).into()),
                Some((_, Life::Gone)) => return Err(Refusal::NotHeld(name).into()),
                Some((_, Life::Live)) => {}
                Some((binding, Life::Held { by, .. })) => {
                    may_repeat |= by.key.is_some_and(|key| !self.ledger.tables.is_revoked(key));
                    let (publisher, usage) = (name.publisher(), Usage::of(&binding));
                    let balance = self.ledger.balance_mut(&publisher);
                    (balance.live, balance.held) = (balance.live + usage, balance.held - usage);
                    added = added + usage;
                    let start = self.entries.len();
                    self.append(&publisher, Entry::Revive { name, by: self.by });
                    self.append(&publisher, Entry::Bind(binding));
                    self.place(&publisher, start, None);
                }
            }
        }
        if let Some((publisher, before)) = limited.zip(before).filter(|_| added.names > 0) {
            let quota = self.quota(&publisher)?;
            // Nor may a thief, by filling the quota, keep the owner from undoing a retire.
            if may_repeat || self.ledger.level() == 0 || self.is_folder_key() {
                before.check_names(&quota, added)?;
            }
            // A revoked key retires nothing more, so undoing its work cannot go on for ever.
            if may_repeat {
                before.check_history(&quota)?;
                self.check_folder_keys_history(&publisher, added)?;
            }
        }
        Ok(())
    }

    pub(super) fn end_holds(&mut self, positions: Vec<u64>) -> Result<(), Failure> {
        // The restore may have lost the undo of any retire.
        if self.ledger.level() >= 3 && self.ledger.holds_back_delivery() {
            return Ok(());
        }
        for &wanted in BTreeSet::from_iter(positions).range(..self.names.catalogue.size()) {
            if let Entry::Hold { name, .. } = self.names.catalogue.entry(wanted)?
                && let Some((binding, life @ Life::Held { position, .. })) =
                    self.names.find(&name)?
                && position == wanted
            {
                self.purge(&binding, life)?;
            }
        }
        if self.ledger.level() >= 2 && !self.entries.is_empty() {
            self.note(Event::HoldsEnded(self.entries.len() as u64));
        }
        Ok(())
    }

    pub(super) fn hold(&mut self, binding: &Binding) {
        let (publisher, usage) = (binding.name.publisher(), Usage::of(binding));
        let balance = self.ledger.balance_mut(&publisher);
        (balance.live, balance.held) = (balance.live - usage, balance.held + usage);
        self.append(&publisher, Entry::Hold { name: binding.name.clone(), by: self.by });
    }

    fn purge(&mut self, binding: &Binding, life: Life) -> io::Result<()> {
        let publisher = binding.name.publisher();
        let balance = self.ledger.balance_mut(&publisher);
        let counted = if life == Life::Live { &mut balance.live } else { &mut balance.held };
        *counted = *counted - Usage::of(binding);
        let length = self.append(&publisher, Entry::Retire(binding.name.clone()));
        // Only replicas keep a name that is gone, in about a tenth of the room. And since a hold takes
        // days, nobody can go through the allowance faster than that.
        if self.ledger.level() >= 1 {
            self.refund(&publisher, length + self.names.history_bytes(&binding.name)?);
        }
        if self.ledger.level() >= 2 {
            self.refund(&publisher, self.names.history_bytes_about(&binding.name)?);
        }
        Ok(())
    }

    /// Refuses a live name that a release needs. One that it allows must then be withdrawn.
    pub(super) fn check_unneeded(
        &self,
        live: &Binding,
        how: Withdrawal,
        folders: &mut Folders,
    ) -> Result<(), Failure> {
        match live.kind {
            Kind::File => self.check_not_in_release(live, how, folders)?,
            Kind::Release => _ = folders.insert(live.name.clone(), Folder::RetiredRelease),
        }
        Ok(())
    }

    /// Refuses a file that a release above it may need. Its files are served under a valid key if it
    /// is. Its deltas may be purged, since each gives away the release that it is from.
    fn check_not_in_release(
        &self,
        file: &Binding,
        how: Withdrawal,
        folders: &mut Folders,
    ) -> Result<(), Failure> {
        let only_nearest = self.ledger.level() == 0;
        for folder in file.name.folders() {
            let found = folders.get(&folder).cloned().map_or_else(|| self.folder(&folder), Ok)?;
            if folders.len() < PLAIN_FOLDERS_KEPT || !matches!(found, Folder::Plain) {
                folders.insert(folder.clone(), found.clone());
            }
            let (release, first, record) = match found {
                Folder::RetiredRelease if only_nearest => break,
                Folder::Plain | Folder::RetiredRelease => continue,
                Folder::LiveRelease(release, first, record) => (release, first, record),
            };
            let is_revoked = |key| self.ledger.tables.is_revoked(key);
            let file_first = self.names.first(&file.name)?;
            let is_part = if self.ledger.level() >= 2 {
                let can_go = how != Withdrawal::Hold && is_short_cut(&folder, &file.name);
                !can_go && record.membership(self.names, &file.name, file_first)?.may_be_needed()
            } else {
                // Nothing was recorded yet, but a release's files are bound before it is.
                folder.join(Name::PARTS_FOLDER).is_ok_and(|parts| file.name.is_under(&parts))
                    || file_first < first
                    || self.stage >= Stage::Vetted && self.names.was_bound(&file.name, first)?
            };
            if is_part
                && (self.stage == Stage::Foreseen || is_revoked(release) || !is_revoked(file.key))
            {
                let (name, release) = (file.name.clone(), folder);
                return Err(Refusal::PartOfRelease { name, release }.into());
            }
            if only_nearest {
                break;
            }
        }
        Ok(())
    }

    fn folder(&self, name: &Name) -> io::Result<Folder> {
        Ok(match self.names.find(name)?.filter(|(binding, _)| binding.kind == Kind::Release) {
            Some((binding, Life::Live)) => {
                let record = Rc::new(self.names.release(name)?);
                Folder::LiveRelease(binding.key, self.names.first(name)?, record)
            }
            Some(_) => Folder::RetiredRelease,
            None => Folder::Plain,
        })
    }
}
