//! Replicas compare digests of their state, so that a fault which Raft cannot see does not spread.
//!
//! Raft makes the logs equal. The states can still differ, through bad memory, a bug, or a fork
//! that an earlier version left on disk. A replica signs nothing from its start until a majority
//! has the same digest at the same entry, and again from when it hears of a difference.

use std::collections::HashMap;
use std::convert::Infallible;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_proof::Hash;
use tokio::time::sleep;

use crate::limits::{COMPARE_PAUSE, POLL_PAUSE};
use crate::node::{Joined, Node};

/// What the comparisons so far say of this replica's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Unchecked,
    Agreed,
    /// Another replica's state differs, and neither side has a majority.
    Contested,
    /// A majority agrees on another state, so this replica starts over.
    Outvoted,
}

impl Node {
    /// Why this replica must not act on its state, if it must not.
    pub(crate) fn doubt(&self) -> Option<&'static str> {
        Some(match *self.verdict.borrow() {
            _ if self.state.is_rebuilding() => "rebuilding the index of names, which was damaged",
            Verdict::Agreed => return None,
            Verdict::Unchecked => "comparing its state with the other replicas'",
            Verdict::Contested => {
                "its state differs from another replica's, and no majority has either"
            }
            Verdict::Outvoted => "its state differs from that of a majority",
        })
    }
}

pub(crate) async fn run(node: &Node, joined: &Joined) -> Infallible {
    let (mut counted, mut earlier) = (0, None);
    loop {
        // The entry of the last turn, which the others have had time to apply too.
        let latest = node.state.ledger().sequence();
        let (sequence, before) =
            (earlier.replace(latest).unwrap_or(latest), *node.verdict.borrow());
        let verdict = match before {
            Verdict::Outvoted => before,
            _ => ask(node, joined, sequence).await.unwrap_or(before),
        };
        if verdict != before {
            node.verdict.send_replace(verdict);
            if let Some(doubt) = node.doubt() {
                tracing::error!("signing nothing at entry {sequence}: {doubt}");
            }
        }
        let is_sick = verdict != Verdict::Unchecked && node.doubt().is_some();
        if verdict != Verdict::Unchecked {
            node.metrics.in_doubt.set(is_sick.into());
        }
        let rebuilds = node.state.rebuilds();
        if rebuilds > counted {
            let damaged = [("reason", "index_damaged")];
            node.metrics.rebuilds.get_or_create(&damaged).inc_by(rebuilds - counted);
            counted = rebuilds;
        }
        match verdict {
            Verdict::Outvoted => std::future::pending().await,
            // A leader that applies nothing would hold up every change.
            _ if node.state.is_rebuilding() => node.resign().await,
            _ => {}
        }
        sleep(if verdict == Verdict::Agreed { COMPARE_PAUSE } else { POLL_PAUSE }).await;
    }
}

/// `None` if the answers settle nothing.
async fn ask(node: &Node, joined: &Joined, sequence: u64) -> Option<Verdict> {
    let membership = node.state.ledger().membership.clone();
    let voters: Vec<_> = membership.voter_ids().filter_map(|id| membership.get_node(&id)).collect();
    let mut tally = Tally { majority: voters.len() / 2 + 1, ..Tally::default() };
    let seating = node.state.ledger().seats().in_force.clone();
    tally.quorum = seating.as_ref().map_or(0, |seating| seating.quorum());
    let digest = async |voter: &ridgeline_proof::Member| {
        let has_seat =
            seating.iter().flat_map(|seating| &seating.seats).any(|seat| seat.id == voter.id);
        let answer = match voter.id == node.me.id {
            true => node.state.digest_at(sequence),
            false => node.peers.digest(voter, joined.era, sequence).await,
        };
        (answer, usize::from(has_seat))
    };
    let mut answers: FuturesUnordered<_> = voters.into_iter().map(digest).collect();
    while let Some((answer, seats)) = answers.next().await {
        if let Some((at, theirs)) = answer
            && let Some((_, ours)) = node.state.digest_at(at).filter(|(own, _)| *own == at)
            && let Some(verdict) = tally.add(sequence, at, theirs, ours, seats)
        {
            return Some(verdict);
        }
    }
    tally.is_contested().then_some(Verdict::Contested)
}

#[derive(Default)]
struct Tally {
    majority: usize,
    /// How many seats must be among a majority that outvotes. No leader's choice of voters changes this.
    quorum: usize,
    agreeing: usize,
    /// How many voters have each other digest, and how many seats they hold.
    differing: HashMap<(u64, Hash), (usize, usize)>,
}

impl Tally {
    /// Counts a voter's digest at entry `at`. Agreement at an earlier entry than the one `asked`
    /// for says nothing of that one, but a difference never heals.
    fn add(
        &mut self,
        asked: u64,
        at: u64,
        theirs: Hash,
        ours: Hash,
        seats: usize,
    ) -> Option<Verdict> {
        if theirs == ours {
            self.agreeing += usize::from(at == asked);
            return (self.agreeing >= self.majority).then_some(Verdict::Agreed);
        }
        let (voters, their_seats) = self.differing.entry((at, theirs)).or_default();
        *voters += 1;
        *their_seats += seats;
        (*voters >= self.majority && *their_seats >= self.quorum).then_some(Verdict::Outvoted)
    }

    fn is_contested(&self) -> bool {
        !self.differing.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_that_agrees_with_itself_outvotes() {
        let verdict = |answers: &[(u64, u8)]| {
            let mut tally = Tally { majority: 2, ..Tally::default() };
            let settled = answers
                .iter()
                .find_map(|&(at, it)| tally.add(9, at, Hash([it; 32]), Hash::ZERO, 1));
            settled.or(tally.is_contested().then_some(Verdict::Contested))
        };
        assert_eq!(verdict(&[(9, 0), (9, 1), (9, 0)]), Some(Verdict::Agreed));
        assert_eq!(verdict(&[(9, 0), (8, 0)]), None);
        assert_eq!(verdict(&[(9, 0), (8, 1), (8, 1)]), Some(Verdict::Outvoted));
        assert_eq!(verdict(&[(9, 0), (9, 1), (9, 2)]), Some(Verdict::Contested));
        let mut one_voter = Tally { majority: 1, quorum: 2, ..Tally::default() };
        assert_eq!(one_voter.add(9, 9, Hash([1; 32]), Hash::ZERO, 1), None);
    }
}
