//! A leader that cannot be called passes on the lead.
//!
//! Raft runs on links that the leader opens, so a firewall before its ports would never depose it.
//! But no other replica signs a bulletin without calling its control port, and no change gets past
//! its publish port. So does one that reaches no majority, since the voters that it still reaches
//! would stand by it, and the others may be no majority without them. And so does one that reaches
//! too few witnesses, if another reaches enough.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;

use parking_lot::Mutex;
use ridgeline_proof::Label;
use tokio::time::{Instant, sleep};

use super::{Report, placement, voters};
use crate::limits::{
    CALLS_SILENCE, LEAD_KEPT_MIN, LEAD_SHUNNED, PROBE_PAUSE, RAFT_LEASE, SILENT_CHECKS,
    SILENT_CHECKS_UNHEALTHY,
};
use crate::node::{Joined, Node, is_in_touch};

#[derive(Default)]
pub(crate) struct Callers(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    /// When each replica last called.
    calls: HashMap<Label, Instant>,
    /// The checks in a row at which no majority had called lately.
    silent_checks: u32,
    /// A replica that has a client, and could not reach this one's publish port for it.
    complainant: Option<Label>,
    /// The leader that this replica has to tell the same.
    out_of_reach: Option<Label>,
    /// When this one last gave up the lead on such a complaint.
    gave_way: Option<Instant>,
}

impl Callers {
    pub(super) fn hear(&self, replica: &Label) {
        self.0.lock().calls.insert(replica.clone(), Instant::now());
    }

    pub(super) fn hear_complaint(&self, replica: &Label) {
        self.0.lock().complainant = Some(replica.clone());
    }

    /// The leader hears of it from [`watch`], whose links do not depend on the publish port's thread.
    pub(crate) fn note_no_detour(&self, leader: &Label) {
        self.0.lock().out_of_reach = Some(leader.clone());
    }

    /// Whether its publish port was lately out of reach, so that it should be the last to lead.
    pub(super) fn is_shunned(&self) -> bool {
        self.0.lock().gave_way.is_some_and(|time| time.elapsed() < LEAD_SHUNNED)
    }

    /// Whether no majority has called for longer than a change of leader takes.
    pub(crate) fn are_long_silent(&self) -> bool {
        self.0.lock().silent_checks >= SILENT_CHECKS_UNHEALTHY
    }

    /// Whether no majority has called for some checks. Every replica probes
    /// every other, so a silence means that it cannot.
    fn check(&self, node: &Node, report: &Report) -> bool {
        let (mut heard, silence) = (self.0.lock(), node.patience(CALLS_SILENCE));
        let calls = |id: &&Label| {
            **id == report.id || heard.calls.get(*id).is_some_and(|last| last.elapsed() < silence)
        };
        let voters = Vec::from_iter(report.membership_config.voter_ids());
        let is_silent = 2 * voters.iter().filter(calls).count() <= voters.len();
        heard.silent_checks = if is_silent { heard.silent_checks.saturating_add(1) } else { 0 };
        heard.silent_checks >= SILENT_CHECKS
    }
}

pub(crate) async fn watch(node: &Node, joined: &Joined) -> Infallible {
    let mut leads_since = Instant::now();
    let mut unwitnessed_checks = 0_u32;
    loop {
        sleep(PROBE_PAUSE).await;
        unwitnessed_checks = match node.witness.reaches_too_few() {
            true => unwitnessed_checks.saturating_add(1),
            false => 0,
        };
        let (report, ledger) = (joined.report(), node.state.ledger());
        let are_silent = node.callers.check(node, &report);
        let complainant = node.callers.0.lock().complainant.take();
        let out_of_reach = node.callers.0.lock().out_of_reach.take();
        let has_minority = leads_since.elapsed() > RAFT_LEASE && !is_in_touch(&report);
        if !report.state.is_leader() {
            if let Some(leader) =
                node.other_leader().filter(|it| Some(&it.id) == out_of_reach.as_ref())
            {
                node.peers.complain(&leader, joined.era).await;
            }
            leads_since = Instant::now();
        } else if (are_silent || has_minority)
            && let Some((_, next)) = placement::best_other(node, joined).await
        {
            tracing::error!("no majority is in touch both ways; handing the lead to {next}");
            voters::hand_to(&joined.raft, next).await;
        } else if let Some(next) = could_commit(node, joined, &report).await {
            tracing::error!(
                "the log has stopped; handing the lead to {next}, which reaches others"
            );
            voters::hand_to(&joined.raft, next).await;
        } else if unwitnessed_checks >= SILENT_CHECKS
            && let Some(next) = placement::other_with_witnesses(node, joined).await
        {
            tracing::error!(
                "too few witnesses answer; handing the lead to {next}, which reaches more"
            );
            voters::hand_to(&joined.raft, next).await;
        } else if let Some(next) = complainant
            && leads_since.elapsed() > LEAD_KEPT_MIN
            && voters::could_lead(&report, &ledger, &next)
        {
            tracing::error!("{next} cannot call the publish port; handing the lead to it");
            node.callers.0.lock().gave_way = Some(Instant::now());
            voters::hand_to(&joined.raft, next).await;
        }
    }
}

/// If the log has stopped, a voter that could mend that with voters that this replica cannot reach.
/// Those that it reaches and that log nothing do not count: they could not even store a vote.
async fn could_commit(node: &Node, joined: &Joined, report: &Report) -> Option<Label> {
    let (members, ledger) = (&report.membership_config, node.state.ledger());
    node.peers.headway.has_stopped().then_some(())?;
    let is_stuck = |id: &Label| voters::is_up(report, id) && node.peers.headway.is_failing(id);
    let is_enough = |reached: BTreeSet<Label>| {
        let count =
            |set: &BTreeSet<_>| set.intersection(&reached).filter(|id| !is_stuck(id)).count();
        members.get_joint_config().iter().all(|voters| 2 * count(voters) > voters.len())
    };
    // Then a slow entry has stopped it, and would stop any leader.
    if is_enough(members.voter_ids().filter(|id| voters::is_up(report, id)).collect()) {
        return None;
    }
    for (id, voter) in members.nodes() {
        if voters::could_lead(report, &ledger, id)
            && !is_stuck(id)
            && node.peers.reached_by(voter, joined.era).await.is_some_and(is_enough)
        {
            return Some(id.clone());
        }
    }
    None
}
