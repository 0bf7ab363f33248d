//! Queries whose answers most seats have signed, so that no command signs, plans or deletes on one
//! replica's word.
//!
//! The leader names the state that it has read. Each seat answers the same query from its own copy of that
//! state, and signs the result with the client's nonce.

use bytes::Bytes;
use ridgeline_proof::{Hash, Name, Tables, TablesHead, codec, random_bytes};
use serde::{Deserialize, Serialize};

use crate::{Answer, Error, Finding, Log, Query, RegistryClient, Reply, Request};

/// Drawn for each query, so that old signatures are of no use.
pub type ReadingNonce = [u8; 16];

/// What the seats are asked to answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The client's.
    pub nonce: ReadingNonce,
    /// What the client has asked.
    pub query: Query,
    /// Where the leader's answer ends.
    pub end: End,
}

/// Replicas lay out their indexes differently and count ages apart, so the leader says how far to go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum End {
    /// Nothing is left out.
    Whole,
    /// The last name that a page covers.
    Name(Name),
    /// The last entry of a page of a log.
    Entry(Name, u64),
    /// The entries before this position are old enough.
    Position(u64),
}

impl End {
    /// That of an answer.
    pub fn of(answer: &Answer) -> Self {
        let end = match answer {
            Answer::Listing(page) => page.next.clone().map(Self::Name),
            Answer::Survey(page) => page.next.clone().map(Self::Name),
            Answer::Placements(page) => page.next.clone().map(Self::Name),
            Answer::Log(page) => page.last().and_then(|(position, entry)| {
                Some(Self::Entry(Log::of(entry)?.1.clone(), *position))
            }),
            Answer::Ages(ages) => Some(Self::Position(ages.position)),
            _ => None,
        };
        end.unwrap_or(Self::Whole)
    }
}

impl Reading {
    /// What a seat signs for this answer. The tables have [`Reading::finding_of_tables`].
    pub fn finding(&self, answer: &Answer) -> Finding {
        match (answer, &self.query) {
            (Answer::Ages(ages), _) => self.with("ages", &ages.position),
            (Answer::Log(page), Query::LogSince { since, .. }) => {
                self.with("log", &Vec::from_iter(page.iter().filter(|(at, _)| at >= since)))
            }
            _ => self.with("answer", answer),
        }
    }

    /// What a seat signs for tables, which their head stands for.
    pub fn finding_of_tables(&self, head: TablesHead) -> Finding {
        self.with("tables", &head)
    }

    fn with(&self, kind: &str, content: &impl Serialize) -> Finding {
        Finding::Answer(Hash::of(&codec::encode(&("ridgeline/1 reading", self, kind, content))))
    }
}

/// Whose word an answer needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backing {
    /// That of most seats.
    Quorum,
    /// The same, or that of the replica which the root key began the era for. After a recovery, the
    /// operator may have to change nodes before there can be a quorum.
    QuorumOrErasReplica,
}

impl Query {
    /// `None` if it is not asked as a [`Reading`].
    pub fn backing(&self) -> Option<Backing> {
        match self {
            Self::Tables
            | Self::List { .. }
            | Self::Survey { .. }
            | Self::SurveyBetween { .. }
            | Self::LogSince { .. }
            | Self::Expiries { .. }
            | Self::Records(_)
            | Self::Members { .. }
            | Self::DeltasFrom { .. }
            | Self::Facts { .. }
            | Self::OlderThan(_)
            | Self::Restrictions(_)
            | Self::KeyStandings(..)
            | Self::Mirrors
            | Self::EarlierRuns(_)
            | Self::Placements { .. }
            | Self::Channel(_)
            | Self::ChannelState(_)
            | Self::CheckVoid { .. }
            | Self::CheckSettled(_) => Some(Backing::Quorum),
            Self::Voters | Self::AwaitedOrigins | Self::StartedOrigins => {
                Some(Backing::QuorumOrErasReplica)
            }
            // A short look-up is asked as one. Otherwise a `Question` confirms the names that are known,
            // of which a new publish has none.
            Self::LookUp(_) | Self::Outlook(_) => None,
            // These carry their own proof, or are asked of each replica.
            Self::Seats | Self::PurgeOrder(_) | Self::Confirm(_) | Self::EntriesBeforeSeats => None,
            // These only prepare or foretell a change, which is judged when it is made.
            Self::Challenge
            | Self::Unused
            | Self::Moment
            | Self::Incarnation
            | Self::CheckNames(_)
            | Self::CheckChannel { .. }
            | Self::CheckUnpurged(_)
            | Self::CheckSecrecy { .. } => None,
            // Figures that never stand still, and one replica's own copy.
            Self::Usage(_) | Self::Balance(_) | Self::Served { .. } | Self::Backup => None,
        }
    }
}

/// An answer that has the backing which its query needs. Only this module can make one.
pub(crate) struct Confirmed(Answer);

impl From<Confirmed> for Answer {
    fn from(confirmed: Confirmed) -> Self {
        confirmed.0
    }
}

impl RegistryClient {
    /// Replicas of version 0.4 confirm no reading. Only the operator is believed that there are none,
    /// or a thief would pass for one.
    pub(crate) fn confirms_readings(&self) -> bool {
        self.seating.as_ref().is_some_and(|seating| seating.is_upgraded())
    }

    pub(crate) async fn read(&self, query: Query) -> Result<Confirmed, Error> {
        match query.backing() {
            Some(backing) => self.read_with(query, backing).await,
            None => self.ask(&Request::Query(query)).await.map(Confirmed),
        }
    }

    pub(crate) async fn read_with(
        &self,
        query: Query,
        backing: Backing,
    ) -> Result<Confirmed, Error> {
        if !self.confirms_readings() {
            return self.ask(&Request::Query(query)).await.map(Confirmed);
        }
        let nonce = random_bytes();
        let request = Request::Reading(nonce, query.clone());
        let attempt = || async {
            let Answer::Read(reply, said) = self.ask(&request).await? else {
                return Err(Error::Unexpected);
            };
            let (answer, finding) = open(&reply, nonce, &query).ok_or(Error::Unexpected)?;
            let is_true = said.finding == finding && self.believes(&said, backing);
            Ok(is_true.then_some(Confirmed(answer)))
        };
        self.until_confirmed(attempt).await
    }

    /// The tables, for changing nodes and nothing else: see [`Backing::QuorumOrErasReplica`].
    pub async fn tables_for_changing_nodes(&self) -> Result<Tables, Error> {
        tables_in(self.read_with(Query::Tables, Backing::QuorumOrErasReplica).await?)
    }
}

pub(crate) fn tables_in(answer: Confirmed) -> Result<Tables, Error> {
    match answer.0 {
        Answer::Tables(rows) => Tables::default().merge(rows).map_err(|_| Error::Unexpected),
        _ => Err(Error::Unexpected),
    }
}

/// The answer in an encoded reply, and what the seats must have signed for it.
fn open(reply: &Bytes, nonce: ReadingNonce, query: &Query) -> Option<(Answer, Finding)> {
    let Reply::Answered(answer) = codec::decode(reply).ok()? else { return None };
    let reading = Reading { nonce, query: query.clone(), end: End::of(&answer) };
    let finding = match &answer {
        Answer::Tables(rows) => {
            let tables = Tables::default().merge(rows.clone()).ok()?;
            reading.finding_of_tables(tables.head())
        }
        other => reading.finding(other),
    };
    Some((answer, finding))
}
