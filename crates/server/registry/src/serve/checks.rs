//! Who may ask for what, and the signatures on a change.
//!
//! Every replica checks an order again when it applies it. So what holds for the rules holds here: once a
//! version is released, what it does with a change depends only on the ledger.

use std::collections::HashSet;

use ridgeline_control::Peer;
use ridgeline_proof::limits::NAME_BYTES_MAX;
use ridgeline_proof::{
    Challenge, ChannelRow, Grant, GrantedKey, KeyRow, Label, Member, Name, PublicKey, Receipt,
    Record, Revocation, Role, Signed, Time, VerifiedRoot, lab, random_bytes,
};
use ridgeline_registry_client::limits::{NAMES_MAX, RECEIPT_AGE_MAX, RECEIPTS_MAX, name_batches};
use ridgeline_registry_client::{
    Change, ChangeId, Commit, Form, Query, Question, Refusal, Secrecy, Span, StateChange,
    StateSighting, Statement, UploadClaim, commit_batches,
};

use crate::state::rules::vetting::is_of_rollout;
use crate::state::{Action, Ledger, Proposal, Step, Stored};

/// Issues challenges and tells their age. Only this process can read its own clock.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch(u64);

impl Stopwatch {
    pub(super) fn new() -> Self {
        // With the top bit set it always encodes to the same length, which a simulation's narrow links go by.
        Self(u64::from_le_bytes(random_bytes()) | 1 << 63)
    }

    /// The catalogue's size rides on the clock's number, so the leader need not remember it.
    pub(super) fn challenge(self, now: Time, ledger: &Ledger) -> Challenge {
        let epoch_ms = if ledger.level() >= 2 { Challenge::WEIGHING_EPOCH_MS } else { 0 };
        let issued_ms = epoch_ms + (now - Time::ZERO).as_millis() as u64;
        Challenge { clock: self.0.wrapping_add(ledger.catalogue.size), issued_ms }
    }

    fn size_at(self, challenge: Challenge) -> u64 {
        challenge.clock.wrapping_sub(self.0)
    }

    /// The size of the catalogue before any origin was asked for these receipts.
    pub(super) fn size_before(self, receipts: &[Signed<Receipt>]) -> Option<u64> {
        let receipts = receipts.iter().filter_map(|it| it.peek_unverified().ok());
        receipts.map(|it| self.size_at(it.challenge)).min()
    }

    /// When the oldest challenge of these receipts was issued.
    pub(super) fn issued_ms(receipts: &[Signed<Receipt>]) -> Option<u64> {
        let receipts = receipts.iter().filter_map(|receipt| receipt.peek_unverified().ok());
        receipts.map(|receipt| receipt.challenge.issued_ms).min()
    }

    fn is_fresh(self, now: Time, ledger: &Ledger, challenge: Challenge) -> bool {
        let age_ms = self.challenge(now, ledger).issued_ms.checked_sub(challenge.issued_ms);
        self.size_at(challenge) <= ledger.catalogue.size
            && age_ms.is_some_and(|ms| ms <= RECEIPT_AGE_MAX.as_millis() as u64)
    }
}

/// One peer's rights, by a current ledger.
pub(crate) struct Checker<'a> {
    pub(crate) anchor: &'a PublicKey,
    pub(crate) ledger: &'a Ledger,
    pub(crate) peer: &'a Peer,
    /// The leader's clock, and when the request began to arrive, which on a slow path is long before its
    /// end. `None` for an order in the log, whose trees and the age of whose receipts are not checked again.
    pub(crate) arrival: Option<(Stopwatch, Time)>,
    /// The date, for the logs that people read.
    pub(crate) unix_seconds: u64,
}

impl Checker<'_> {
    pub(super) fn query(&self, query: &Query) -> Result<(), Refusal> {
        self.in_good_standing()?;
        match query {
            Query::Tables
            | Query::AwaitedOrigins
            | Query::StartedOrigins
            | Query::Seats
            | Query::Mirrors
            | Query::CheckSettled(_)
            | Query::CheckVoid { .. }
            | Query::Challenge
            | Query::OlderThan(_) => Ok(()),
            // Both have every name anyway. `overlay submit` checks paid folders as one of them.
            Query::List { .. } | Query::LookUp(_)
                if self
                    .peer
                    .member()
                    .is_some_and(|node| matches!(node.role, Role::Origin | Role::Registry)) =>
            {
                Ok(())
            }
            Query::Outlook(names) => names.iter().try_for_each(|name| self.may_read(name.as_str())),
            Query::LookUp(names)
            | Query::Confirm(Question::States(names))
            | Query::Records(names)
            | Query::CheckUnpurged(names) => {
                batch(names)?.iter().try_for_each(|name| self.may_read(name.as_str()))
            }
            Query::List { prefix, .. } | Query::Expiries { prefix } => self.may_read(prefix),
            Query::Members { release: name, .. }
            | Query::EarlierRuns(name)
            | Query::Channel(name)
            | Query::ChannelState(name)
            | Query::Confirm(Question::Life(name))
            | Query::DeltasFrom { base: name, .. } => self.may_read(name.as_str()),
            Query::Unused => Err(Refusal::Malformed),
            Query::Survey { span, .. }
            | Query::Facts { span, .. }
            | Query::Confirm(Question::Page { span, .. })
            | Query::Placements { span, .. }
            | Query::SurveyBetween { span, .. }
            | Query::LogSince { span, .. } => match span {
                Span::One(name) => self.may_read(name.as_str()),
                Span::Prefix(prefix) => self.may_read(prefix),
            },
            Query::Usage(publisher)
            | Query::Balance(publisher)
            | Query::Restrictions(publisher)
            | Query::KeyStandings(publisher, _)
            | Query::Served { publisher: Some(publisher), .. } => {
                self.may_read(&format!("/{publisher}/"))
            }
            Query::Backup | Query::Voters | Query::Served { publisher: None, .. } => {
                allow(*self.peer == Peer::Operator)
            }
            Query::Moment => Ok(()),
            Query::Incarnation | Query::PurgeOrder(_) | Query::EntriesBeforeSeats => {
                self.origin().map(drop)
            }
            Query::CheckNames(names) => self.may_change_all(names),
            Query::CheckSecrecy { declared, .. } => match &declared.channel {
                Some(channel) => self.may_point(channel, &declared.name),
                None => self.may_change(&declared.name),
            },
            Query::CheckChannel { channel, release, .. } => {
                match self.publisher_key().map(GrantedKey::id) {
                    Ok(key) if self.ledger.sections.add_only_keys.contains(&key) => {
                        Err(Refusal::AddOnly(key))
                    }
                    _ => self.may_point(channel, release),
                }
            }
        }
    }

    pub(crate) fn change(&self, id: ChangeId, change: Change) -> Result<Proposal, Refusal> {
        // A revocation is taken from anyone, so that revoking a key twice succeeds twice.
        let mut key = None;
        if !matches!(change, Change::Revoke(_)) {
            self.in_good_standing()?;
            key = self.publisher_key().ok().map(GrantedKey::id);
        }
        Ok(Proposal { id, key, action: self.action(change)?, lengths_max: None })
    }

    /// The operator's records speak for themselves, so anyone may carry them in.
    fn action(&self, change: Change) -> Result<Action, Refusal> {
        match change {
            Change::SetPublisher(account) if self.ledger.level() >= 2 => {
                self.open(&account).map(|_| Action::SetSignedPublisher(account))
            }
            Change::SetMember(member) if self.ledger.level() >= 2 => {
                self.open(&member).map(|_| Action::SetSignedMember(member))
            }
            Change::SetPublisher(account) => match self.open(&account)? {
                account if !account.is_plain() => Err(Refusal::NotUpgraded),
                account => Ok(Action::SetPublisher(account)),
            },
            Change::SetMember(member) => self.open(&member).map(Action::SetMember),
            Change::OfferSeating(seating) => {
                seating.check(self.anchor).or(Err(Refusal::BadSignature))?;
                Ok(Action::OfferSeating(seating))
            }
            Change::Grant(grant) => self.grant(grant).map(|(row, of)| Action::Grant(row, of)),
            Change::GrantFull(signed) => self.action(Change::Grant(self.open(&signed)?.0)),
            Change::GrantAddOnly(signed) => {
                let (row, publisher) = self.grant(self.open(&signed)?.0)?;
                Ok(Action::GrantAddOnly(row, publisher))
            }
            Change::Mirror(order) => self.open(&order).map(|_| Action::Mirror(order)),
            Change::Revoke(revocation) => self.revocation(revocation),
            other => Ok(Action::Dated(self.unix_seconds, self.step(other)?)),
        }
    }

    fn step(&self, change: Change) -> Result<Step, Refusal> {
        let moved = |channel, release, allow_kind_change| {
            self.may_point(&channel, &release)?;
            Ok(Step::MoveChannel { row: ChannelRow { channel, release }, allow_kind_change })
        };
        match change {
            Change::Commit(commit) => self.commit(commit).map(Step::Commit),
            Change::Publish(commit, terms) => {
                if let Some(statement) = &terms.statement {
                    self.statement(statement, commit.bindings.iter().map(|binding| &binding.name))?;
                }
                Ok(Step::Publish(self.commit(commit)?, terms))
            }
            Change::Stage(..) | Change::PublishVersion(..) if self.ledger.level() < 4 => {
                Err(Refusal::NotUpgraded)
            }
            Change::Stage(commit, terms, part) => {
                if let Some(statement) = &terms.statement {
                    self.statement(statement, commit.bindings.iter().map(|binding| &binding.name))?;
                }
                let weight = weight_of(self.ledger, &commit);
                Ok(Step::Stage(self.commit(commit)?, terms, part, weight))
            }
            Change::PublishVersion(commit, terms) => {
                self.may_publish_version(terms.statement.as_ref().ok_or(Refusal::Malformed)?)?;
                Ok(Step::PublishVersion(self.commit(commit)?, terms))
            }
            Change::Begin(name, start) => {
                // Logs of version 0.5 have the operator's too.
                if *self.peer != Peer::Operator || self.ledger.level() < 3 {
                    self.publisher_key()?;
                }
                self.may_point(&start.channel, &name)?;
                Ok(Step::Begin(name, start))
            }
            Change::ListFiles { upload, statement, names } => {
                self.may_change_all(&names)?;
                self.statement(&statement, &names)?;
                Ok(Step::ListFiles { upload, statement, names })
            }
            Change::SignAgain(commit) => self.commit(commit).map(Step::SignAgain),
            Change::Claim(claim) => Ok(Step::Claim(self.claimant(&claim)?, claim)),
            Change::ClaimWithin(claim, lengths_max) => {
                Ok(Step::ClaimWithin(self.claimant(&claim)?, claim, lengths_max))
            }
            Change::Abort(upload) => {
                allow(self.peer.member().is_none_or(|node| node.role == Role::Origin))?;
                let publisher = self.publisher_key().ok().map(|key| key.publisher().clone());
                Ok(Step::Abort(publisher, vec![upload]))
            }
            Change::AbortAll(publisher, uploads) => {
                self.origin().and(batch(&uploads))?;
                Ok(Step::Abort(Some(publisher), uploads))
            }
            Change::EndHolds(positions) => {
                self.origin().and(batch(&positions))?;
                Ok(Step::EndHolds(positions))
            }
            Change::SettleEra(era) if *self.peer == Peer::Operator => {
                Ok(Step::SettleEra { era, origin: None })
            }
            Change::SettleEra(era)
                if self.ledger.level() >= 4
                    && let Some(core) = self.peer.member().filter(|it| it.role == Role::Core) =>
            {
                Ok(Step::SettleEra { era, origin: Some(core.id.clone()) })
            }
            Change::SettleEra(era) => {
                Ok(Step::SettleEra { era, origin: Some(self.origin()?.id.clone()) })
            }
            Change::Incarnate(last) => Ok(Step::Incarnate(self.origin()?.id.clone(), last)),
            Change::Retire(names) => self.may_change_all(&names).map(|()| Step::Hold(names)),
            Change::Restore(names) => self.may_change_all(&names).map(|()| Step::Restore(names)),
            Change::Purge(_) | Change::Free(_) if *self.peer != Peer::Operator => {
                Err(Refusal::OperatorOnly)
            }
            Change::Purge(names) => self.may_change_all(&names).map(|()| Step::Purge(names)),
            Change::Free(names) => self.may_change_all(&names).map(|()| Step::Free(names)),
            Change::MoveChannel { channel, release } => moved(channel, release, false),
            Change::RepurposeChannel { channel, release } => moved(channel, release, true),
            Change::MoveChannelFrom(_) | Change::KeepChannel(_) | Change::SetExpiry(..)
                if self.ledger.level() == 0 =>
            {
                Err(Refusal::NotUpgraded)
            }
            Change::MoveChannelFrom(wanted) => {
                self.may_point(&wanted.channel, &wanted.release)?;
                Ok(Step::MoveChannelFrom(wanted))
            }
            Change::SetChannelState(_) if self.ledger.level() < 3 => Err(Refusal::NotUpgraded),
            Change::SetChannelState(wanted) => {
                self.may_set(&wanted).map(|()| Step::SetChannelState(wanted))
            }
            Change::KeepChannel(name) => self.may_change(&name).map(|()| Step::KeepChannel(name)),
            Change::SetExpiry(folder, seconds) => {
                let inside = folder.join("x").or(Err(Refusal::Malformed))?;
                self.may_change(&inside).map(|()| Step::SetExpiry(folder, seconds))
            }
            Change::Bar(_) if self.ledger.level() < 3 => Err(Refusal::NotUpgraded),
            Change::Bar(_) if *self.peer != Peer::Operator => Err(Refusal::OperatorOnly),
            Change::Bar(names) => self.may_change_all(&names).map(|()| Step::Bar(names)),
            Change::Fence(..) if self.ledger.level() < 3 => Err(Refusal::NotUpgraded),
            Change::Fence(name, orders) => {
                let inside = name.join("x").unwrap_or_else(|_| name.clone());
                self.may_change(&inside).map(|()| Step::Fence(name, orders))
            }
            Change::Replace(_) if self.ledger.level() < 3 => Err(Refusal::NotUpgraded),
            Change::Replace(keys) => {
                Ok(Step::Replace(self.publisher_key()?.publisher().clone(), keys))
            }
            Change::DeleteChannelsIf(deletion) => {
                self.may_change_all(&deletion.channels)?;
                self.may_read(deletion.guard.as_str())?;
                Ok(Step::DeleteChannelsIf(deletion))
            }
            Change::DeleteChannels(channels) => {
                self.may_change_all(&channels).map(|()| Step::DeleteChannels(channels))
            }
            Change::SetPublisher(_)
            | Change::SetMember(_)
            | Change::OfferSeating(_)
            | Change::Grant(_)
            | Change::GrantAddOnly(_)
            | Change::GrantFull(_)
            | Change::Mirror(_)
            | Change::Ordered(_)
            | Change::Revoke(_) => Err(Refusal::Malformed),
        }
    }

    fn grant(&self, grant: Signed<Grant>) -> Result<(KeyRow, Label), Refusal> {
        let opened = self.open(&grant)?;
        Ok((KeyRow { id: opened.key.id(), grant, revocation: None }, opened.publisher))
    }

    fn revocation(&self, revocation: Signed<Revocation>) -> Result<Action, Refusal> {
        let id = revocation.peek_unverified().or(Err(Refusal::Malformed))?.key;
        let is_signed = self.ledger.key(id)?.is_ended_by(&revocation, self.anchor);
        is_signed.then_some(Action::Revoke(id, revocation)).ok_or(Refusal::BadSignature)
    }

    /// The statement is the key's own word. It only has to be about these names.
    fn statement<'a>(
        &self,
        statement: &Statement,
        names: impl IntoIterator<Item = &'a Name>,
    ) -> Result<(), Refusal> {
        self.publisher_key()?;
        self.may_change(&statement.name)?;
        if !names.into_iter().all(|name| name.is_within(statement.name.as_str())) {
            return Err(Refusal::Malformed);
        }
        Ok(())
    }

    fn may_publish_version(&self, statement: &Statement) -> Result<(), Refusal> {
        let channel = &statement.channel.as_ref().ok_or(Refusal::Malformed)?.channel;
        let is_plain = (statement.form, statement.secrecy) == (Form::File, Secrecy::Public);
        if !is_plain || is_of_rollout(channel) {
            return Err(Refusal::Malformed);
        }
        self.may_point(channel, &statement.name)
    }

    fn claimant(&self, claim: &UploadClaim) -> Result<Label, Refusal> {
        let key = self.publisher_key()?;
        let is_own = format!("{}/", claim.folder).starts_with(&key.prefix());
        allow(is_own && claim.folder.len() <= NAME_BYTES_MAX)?;
        Ok(key.publisher().clone())
    }

    fn commit(&self, commit: Commit) -> Result<Stored, Refusal> {
        let key = self.publisher_key()?;
        let Commit { bindings, receipts, .. } = &commit;
        if commit_batches(bindings).count() != 1 || receipts.len() > RECEIPTS_MAX {
            return Err(Refusal::Malformed);
        }
        let mut names = HashSet::new();
        for binding in bindings {
            allow(binding.key == key.id()).and(self.may_change(&binding.name))?;
            if binding.check_shape().is_err() || !names.insert(&binding.name) {
                return Err(Refusal::Malformed);
            }
        }
        let origins = self.origins(&commit)?;
        // Small files that share a tree come one after another.
        let mut checked = None;
        for tree in bindings.iter().flat_map(|binding| &binding.trees) {
            if self.arrival.is_some() && checked.replace(tree) != Some(tree) {
                VerifiedRoot::check(tree, key).or(Err(Refusal::BadSignature))?;
            }
        }
        let Commit { upload, bindings, .. } = commit;
        Ok(Stored { publisher: key.publisher().clone(), upload, bindings, origins })
    }

    /// The members that signed a receipt for exactly this commit. An old receipt could stand for
    /// a disk that has since been lost.
    fn origins(&self, commit: &Commit) -> Result<Vec<(Label, u64)>, Refusal> {
        let signer = |receipt: Receipt| {
            let is_fresh = self.arrival.is_none_or(|(stopwatch, now)| {
                stopwatch.is_fresh(now, self.ledger, receipt.challenge)
            });
            is_fresh.then_some((receipt.origin, receipt.incarnation)).ok_or(Refusal::StaleReceipts)
        };
        receipts_for(self.ledger, commit).map(signer).collect()
    }

    fn open<T: Record>(&self, record: &Signed<T>) -> Result<T, Refusal> {
        record.open(self.anchor).or(Err(Refusal::BadSignature))
    }

    fn in_good_standing(&self) -> Result<(), Refusal> {
        match self.peer {
            Peer::Operator => Ok(()),
            Peer::Node(member) => allow(self.ledger.tables.admits(member)),
            Peer::Publisher(key) => self.ledger.check_unrevoked(key.id()),
        }
    }

    fn publisher_key(&self) -> Result<&GrantedKey, Refusal> {
        match self.peer {
            Peer::Publisher(key) => Ok(key),
            _ => Err(Refusal::Forbidden),
        }
    }

    fn origin(&self) -> Result<&Member, Refusal> {
        self.peer.member().filter(|node| node.role == Role::Origin).ok_or(Refusal::Forbidden)
    }

    /// Whether the peer may see all that starts with `prefix`. A key that is limited to a folder
    /// still sees the rest of its publisher's names.
    fn may_read(&self, prefix: &str) -> Result<(), Refusal> {
        let is_own = |key: &GrantedKey| prefix.starts_with(&format!("/{}/", key.publisher()));
        allow(*self.peer == Peer::Operator || is_own(self.publisher_key()?))
    }

    fn may_change(&self, name: &Name) -> Result<(), Refusal> {
        if lab::switch("obey-anyone") && self.arrival.is_some() {
            return Ok(());
        }
        if *self.peer == Peer::Operator || self.publisher_key()?.may_sign(name) {
            return Ok(());
        }
        let folder = self.publisher_key()?.folder().cloned();
        Err(folder.map_or(Refusal::Forbidden, Refusal::OutsideFolder))
    }

    fn may_change_all(&self, names: &[Name]) -> Result<(), Refusal> {
        if name_batches(names).count() != 1 {
            return Err(Refusal::Malformed);
        }
        names.iter().try_for_each(|name| self.may_change(name))
    }

    /// What stays in its place may be outside the peer's folder.
    fn may_set(&self, StateChange { channel, state, .. }: &StateChange) -> Result<(), Refusal> {
        self.may_change(channel)?;
        let wanted = [Some(&state.target), state.rollout.as_ref().map(|staged| &staged.release)];
        let present = StateSighting::in_tables(&self.ledger.tables, channel).rows;
        for (wanted, present) in wanted.into_iter().zip(present) {
            if let Some(new) = wanted.filter(|_| wanted != present.as_ref()) {
                self.may_point(channel, new)?;
            }
        }
        Ok(())
    }

    /// A channel keeps its target from being retired, so that must be the peer's too.
    fn may_point(&self, channel: &Name, release: &Name) -> Result<(), Refusal> {
        self.may_change(channel)?;
        if channel.publisher() != release.publisher() {
            let (channel, release) = (channel.clone(), release.clone());
            return Err(Refusal::ForeignRelease { channel, release });
        }
        self.may_change(release)
    }
}

/// The receipts that members have signed for exactly this commit.
pub(super) fn receipts_for(ledger: &Ledger, commit: &Commit) -> impl Iterator<Item = Receipt> {
    let bindings = Receipt::hash_bindings(&commit.bindings);
    let open = |receipt: &Signed<Receipt>| {
        let signer = ledger.tables.members.get(&receipt.peek_unverified().ok()?.origin)?;
        receipt.open(&signer.key).ok()
    };
    let fits =
        move |receipt: &Receipt| receipt.upload == commit.upload && receipt.bindings == bindings;
    commit.receipts.iter().filter_map(open).filter(fits)
}

/// The most that a receipt says a commit adds to its origin, or else the lengths of its names.
fn weight_of(ledger: &Ledger, commit: &Commit) -> u64 {
    let weights = receipts_for(ledger, commit).filter_map(|receipt| receipt.weight);
    let lengths = || commit.bindings.iter().map(|it| it.length).fold(0, u64::saturating_add);
    weights.map(|(weight, _)| weight.added).max().unwrap_or_else(lengths)
}

fn batch<T>(items: &[T]) -> Result<&[T], Refusal> {
    (1..=NAMES_MAX).contains(&items.len()).then_some(items).ok_or(Refusal::Malformed)
}

fn allow(allowed: bool) -> Result<(), Refusal> {
    allowed.then_some(()).ok_or(Refusal::Forbidden)
}
