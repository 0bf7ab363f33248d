//! What each change does. A rule reads the state, edits a copy of the ledger and lists the entries
//! and facts to append. If it refuses, the copy and the lists are dropped.
//!
//! Every replica must decide alike, also when it replays a log after an upgrade. So a rule never
//! changes what it does with an action that a release has logged: it gets a new action, or the
//! change depends on the ledger's level, which the log raises.

pub(crate) mod add_only;
mod channel_room;
pub(crate) mod channel_state;
mod channels;
mod claims;
mod commits;
mod dates;
mod expiry;
mod first_version;
mod former_channels;
pub(crate) mod games;
mod groups;
mod holds;
pub(crate) mod overtaken;
pub(crate) mod paid_bases;
pub(crate) mod parts;
mod publishes;
mod purged_bases;
pub(crate) mod secrecy;
pub(crate) mod staging;
mod versions;
pub(crate) mod vetting;

use std::io;
use std::sync::Arc;

use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{ChannelRow, KeyId, Label, codec};
use ridgeline_registry_client::{Event, Fact, Quota, Refusal, Terms};

pub(crate) use self::channels::{check_channel, check_names};
pub(super) use self::claims::Reservation;
use self::holds::Withdrawal;
pub(crate) use self::publishes::check_unpurged;
use super::ledger::{Ledger, Raised};
use super::names::Names;
use super::proposal::{Action, Proposal, Step};

/// A refusal is the same on every replica. A failed disk concerns only this one.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Failure {
    /// Separates the two.
    pub(crate) fn split<T>(result: Result<T, Self>) -> io::Result<Result<T, Refusal>> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Refused(refusal)) => Ok(Err(refusal)),
            Err(Self::Disk(error)) => Err(error),
        }
    }
}

/// What a change is decided for. Each stage leaves a live release more files than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// The rules of the log, which are frozen.
    Logged,
    /// The leader's check before that. A file stays a part though it was freed and published again.
    Vetted,
    /// An expiry's choice. So does one whose key is revoked, which may be about to be signed again.
    Foreseen,
}

/// One change while it is being decided.
pub(super) struct Draft<'a> {
    names: &'a Names<'a>,
    by: Act,
    stage: Stage,
    lengths_max: Option<u64>,
    /// Where among `entries` the last [`Entry::Placed`] is.
    last_placed: Option<usize>,
    pub(super) ledger: Ledger,
    pub(super) entries: Vec<Entry>,
    pub(super) facts: Vec<Fact>,
}

impl<'a> Draft<'a> {
    pub(super) fn decide(
        names: &'a Names<'a>,
        ledger: Ledger,
        proposal: Proposal,
    ) -> Result<Self, Failure> {
        Self::draw_up(names, ledger, proposal, Stage::Logged)
    }

    /// For choosing what an expiry proposes. It takes nothing that a live release may need, and the
    /// log's rule then takes no more than it is given.
    pub(super) fn foresee(
        names: &'a Names<'a>,
        ledger: Ledger,
        proposal: Proposal,
    ) -> Result<Self, Failure> {
        Self::draw_up(names, ledger, proposal, Stage::Foreseen)
    }

    fn draw_up(
        names: &'a Names<'a>,
        ledger: Ledger,
        Proposal { id, key, action, lengths_max }: Proposal,
        stage: Stage,
    ) -> Result<Self, Failure> {
        let by = Act { key, unix_seconds: 0 };
        let mut draft = Self {
            names,
            by,
            stage,
            lengths_max,
            last_placed: None,
            ledger,
            entries: Vec::new(),
            facts: Vec::new(),
        };
        if !draft.ledger.has_done(id) {
            key.map_or(Ok(()), |key| draft.ledger.check_unrevoked(key))?;
            draft.act(action)?;
            draft.ledger.recent.push(id);
        }
        Ok(draft)
    }

    fn act(&mut self, action: Action) -> Result<(), Failure> {
        match action {
            Action::SetPublisher(account) => {
                self.check_no_name_moves(&account)?;
                Ok(self.ledger.set_publisher(account)?)
            }
            Action::Grant(row, publisher) => Ok(self.ledger.grant(row, &publisher)?),
            Action::GrantAddOnly(row, publisher) => {
                Arc::make_mut(&mut self.ledger.sections.add_only_keys).insert(row.id);
                Ok(self.ledger.grant(row, &publisher)?)
            }
            Action::Revoke(key, proof) => Ok(self.ledger.revoke(key, proof)?),
            Action::SetMember(member) => Ok(self.ledger.set_member(member)?),
            Action::SetSignedMember(signed) => Ok(self.ledger.set_signed_member(signed)?),
            Action::SetSignedPublisher(signed) => {
                self.check_no_name_moves(&signed.peek_unverified().or(Err(Refusal::Malformed))?)?;
                Ok(self.ledger.set_signed_publisher(signed)?)
            }
            Action::OfferSeating(seating) => Ok(self.ledger.offer_seating(seating)?),
            Action::Mirror(order) => Ok(self.ledger.order_mirror(&order)?),
            Action::CommitV1(stored) => self.commit_v1(stored, false),
            Action::SignAgainV1(stored) => self.commit_v1(stored, true),
            Action::AbortV1(upload) => self.abort(None, vec![upload]),
            Action::RetireV1(names) => self.retire_v1(names),
            Action::MoveChannelV1 { channel, release } => {
                self.move_channel_v1(ChannelRow { channel, release })
            }
            Action::Ordered(..) => Err(Refusal::Malformed.into()),
            Action::Dated(unix_seconds, step) | Action::Aged(unix_seconds, step, _) => {
                self.by.unix_seconds = unix_seconds;
                self.ledger.recent.widen();
                self.step(step)
            }
            Action::Raise(level) => {
                let raised =
                    Raised { level: level.max(self.ledger.level()), ..self.ledger.raised.clone() };
                self.ledger = self.ledger.clone().with(raised)?;
                Ok(())
            }
        }
    }

    fn step(&mut self, step: Step) -> Result<(), Failure> {
        self.check_only_adds(&step)?;
        self.check_bases(&step)?;
        match step {
            Step::Commit(stored) => self.publish(stored, Terms::default()),
            Step::Begin(name, start) => self.begin(name, start),
            Step::Publish(stored, terms) => self.publish(stored, terms),
            Step::ListFiles { upload, statement, names } => {
                self.list_files(upload, statement, &names)
            }
            Step::SignAgain(stored) => self.commit(stored, commits::Intent::SignAgain),
            Step::Claim(publisher, claim) => self.claim(publisher, claim, None),
            Step::ClaimWithin(publisher, claim, lengths_max) => {
                self.claim(publisher, claim, Some(lengths_max))
            }
            Step::Abort(publisher, uploads) => self.abort(publisher, uploads),
            Step::SettleEra { era, origin } => Ok(self.ledger.settle_era(era, origin.as_ref())?),
            Step::Incarnate(origin, last) => Ok(self.ledger.incarnate(origin, last)?),
            Step::Hold(names) => self.withdraw(names, Withdrawal::Hold),
            Step::Purge(names) => self.withdraw(names, Withdrawal::Purge),
            Step::Free(names) => self.withdraw(names, Withdrawal::Free),
            Step::Bar(names) => Ok(self.ledger.bar(&names)?),
            Step::Fence(name, orders) => {
                self.ledger.put_up_fence(self.by.key, &name, orders);
                Ok(())
            }
            Step::Restore(names) => self.restore(names),
            Step::EndHolds(positions) => self.end_holds(positions),
            Step::MoveChannel { row, allow_kind_change } => {
                self.move_channel(row, allow_kind_change, channels::Exemption::None)
            }
            Step::MoveChannelFrom(wanted) => self.move_channel_from(wanted),
            Step::KeepChannel(channel) => self.keep_channel(channel),
            Step::SetExpiry(folder, seconds) => self.set_expiry(folder, seconds),
            Step::Expire { of, before, names } => self.expire(of, before, names),
            Step::DeleteChannels(channels) => self.delete_channels(channels),
            Step::DeleteChannelsIf(deletion) => self.delete_channels_if(deletion),
            Step::SetChannelState(change) => self.set_channel_state(change),
            Step::Stage(stored, terms, part, weight) => {
                self.stage_commit(stored, terms, part, weight)
            }
            Step::BindStaged(upload, number) => self.bind_staged(upload, number),
            Step::DropStaged(upload) => self.drop_staged(upload),
            Step::PublishVersion(stored, terms) => self.publish_version(stored, terms),
            Step::Replace(publisher, keys) => {
                Ok(self.ledger.begin_replacing(self.by.key, &publisher, keys)?)
            }
        }
    }

    /// Lists an entry, and counts it as that publisher's history. Returns its length.
    fn append(&mut self, publisher: &Label, entry: Entry) -> u64 {
        let length = codec::encode(&entry).len() as u64;
        self.ledger.balance_mut(publisher).history_bytes += length;
        self.entries.push(entry);
        length
    }

    /// Lists a fact, and returns its length. Only the rules of level 2 may call this.
    pub(super) fn note(&mut self, event: Event) -> u64 {
        self.note_from(0, event)
    }

    /// The same, for what this change does after its first `entries`.
    fn note_from(&mut self, entries: usize, event: Event) -> u64 {
        let catalogue_size = self.names.catalogue.size() + entries as u64;
        let fact = Fact { catalogue_size, by: self.by, event };
        let length = codec::encode(&fact).len() as u64;
        self.facts.push(fact);
        length
    }

    fn refund(&mut self, publisher: &Label, bytes: u64) {
        let balance = self.ledger.balance_mut(publisher);
        // Version 0.1 counted none.
        balance.history_bytes = balance.history_bytes.saturating_sub(bytes);
    }

    /// The operator is bound by no allowance, so that a thief who has filled one can be undone.
    fn check_history(&self, publisher: &Label) -> Result<(), Refusal> {
        if self.by.key.is_none() {
            return Ok(());
        }
        self.ledger.balance(publisher).check_history(&self.quota(publisher)?)
    }

    /// How far the key that makes this change may fill the account.
    fn quota(&self, publisher: &Label) -> Result<Quota, Refusal> {
        let account = self.ledger.account(publisher)?;
        Ok(if self.is_folder_key() { Quota::of_folder_key(account) } else { Quota::of(account) })
    }

    /// Whether the change is held to the share of a key that is limited to a folder.
    fn is_folder_key(&self) -> bool {
        is_folder_key(&self.ledger, self.by.key)
    }
}

fn is_folder_key(ledger: &Ledger, key: Option<KeyId>) -> bool {
    let row = key.and_then(|key| ledger.tables.keys.get(&key));
    let grant = row.and_then(|row| row.grant.peek_unverified().ok());
    ledger.level() >= 1 && grant.is_some_and(|grant| grant.folder.is_some())
}
