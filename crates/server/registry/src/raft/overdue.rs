//! A leader cannot hold back a revocation, an expulsion or a seating.
//!
//! A client hands those to every replica. One that does not see its copy logged passes it on to the
//! others, and logs it if it leads. If a majority still waits after that, each of them refuses the leader
//! for a while, and so they elect another.

use std::convert::Infallible;

use futures_util::future::join_all;
use parking_lot::Mutex;
use ridgeline_control::Peer;
use ridgeline_proof::{Label, Member, Time, codec, random_bytes};
use ridgeline_registry_client::{Change, ChangeId};
use tokio::time::{sleep, timeout};

use super::network::{Call, Request};
use crate::limits::{OVERDUE_AFTER, OVERDUE_PAUSE, OVERDUE_RECORDS_MAX, SHUN_TIME};
use crate::node::{Joined, Node, is_in_touch};
use crate::serve::Checker;
use crate::state::{Action, Encoded, Ledger, Proposal};

/// The records that this replica has been handed, oldest first.
#[derive(Default)]
pub(crate) struct Overdue(Mutex<Vec<Handed>>);

#[derive(Clone)]
struct Handed {
    change: Change,
    since: Time,
}

/// What is left to do about a record.
struct Lack {
    /// `None` once it is logged.
    proposal: Option<Proposal>,
    /// The voters that it puts out.
    ousted: Vec<Label>,
}

/// `None` if the record has taken effect, or never will.
fn lack(node: &Node, change: &Change) -> Option<Lack> {
    let ledger = node.state.ledger();
    ledger.seats().in_force.as_ref()?;
    let anchor = node.identity.anchor();
    // These records speak for themselves, whoever carries them.
    let checker =
        Checker { anchor, ledger: &ledger, peer: &Peer::Operator, arrival: None, unix_seconds: 0 };
    // The client's id will not do, since a leader may have used it up on another entry.
    let id = ChangeId(random_bytes());
    let proposal = checker.change(id, change.clone()).ok()?;
    let mut after = Ledger::clone(&ledger);
    let mut ousted = Vec::from_iter(ledger.membership.voter_ids());
    let is_logged = match &proposal.action {
        Action::Revoke(key, _) => {
            ousted.clear();
            ledger.tables.is_revoked(*key)
        }
        Action::SetSignedMember(signed) => {
            let member = signed.peek_unverified().ok()?;
            ousted.retain(|voter| *voter == member.id);
            after.set_member(member).ok()?;
            after.tables.head() == ledger.tables.head()
        }
        Action::OfferSeating(seating) if ledger.seats().latest() != Some(seating) => {
            ousted.retain(|voter| seating.replicas().all(|seat| seat.id != *voter));
            after.offer_seating(seating.clone()).ok()?;
            false
        }
        _ => return None,
    };
    if is_logged && ousted.is_empty() {
        return None;
    }
    Some(Lack { proposal: if is_logged { None } else { Some(proposal) }, ousted })
}

/// Keeps a record until it has taken effect. Says whether this replica waits for it through no fault of
/// its own, such as a slow disk, or an old one with which it has yet to catch up.
pub(crate) fn note(node: &Node, change: &Change) -> bool {
    if !change.is_urgent() || lack(node, change).is_none() {
        return false;
    }
    let mut handed = node.overdue.0.lock();
    let encoded = codec::encode(change);
    if handed.iter().all(|other| codec::encode(&other.change) != encoded) {
        handed.push(Handed { change: change.clone(), since: node.now() });
        if handed.len() > OVERDUE_RECORDS_MAX {
            let revocation =
                handed.iter().rposition(|other| matches!(other.change, Change::Revoke(_)));
            handed.remove(revocation.unwrap_or(OVERDUE_RECORDS_MAX));
        }
    }
    node.log.last() >= node.memory.floor()
        && node.log.writing_for().is_none_or(|time| time < OVERDUE_PAUSE)
}

pub(crate) async fn watch(node: &Node, joined: &Joined) -> Infallible {
    let mut leader = None;
    let mut leads_since = node.now();
    loop {
        sleep(OVERDUE_PAUSE).await;
        let report = joined.report();
        let present = report.current_leader.clone().filter(|_| is_in_touch(&report));
        if present != leader {
            leader = present;
            leads_since = node.now();
        }
        let has_had_time = node.now() - leads_since >= node.patience(OVERDUE_AFTER);
        let steady_leader = leader.as_ref().filter(|_| has_had_time);
        node.overdue.0.lock().retain(|handed| lack(node, &handed.change).is_some());
        let mut all = node.overdue.0.lock().clone();
        if all.is_empty() {
            node.directory.shun_nobody();
        }
        all.retain(|handed| node.now() - handed.since >= OVERDUE_PAUSE);
        join_all(all.iter().map(|handed| press(node, joined, handed, steady_leader))).await;
    }
}

async fn press(node: &Node, joined: &Joined, handed: &Handed, steady_leader: Option<&Label>) {
    let Some(Lack { proposal, ousted }) = lack(node, &handed.change) else { return };
    let ledger = node.state.ledger();
    if let Some(proposal) = proposal.as_ref().filter(|_| node.leads()) {
        // The next turn shows what came of it.
        let _ = timeout(OVERDUE_PAUSE, node.propose(&ledger, Encoded::new(proposal))).await;
        return;
    }
    let suspects = match steady_leader {
        Some(leader) if proposal.is_some() => vec![leader.clone()],
        _ => ousted,
    };
    let voters = Vec::from_iter(
        ledger.membership.voter_ids().filter_map(|id| ledger.membership.get_node(&id)),
    );
    let answers = join_all(voters.iter().map(|voter| waits_too(node, joined, voter, handed))).await;
    let waiting =
        voters.iter().zip(answers).filter(|(voter, waits)| *waits && !suspects.contains(&voter.id));
    if 2 * waiting.count() > voters.len()
        && node.now() - handed.since >= node.patience(OVERDUE_AFTER)
        && !suspects.contains(&node.me.id)
        && !suspects.is_empty()
        && node.directory.shun(&suspects, node.patience(SHUN_TIME))
    {
        let suspects = Vec::from_iter(suspects.iter().map(Label::as_str)).join(", ");
        tracing::error!(
            "a revocation or an expulsion is overdue, so the others go on without {suspects}"
        );
    }
}

async fn waits_too(node: &Node, joined: &Joined, voter: &Member, handed: &Handed) -> bool {
    if voter.id == node.me.id {
        return note(node, &handed.change);
    }
    let call = Call::Overdue(Box::new(handed.change.clone()));
    node.peers.poll(voter, Request::Raft(joined.era, call)).await.unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use ridgeline_control::{Credential, Identity};
    use ridgeline_proof::testing::{operator, replica, seating, secret};
    use ridgeline_proof::{Seat, Seating, SignedSeating};

    use super::*;
    use crate::metrics::Metrics;
    use crate::raft::founding::first_ledger;
    use crate::raft::{Log, LogId, Vote};
    use crate::state::State;

    /// It would otherwise refuse the only replica that can bring it up, and could vote for no other.
    #[tokio::test]
    async fn a_replica_that_is_still_catching_up_does_not_blame_its_leader() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(folder.path()).unwrap();
        let state = State::open(folder.path(), operator().public()).unwrap();
        let seats = Some(seating(0, 1, &[0, 1, 2]));
        state.replace(first_ledger(&replica(0), &[0, 1, 2].map(replica), seats).unwrap()).unwrap();
        let credential = Credential::Node(operator().sign(&replica(0)));
        let identity =
            Identity::new(operator().public(), secret("registry-0"), credential).unwrap();
        let metrics = Metrics::register(&mut Default::default());
        let node =
            Node::new(identity, replica(0), log, state, metrics, Default::default()).unwrap();

        let departed = vec![Seat::of(&replica(2))];
        let smaller = Seating { departed, ..Seating::clone(&seating(0, 2, &[0, 1])) };
        let change = Change::OfferSeating(SignedSeating::sign(&operator(), smaller));
        assert!(note(&node, &change));
        node.memory.set_floor(Some(LogId::new(Vote::new(1, replica(2).id).leader_id, 9)));
        assert!(!note(&node, &change));
    }
}
