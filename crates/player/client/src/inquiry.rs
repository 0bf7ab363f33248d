//! Bulletins for our own nonces, and questions whose answers are proven against them.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::{
    Attestation, Bulletin, Confirmed, Hash, Invalid, KeyId, Label, Member, Mirrors, Name, NameId,
    Nonce, PublicAccount, PublicKey, Publisher, RowProof, SignedSeating, Table, Time, codec,
    random_bytes,
};
use ridgeline_wire::{Ask, BINDING_PAGE_BYTES, Refusal};

use crate::Error;
use crate::choice::Claim;
use crate::client::Shared;
use crate::edges::fetch_members;
use crate::effort::{Effort, Timing};
use crate::error::Fault;
use crate::hearing::Hearing;
use crate::limits::{OTHER_EDGE_WITHIN, PAGES_AT_ONCE};
use crate::link::{Asked, EdgeLink};
use crate::withdrawals::{self, Rebuttal};

/// Reads the clock that nonces, leases and every `since` are on. It counts a virtual machine's
/// pauses, so its readings must not be compared with those of [`Time::now`].
pub(crate) fn lease_clock() -> Time {
    Time::now().counting_pauses()
}

fn draw_nonce() -> Nonce {
    Nonce { drawn: lease_clock(), value: Hash(random_bytes()) }
}

#[derive(Debug)]
pub(crate) struct Bulletins {
    /// The latest that is known to have been in force.
    seating: Mutex<Option<SignedSeating>>,
    latest: Mutex<Option<Arc<Confirmed>>>,
    /// Held while a nonce is out, so that all calls that wait share the next one.
    asking: tokio::sync::Mutex<()>,
}

impl Bulletins {
    pub fn new(seating: Option<SignedSeating>) -> Self {
        Self { seating: Mutex::new(seating), latest: Mutex::default(), asking: Default::default() }
    }

    /// Takes a bulletin, unless it lacks the signatures of the latest seats that are known.
    fn take(&self, confirmed: Confirmed) -> Result<Arc<Confirmed>, Fault> {
        let mut known = self.seating.lock();
        if !confirmed.meets(known.as_ref()) {
            // A round that began before a change of seats can end after a later one.
            let is_overtaken = confirmed.seating().is_some();
            return Err(match is_overtaken {
                true => Fault::Refused(Refusal::Unavailable),
                false => Invalid::WrongSigner.into(),
            });
        }
        if let Some(seating) = confirmed.seating() {
            seating.replace_earlier(&mut known);
        }
        let confirmed = Arc::new(confirmed);
        let latest = &mut *self.latest.lock();
        if latest.as_ref().is_none_or(|it| it.is_local() || it.drawn() <= confirmed.drawn()) {
            *latest = Some(confirmed.clone());
        }
        Ok(confirmed)
    }

    /// Asks one edge for a bulletin over this nonce, and takes it.
    async fn fetch(
        &self,
        link: Arc<EdgeLink>,
        anchor: &PublicKey,
        nonce: Nonce,
        may_be_local: bool,
    ) -> Result<Arc<Confirmed>, Fault> {
        let has_seats = self.seating.lock().is_some();
        let ask = match may_be_local {
            _ if has_seats || link.level() >= 2 => {
                Ask::Certified { nonce: nonce.value, may_be_local }
            }
            true => Ask::LocalBulletin { nonce: nonce.value },
            false => Ask::Bulletin { nonce: nonce.value },
        };
        let bytes = link.ask(ask).part().await?;
        let check = if may_be_local { Attestation::check_local } else { Attestation::check };
        self.take(check(&Attestation::decode(&bytes)?, anchor, &nonce)?)
    }

    /// The latest bulletin, if its nonce was drawn at or after `since` and its lease holds.
    pub fn latest(&self, since: Time) -> Option<Arc<Confirmed>> {
        let latest = self.latest.lock().clone();
        let latest = latest.filter(|bulletin| since == Time::ZERO || !bulletin.is_local());
        latest.filter(|bulletin| bulletin.drawn() >= since && lease_clock() < bulletin.lease_end())
    }
}

/// Something that the registry's state answers.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Question<'a> {
    Binding(&'a Name),
    /// The same, from a cache, which has only the name's hash.
    Hashed(NameId),
    Channel(&'a Name),
    Key(KeyId),
    Mirrors,
    /// The account of a key's publisher.
    Account(KeyId),
    /// The whole table of members, given an earlier one.
    Members(&'a Table<Member>),
}

/// What an edge has said of a question, and the bulletin that this holds under.
type Word = (Arc<Confirmed>, Result<Bytes, Fault>);

impl Question<'_> {
    /// An edge has only the tables that its own rounds have brought, and any other is stale to it. So it
    /// then answers under a bulletin of its own. One that is cut off has none, and the call's race goes on.
    async fn hear(
        self,
        shared: &Shared,
        link: Arc<EdgeLink>,
        mut bulletin: Arc<Confirmed>,
        early: Option<(Ask, Asked)>,
    ) -> Result<Word, Fault> {
        if matches!(self, Self::Binding(_)) {
            shared.mirroring.ask_early(shared, &link, &bulletin);
        }
        let mut answer = self.put(link.clone(), bulletin.bulletin(), early).await;
        if self.is_of_table() && answer == Err(Fault::Refused(Refusal::Stale)) {
            let anchor = &shared.config.anchor;
            bulletin = shared.bulletins.fetch(link.clone(), anchor, draw_nonce(), false).await?;
            answer = self.put(link, bulletin.bulletin(), None).await;
        }
        match answer {
            Err(fault) if !fault.is_answer() => Err(fault),
            answer => Ok((bulletin, answer)),
        }
    }

    /// The catalogue only grows, so an edge can answer the other questions under any earlier bulletin.
    fn is_of_table(self) -> bool {
        !matches!(self, Self::Binding(_) | Self::Hashed(_))
    }

    /// Fetches the whole answer as of `bulletin`.
    async fn put(
        self,
        link: Arc<EdgeLink>,
        bulletin: &Bulletin,
        early: Option<(Ask, Asked)>,
    ) -> Result<Bytes, Fault> {
        let link = &link;
        let (tables, catalogue_size) = (&bulletin.tables, bulletin.catalogue.size);
        let ask = |page| match self {
            Self::Binding(name) => Ask::Entry { name: name.id(), catalogue_size, page },
            Self::Hashed(name) => Ask::Entry { name, catalogue_size, page },
            Self::Channel(name) => Ask::Channel { channel: name.id(), table: tables.channels.root },
            Self::Key(key) => Ask::Key { key, table: tables.keys.root },
            Self::Mirrors => Ask::Key { key: Mirrors::ROW, table: tables.keys.root },
            Self::Account(key) => Ask::PublicAccount { key, table: tables.publishers.root },
            Self::Members(_) => Ask::Members { table: tables.members.root, page },
        };
        if let Self::Members(known) = self {
            let rows = Box::pin(fetch_members(link, known, tables.members)).await?;
            return Ok(codec::encode(&rows).into());
        }
        let sent = early.filter(|(sent, on)| *sent == ask(0) && Arc::ptr_eq(&on.link, link));
        let first = sent.map_or_else(|| link.ask(ask(0)), |(_, asked)| asked).part().await?;
        if self.is_of_table() || first.len() < BINDING_PAGE_BYTES {
            return Ok(first);
        }
        // A large file's binding has a signed root for each 16 MiB.
        let pages = EntryProof::encoded_length(&first)?.div_ceil(BINDING_PAGE_BYTES) as u16;
        let asked =
            stream::iter(1..pages).map(|page| async move { link.ask(ask(page)).part().await });
        let rest: Vec<_> = asked.buffered(PAGES_AT_ONCE).try_collect().await?;
        Ok([vec![first], rest].concat().concat().into())
    }

    /// The error that `fault` amounts to if it is true. A key that a binding names always exists.
    fn denial(self, fault: Fault) -> Option<Error> {
        match (self, fault.refusal()?) {
            (Self::Hashed(id), _) => {
                Question::Binding(&format!("/hash/{id}").parse().ok()?).denial(fault)
            }
            (Self::Binding(name) | Self::Channel(name), Refusal::NotFound) => {
                Some(Error::NotFound(name.clone()))
            }
            (Self::Mirrors, Refusal::NotFound) => {
                Some(Error::NotFound("/any/mirror".parse().ok()?))
            }
            (Self::Binding(name), Refusal::Revoked) => Some(Error::Revoked(name.clone())),
            _ => None,
        }
    }
}

/// Checks an edge's answer to [`Question::Account`].
pub(crate) fn check_account(
    bytes: &[u8],
    publisher: &Label,
    bulletin: &Confirmed,
) -> Result<PublicAccount, Invalid> {
    let head = &bulletin.bulletin().tables.publishers;
    let public = codec::decode::<RowProof<PublicAccount>>(bytes);
    public.and_then(|proof| proof.check(publisher, head)).or_else(|_| {
        let whole: RowProof<Publisher> = codec::decode(bytes)?;
        Ok(whole.check(publisher, head)?.public())
    })
}

impl Effort<'_> {
    /// A bulletin that has all that was acknowledged before `since`. With [`Time::ZERO`] it may be
    /// a local one, which comes from the nearest replica and says how old it is.
    pub async fn bulletin(&mut self, since: Time) -> Result<Arc<Confirmed>, Error> {
        let (bulletins, anchor) = (&self.shared.bulletins, &self.shared.config.anchor);
        loop {
            if let Some(latest) = bulletins.latest(since) {
                return Ok(latest);
            }
            let alone = self.bounded(bulletins.asking.lock()).await?;
            if let Some(latest) = bulletins.latest(since) {
                return Ok(latest);
            }
            let nonce = draw_nonce();
            let fetch = |link| bulletins.fetch(link, anchor, nonce, since == Time::ZERO);
            if let (link, Err(fault)) = self.race(Timing::ByLink, fetch).await? {
                drop(alone);
                self.setback(&link, fault).await?;
            }
        }
    }

    /// Asks until `check` accepts an answer, under a bulletin drawn at or after `since`.
    ///
    /// A denial counts only under a bulletin drawn after this call began (promise P6), and only once
    /// a second edge has joined it or none can answer.
    pub async fn inquire<T>(
        &mut self,
        question: Question<'_>,
        since: Time,
        check: impl Fn(&[u8], &Confirmed) -> Result<T, Fault>,
    ) -> Result<T, Error> {
        self.pursue(None, question, since, check).await
    }

    /// The same, where one edge may have been heard already.
    pub async fn pursue<T>(
        &mut self,
        mut hearing: Option<Hearing<T>>,
        question: Question<'_>,
        mut since: Time,
        check: impl Fn(&[u8], &Confirmed) -> Result<T, Fault>,
    ) -> Result<T, Error> {
        let (mut unproven, mut busy_since) = (None, None);
        loop {
            let began = Time::now();
            let bulletin = self.bulletin(since).await?;
            let mut early = self.early.take_if(|_| matches!(question, Question::Key(_)));
            let shared = self.shared;
            let put = |link| question.hear(shared, link, bulletin.clone(), early.take());
            let (link, word) = match hearing.take() {
                None => self.race(Timing::FromStart, put).await?,
                Some(mut open) => {
                    open.excuse(Time::now() - began);
                    let Some(heard) = Box::pin(open.next(self, put)).await? else {
                        return open.verdict;
                    };
                    hearing = Some(open);
                    heard
                }
            };
            let (bulletin, answer) = word.unwrap_or_else(|fault| (bulletin, Err(fault)));
            match (question, &answer, &unproven) {
                (Question::Binding(_), Err(Fault::Refused(Refusal::NotFound)), _) => {
                    unproven = Some(link.clone());
                }
                (Question::Binding(name), Ok(bytes), Some(denier)) => {
                    let rebuttal = withdrawals::rebut(self.shared, denier, name, bytes, &bulletin);
                    if self.bounded(Box::pin(rebuttal)).await? == Rebuttal::NeedsLaterBulletin {
                        since = lease_clock();
                        continue;
                    }
                }
                _ => {}
            }
            if let (Question::Channel(_), Ok(_) | Err(Fault::Refused(Refusal::NotFound))) =
                (question, &answer)
            {
                self.channel_words.push((link.edge, bulletin.bulletin().tables.channels.root));
            }
            let fault = match answer.and_then(|bytes| check(&bytes, &bulletin)) {
                Ok(proven) => {
                    self.answered_by = Some(link.edge);
                    return Ok(proven);
                }
                Err(fault) => fault,
            };
            let is_busy = matches!(fault, Fault::Refused(Refusal::Busy | Refusal::Unavailable))
                && hearing.is_none();
            busy_since = is_busy.then(|| busy_since.unwrap_or_else(Time::now));
            if let Question::Binding(name) = question
                && let Some((since, most)) = busy_since.zip(self.busy_wait_max)
                && Time::now() - since >= most
            {
                return Err(Error::NotFound(name.clone()));
            }
            match question.denial(fault) {
                Some(error) if self.takes_first_denial => return Err(error),
                Some(_) if bulletin.drawn() < self.called => since = self.called,
                Some(error) => match hearing.as_mut().filter(|it| it.is_of_denial()) {
                    Some(hearing) => hearing.join(&link, error)?,
                    None => {
                        let open = hearing.insert(Hearing::new(self.denial, link.edge, Err(error)));
                        // The witness may need a bulletin of its own. Other denials wait while it works.
                        if question.is_of_table() && self.denial == Claim::HarmlessDenial {
                            open.excuse(OTHER_EDGE_WITHIN);
                        }
                    }
                },
                None => {
                    hearing.iter_mut().for_each(|hearing| hearing.note(&link, fault));
                    if fault.refusal() == Some(Refusal::Stale) {
                        since = lease_clock();
                        if question.is_of_table() {
                            shared.edges.blame(&link, fault);
                        }
                    }
                    self.setback(&link, fault).await?;
                }
            }
        }
    }
}
