//! A publish of many commits is bound whole or not at all.
//!
//! | Step | By | Does |
//! |---|---|---|
//! | `Stage` | The publisher | Tries one commit, and keeps it among the facts. Nothing is served |
//! | The last `Stage` | The publisher | Checks all the receipts again. From here on the upload is *binding*, and cannot be aborted |
//! | `BindStaged` | Whichever replica leads | Binds the next commit, by the rules of any other |
//! | `DropStaged` | The same | After a refusal, as for a delta whose base has been purged: retires the names of one commit that was bound |
//!
//! Each step is as short as one commit, so revocations and other publishers' changes come in between.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::{Hash, KeyId, Label, Name, UploadId, codec};
use ridgeline_registry_client::{Event, Part, Refusal, Terms, Usage};
use serde::{Deserialize, Serialize};

use super::claims::overlap;
use super::holds::{Folders, Withdrawal};
use super::{Draft, Failure};
use crate::limits::COMMITS_PER_NAME_MAX;
use crate::state::names::mismatch;
use crate::state::{Ledger, Names, Step, Stored};

/// The commits that one upload has staged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Staging {
    pub(crate) publisher: Label,
    pub(crate) key: KeyId,
    /// That of its claim.
    pub(super) folder: String,
    /// The hash of the account's paywall. A delta's base may be paid under another.
    paywall: Hash,
    /// The facts that hold each commit so far.
    commits: Vec<Range<u64>>,
    /// How many commits it has in all, and how many of them are bound.
    count: u32,
    pub(crate) bound: u32,
    /// The entries that each of those has made. They are taken from the end once it is being dropped.
    entries: Vec<Range<u64>>,
    pub(crate) is_dropped: bool,
    /// What they add to the live names, and what their receipts say that they add to the origins.
    pub(crate) added: Usage,
    pub(crate) weight: u64,
    /// The last commit's bound, which covers them all.
    lengths_max: Option<u64>,
    /// The different sets of origins that have given receipts, with their incarnations.
    receipts: BTreeSet<Vec<(Label, u64)>>,
    /// What the facts take beyond the history that binding them has added. It is charged at the end.
    unpaid_bytes: u64,
    /// The publisher's history at the last commit. It shows whether a rival has acted while the claim had lapsed.
    history_bytes: u64,
}

impl Staging {
    fn is_binding(&self) -> bool {
        self.commits.len() == self.count as usize
    }

    /// Whether it may have names at or under `name`.
    pub(crate) fn touches(&self, name: &Name) -> bool {
        overlap(&self.folder, name.as_str())
    }

    pub(crate) fn relies_on(&self, origin: &Label) -> bool {
        self.receipts.iter().flatten().any(|(signer, _)| signer == origin)
    }

    /// Whether it has made `name` live, and so would retire it if it were dropped.
    pub(crate) fn has_added(&self, name: &Name, names: &Names) -> io::Result<bool> {
        let is_own = |position: u64| self.entries.iter().any(|it| it.contains(&position));
        Ok(self.touches(name) && names.live_since(name)?.is_some_and(is_own))
    }

    /// The next commit to bind, and the size of the catalogue when it was staged.
    pub(crate) fn next_commit(&self, names: &Names) -> io::Result<(Stored, Terms, u64)> {
        let mut bytes = Vec::new();
        let mut staged_at = 0;
        for position in self.commits.get(self.bound as usize).ok_or_else(mismatch)?.clone() {
            let fact = names.logs.fact(position)?;
            let Event::Staged(piece) = fact.event else { return Err(mismatch()) };
            bytes.extend_from_slice(&piece);
            staged_at = fact.catalogue_size;
        }
        let (stored, terms) = codec::decode(&bytes).map_err(io::Error::other)?;
        Ok((stored, terms, staged_at))
    }
}

impl Ledger {
    pub(crate) fn staging(&self, upload: UploadId) -> Option<&Staging> {
        self.sections.stagings.get(&upload)
    }

    /// The uploads whose commits are all staged, and not all bound.
    pub(crate) fn binding(&self) -> impl Iterator<Item = (UploadId, &Staging)> {
        let all = self.sections.stagings.iter();
        all.filter(|(_, staging)| staging.is_binding()).map(|(upload, staging)| (*upload, staging))
    }

    pub(crate) fn is_binding(&self, upload: UploadId) -> bool {
        self.staging(upload).is_some_and(Staging::is_binding)
    }
}

impl Draft<'_> {
    /// After [`Refusal::Aborted`], the publisher begins again with another upload.
    pub(super) fn stage_commit(
        &mut self,
        stored: Stored,
        terms: Terms,
        part: Part,
        weight: u64,
    ) -> Result<(), Failure> {
        let mut staging = self.continue_staging(&stored, part)?;
        let bytes = Bytes::from(codec::encode(&(&stored, &terms)));
        staging.unpaid_bytes += bytes.len() as u64;
        staging.added = self.try_commit(&staging, &stored, terms)?;
        staging.weight = staging.weight.saturating_add(weight);
        staging.lengths_max = self.lengths_max;
        staging.receipts.insert(stored.origins.clone());

        let first = self.ledger.sections.facts.size;
        for piece in bytes.chunks(ENTRY_BYTES_MAX / 2) {
            self.note(Event::Staged(bytes.slice_ref(piece)));
        }
        staging.commits.push(first..first + self.facts.len() as u64);
        if staging.is_binding() {
            self.check_all_receipts(&staging, &stored)?;
        }
        Arc::make_mut(&mut self.ledger.sections.stagings).insert(stored.upload, staging);
        Ok(())
    }

    /// What the upload has staged, if `part` is its next commit and nothing has come between.
    fn continue_staging(&mut self, stored: &Stored, part: Part) -> Result<Staging, Refusal> {
        let key = self.by.key.ok_or(Refusal::Forbidden)?;
        if part.number >= part.count || part.count as usize > COMMITS_PER_NAME_MAX {
            return Err(Refusal::Malformed);
        }
        let (folder, has_lapsed) = self.renew_claim(stored.upload).ok_or(Refusal::Aborted)?;
        let paywall = self.paywall_of(&stored.publisher)?;
        let history_bytes = self.ledger.balance(&stored.publisher).history_bytes;
        let staging = self.ledger.staging(stored.upload).cloned().unwrap_or_else(|| Staging {
            publisher: stored.publisher.clone(),
            key,
            folder,
            paywall,
            commits: Vec::new(),
            count: part.count,
            bound: 0,
            entries: Vec::new(),
            is_dropped: false,
            added: Usage::default(),
            weight: 0,
            lengths_max: None,
            receipts: BTreeSet::new(),
            unpaid_bytes: 0,
            history_bytes,
        });
        let expected = Part { number: staging.commits.len() as u32, count: staging.count };
        let may_be_overtaken = has_lapsed && staging.history_bytes != history_bytes;
        if part != expected || staging.key != key || staging.paywall != paywall || may_be_overtaken
        {
            return Err(Refusal::Aborted);
        }
        Ok(Staging { history_bytes, ..staging })
    }

    fn paywall_of(&self, publisher: &Label) -> Result<Hash, Refusal> {
        Ok(Hash::of(&codec::encode(&self.ledger.account(publisher)?.paywall)))
    }

    /// Refuses a commit as binding it after the earlier ones would. Gives what they all add.
    fn try_commit(
        &self,
        staging: &Staging,
        stored: &Stored,
        terms: Terms,
    ) -> Result<Usage, Failure> {
        let publisher = &staging.publisher;
        let before = self.ledger.balance(publisher);
        let mut with_facts = before;
        let others =
            self.ledger.sections.stagings.iter().filter(|(upload, _)| **upload != stored.upload);
        let all = others
            .map(|(_, other)| other)
            .filter(|other| other.publisher == *publisher)
            .chain([staging]);
        with_facts.history_bytes += all.map(|it| it.unpaid_bytes).sum::<u64>();
        with_facts.check_history(&self.quota(publisher)?)?;

        let ledger = self.ledger.clone();
        let mut trial = Draft { ledger, entries: Vec::new(), facts: Vec::new(), ..*self };
        trial.ledger.balance_mut(publisher).live = before.live + staging.added;
        trial.step(Step::Publish(stored.clone(), terms))?;
        Ok(trial.ledger.balance(publisher).live - before.live)
    }

    /// An origin may have started again since it gave its receipt for an earlier commit.
    fn check_all_receipts(&self, staging: &Staging, last: &Stored) -> Result<(), Failure> {
        for receipts in &staging.receipts {
            let signers = Vec::from_iter(receipts.iter().map(|(origin, _)| origin.clone()));
            let group = self.group_for(&staging.publisher, &last.bindings, &signers, false)?;
            Failure::split(self.check_receipts(group, last.upload, receipts))?
                .or(Err(Refusal::Aborted))?;
        }
        Ok(())
    }

    pub(super) fn bind_staged(&mut self, upload: UploadId, number: u32) -> Result<(), Failure> {
        let is_next =
            |it: &&Staging| it.is_binding() && (it.bound, Some(it.key)) == (number, self.by.key);
        let mut staging =
            self.ledger.staging(upload).filter(is_next).ok_or(Refusal::Forbidden)?.clone();
        if staging.is_dropped || self.paywall_of(&staging.publisher)? != staging.paywall {
            return Err(Refusal::Aborted.into());
        }
        let (stored, terms, _) = staging.next_commit(self.names)?;
        let history = |draft: &Self| draft.ledger.balance(&staging.publisher).history_bytes;
        let before = history(self);
        self.lengths_max = staging.lengths_max;
        self.step(Step::Publish(stored, terms))?;
        let paid = history(self).saturating_sub(before);

        staging.unpaid_bytes = staging.unpaid_bytes.saturating_sub(paid);
        staging.bound += 1;
        let first = self.names.catalogue.size();
        staging.entries.push(first..first + self.entries.len() as u64);
        let is_done = staging.bound == staging.count;
        Arc::make_mut(&mut self.ledger.sections.stagings).insert(upload, staging);
        if is_done {
            self.end_staging(upload);
        }
        Ok(())
    }

    /// The names under a revoked key are not served, and are left to the owner.
    pub(super) fn drop_staged(&mut self, upload: UploadId) -> Result<(), Failure> {
        let staging = self.ledger.staging(upload).filter(|it| it.is_binding());
        let mut staging = staging.ok_or(Refusal::Forbidden)?.clone();
        if self.ledger.tables.is_revoked(staging.key) {
            staging.entries.clear();
        }
        self.by.key = Some(staging.key);
        if let Some(entries) = staging.entries.pop() {
            self.take_back(entries)?;
        }
        let is_done = staging.entries.is_empty();
        staging.is_dropped = true;
        Arc::make_mut(&mut self.ledger.sections.stagings).insert(upload, staging);
        if is_done {
            self.end_staging(upload);
        }
        Ok(())
    }

    /// Retires the names that these entries have made live, but for those that something needs by now.
    fn take_back(&mut self, entries: Range<u64>) -> Result<(), Failure> {
        let channels = self.ledger.tables.channels.clone();
        let targets = HashSet::<&Name>::from_iter(channels.rows().map(|row| &row.release));
        let mut folders = Folders::new();
        for position in entries.rev() {
            if let Entry::Bind(bound) = self.names.catalogue.entry(position)?
                && self.names.live_since(&bound.name)? == Some(position)
                && !targets.contains(&bound.name)
                && Failure::split(self.check_unneeded(&bound, Withdrawal::Hold, &mut folders))?
                    .is_ok()
            {
                self.hold(&bound);
            }
        }
        Ok(())
    }

    /// Forgets what publishers have staged before they died.
    pub(super) fn end_unclaimed_stagings(&mut self) {
        for (upload, staging) in self.ledger.sections.stagings.clone().iter() {
            if !staging.is_binding() && !self.ledger.claims.contains_key(upload) {
                self.end_staging(*upload);
            }
        }
    }

    pub(super) fn end_staging(&mut self, upload: UploadId) {
        if self.ledger.staging(upload).is_some()
            && let Some(ended) = Arc::make_mut(&mut self.ledger.sections.stagings).remove(&upload)
        {
            self.ledger.balance_mut(&ended.publisher).history_bytes += ended.unpaid_bytes;
        }
    }
}
