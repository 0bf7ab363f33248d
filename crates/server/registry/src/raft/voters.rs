//! The leader makes Raft's membership follow the member table, one step at a time.
//!
//! An active replica is added as a learner, and votes once it has caught up and every origin
//! has stored its seat. A draining one becomes a learner, and an expelled one is removed.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::alias::InstantOf;
use openraft::type_config::TypeConfigExt;
use openraft::{ChangeMembers, Instant, LogIdOptionExt};
use ridgeline_proof::{Label, Member, Standing};
use tokio::sync::RwLock;

use super::{Raft, Report, Types};
use crate::limits::{ENTRIES_KEPT, RAFT_LEASE, WRITE_TIMEOUT};
use crate::state::{Ledger, State};

/// Takes the next step, if there is one. `ledger` must be current. Each write holds `writes` shared.
pub(crate) async fn adjust(
    raft: &Raft,
    report: &Report,
    (state, ledger): (&State, &Ledger),
    may_vote: impl Fn(&Member) -> bool,
    writes: &RwLock<()>,
) {
    // openraft lets a leader that has become a learner go on leading.
    if !is_active(ledger, &report.id) && hand_over(raft, report, ledger).await {
        return;
    }
    let Some(step) = next_step(report, ledger, may_vote) else { return };
    if let ChangeMembers::ReplaceAllVoters(wanted) = &step
        && !majority_answers(raft, report, wanted).await
    {
        return;
    }
    // New voters count from the moment that the change is appended. An earlier entry could then be
    // committed by a replica that, with nobody holding the change, the start-up rule takes for a
    // learner. So every earlier entry is first committed by the old voters.
    let changes_voters = matches!(step, ChangeMembers::ReplaceAllVoters(_));
    let _no_writes = if changes_voters { Some(writes.write().await) } else { None };
    if changes_voters && !is_settled(raft, state, ledger).await {
        return;
    }
    let change = tokio::time::timeout(WRITE_TIMEOUT, raft.change_membership(step, true)).await;
    if let Ok(Ok(_)) = change {
        let voters: Vec<_> = raft.voter_ids().map(|id| id.to_string()).collect();
        tracing::info!(voters = voters.join(" "), "the registry's membership changed");
    }
}

/// Whether the whole log is applied, and has left the records as they were `seen`. The followers judge a
/// change of voters by the records just before it.
async fn is_settled(raft: &Raft, state: &State, seen: &Ledger) -> bool {
    let last = raft.with_raft_state(|raft| raft.log_ids.last().cloned()).await;
    let now = state.ledger();
    last.is_ok_and(|last| last == now.applied)
        && now.tables.members.head() == seen.tables.members.head()
        && now.seats() == seen.seats()
}

/// Whether most of `wanted` have written the membership in `report`, and answer a heartbeat that is
/// sent from now on, while it stays so. A change to voters of which most are down could be neither
/// finished nor undone.
async fn majority_answers(raft: &Raft, report: &Report, wanted: &BTreeSet<Label>) -> bool {
    let asked = Types::now();
    // Heartbeats need no disk. A later entry would be a better sign, but one that a far replica
    // might never give in time while the log is busy.
    let last_change = report.membership_config.log_id().index();
    let have_answered = |later: &Report| {
        let is_fit =
            |id: &Label| heard(later, id) > Some(asked) && matched(later, id) >= last_change;
        let has_answered = |id: &&Label| **id == later.id || is_fit(id);
        2 * wanted.iter().filter(has_answered).count() > wanted.len()
    };
    let later = raft.wait(Some(RAFT_LEASE)).metrics(have_answered, "the new voters answer").await;
    later.is_ok_and(|later| later.membership_config == report.membership_config)
}

/// Passes the lead to the voter that is best placed, which spares an election's wait. False if
/// there is none.
pub(crate) async fn hand_over(raft: &Raft, report: &Report, ledger: &Ledger) -> bool {
    let Some(successor) = best_successor(report, ledger) else { return false };
    hand_to(raft, successor).await;
    true
}

fn best_successor(report: &Report, ledger: &Ledger) -> Option<Label> {
    let voters = report.membership_config.voter_ids();
    voters.filter(|id| is_fit_successor(report, ledger, id)).max_by_key(|id| matched(report, id))
}

/// One that has written what the leader has not. If every disk stalls, a move would gain nothing.
pub(super) fn successor_with_faster_disk(report: &Report, ledger: &Ledger) -> Option<Label> {
    best_successor(report, ledger).filter(|successor| {
        let theirs = matched(report, successor);
        theirs > matched(report, &report.id) || theirs == report.last_log_index
    })
}

pub(super) fn is_fit_successor(report: &Report, ledger: &Ledger, voter: &Label) -> bool {
    *voter != report.id && is_up(report, voter) && is_active(ledger, voter)
}

/// Whether it is a fit successor that has nearly all of the log.
pub(super) fn could_lead(report: &Report, ledger: &Ledger, id: &Label) -> bool {
    let votes = report.membership_config.voter_ids().any(|voter| voter == *id);
    votes && is_fit_successor(report, ledger, id) && has_caught_up(report, id)
}

pub(super) async fn hand_to(raft: &Raft, successor: Label) {
    // If either step fails, the others elect a leader as they would after a crash.
    let _ = raft.trigger().transfer_leader(successor.clone()).await;
    let _ = raft.wait(Some(RAFT_LEASE)).current_leader(successor, "handed over").await;
}

fn is_active(ledger: &Ledger, id: &Label) -> bool {
    ledger.tables.members.get(id).is_some_and(|member| member.standing == Standing::Active)
}

fn next_step(
    report: &Report,
    ledger: &Ledger,
    may_vote: impl Fn(&Member) -> bool,
) -> Option<ChangeMembers<Label, Member>> {
    let membership = &report.membership_config;
    let voters: BTreeSet<_> = membership.voter_ids().collect();
    let (mut wanted, mut draining, mut awaited) = (BTreeSet::new(), Vec::new(), 0);
    for replica in ledger.replicas() {
        let (id, votes) = (replica.id.clone(), voters.contains(&replica.id));
        match (replica.standing, membership.get_node(&id)) {
            (Standing::Expelled, Some(_)) if !votes => {
                return Some(ChangeMembers::RemoveNodes([id].into()));
            }
            (Standing::Expelled, _) => {}
            (_, known) if known != Some(replica) => {
                return Some(ChangeMembers::SetNodes([(id, replica.clone())].into()));
            }
            (Standing::Active, _) if votes || has_caught_up(report, &id) && may_vote(replica) => {
                wanted.insert(id);
            }
            (Standing::Active, _) => awaited += 1,
            (Standing::Draining, _) => draining.extend(votes.then_some(id)),
        }
    }
    // A draining voter stands in for each active replica that cannot vote yet. Otherwise entries
    // would be committed on fewer disks than the member table promises, or on one alone.
    wanted.extend(draining.into_iter().take(awaited));
    let unfinished = membership.get_joint_config().len() > 1;
    (unfinished || wanted != voters).then_some(ChangeMembers::ReplaceAllVoters(wanted))
}

/// When the last heartbeat that it answered was sent.
fn heard(report: &Report, id: &Label) -> Option<InstantOf<Types>> {
    report.heartbeat.as_ref()?.get(id)?.as_deref().copied()
}

pub(super) fn is_up(report: &Report, id: &Label) -> bool {
    is_heard_within(report, id, RAFT_LEASE)
}

pub(super) fn is_heard_within(report: &Report, id: &Label, silence: Duration) -> bool {
    *id == report.id || heard(report, id).is_some_and(|heard| heard.elapsed() < silence)
}

pub(super) fn matched(report: &Report, id: &Label) -> Option<u64> {
    report.replication.as_ref()?.get(id)?.index()
}

fn has_caught_up(report: &Report, id: &Label) -> bool {
    is_up(report, id) && matched(report, id).map(|at| at + ENTRIES_KEPT) >= report.last_log_index
}
