//! Finds the part of the catalogue that was made before the overlay had seats.
//!
//! Commands of 0.3.1 signed no orders, so origins acted on that part as they read it. One that reads it
//! only later must do the same. No single replica is believed about where it ends, and no number of them
//! against what this origin has seen itself.

use std::io;

use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial};
use ridgeline_follower::View;
use ridgeline_proof::{Seat, Time};
use ridgeline_registry_client::{Answer, Query, Reply, Request};
use tokio::time::timeout;

use crate::Replica;
use crate::limits::{ORDER_RETRY_PAUSE, SEAT_TIME_MAX};

/// What the seats last said.
#[derive(Default)]
pub struct BeforeSeats(Option<Said>);

#[derive(Clone, Copy)]
struct Said {
    era: u64,
    entries: u64,
    ask_again_at: Time,
}

impl BeforeSeats {
    /// How many entries are known to be that old. It asks nobody if the one at `wanted` cannot be.
    pub async fn entries(&mut self, replica: &Replica, era: u64, wanted: u64) -> io::Result<u64> {
        let read = |replica: &Replica| replica.store.read(|index| index.seated_by());
        let seated_by = replica.blocking(read).await?.unwrap_or(0);
        if wanted >= seated_by {
            return Ok(0);
        }
        let said = match self.0 {
            Some(said) if said.era == era && Time::now() < said.ask_again_at => said,
            _ => *self.0.insert(ask_all(replica, era).await),
        };
        Ok(said.entries.min(seated_by))
    }
}

async fn ask_all(replica: &Replica, era: u64) -> Said {
    let mut entries = 0;
    let mut pause = SEAT_TIME_MAX;
    if let Some(view) = replica.follower.view()
        && let Some(seating) = &view.seating
    {
        let ask = async |seat| timeout(SEAT_TIME_MAX, ask(replica, &view, seat, era)).await.ok()?;
        let answers = join_all(seating.seats.iter().map(ask)).await;
        let answers = Vec::from_iter(answers.into_iter().flatten());
        entries = agreed(answers.clone(), seating.quorum());
        // Otherwise a seat that was silent or behind may yet raise the figure.
        if answers.iter().filter(|answer| **answer == entries).count() >= seating.quorum() {
            pause = ORDER_RETRY_PAUSE;
        }
    }
    Said { era, entries, ask_again_at: Time::now() + pause }
}

async fn ask(replica: &Replica, view: &View, seat: &Seat, era: u64) -> Option<u64> {
    let address = view.tables.members.get(&seat.id)?.addresses.publish?;
    let mut link = dial(replica.follower.identity(), address, Purpose::Registry).await.ok()?;
    if link.peer().member()?.key != seat.key {
        return None;
    }
    link.send(&Request::Query(Query::EntriesBeforeSeats)).await.ok()?;
    match Reply::receive(&mut link).await.ok()? {
        Reply::Answered(Answer::EntriesBeforeSeats { era: theirs, entries }) if theirs == era => {
            Some(entries)
        }
        _ => None,
    }
}

/// The most entries that `quorum` of the answers allow.
fn agreed(mut answers: Vec<u64>, quorum: usize) -> u64 {
    answers.sort_unstable();
    answers.into_iter().nth_back(quorum - 1).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_of_seats_cannot_make_an_end_older() {
        for (answers, expected) in
            [(vec![99], 0), (vec![99, 5], 5), (vec![5, 99, 5], 5), (vec![5, 0, 5], 5)]
        {
            assert_eq!(agreed(answers, 2), expected);
        }
    }
}
