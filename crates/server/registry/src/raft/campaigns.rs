//! When a replica stands for election, and when it lets another.
//!
//! openraft's time-outs are fixed, so they are set for the longest round trip and are only a last
//! resort. Here a leader counts as gone after a silence that follows the measured round trip. Safety
//! rests on none of this, since no read relies on a leader's lease.
//!
//! A vote counts only once it is synced. Disks that are slower than the campaigns would never elect
//! anyone, so each election that fails doubles a pause.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::Instant;
use openraft::raft::{VoteRequest, VoteResponse};
use ridgeline_control::limits::ROUND_TRIP_MAX;
use ridgeline_proof::{Label, Member, Time};

use super::{LogId, Report, Types, Vote};
use crate::limits::{
    CAMPAIGN_PAUSE_MAX, CAMPAIGN_RETRY, CAMPAIGN_TURN, LEADER_SILENCE, LEADER_SILENCE_ROUND_TRIPS,
    POLL_PAUSE,
};
use crate::node::{Joined, Node};

pub(crate) async fn pace(node: &Node, joined: &Joined) -> Infallible {
    // The start-up rule holds for a replica's vote for itself too.
    while !node.memory.remembers() {
        tokio::time::sleep(POLL_PAUSE).await;
    }
    let (mut pacer, mut allowed) = (Pacer::new(node.log.vote()), false);
    let mut not_before = node.now() + CAMPAIGN_RETRY;
    loop {
        pacer.note_applied(node.state.ledger().applied.as_ref());
        let first_pause = node.patience(LEADER_SILENCE);
        if allowed != pacer.allows(node.now(), node.log.vote(), first_pause) {
            allowed = !allowed;
            joined.raft.runtime_config().elect(allowed);
        }
        let report = joined.report();
        if !allowed || !is_leaderless(node, &report) {
            not_before = node.now() + turn(&report);
        } else if node.now() >= not_before {
            let would_win = canvass(node, joined, &report).await;
            // Another replica may have stood meanwhile.
            let now = joined.report();
            if would_win && now.vote == report.vote && is_leaderless(node, &now) {
                // A failure shows in the next report.
                let _ = joined.raft.trigger().elect(false).await;
            }
            not_before = node.now() + CAMPAIGN_RETRY + turn(&report);
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

/// Whether this replica neither leads, nor has heard from a leader lately.
pub(super) fn is_leaderless(node: &Node, report: &Report) -> bool {
    let round_trip = node.peers.distances.to(&report.vote.leader_id.node_id).min(ROUND_TRIP_MAX);
    let silence = LEADER_SILENCE + round_trip * LEADER_SILENCE_ROUND_TRIPS;
    !report.state.is_leader()
        && report.last_leader_contact.is_none_or(|heard| heard.elapsed() > silence)
}

/// What a leaderless replica would say to this request for its vote.
pub(super) fn pre_vote(
    node: &Node,
    own: Vote,
    request: &VoteRequest<Types>,
) -> VoteResponse<Types> {
    let last = last_entry(node);
    let would = request.last_log_id >= last && request.vote >= own;
    VoteResponse::new(own, last, would)
}

fn last_entry(node: &Node) -> Option<LogId> {
    node.log.last().max(node.state.ledger().applied.clone())
}

/// Whether a majority would vote for this replica. Asking disturbs no leader, as standing would.
async fn canvass(node: &Node, joined: &Joined, report: &Report) -> bool {
    let (members, me) = (&report.membership_config, &node.me.id);
    if !members.voter_ids().any(|id| id == *me) {
        return false;
    }
    let vote = Vote::new(report.vote.leader_id.term + 1, me.clone());
    let request = VoteRequest::new(vote, last_entry(node));
    let ask = async |voter: &Member| {
        let would =
            voter.id == *me || node.peers.would_vote(voter, joined.era, request.clone()).await;
        would.then(|| voter.id.clone())
    };
    let mut answers: FuturesUnordered<_> =
        members.voter_ids().filter_map(|id| members.get_node(&id)).map(ask).collect();
    let mut willing = BTreeSet::new();
    // A frozen leader never answers, and those who refuse now may soon think otherwise.
    let deadline = tokio::time::Instant::now() + node.patience(CAMPAIGN_RETRY);
    while let Ok(Some(answer)) = tokio::time::timeout_at(deadline, answers.next()).await {
        willing.extend(answer);
        let mut sets = members.get_joint_config().iter();
        if sets.all(|voters| 2 * voters.intersection(&willing).count() > voters.len()) {
            return true;
        }
    }
    false
}

/// How long this replica lets others go first. Turns begin after the last leader.
fn turn(report: &Report) -> Duration {
    let leader = &report.vote.leader_id.node_id;
    let place = |id: &Label| (id <= leader, id.clone());
    let ahead = report.membership_config.voter_ids().filter(|id| place(id) < place(&report.id));
    POLL_PAUSE + CAMPAIGN_TURN * ahead.count() as u32
}

struct Pacer {
    vote: Option<Vote>,
    changed: Time,
    /// Changes of candidate since the last leader that lasted.
    elections: u32,
}

impl Pacer {
    fn new(vote: Option<Vote>) -> Self {
        Self { vote, changed: Time::ZERO, elections: 0 }
    }

    fn allows(&mut self, now: Time, vote: Option<Vote>, first_pause: Duration) -> bool {
        let candidate = |vote: &Option<Vote>| vote.clone().map(|vote| vote.leader_id);
        if vote != self.vote {
            self.elections += u32::from(candidate(&vote) != candidate(&self.vote));
            (self.vote, self.changed) = (vote, now);
        }
        let allowed = now - self.changed >= self.pause(first_pause);
        if allowed && self.vote.as_ref().is_some_and(|vote| vote.committed) {
            self.elections = 0;
        }
        allowed
    }

    /// An election whose winner has committed an entry did not fail, however soon the next comes.
    fn note_applied(&mut self, last: Option<&LogId>) {
        if self.vote.as_ref().zip(last).is_some_and(|(vote, last)| vote.leader_id == last.leader_id)
        {
            self.elections = 0;
        }
    }

    fn pause(&self, first: Duration) -> Duration {
        let Some(failed) = self.elections.checked_sub(1) else { return Duration::ZERO };
        first.saturating_mul(2u32.saturating_pow(failed)).min(CAMPAIGN_PAUSE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;

    #[test]
    fn the_pause_doubles_until_a_leader_lasts() {
        let (mut pacer, mut now) = (Pacer::new(None), Time::ZERO);
        let mut pause_after = |vote: Vote| {
            let began = now;
            while !pacer.allows(now, Some(vote.clone()), LEADER_SILENCE) {
                now += Duration::from_millis(100);
            }
            (now - began).as_millis()
        };
        let pauses = [1, 2, 3, 4, 5].map(|term| pause_after(Vote::new(term, label("a"))));
        assert_eq!(pauses, [500, 1000, 2000, 4000, 4000]);
        assert_eq!(pause_after(Vote::new_committed(5, label("a"))), 4000);
        assert_eq!(pause_after(Vote::new(6, label("b"))), 500);
        pacer.note_applied(Some(&LogId::new(Vote::new(6, label("b")).leader_id, 9)));
        assert_eq!(pacer.pause(LEADER_SILENCE), Duration::ZERO);
    }
}
