//! One typed method for each request.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ridgeline_control::Identity;
use ridgeline_proof::{
    Binding, Challenge, Label, Member, Name, Publisher, Receipt, Revocation, Signed, SignedSeating,
    Tables, UploadId,
};
use tokio::time::Instant;

use crate::limits::{NAMES_MAX, PATIENCE, QUESTION_BYTES, QUESTIONS_MAX, name_batches};
use crate::reading::tables_in;
use crate::transport::Transport;
use crate::{
    Answer, Change, ChangeId, Commit, Error, Finding, Listing, Moment, NameState, Query, Refusal,
    Request, Usage,
};

/// A client of the registry. Clones share their links, and calls may run side by side.
#[derive(Clone)]
pub struct RegistryClient {
    transport: Arc<Transport>,
    pub(crate) patience: Duration,
    pub(crate) seating: Option<SignedSeating>,
    has_outbox: bool,
    /// What orders are signed from, and when the registry said so.
    pub(crate) last_moment: Arc<Mutex<Option<(Instant, Moment)>>>,
}

impl RegistryClient {
    /// Makes a client of the replicas with these `publish` addresses. It connects when first used.
    pub fn new(identity: Identity, replicas: Vec<SocketAddr>) -> Self {
        Self {
            transport: Arc::new(Transport::new(identity, replicas)),
            patience: PATIENCE,
            seating: None,
            has_outbox: false,
            last_moment: Arc::default(),
        }
    }

    /// If so, every change fails with [`Error::Outbox`]. Settings that have an outbox promise that
    /// nothing takes effect until it is submitted.
    pub fn with_outbox(self, has_outbox: bool) -> Self {
        Self { has_outbox, ..self }
    }

    /// With a seating, whose signature the caller has checked, no one replica is believed that a
    /// change is done, or on any answer that [needs backing](Query::backing).
    pub fn with_seating(self, seating: Option<SignedSeating>) -> Self {
        Self { seating, ..self }
    }

    /// Fails if it sends no changes, so that the work for one need not begin.
    pub fn check_may_change(&self) -> Result<(), Error> {
        if self.has_outbox { Err(Error::Outbox) } else { Ok(()) }
    }

    /// Whom it speaks for.
    pub fn identity(&self) -> &Identity {
        &self.transport.identity
    }

    /// The publish ports of the replicas that it knows.
    pub fn replicas(&self) -> &[SocketAddr] {
        &self.transport.replicas
    }

    /// Sets how long each call keeps trying before it fails with [`Error::Unavailable`].
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Opens a publisher's account, or replaces it with one of a higher serial.
    pub async fn set_publisher(&self, account: Signed<Publisher>) -> Result<(), Error> {
        self.change(Change::SetPublisher(account)).await
    }

    /// Revokes a key, on the operator's signature or the key's own.
    pub async fn revoke(&self, revocation: Signed<Revocation>) -> Result<(), Error> {
        self.change(Change::Revoke(revocation)).await
    }

    /// Adds a node, or with a higher serial drains it, expels it or gives it a new key.
    pub async fn set_member(&self, member: Signed<Member>) -> Result<(), Error> {
        self.change(Change::SetMember(member)).await
    }

    /// Binds one run of [`crate::commit_batches`]. After [`crate::Refusal::StaleReceipts`], get a
    /// new challenge and new receipts, and commit again.
    pub async fn commit(
        &self,
        upload: UploadId,
        bindings: Vec<Binding>,
        receipts: Vec<Signed<Receipt>>,
    ) -> Result<(), Error> {
        self.change(Change::Commit(Commit { upload, bindings, receipts })).await
    }

    /// Like [`RegistryClient::commit`], but passes over names that are not live by then.
    pub async fn sign_again(
        &self,
        upload: UploadId,
        bindings: Vec<Binding>,
        receipts: Vec<Signed<Receipt>>,
    ) -> Result<(), Error> {
        self.change(Change::SignAgain(Commit { upload, bindings, receipts })).await
    }

    /// Bars every later commit of `upload`. Names that it has already bound stay.
    pub async fn abort(&self, upload: UploadId) -> Result<(), Error> {
        self.change(Change::Abort(upload)).await
    }

    /// Withdraws names in order, in [`name_batches`]. Names already retired are skipped.
    pub async fn retire(&self, names: &[Name]) -> Result<(), Error> {
        self.in_batches(name_batches(names), Change::Retire).await
    }

    /// Points `channel` at `release`, a live name of the same publisher.
    pub async fn move_channel(&self, channel: Name, release: Name) -> Result<(), Error> {
        self.change(Change::MoveChannel { channel, release }).await
    }

    /// Reads the keys, channels, members and publishers.
    pub async fn tables(&self) -> Result<Tables, Error> {
        tables_in(self.read(Query::Tables).await?)
    }

    /// The state of each of any number of names. A publisher may ask only about its own.
    pub async fn look_up(&self, names: &[Name]) -> Result<Vec<NameState>, Error> {
        if !self.confirms_readings() {
            return self.look_up_to_bind(names).await;
        }
        let longest = names.iter().map(|name| name.as_str().len()).max().unwrap_or(1);
        let mut pieces = Vec::new();
        for piece in names.chunks(QUESTION_BYTES / longest) {
            pieces.push(self.look_up_to_bind(piece));
        }
        stream::iter(pieces).buffered(QUESTIONS_MAX).try_concat().await
    }

    /// Like [`RegistryClient::look_up`], but among many names it takes the leader's word that one is unknown.
    /// That is enough for a caller who then commits it, since every replica judges the commit.
    pub async fn look_up_to_bind(&self, names: &[Name]) -> Result<Vec<NameState>, Error> {
        let mut batches = Vec::new();
        for batch in names.chunks(NAMES_MAX) {
            batches.push(self.look_up_batch(batch));
        }
        stream::iter(batches).buffered(QUESTIONS_MAX).try_concat().await
    }

    async fn look_up_batch(&self, names: &[Name]) -> Result<Vec<NameState>, Error> {
        let mut states = Vec::with_capacity(names.len());
        while let rest @ [_, ..] = &names[states.len()..] {
            states.extend(self.until_confirmed(|| self.look_up_page(rest)).await?);
        }
        Ok(states)
    }

    async fn look_up_page(&self, names: &[Name]) -> Result<Option<Vec<NameState>>, Error> {
        let query = Query::LookUp(names.to_vec());
        let bytes: usize = names.iter().map(|name| name.as_str().len()).sum();
        let is_reading = self.confirms_readings() && bytes <= QUESTION_BYTES;
        let answer = match is_reading {
            true => self.read_with(query, crate::Backing::Quorum).await?.into(),
            false => self.query(query).await?,
        };
        match answer {
            Answer::Names(states) if (1..=names.len()).contains(&states.len()) => {
                Ok((is_reading || self.confirms_states(names, &states).await?).then_some(states))
            }
            _ => Err(Error::Unexpected),
        }
    }

    /// One page of the live names that start with `prefix`, from past `after`. A publisher's
    /// prefix must start with `/publisher/`.
    pub async fn list(&self, prefix: &str, after: Option<Name>) -> Result<Listing, Error> {
        match self.query(Query::List { prefix: prefix.to_owned(), after }).await? {
            Answer::Listing(page) => Ok(page),
            _ => Err(Error::Unexpected),
        }
    }

    /// What counts against a publisher's quota.
    pub async fn usage(&self, publisher: Label) -> Result<Usage, Error> {
        match self.query(Query::Usage(publisher)).await? {
            Answer::Usage(usage) => Ok(usage),
            _ => Err(Error::Unexpected),
        }
    }

    /// A challenge for receipts, good for [`crate::limits::RECEIPT_AGE_MAX`] under this leader.
    pub async fn challenge(&self) -> Result<Challenge, Error> {
        match self.query(Query::Challenge).await? {
            Answer::Challenge(challenge) => Ok(challenge),
            _ => Err(Error::Unexpected),
        }
    }

    /// Writes a backup that holds every change acknowledged before the call. Operator only.
    pub async fn backup(&self, to: &mut impl Write) -> Result<(), Error> {
        self.transport.download(&Request::Query(Query::Backup), self.patience, to).await
    }

    pub(crate) async fn change_once(&self, id: ChangeId, change: Change) -> Result<(), Error> {
        self.check_may_change()?;
        let last = *self.last_moment.lock();
        let outcome = self.send(id, change.clone()).await;
        // Within an era it is signed only once, or a stolen leader could have it done twice.
        if let (Err(Error::Refused(Refusal::StaleOrder)), Some((_, last))) = (&outcome, last)
            && self.moment().await?.era != last.era
        {
            return self.send(id, change).await;
        }
        outcome
    }

    async fn send(&self, id: ChangeId, change: Change) -> Result<(), Error> {
        let is_urgent = change.is_urgent();
        let backing = change.backing();
        let revocation = match &change {
            Change::Revoke(signed) => signed.peek_unverified().ok(),
            _ => None,
        };
        let mark =
            revocation.map_or_else(|| id.mark(&change), |it| ChangeId::of_revocation(it.key));
        let request = match self.request(id, change).await? {
            Request::Change(id, change) if self.seating.is_some() => Request::Confirmed(id, change),
            request => request,
        };
        let attempt = || async {
            let answer = if is_urgent {
                self.transport.call_and_tell_all(&request, self.patience).await
            } else {
                self.transport.call(&request, self.patience).await
            };
            match answer? {
                Answer::Done => Ok(self.seating.is_none().then_some(())),
                Answer::Confirmed(said) => {
                    let is_done =
                        matches!(&said.finding, Finding::Done(all) if all.contains(&mark));
                    Ok((is_done && self.believes(&said, backing)).then_some(()))
                }
                _ => Err(Error::Unexpected),
            }
        };
        self.until_confirmed(attempt).await
    }

    pub(crate) async fn query(&self, query: Query) -> Result<Answer, Error> {
        self.read(query).await.map(Answer::from)
    }

    pub(crate) async fn ask(&self, request: &Request) -> Result<Answer, Error> {
        self.transport.call(request, self.patience).await
    }
}
