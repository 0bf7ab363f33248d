//! A query that most seats must answer alike: the leader's side, and each seat's.
//!
//! Rows of the index never change, so a seat reads the names exactly as they were in the leader's state,
//! however busy the registry is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_durable::blocking;
use ridgeline_proof::{Name, Rank};
use ridgeline_registry_client::{
    Answer, End, Finding, Listing, Log, Placements, Query, Reading, ReadingNonce, Refusal, Survey,
};
use tokio::time::{sleep, timeout};

use super::expiry;
use super::requests::{Asker, Desk, Unanswered, encode, read, read_ledger};
use super::witnessing::shows_changes;
use crate::limits::{CALL_TIMEOUT, CONFIRMED_PAGES_MAX, POLL_PAUSE, READING_LAG_MAX};
use crate::node::{Node, NotLeading};
use crate::state::rules::Failure;
use crate::state::{Ledger, Names};

impl Desk {
    /// The state is current if this replica still leads in that state's term afterwards. So the seats' word
    /// adds no round trip.
    pub(super) async fn reading(
        &self,
        asker: &Asker,
        nonce: ReadingNonce,
        query: Query,
    ) -> Result<Bytes, Unanswered> {
        let ledger = self.node.trusted_ledger()?;
        let (later, reply) = tokio::join!(biased; self.node.confirm(), self.read_with_seats(asker, &ledger, nonce, query));
        let term_of = |ledger: &Ledger| ledger.applied.as_ref().map(|last| last.leader_id.clone());
        if term_of(&*later?) != term_of(&ledger) {
            return Err(NotLeading.into());
        }
        reply
    }

    async fn read_with_seats(
        &self,
        asker: &Asker,
        ledger: &Arc<Ledger>,
        nonce: ReadingNonce,
        query: Query,
    ) -> Result<Bytes, Unanswered> {
        self.checker(asker, ledger).query(&query)?;
        let mut reading = Reading { nonce, query, end: End::Whole };
        let mut must_wait = false;
        let (reply, finding) = if matches!(reading.query, Query::Tables) {
            (self.encoded_tables(&ledger.tables), reading.finding_of_tables(ledger.tables.head()))
        } else {
            let answer = match self.read_without_disk(ledger, &reading.query).await? {
                Some(answer) => answer,
                None => {
                    let answer = self.read_names(ledger.clone(), reading.query.clone()).await?;
                    must_wait = shows_changes(&answer);
                    answer
                }
            };
            reading.end = End::of(&answer);
            let asked = reading.clone();
            let seal = move || {
                let finding = asked.finding(&answer);
                (encode(answer), finding)
            };
            blocking(seal).await
        };
        let witnessed = async {
            if must_wait {
                self.node.until_names_are_witnessed().await?;
            }
            Ok::<_, Unanswered>(())
        };
        let said = self.node.confirmer.reading(ledger.sequence(), reading, finding);
        let said = async { Ok(said.await.ok_or(NotLeading)?) };
        let ((), said) = asker.wait(async { tokio::try_join!(biased; witnessed, said) }).await??;
        Ok(encode(Answer::Read(reply, said)))
    }

    async fn read_without_disk(
        &self,
        ledger: &Ledger,
        query: &Query,
    ) -> Result<Option<Answer>, Unanswered> {
        Ok(match query {
            Query::OlderThan(seconds) => {
                Some(Answer::Ages(expiry::agreed_ages(&self.node, ledger, *seconds).await))
            }
            Query::CheckSettled(rank) => {
                Some(self.node.until_settled(*rank).await.ok_or(NotLeading)?)
            }
            query => read_ledger(ledger, query),
        })
    }

    async fn read_names(&self, ledger: Arc<Ledger>, query: Query) -> Result<Answer, Unanswered> {
        self.read(move |_, names| {
            names.rewind(ledger.catalogue.size, ledger.sections.facts.size);
            read(&ledger, names, &query)
        })
        .await
    }
}

impl Node {
    /// What this seat finds in the state after the entry at `sequence`, if it has had that just now.
    pub(crate) async fn find_reading(&self, sequence: u64, reading: Reading) -> Option<Finding> {
        let ledger = self.trusted_ledger().ok()?;
        let (then, facts) = self.state.recent_state(sequence, READING_LAG_MAX)?;
        let answer = match (&reading.query, &reading.end) {
            (Query::Tables, _) => return Some(reading.finding_of_tables(then.tables)),
            (Query::OlderThan(seconds), End::Position(claimed)) => {
                let mut ages = expiry::older_than(self, &ledger, Duration::from_secs(*seconds));
                ages.position = ages.position.min(*claimed);
                Some(Answer::Ages(ages))
            }
            (Query::CheckSettled(rank), _) => Some(self.until_settled(*rank).await?),
            (query, _) => read_ledger(&ledger, query),
        };
        if let Some(answer) = answer {
            return Some(reading.finding(&answer));
        }
        let state = self.state.clone();
        let find = move |ledger: &Ledger, names: &Names| {
            names.rewind(then.catalogue.size, facts);
            let answer = Failure::split(read_to_the_end(ledger, names, &reading))?;
            Ok(answer.ok().map(|answer| reading.finding(&answer)))
        };
        blocking(move || state.read(find)).await.ok()?
    }

    /// Witnesses hear of that from each other, a moment apart.
    async fn until_settled(&self, rank: Rank) -> Option<Answer> {
        let settled = async {
            while self.witness.settled() < rank {
                sleep(POLL_PAUSE).await;
            }
            Answer::Done
        };
        timeout(self.patience(CALL_TIMEOUT), settled).await.ok()
    }
}

/// This seat's answer, with a page that ends where the leader's does.
fn read_to_the_end(ledger: &Ledger, names: &Names, reading: &Reading) -> Result<Answer, Failure> {
    let next = if let End::Name(name) = &reading.end { Some(name.clone()) } else { None };
    Ok(match &reading.query {
        Query::List { prefix, after } => {
            let page = |after: Option<&Name>| {
                names.list(prefix, after).map(|page| (page.bindings, page.next))
            };
            let bindings = join_pages(after, &next, page, |binding| Some(binding.name.clone()))?;
            Answer::Listing(Listing { bindings, next })
        }
        Query::SurveyBetween { entries, span, after } => {
            let page = |after: Option<&Name>| {
                names.survey(span, entries.clone(), after).map(|page| (page.names, page.next))
            };
            let names = join_pages(after, &next, page, |known| Some(known.binding.name.clone()))?;
            Answer::Survey(Survey { names, next })
        }
        Query::Placements { span, after } => {
            let page = |after: Option<&Name>| {
                names.placements(span, after).map(|page| (page.names, page.next))
            };
            let names =
                join_pages(after, &next, page, |(known, _)| Some(known.binding.name.clone()))?;
            Answer::Placements(Placements { names, next })
        }
        Query::LogSince { since, log, span, after } => {
            let key = |(position, entry): &(u64, _)| Some((Log::of(entry)?.1.clone(), *position));
            let page = |after: Option<&(Name, u64)>| {
                let after = after.map(|(name, position)| (name, *position));
                let entries = names.log(*log, (span, *since), after)?;
                let next = entries.last().and_then(key);
                Ok((entries, next))
            };
            let end = match &reading.end {
                End::Entry(name, position) => Some((name.clone(), *position)),
                _ => None,
            };
            Answer::Log(join_pages(after, &end, page, key)?)
        }
        query => read(ledger, names, query)?,
    })
}

/// All items past `after` and up to `end`, if that takes few pages. `page` also says where to go on from.
fn join_pages<T, K: Clone + Ord>(
    after: &Option<K>,
    end: &Option<K>,
    page: impl Fn(Option<&K>) -> std::io::Result<(Vec<T>, Option<K>)>,
    key: impl Fn(&T) -> Option<K>,
) -> Result<Vec<T>, Failure> {
    let mut after = after.clone();
    let mut joined = Vec::new();
    for _ in 0..CONFIRMED_PAGES_MAX {
        let (items, next) = page(after.as_ref())?;
        joined.extend(items.into_iter().filter(|item| end.is_none() || key(item) <= *end));
        if next.is_none() || end.is_some() && next >= *end {
            return Ok(joined);
        }
        after = next;
    }
    Err(Refusal::Malformed.into())
}
