//! Binding names, and aborting uploads.

use std::collections::HashSet;
use std::sync::Arc;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, Label, UploadId, lab};
use ridgeline_registry_client::{Life, Refusal, Usage};

use super::channels::check_name;
use super::{Draft, Failure};
use crate::state::proposal::Stored;

/// What the author of a commit has asked for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Intent {
    Publish,
    /// To publish the names even if they were withdrawn.
    Revive,
    /// Names that are not live are passed over: the signer chose them from a listing, and must not
    /// undo a retire that has come since.
    SignAgain,
}

impl Draft<'_> {
    pub(super) fn commit(&mut self, stored: Stored, intent: Intent) -> Result<(), Failure> {
        let only_live = intent == Intent::SignAgain;
        // Version 0.5 told its redo so that any name may be one whose withdrawal a restore has lost.
        let revives_all = intent == Intent::Revive
            && self.ledger.level() == 3
            && self.ledger.holds_back_delivery();
        let Stored { publisher, upload, bindings, origins } = stored;
        let signers = Vec::from_iter(origins.iter().map(|(origin, _)| origin.clone()));
        let group = self.group_for(&publisher, &bindings, &signers, only_live)?.clone();
        self.check_receipts(&group, upload, &origins)?;
        let (before, count) = (self.ledger.balance(&publisher), bindings.len() as u64);
        let (mut added, mut unheld, mut history) = (Usage::default(), Usage::default(), 0);
        let mut is_dated = self.ledger.level() != 1;
        let mut folders = HashSet::new();
        for mut binding in bindings {
            let start = self.entries.len();
            let mut stored_in = Some(&group);
            match self.names.find(&binding.name)? {
                None | Some((_, Life::Held { .. } | Life::Gone)) if only_live => continue,
                Some((old, _)) if !old.same_content(&binding) => {
                    return Err(Refusal::Conflict(binding.name).into());
                }
                Some((old, Life::Live)) if !self.may_replace(&binding, &old) => continue,
                Some((_, Life::Live)) => {}
                known => {
                    check_name(&self.ledger, self.names, &binding.name)?;
                    self.check_unclaimed(&binding.name, Some(upload))?;
                    self.mark_former_channels(&binding.name, &mut folders)?;
                    added = added + Usage::of(&binding);
                    if !std::mem::replace(&mut is_dated, true) {
                        self.date(&publisher)?;
                    }
                    if known.is_some() || revives_all || self.ledger.is_barred(&binding.name) {
                        let revive = Entry::Revive { name: binding.name.clone(), by: self.by };
                        history += self.append(&publisher, revive);
                    }
                    if let Some((old, Life::Held { .. })) = known {
                        unheld = unheld + Usage::of(&old);
                        if !self.may_replace(&binding, &old) {
                            // The receipts say nothing of other trees, so those stay where they are.
                            if self.ledger.level() < 3 || !binding.same_trees(&old) {
                                stored_in = None;
                            }
                            binding = old;
                        }
                    }
                }
            }
            history += self.append(&publisher, Entry::Bind(binding));
            self.place(&publisher, start, stored_in);
        }
        if !self.draw_on_claim(upload, &publisher, (count, added), history) {
            let mut balance = self.with_claims(&publisher, before, None);
            balance.held = balance.held - unheld;
            balance.check_room(&self.quota(&publisher)?, added)?;
            self.check_folder_keys_history(&publisher, added)?;
        }
        let balance = self.ledger.balance_mut(&publisher);
        (balance.live, balance.held) = (balance.live + added, balance.held - unheld);
        Ok(())
    }

    /// Origins delete the trees that a new binding replaces, with no hold. So while a name's key is
    /// valid, a later key, which may be stolen, can sign its trees again but not swap them.
    fn may_replace(&self, new: &Binding, old: &Binding) -> bool {
        let tables = &self.ledger.tables;
        tables.outranks(new.key, old.key)
            && (self.ledger.level() == 0 || tables.is_revoked(old.key) || new.same_trees(old))
    }

    /// Other keys may pass their limit by one change, but a folder key's must fit whole.
    pub(super) fn check_folder_keys_history(
        &self,
        publisher: &Label,
        added: Usage,
    ) -> Result<(), Refusal> {
        if self.is_folder_key() && added.names > 0 { self.check_history(publisher) } else { Ok(()) }
    }

    /// An origin that has started again since it gave its receipt may have another disk.
    pub(super) fn check_receipts(
        &self,
        group: &Label,
        upload: UploadId,
        receipts: &[(Label, u64)],
    ) -> Result<(), Failure> {
        let is_current = |(origin, incarnation): &&(Label, u64)| {
            *incarnation == self.ledger.incarnation(origin) || lab::planted("receipts-outlive-disk")
        };
        let current: Vec<_> = receipts.iter().filter(is_current).map(|it| it.0.clone()).collect();
        self.check_stored(group, upload, &current).map_err(|failure| match failure {
            Failure::Refused(Refusal::TooFewReceipts { .. }) if current.len() < receipts.len() => {
                Refusal::StaleReceipts.into()
            }
            failure => failure,
        })
    }

    /// Promise P2: the trees are on a majority of the group as it is now.
    pub(super) fn check_stored(
        &self,
        group: &Label,
        upload: UploadId,
        origins: &[Label],
    ) -> Result<(), Failure> {
        if self.names.rows.is_aborted(upload)? {
            return Err(Refusal::Aborted.into());
        }
        let replicas: Vec<_> = self.ledger.tables.origins(group).collect();
        let valid = replicas.iter().filter(|origin| origins.contains(&origin.id)).count();
        let needed = if lab::planted("ack-one-replica") { 1 } else { replicas.len() / 2 + 1 };
        (valid >= needed).then_some(()).ok_or(Refusal::TooFewReceipts { valid, needed }.into())
    }

    /// A publisher's own abort counts as its history. An origin's is never refused.
    pub(super) fn abort(
        &mut self,
        publisher: Option<Label>,
        uploads: Vec<UploadId>,
    ) -> Result<(), Failure> {
        publisher
            .as_ref()
            .map_or(Ok(()), |it| self.ledger.account(it).and(self.check_history(it)))?;
        // Origins abort every upload whose names end, and nothing would give that room back.
        let publisher = publisher.filter(|_| self.by.key.is_some() || self.ledger.level() < 3);
        let mut seen = HashSet::new();
        for upload in uploads {
            if self.names.rows.is_aborted(upload)? || !seen.insert(upload) {
                continue;
            }
            // It is too late for one whose names are being bound. An origin that is told otherwise deletes its trees.
            if let Some((_, staging)) = self.ledger.binding().find(|(other, _)| *other == upload) {
                return Err(Refusal::Claimed(staging.folder.clone()).into());
            }
            self.end_staging(upload);
            Arc::make_mut(&mut self.ledger.claims).remove(&upload);
            match &publisher {
                Some(publisher) => _ = self.append(publisher, Entry::Abort(upload)),
                None => self.entries.push(Entry::Abort(upload)),
            }
        }
        Ok(())
    }
}
