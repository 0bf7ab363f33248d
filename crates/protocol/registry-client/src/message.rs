//! Requests and replies. A link carries one request at a time.

use std::net::SocketAddr;
use std::ops::Range;

use ridgeline_control::{Link, LinkError};
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{
    Binding, Challenge, Grant, Hash, KeyId, Kind, Label, Member, MirrorOrder, Name, Publisher,
    Rank, Receipt, Revocation, Seats, Signed, SignedSeating, TablesChanges, UploadId, codec,
};
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{CHECKS_MAX, NAMES_MAX};
use crate::{
    AddOnlyGrant, Ages, Balance, ChannelStart, Confirmation, Declaration, Fact, FullGrant, Members,
    Moment, Outlook, Placements, PublishRecord, Question, Refusal, Restrictions, Run, Sighting,
    SignedOrder, StateChange, StateSighting, Statement, Terms, Topic, Usage,
};

fn batch<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Vec<T>, D::Error> {
    codec::list_of_at_most(NAMES_MAX, from)
}

/// Drawn by the client for each change, and repeated when it retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId(pub [u8; 16]);

/// What a client sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Answer::Done`] once a majority has it on disk.
    Change(ChangeId, Change),
    /// Answered from a state that holds every change acknowledged before it.
    Query(Query),
    /// Like [`Request::Query`], unless one of the queries that come first is refused.
    Checked(#[serde(deserialize_with = "codec::at_most::<CHECKS_MAX, _, _>")] Vec<Query>, Query),
    /// Like [`Request::Change`], but answered with [`Answer::Confirmed`].
    Confirmed(ChangeId, Change),
    /// Like [`Request::Query`], but answered with [`Answer::Read`].
    Reading(crate::ReadingNonce, Query),
}

impl Request {
    /// The name of the change or query, for metrics.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Change(_, change) | Self::Confirmed(_, change) => change.into(),
            Self::Query(query) | Self::Checked(_, query) | Self::Reading(_, query) => query.into(),
        }
    }

    /// The lowest level of control links at which a replica can read it. A change is also refused
    /// until every replica has that level.
    pub fn level(&self) -> u8 {
        match self {
            Self::Change(_, change) => change.level(),
            Self::Query(query) => query.level(),
            Self::Checked(checks, query) => {
                checks.iter().chain([query]).map(Query::level).fold(3, u8::max)
            }
            Self::Confirmed(_, change) => change.level().max(3),
            Self::Reading(_, query) => query.level().max(4),
        }
    }
}

impl Change {
    /// Whether it moves or deletes a channel, or is a step of a rollout.
    pub fn moves_channels(&self) -> bool {
        matches!(
            self,
            Self::MoveChannel { .. }
                | Self::RepurposeChannel { .. }
                | Self::MoveChannelFrom(_)
                | Self::SetChannelState(_)
                | Self::DeleteChannels(_)
                | Self::DeleteChannelsIf(_)
        )
    }

    /// The names that it publishes, and their receipts.
    pub fn commit(&self) -> Option<&Commit> {
        match self {
            Self::Commit(commit)
            | Self::Publish(commit, _)
            | Self::Stage(commit, ..)
            | Self::PublishVersion(commit, _) => Some(commit),
            _ => None,
        }
    }

    /// The names that it retires or purges.
    pub fn withdrawn(&self) -> &[Name] {
        match self {
            Self::Retire(names) | Self::Purge(names) | Self::Free(names) => names,
            _ => &[],
        }
    }

    /// A variant's position tells.
    pub(crate) fn level(&self) -> u8 {
        match self {
            Self::Ordered(order) => order.level().max(3),
            _ if ChangeKind::from(self) > ChangeKind::Replace => 5,
            _ if ChangeKind::from(self) > ChangeKind::GrantFull => 4,
            _ if ChangeKind::from(self) >= ChangeKind::Publish => 3,
            _ => 2,
        }
    }
}

impl Query {
    fn level(&self) -> u8 {
        match QueryKind::from(self) {
            kind if kind > QueryKind::KeyStandings => 5,
            kind if kind > QueryKind::StartedOrigins => 4,
            kind if kind >= QueryKind::Records => 3,
            _ => 2,
        }
    }
}

/// A change to the registry. It takes effect whole or not at all. New variants go at the end.
#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr, strum::EnumDiscriminants)]
#[strum_discriminants(name(ChangeKind), vis(pub(crate)), derive(PartialOrd))]
#[strum(serialize_all = "snake_case")]
pub enum Change {
    /// Opens or replaces a publisher's account.
    SetPublisher(Signed<Publisher>),
    /// Adds a key to a publisher.
    Grant(Signed<Grant>),
    /// Ends a key.
    Revoke(Signed<Revocation>),
    /// Adds a node or replaces its record.
    SetMember(Signed<Member>),
    /// Binds names.
    Commit(Commit),
    /// Bars every later commit of an upload.
    Abort(UploadId),
    /// Withdraws names. Origins hold their trees for a time.
    Retire(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Points a channel at a live name of the same publisher, and of the same kind as before.
    MoveChannel {
        /// The channel, which is made if it is new.
        channel: Name,
        /// Its target.
        release: Name,
    },
    /// Like [`Change::Commit`], but passes over names that are not live, so it undoes no retire.
    SignAgain(Commit),
    /// Makes held names live again, each under the key that had signed it.
    Restore(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Withdraws live or held names, and has origins delete their trees at once. Operator only.
    Purge(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Like [`Change::Purge`], and lets the names be bound to other content. Every key that has
    /// signed them must be revoked.
    Free(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// An origin's word that the holds at these catalogue positions have lasted long enough.
    EndHolds(#[serde(deserialize_with = "batch")] Vec<u64>),
    /// An origin's [`Change::Abort`] of several uploads of one publisher.
    AbortAll(Label, #[serde(deserialize_with = "batch")] Vec<UploadId>),
    /// An origin's word that it has started again. It names its last incarnation, so that a late
    /// copy of an earlier run's request is refused.
    Incarnate(u64),
    /// Like [`Change::MoveChannel`], but from a release to a file or the other way.
    RepurposeChannel {
        /// The channel.
        channel: Name,
        /// Its target.
        release: Name,
    },
    /// Deletes those of these channels that exist. Their logs stay.
    DeleteChannels(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Reserves a folder and room in the quota for the commits of one upload.
    Claim(UploadClaim),
    /// Like [`Change::MoveChannel`], but only from where the mover saw the channel.
    MoveChannelFrom(Move),
    /// Adds to a channel's log that it stays where it is.
    KeepChannel(Name),
    /// Has the names under a folder retired once they have been live for so many seconds, or never.
    SetExpiry(Name, Option<u64>),
    /// Like [`Change::Commit`], with what the publisher says of the publish.
    Publish(Commit, Terms),
    /// Records that a release needs names that are bound already.
    ListFiles {
        /// The upload that will bind the release.
        upload: UploadId,
        /// That of its commits.
        statement: Statement,
        /// Names under the release.
        #[serde(deserialize_with = "batch")]
        names: Vec<Name>,
    },
    /// Like [`Change::Grant`], for a key that can only add names.
    GrantAddOnly(Signed<AddOnlyGrant>),
    /// Records that a publish of this name has begun, for its rerun to find.
    Begin(Name, ChannelStart),
    /// Gives the registry its next seats. They take over once enough of them vote.
    OfferSeating(SignedSeating),
    /// Like [`Change::Claim`], if the lengths of the publisher's names would then
    /// [count for](crate::Quota::counted_bytes) at most so much. Each commit is still held to the quota.
    ClaimWithin(UploadClaim, u64),
    /// Another change, with its author's signature.
    Ordered(SignedOrder),
    /// The operator's word that delivery may resume in this era, or a core's that it need not wait for that one.
    SettleEra(u64),
    /// Like [`Change::DeleteChannels`], but only if a channel is still as it was seen.
    DeleteChannelsIf(Deletion),
    /// Like [`Change::Grant`], with the operator's word that the key is not add-only.
    GrantFull(Signed<FullGrant>),
    /// Sets a channel's target, its rollout and the share at once.
    SetChannelState(StateChange),
    /// Voids the orders about this name, and those under it, that were signed before now.
    Fence(Name, crate::Fenced),
    /// Has publishes treat these names as purged, though a restore has lost them. Only version 0.5 sent it.
    Bar(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Says that the author is about to sign the names of these earlier keys again. They lose no right,
    /// but a running publisher that holds a later key moves on to that.
    Replace(#[serde(deserialize_with = "batch")] Vec<KeyId>),
    /// One of the commits of an upload that has a claim. It binds nothing yet. Once the last is staged, the
    /// registry binds them all by itself, and then replies.
    Stage(Commit, Terms, Part),
    /// Binds the new file that the statement names and any loose files beside it, and moves the statement's
    /// channel to that file. The channel must be at the file that the statement says.
    PublishVersion(Commit, Terms),
    /// Adds, changes or removes a mirror, or says that it is purged.
    Mirror(Signed<MirrorOrder>),
}

/// Which of an upload's commits one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// From 0. They come in order.
    pub number: u32,
    /// How many there are.
    pub count: u32,
}

/// A deletion of channels that is refused if one channel's log has grown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion {
    /// The channels. The log of one that does not exist gets an entry too, if the quota allows, so
    /// that a [`Move`] from an earlier look fails.
    #[serde(deserialize_with = "batch")]
    pub channels: Vec<Name>,
    /// The channel that it depends on.
    pub guard: Name,
    /// The last entry of that channel's log that the asker saw.
    pub last_entry: Option<u64>,
}

/// When the names under a folder are retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expiry {
    /// How long each stays live.
    pub seconds: u64,
    /// The key that set it, or `None` for the root key. The retires are that key's, and end with it.
    pub key: Option<KeyId>,
}

/// A move of a channel that is refused if another has come first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    /// The channel, which is made if it is new.
    pub channel: Name,
    /// Its target.
    pub release: Name,
    /// Whether it may go from a release to a file or the other way, or from public to secret.
    pub allow_kind_change: bool,
    /// The last entry of the channel's log that the mover saw.
    pub last_entry: Option<u64>,
    /// An entry of that log which shows that the channel has been at `release` before.
    pub precedent: Option<u64>,
}

/// What a publish of many commits is about to bind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadClaim {
    /// The upload.
    pub upload: UploadId,
    /// Every name is this, or is under it.
    pub folder: String,
    /// A hash of the names and their content. Claims of the same content do not exclude each other.
    pub content: Hash,
    /// The number of bindings.
    pub names: u64,
    /// What those that are not live yet add up to.
    pub added: Usage,
    /// The most that the bindings add to the catalogue.
    pub history_bytes: u64,
}

/// Names to bind, with the proof that their trees are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The upload that carried the trees. One upload may take many commits.
    pub upload: UploadId,
    /// One run of [`crate::commit_batches`], all under the key that opened the link.
    #[serde(deserialize_with = "batch")]
    pub bindings: Vec<Binding>,
    /// Fresh receipts for exactly these bindings, from a majority of the publisher's group.
    #[serde(deserialize_with = "batch")]
    pub receipts: Vec<Signed<Receipt>>,
}

/// A question that changes nothing. New variants go at the end.
#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr, strum::EnumDiscriminants)]
#[strum_discriminants(name(QueryKind), vis(pub(crate)), derive(PartialOrd))]
#[strum(serialize_all = "snake_case")]
pub enum Query {
    /// Asks for [`Answer::Tables`].
    Tables,
    /// Asks for [`Answer::Names`].
    LookUp(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Asks for [`Answer::Listing`].
    List {
        /// What the names start with, byte for byte.
        prefix: String,
        /// The last name of the page before.
        after: Option<Name>,
    },
    /// Asks for a publisher's [`Answer::Usage`].
    Usage(Label),
    /// Asks for [`Answer::Challenge`].
    Challenge,
    /// Asks for [`Answer::Done`], and then the bytes of a backup in chunks, up to an empty one.
    Backup,
    /// Asks for a publisher's [`Answer::Balance`].
    Balance(Label),
    /// Asks for the asking origin's latest [`Answer::Incarnation`].
    Incarnation,
    /// Asks for [`Answer::Done`] if no rule about channels or folders bars binding these names.
    CheckNames(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Asks for [`Answer::Done`] if the channel could be moved once `release` is published.
    CheckChannel {
        /// The channel.
        channel: Name,
        /// Its target.
        release: Name,
        /// What the target will be.
        kind: Kind,
        /// Whether the move will be a [`Change::RepurposeChannel`].
        allow_kind_change: bool,
    },
    /// Asks for [`Answer::Survey`].
    Survey {
        /// The names to cover.
        span: Span,
        /// The last name of the page before.
        after: Option<Name>,
    },
    /// No longer sent. It keeps the later variants in their places.
    Unused,
    /// Asks for [`Answer::Survey`] of part of the names' past.
    SurveyBetween {
        /// The names are as they were before the entry at its end, and those that were gone before
        /// the one at its start may be left out.
        entries: Range<u64>,
        /// The names to cover.
        span: Span,
        /// The last name of the page before.
        after: Option<Name>,
    },
    /// Asks any replica for its own [`Answer::Served`].
    Served {
        /// Whose content. Only the operator may ask about all.
        publisher: Option<Label>,
        /// In seconds since 1970.
        since: u64,
    },
    /// Asks for [`Answer::Log`]. Entries before `since` may be left out.
    LogSince {
        /// A catalogue position.
        since: u64,
        /// Which log.
        log: Log,
        /// The channels or names to cover.
        span: Span,
        /// The name and the position of the last entry of the page before.
        after: Option<(Name, u64)>,
    },
    /// Asks for [`Answer::Expiries`].
    Expiries {
        /// What the folders start with, if a slash is added to them.
        prefix: String,
    },
    /// Asks for [`Answer::Voters`].
    Voters,
    /// Asks for [`Answer::Records`].
    Records(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Asks for [`Answer::Members`].
    Members {
        /// The release, which need not be bound.
        release: Name,
        /// The last name of the page before.
        after: Option<Name>,
    },
    /// Asks for [`Answer::Deltas`].
    DeltasFrom {
        /// The release that they are from.
        base: Name,
        /// The last position of the page before.
        after: Option<u64>,
    },
    /// Asks for [`Answer::Facts`].
    Facts {
        /// Which kind.
        topic: Topic,
        /// The names that they are filed under.
        span: Span,
        /// The name and the position of the last fact of the page before.
        after: Option<(Name, u64)>,
    },
    /// Asks for [`Answer::Ages`], for an age of so many seconds.
    OlderThan(u64),
    /// Asks for a publisher's [`Answer::Restrictions`].
    Restrictions(Label),
    /// Asks for [`Answer::Runs`].
    EarlierRuns(Name),
    /// Asks for [`Answer::Done`] if none of these names has been purged.
    CheckUnpurged(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Asks for [`Answer::Placements`].
    Placements {
        /// The names to cover.
        span: Span,
        /// The last name of the page before.
        after: Option<Name>,
    },
    /// Asks for [`Answer::Done`] if no rule on secrecy bars this publish, or its channel's move.
    CheckSecrecy {
        /// The publish.
        declared: Declaration,
        /// As in [`Move`].
        allow_kind_change: bool,
    },
    /// Asks for [`Answer::Seats`].
    Seats,
    /// Asks for [`Answer::Moment`].
    Moment,
    /// Asks for the [`Answer::PurgeOrder`] behind the catalogue entry at this position.
    PurgeOrder(u64),
    /// Asks for [`Answer::AwaitedOrigins`].
    AwaitedOrigins,
    /// Asks for [`Answer::Outlook`], for the asker's key and these names.
    Outlook(#[serde(deserialize_with = "batch")] Vec<Name>),
    /// Asks for [`Answer::Channel`].
    Channel(Name),
    /// Asks for [`Answer::EntriesBeforeSeats`]. Each replica answers for itself.
    EntriesBeforeSeats,
    /// Asks for [`Answer::Confirmed`], with each seat's word on what it would answer.
    Confirm(Question),
    /// Asks for [`Answer::StartedOrigins`].
    StartedOrigins,
    /// Asks for [`Answer::ChannelState`].
    ChannelState(Name),
    /// Asks for [`Answer::Done`] once a change has been acknowledged under this seating or a later one.
    CheckSettled(Rank),
    /// Asks for [`Answer::Done`] if an order has been refused for good, and was never done.
    CheckVoid {
        /// The order's.
        id: ChangeId,
        /// Its [mark](ChangeId::mark).
        mark: ChangeId,
    },
    /// Asks for the [`Answer::KeyStandings`] of some of a publisher's keys.
    KeyStandings(Label, #[serde(deserialize_with = "batch")] Vec<KeyId>),
    /// Asks for [`Answer::Mirrors`].
    Mirrors,
}

/// What edges say that they have served of one publisher's content.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Total {
    /// The publisher.
    pub publisher: Label,
    /// A release, or a file that is in none. `None` for all of its content.
    pub name: Option<Name>,
    /// Bytes of content.
    pub bytes: u64,
    /// Bytes over length: of the file, or of the release's manifest and deltas.
    pub downloads: f64,
}

/// The name under which [`Log::Channels`] has the dates of a publisher's bindings. Each was bound
/// at the time of the last entry before it. Only version 0.3 wrote them.
pub fn dates_log(publisher: &Label) -> Name {
    format!("/{publisher}/.ridgeline/dates").parse().expect("a label can begin a name")
}

/// The name under which [`Log::Channels`] has the starts of the publishes of `name` that could log
/// no fact, because the publisher or the registry was of version 0.3.
pub fn starts_log(name: &Name) -> Option<Name> {
    name.join(".ridgeline/begun").ok()
}

/// Entries of the catalogue that can be listed without going through every name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Log {
    /// [`Entry::Channel`]. One that goes to where it comes from moves nothing.
    Channels,
    /// [`Entry::Hold`] and [`Entry::Revive`].
    Retires,
    /// Each [`Entry::Bind`] of the name that marks a secret release. Since level 1.
    Secrets,
}

impl Log {
    /// The log that an entry is in, if any, and the name that it is filed under.
    pub fn of(entry: &Entry) -> Option<(Self, &Name)> {
        match entry {
            Entry::Channel(moved) => Some((Self::Channels, &moved.channel)),
            Entry::Hold { name, .. } | Entry::Revive { name, .. } => Some((Self::Retires, name)),
            Entry::Bind(Binding { name, .. }) if name.as_str().ends_with("/.ridgeline/secret") => {
                Some((Self::Secrets, name))
            }
            _ => None,
        }
    }
}

/// Which names a query covers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Span {
    /// This one.
    One(Name),
    /// Those that start with this text, byte for byte.
    Prefix(String),
}

/// What a replica sends back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The request succeeded.
    Answered(Answer),
    /// The request failed and changed nothing.
    Refused(Refusal),
    /// This replica cannot answer now. It names the leader's `publish` address if it knows it.
    Elsewhere(Option<SocketAddr>),
    /// The change is still on its way through a log that is moving, and another reply follows. Since
    /// level 2.
    UnderWay,
    /// Too few witnesses hold the registry's state, so the reply is held back. A change may be in force
    /// already. Since level 3.
    Unwitnessed,
}

impl Reply {
    /// Waits for the reply that ends a request, however long that is [`Reply::UnderWay`].
    pub async fn receive(link: &mut Link) -> Result<Self, LinkError> {
        loop {
            match link.recv().await? {
                Self::UnderWay => {}
                last => return Ok(last),
            }
        }
    }
}

/// The result of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The change is committed.
    Done,
    /// Every row of every table.
    Tables(TablesChanges),
    /// The states of the first names asked for: as many as fit, and at least one.
    Names(Vec<NameState>),
    /// One page of live names.
    Listing(Listing),
    /// What a publisher's live names add up to.
    Usage(Usage),
    /// For origins to repeat in their receipts.
    Challenge(Challenge),
    /// All that counts against a publisher's quota.
    Balance(Balance),
    /// How many times an origin has started.
    Incarnation(u64),
    /// One page of names, retired ones included.
    Survey(Survey),
    /// Entries with their positions, by name and then oldest first. Empty at the end.
    Log(Vec<(u64, Entry)>),
    /// What has been served, most bytes first.
    Served(Vec<Total>),
    /// Folders, each with its expiry.
    Expiries(Vec<(Name, Expiry)>),
    /// The replicas that vote, or did before a change that is under way.
    Voters(Vec<Label>),
    /// The records of the first names asked for: as many as fit, and at least one.
    Records(Vec<Option<PublishRecord>>),
    /// One page of the names under a release.
    Members(Members),
    /// The names of deltas, each with the position of a binding of it. Empty at the end.
    Deltas(Vec<(u64, Name)>),
    /// Facts with their positions, by name and then oldest first. Empty at the end.
    Facts(Vec<(u64, Fact)>),
    /// Which entries are of some age.
    Ages(Ages),
    /// What a publisher's keys and expiries may not do.
    Restrictions(Restrictions),
    /// The first runs of a publish.
    Runs(Vec<Run>),
    /// One page of live and held names, each with the releases above it.
    Placements(Placements),
    /// The seating that is in force, and any that waits. Then the latest under which a change was acknowledged.
    Seats(Seats, Rank),
    /// What to sign an order from.
    Moment(Moment),
    /// The operator's order, if one made the entry, and the position before which the answer is the same.
    PurgeOrder(Option<SignedOrder>, u64),
    /// The origins whose [`Change::SettleEra`] delivery waits for.
    AwaitedOrigins(Vec<Label>),
    /// What a publish needs to know, with the rows of the tables that concern it.
    Outlook(Outlook<TablesChanges>),
    /// Where a channel is. `None` if its last move is too far back in its log.
    Channel(Option<Sighting>),
    /// The part of the catalogue in which a purge may have no order.
    EntriesBeforeSeats {
        /// The era whose catalogue is meant.
        era: u64,
        /// How many of its entries were made before the overlay had seats.
        entries: u64,
    },
    /// What the seats say. They may be fewer than a quorum.
    Confirmed(Confirmation),
    /// The origins that have started at least once.
    StartedOrigins(Vec<Label>),
    /// A channel with its rollout.
    ChannelState(StateSighting),
    /// An encoded [`Reply::Answered`], and what the seats say of it. They may be fewer than a quorum.
    Read(bytes::Bytes, Confirmation),
    /// Those of the keys that the publisher has.
    KeyStandings(Vec<crate::KeyStanding>),
    /// What has become of each mirror.
    Mirrors(crate::MirrorBook),
}

/// One page of the names that stand for some content, in byte order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// A page may be empty and still not the last.
    pub names: Vec<Known>,
    /// What to pass as `after` for the next page. `None` on the last.
    pub next: Option<Name>,
}

/// A name that stands for some content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// Its latest binding.
    pub binding: Binding,
    /// The catalogue position at which it was first bound to this content.
    pub first: u64,
    /// Whether it is served.
    pub life: Life,
}

/// Whether a name is served, and whether origins have its trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    /// It is served, unless its key is revoked.
    Live,
    /// It is retired, and can be restored.
    Held {
        /// The catalogue position of the retire.
        position: u64,
        /// Who retired it.
        by: Act,
    },
    /// It is retired, and its trees may be deleted.
    Gone,
}

/// What the registry knows of a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameState {
    /// It is live. Its key may have been revoked.
    Bound(Binding),
    /// It was withdrawn, and can be bound again only to this content. Origins may still hold it.
    Retired(Binding),
    /// It was never bound, or has been freed.
    Unknown,
}

/// One page of live names, in byte order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Their bindings. A page may be empty and still not the last.
    pub bindings: Vec<Binding>,
    /// What to pass as `after` for the next page. `None` on the last.
    pub next: Option<Name>,
}
