//! The links of publishers, origins and the operator: one request at a time.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_control::{Allowance, Link, LinkError, Peer, Purpose, Turns, within};
use ridgeline_durable::blocking;
use ridgeline_proof::{
    ChannelRow, Invalid, Label, Member, Name, PublicKey, Tables, TablesHead, Time, codec,
};
use ridgeline_registry_client::{
    Answer, Change, ChangeId, Fenced, Query, Refusal, Reply, Request, SignedOrder,
};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use super::backlog::Backlog;
use super::changes::names_in;
use super::checks::{Checker, Stopwatch};
use super::intake::{self, Received};
use super::paid_bases::AccountsSeen;
use super::right_of_way::RightOfWay;
use super::secrecy::UnmarkedSecrets;
use super::staged::{self, Awaited, TakingsBack};
use super::witnessing::{Duty, shows_changes};
use super::{Lines, expiry, outlook, send_backup, served};
use crate::announce::Unwitnessed;
use crate::limits::{MOVE_COST_NAMES, TRANSFER_TIMEOUT, UNDER_WAY_PAUSE};
use crate::metrics::DropReason;
use crate::node::{Node, NotLeading};
use crate::raft::overdue;
use crate::state::rules::{
    Failure, channel_state, check_channel, check_names, check_unpurged, vetting,
};
use crate::state::{LEVEL, Ledger, Names, link_level_for};

/// Why a request has no answer.
#[derive(Debug)]
pub(super) enum Unanswered {
    Refused(Refusal),
    NotLeading,
    Unwitnessed,
}

impl From<Unwitnessed> for Unanswered {
    fn from(_: Unwitnessed) -> Self {
        Self::Unwitnessed
    }
}

impl From<Refusal> for Unanswered {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<NotLeading> for Unanswered {
    fn from(_: NotLeading) -> Self {
        Self::NotLeading
    }
}

/// Whose request it is.
#[derive(Clone)]
pub(super) struct Asker {
    pub(super) peer: Peer,
    allowance: Allowance,
    began: Time,
    /// The change as the peer has signed it.
    pub(super) order: Option<Arc<SignedOrder>>,
    /// The [mark](ChangeId::mark) of its change.
    pub(super) mark: Option<ChangeId>,
    wants_confirmation: bool,
}

impl Asker {
    /// For what the replica does by itself.
    pub(super) fn of_replica(me: &Member) -> Self {
        Self {
            peer: Peer::Node(me.clone()),
            allowance: Allowance::default(),
            began: Time::now(),
            order: None,
            mark: None,
            wants_confirmation: false,
        }
    }

    pub(super) fn publisher(&self) -> Option<Label> {
        match &self.peer {
            Peer::Publisher(key) => Some(key.publisher().clone()),
            _ => None,
        }
    }

    /// Waits in a queue, which the request leaves if a newer link displaces its own.
    pub(super) async fn wait<T>(&self, step: impl Future<Output = T>) -> Result<T, NotLeading> {
        self.allowance.wait(step).await.or(Err(NotLeading))
    }
}

pub(super) struct Desk {
    pub(super) node: Arc<Node>,
    pub(super) stopwatch: Stopwatch,
    pub(super) backlog: Backlog,
    /// The copies of one change, by its id.
    pub(super) copies: Lines<[u8; 16]>,
    /// The moves of each channel that are vetted beside others.
    pub(super) channels: Lines<Name>,
    /// An upload has begun to bind its staged commits, or has ended that.
    pub(super) has_staged: Notify,
    pub(super) has_bound: Notify,
    pub(super) takings_back: TakingsBack,
    pub(super) unmarked: UnmarkedSecrets,
    pub(super) accounts_seen: AccountsSeen,
    right_of_way: RightOfWay,
    /// The last answer about the tables, which all who ask share. It may be many megabytes.
    tables: Mutex<Option<(TablesHead, Bytes)>>,
}

impl Desk {
    pub(super) fn new(node: Arc<Node>) -> Self {
        Self {
            node,
            stopwatch: Stopwatch::new(),
            backlog: Backlog::default(),
            copies: Lines::default(),
            channels: Lines::default(),
            has_staged: Notify::new(),
            has_bound: Notify::new(),
            takings_back: TakingsBack::default(),
            unmarked: Mutex::default(),
            accounts_seen: Mutex::default(),
            right_of_way: RightOfWay::default(),
            tables: Mutex::default(),
        }
    }

    pub(super) async fn serve(self: Arc<Self>, mut link: Link) -> Result<(), DropReason> {
        if link.purpose() != Purpose::Registry {
            return Err(DropReason::NotAdmitted);
        }
        let (peer, allowance, meter) = (link.peer().clone(), link.allowance(), link.meter());
        loop {
            let Received { frame, began, mut turns } =
                intake::receive(&self.node, &peer, link.reader()).await?;
            let anchor = *self.node.identity.anchor();
            let sender = peer.clone();
            let decode = move || open_request(&frame, &sender, &anchor);
            let Ok(Opened { request, order, mark, wants_confirmation }) =
                (if turns.is_some() { blocking(decode).await } else { decode() })
            else {
                within(TRANSFER_TIMEOUT, link.send(&Reply::Refused(Refusal::Malformed))).await?;
                return Err(DropReason::Malformed);
            };
            self.node.metrics.count_request(request.kind());
            let is_backup = matches!(request, Request::Query(Query::Backup));
            let is_change = matches!(request, Request::Change(..));
            let asker = Asker {
                peer: peer.clone(),
                allowance: allowance.clone(),
                began,
                order: order.map(Arc::new),
                mark,
                wants_confirmation,
            };
            let (answering, answered) = oneshot::channel::<()>();
            let answer = async {
                let _answering = answering;
                self.answer(&asker, request, &mut turns).await
            };
            let reassure =
                async { if is_change { self.reassure(&mut link, answered).await } else { Ok(()) } };
            let (answer, reassured) = tokio::join!(biased; answer, reassure);
            reassured?;
            let has_image = is_backup && answer.is_ok();
            let reply =
                answer.unwrap_or_else(|why| codec::encode(&self.excuse(why, link.level())).into());
            allowance
                .wait(meter.while_moving(TRANSFER_TIMEOUT, link.send_encoded(&reply)))
                .await??;
            drop(turns);
            if has_image {
                send_backup(&mut link, self.node.clone()).await?;
            }
        }
    }

    /// Keeps a client waiting for its change, for as long as this replica leads a log that moves.
    async fn reassure(
        &self,
        link: &mut Link,
        mut answered: oneshot::Receiver<()>,
    ) -> Result<(), LinkError> {
        loop {
            let is_under_way = async {
                sleep(UNDER_WAY_PAUSE).await;
                self.node.peers.headway.is_moving()
                    && !self.node.are_witnesses_stalled()
                    && self.node.confirm().await.is_ok()
            };
            tokio::select! {
                biased;
                _ = &mut answered => return Ok(()),
                is_under_way = is_under_way => if is_under_way {
                    within(TRANSFER_TIMEOUT, link.send(&Reply::UnderWay)).await?;
                }
            }
        }
    }

    fn excuse(&self, why: Unanswered, link_level: u8) -> Reply {
        match why {
            Unanswered::Refused(Refusal::Mirrored { .. }) if link_level < 5 => {
                Reply::Refused(Refusal::Forbidden)
            }
            Unanswered::Refused(refusal) => {
                self.node.metrics.count_refusal(&refusal);
                Reply::Refused(refusal)
            }
            Unanswered::Unwitnessed if self.node.other_leader().is_none() => Reply::Unwitnessed,
            Unanswered::NotLeading | Unanswered::Unwitnessed => Reply::Elsewhere(
                self.node.other_leader().and_then(|leader| leader.addresses.publish),
            ),
        }
    }

    /// Even a refusal needs a current ledger: a deposed leader may not know of a new key.
    async fn answer(
        self: &Arc<Self>,
        asker: &Asker,
        request: Request,
        turns: &mut Option<Turns>,
    ) -> Result<Bytes, Unanswered> {
        if let Request::Change(_, change) = &request {
            overdue::note(&self.node, change);
        }
        let ledger = match request {
            // Each replica has figures of its own.
            Request::Query(Query::Served { .. }) => self.node.read_current().await?,
            // The asker compares the seats' answers, and an old one can only be too low.
            Request::Query(Query::EntriesBeforeSeats) => self.node.trusted_ledger()?,
            // An order may be from any recent moment, so this need not wait for the other replicas.
            Request::Query(Query::Moment) if self.node.leads() => self.node.trusted_ledger()?,
            // It makes sure of that while it asks the seats.
            Request::Reading(..) if self.node.leads() => self.node.trusted_ledger()?,
            _ => self.node.confirm().await?,
        };
        if let Peer::Publisher(key) = &asker.peer
            && !matches!(request, Request::Change(_, Change::Revoke(_)))
            && self.node.witness.is_revoked(key.id())
            && !ledger.tables.is_revoked(key.id())
        {
            return Err(Refusal::KeyRevoked(key.id()).into());
        }
        if turns.is_none() && is_costly(&request) {
            *turns = Some(asker.allowance.take_turns(1).await.or(Err(NotLeading))?);
        }
        let needs_rules =
            matches!(request, Request::Change(..) | Request::Query(Query::Seats | Query::Moment));
        if needs_rules
            && ledger.level() < LEVEL
            && request.level() > link_level_for(ledger.level()).max(2)
        {
            // The new rules are then a moment away, and the client asks again.
            let is_due = self.node.is_raise_due(&ledger);
            return Err(if is_due { NotLeading.into() } else { Refusal::NotUpgraded.into() });
        }
        let looked_up = match &request {
            Request::Query(query) | Request::Reading(_, query) | Request::Checked(_, query) => {
                staged::looked_up(query, asker)
            }
            Request::Change(..) | Request::Confirmed(..) => Arc::default(),
        };
        let takings_back = self.takings_back.of(&looked_up);
        self.settle(asker, &looked_up).await?;
        let answer = match request {
            Request::Query(query) => self.query(asker, &ledger, query).await,
            Request::Reading(nonce, query) => self.reading(asker, nonce, query).await,
            Request::Checked(checks, query) => {
                for check in checks {
                    self.query(asker, &ledger, check).await?;
                }
                self.query(asker, &ledger, query).await
            }
            Request::Change(id, change) | Request::Confirmed(id, change) => {
                let duty = Duty::of(&change);
                if let Change::Fence(name, Fenced::Withdrawals) = &change {
                    asker.wait(self.right_of_way.respect(&name.publisher())).await?;
                }
                let withdraws_from = change.withdrawn().first().map(|name| name.publisher());
                self.until_bound(asker, Awaited::before(&change, &asker.peer)).await?;
                let awaited = Awaited::after(&change);
                match self.change(asker, id, change).await {
                    Ok(()) => {
                        self.until_bound(asker, awaited).await?;
                        self.acknowledge(asker, duty).await.map(encode)
                    }
                    Err(Unanswered::Refused(refusal)) => {
                        if let (Refusal::Overtaken, Some(publisher)) = (&refusal, withdraws_from) {
                            self.right_of_way.give(publisher);
                        }
                        asker.wait(duty.fulfil(&self.node)).await??;
                        Err(refusal.into())
                    }
                    Err(why) => Err(why),
                }
            }
        }?;
        self.settle(asker, &looked_up).await?;
        // A name may have been bound, read and taken back between the two looks.
        (self.takings_back.of(&looked_up) == takings_back)
            .then_some(answer)
            .ok_or(NotLeading.into())
    }

    /// The seats are asked while the witnesses are, so their word adds no round trip.
    async fn acknowledge(&self, asker: &Asker, duty: Duty) -> Result<Answer, Unanswered> {
        let mark = match duty {
            Duty::Revocation(key) => Some(ChangeId::of_revocation(key)),
            _ => asker.mark,
        };
        let witnessed = async { duty.fulfil(&self.node).await.map_err(Unanswered::from) };
        let answer = async {
            let Some(mark) = mark.filter(|_| asker.wants_confirmation) else {
                return Ok(Answer::Done);
            };
            Ok(Answer::Confirmed(self.node.confirmer.change(mark).await.ok_or(NotLeading)?))
        };
        Ok(asker.wait(async { tokio::try_join!(biased; witnessed, answer) }).await??.1)
    }

    async fn query(
        &self,
        asker: &Asker,
        ledger: &Ledger,
        query: Query,
    ) -> Result<Bytes, Unanswered> {
        // Its ledger may be too old to judge the asker by, and every bulletin says as much.
        if matches!(query, Query::Moment) {
            return Ok(encode(Answer::Moment(ledger.moment())));
        }
        self.checker(asker, ledger).query(&query)?;
        if let Some(answer) = read_ledger(ledger, &query) {
            return Ok(encode(answer));
        }
        Ok(encode(match query {
            Query::Tables => return Ok(self.encoded_tables(&ledger.tables)),
            Query::Challenge => Answer::Challenge(self.stopwatch.challenge(Time::now(), ledger)),
            Query::Backup => Answer::Done,
            Query::Outlook(names) => {
                let answer = Answer::Outlook(self.outlook(&asker.peer, ledger, names).await?);
                if shows_changes(&answer) {
                    asker.wait(self.node.until_names_are_witnessed()).await??;
                }
                answer
            }
            Query::PurgeOrder(position) => {
                let state = self.node.state.clone();
                let (order, end) = self.read(move |_, _| Ok(state.purge_order(position)?)).await?;
                Answer::PurgeOrder(order, end)
            }
            Query::EntriesBeforeSeats => Answer::EntriesBeforeSeats {
                era: ledger.era,
                entries: ledger.entries_before_seats(),
            },
            Query::Confirm(question) => {
                let said = asker.wait(self.node.confirmer.question(question)).await?;
                Answer::Confirmed(said.ok_or(NotLeading)?)
            }
            Query::Seats => Answer::Seats(ledger.seats().clone(), self.node.witness.settled()),
            Query::OlderThan(seconds) => {
                Answer::Ages(expiry::older_than(&self.node, ledger, Duration::from_secs(seconds)))
            }
            Query::Usage(publisher) => ledger
                .account(&publisher)
                .map(|_| Answer::Usage(ledger.balance(&publisher).live))?,
            Query::Balance(publisher) => {
                ledger.account(&publisher).map(|_| Answer::Balance(ledger.balance(&publisher)))?
            }
            Query::Incarnation => {
                let origin = asker.peer.member().ok_or(Refusal::Forbidden)?;
                Answer::Incarnation(ledger.incarnation(&origin.id))
            }
            Query::Served { publisher, since } => Answer::Served(
                served::totals(&self.node, publisher, since).await.ok_or(NotLeading)?,
            ),
            Query::CheckChannel { channel, release, kind, allow_kind_change } => {
                let row = ChannelRow { channel, release };
                let search = self.search_under(&row).await?;
                let check = move |ledger: &Ledger, names: &Names| {
                    check_channel(ledger, names, &row, kind, allow_kind_change)?;
                    vetting::vet_rollout(ledger, names, &row, false)?;
                    vetting::vet_shadows(ledger, names, &row, kind, &search)
                };
                self.read(check).await.map(|()| Answer::Done)?
            }
            Query::CheckSecrecy { declared, allow_kind_change } => {
                self.foresee_secrecy(declared, allow_kind_change).await.map(|()| Answer::Done)?
            }
            query => {
                let answer = move |ledger: &Ledger, names: &Names| {
                    read(ledger, names, &query)
                        .map(|answer| (shows_changes(&answer), encode(answer)))
                };
                let (must_wait, answer) = self.read(answer).await?;
                if must_wait {
                    asker.wait(self.node.until_names_are_witnessed()).await??;
                }
                return Ok(answer);
            }
        }))
    }

    pub(super) fn encoded_tables(&self, tables: &Tables) -> Bytes {
        let mut last = self.tables.lock();
        last.take_if(|(head, _)| *head != tables.head());
        let fresh = || (tables.head(), encode(Answer::Tables(tables.all_rows())));
        last.get_or_insert_with(fresh).1.clone()
    }

    /// Reads the state, away from the thread that takes requests.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl Fn(&Ledger, &Names) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Unanswered> {
        let state = self.node.state.clone();
        let read = move || state.read(|ledger, names| Failure::split(read(ledger, names)));
        Ok(blocking(read).await.map_err(|error| self.node.fail(error)).or(Err(NotLeading))??)
    }

    pub(super) fn checker<'a>(&'a self, asker: &'a Asker, ledger: &'a Ledger) -> Checker<'a> {
        let anchor = self.node.identity.anchor();
        let arrival = Some((self.stopwatch, asker.began));
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Checker { anchor, ledger, peer: &asker.peer, arrival, unix_seconds }
    }
}

/// A request, with a change taken out of what it came in.
struct Opened {
    request: Request,
    order: Option<SignedOrder>,
    mark: Option<ChangeId>,
    wants_confirmation: bool,
}

/// Decodes a request. An order must be the sender's own.
fn open_request(frame: &[u8], sender: &Peer, anchor: &PublicKey) -> Result<Opened, Invalid> {
    let request = codec::decode(frame)?;
    let wants_confirmation = matches!(request, Request::Confirmed(..));
    let (Request::Change(id, change) | Request::Confirmed(id, change)) = request else {
        return Ok(Opened { request, order: None, mark: None, wants_confirmation });
    };
    let (change, order) = match change {
        Change::Ordered(signed) => {
            let (author, order) = signed.open(anchor)?;
            if author != *sender || order.id != id || !order.change.needs_order() {
                return Err(Invalid::WrongSigner);
            }
            (order.change, Some(signed))
        }
        change => (change, None),
    };
    let mark = Some(id.mark(&change));
    Ok(Opened { request: Request::Change(id, change), order, mark, wants_confirmation })
}

pub(super) fn encode(answer: Answer) -> Bytes {
    codec::encode(&Reply::Answered(answer)).into()
}

/// Whether a request takes one of its key's turns even if it is short. Nothing that a key's owner
/// needs in order to revoke it does, since a thief can hold them all.
fn is_costly(request: &Request) -> bool {
    match request {
        Request::Change(_, change) | Request::Confirmed(_, change) => {
            names_in(change).is_some_and(|it| it >= MOVE_COST_NAMES)
        }
        Request::Query(query) => is_costly_query(query),
        Request::Reading(..) => true,
        Request::Checked(checks, query) => !checks.is_empty() || is_costly_query(query),
    }
}

fn is_costly_query(query: &Query) -> bool {
    match query {
        Query::Tables
        | Query::Mirrors
        | Query::Challenge
        | Query::Usage(_)
        | Query::Balance(_)
        | Query::Incarnation => false,
        Query::Outlook(names) => !names.is_empty(),
        _ => true,
    }
}

/// Answers a query that the ledger alone decides, and that seats confirm.
pub(super) fn read_ledger(ledger: &Ledger, query: &Query) -> Option<Answer> {
    Some(match query {
        Query::AwaitedOrigins => {
            Answer::AwaitedOrigins(ledger.awaited_origins().iter().cloned().collect())
        }
        Query::StartedOrigins => Answer::StartedOrigins(ledger.started_origins()),
        Query::Mirrors => Answer::Mirrors(ledger.mirrors().clone()),
        Query::Voters => Answer::Voters(ledger.membership.voter_ids().collect()),
        Query::Expiries { prefix } => {
            let all = ledger.raised.expiries.iter().map(|(folder, it)| (folder.clone(), *it));
            let is_wanted = |(folder, _): &(_, _)| format!("{folder}/").starts_with(prefix);
            Answer::Expiries(all.filter(is_wanted).collect())
        }
        Query::Restrictions(publisher) => Answer::Restrictions(ledger.restrictions(publisher)),
        Query::KeyStandings(publisher, keys) => {
            let standings = keys.iter().filter_map(|key| ledger.key_standing(publisher, *key));
            Answer::KeyStandings(standings.collect())
        }
        Query::CheckVoid { id, mark } if ledger.is_void(*id, *mark) => Answer::Done,
        _ => return None,
    })
}

/// Answers a query that needs the disk.
pub(super) fn read(ledger: &Ledger, names: &Names, query: &Query) -> Result<Answer, Failure> {
    Ok(match query {
        Query::LookUp(wanted) => Answer::Names(names.look_up(wanted)?),
        Query::List { prefix, after } => Answer::Listing(names.list(prefix, after.as_ref())?),
        Query::Survey { span, after } => {
            Answer::Survey(names.survey(span, 0..u64::MAX, after.as_ref())?)
        }
        Query::SurveyBetween { entries, span, after } => {
            Answer::Survey(names.survey(span, entries.clone(), after.as_ref())?)
        }
        Query::LogSince { since, log, span, after } => {
            let after = after.as_ref().map(|(channel, position)| (channel, *position));
            Answer::Log(names.log(*log, (span, *since), after)?)
        }
        Query::Channel(channel) => Answer::Channel(outlook::see_channel(ledger, names, channel)?),
        Query::ChannelState(channel) => {
            Answer::ChannelState(channel_state::see(ledger, names, channel)?)
        }
        Query::EarlierRuns(name) => Answer::Runs(names.earlier_runs(ledger, name)?),
        Query::CheckUnpurged(wanted) => {
            check_unpurged(names, wanted)?;
            Answer::Done
        }
        Query::Placements { span, after } => {
            Answer::Placements(names.placements(span, after.as_ref())?)
        }
        Query::Records(wanted) => Answer::Records(names.records(wanted)?),
        Query::Members { release, after } => {
            Answer::Members(names.members(release, after.as_ref())?)
        }
        Query::DeltasFrom { base, after } => Answer::Deltas(names.deltas_from(base, *after)?),
        Query::Facts { topic, span, after } => {
            let after = after.as_ref().map(|(name, position)| (name, *position));
            Answer::Facts(names.facts(*topic, span, after)?)
        }
        Query::CheckNames(wanted) => {
            check_names(ledger, names, wanted)?;
            vetting::vet_former_channels(ledger, names, wanted)?;
            Answer::Done
        }
        _ => return Err(Refusal::Malformed.into()),
    })
}
