//! The start-up rule: before a replica runs Raft, it asks the others how far they have got.
//!
//! It takes on their highest vote. Unless its log is sealed, it may also have lost entries, so it
//! votes for no log that ends before their last entry, the *floor*, until it has caught up.
//! [`super::restarts`] says whom it must hear from, and why that is enough. If no majority
//! remembers, the voters that they name may be former ones. It then also hears most origins, and every
//! replica of the latest seating.

use std::collections::BTreeMap;
use std::io;

use futures_util::future::join_all;
use openraft::Membership;
use openraft::storage::RaftLogStorage;
use ridgeline_control::OUTGOING;
use ridgeline_durable::blocking;
use ridgeline_proof::{Label, Member, SignedSeating, Time, era};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::founding::{Beginning, first_ledger};
use super::network::Request;
use super::restarts::{Answer, Answers, Roll};
use super::{LogId, StoredMembership, Vote};
use crate::compare::Verdict;
use crate::limits::{CALL_TIMEOUT, FLOOR_PATIENCE, POLL_PAUSE, START_QUIET, TERMS_SKIPPED};
use crate::node::{Joined, Node, Phase, is_in_touch};

/// How far one replica has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    era: u64,
    vote: Option<Vote>,
    /// `None` if it has no state.
    pub(super) last: Option<LogId>,
    /// With no state, the replicas that it has heard of, of which the asker may know nothing.
    membership: StoredMembership,
    /// The last entry that it may have helped to commit. A replica that is losing its vote may be
    /// the only one that remembers such an entry, and can still be elected until that is settled.
    voted_until: Option<LogId>,
}

impl Progress {
    pub(super) fn of(node: &Node) -> Self {
        let ledger = node.state.ledger();
        let mut sets = node.log.memberships();
        sets.retain(|logged| *logged.log_id() > ledger.applied);
        sets.insert(0, ledger.membership.clone());
        let (membership, last) =
            (sets.pop().expect("just added"), node.log.last().max(ledger.applied.clone()));
        let votes = |set: &StoredMembership| set.voter_ids().any(|id| id == node.me.id);
        let voted_until = match votes(&membership) {
            true => last.clone(),
            false => membership.log_id().clone().filter(|_| sets.last().is_some_and(votes)),
        };
        let heard_of = || {
            let replicas = node.directory.heard_of_replicas().into_iter();
            let replicas: BTreeMap<_, _> = replicas.map(|it| (it.id.clone(), it)).collect();
            StoredMembership::new(None, replicas.into())
        };
        let membership = if last.is_some() { membership } else { heard_of() };
        Self { era: ledger.era, vote: node.log.vote(), last, membership, voted_until }
    }

    /// Replaces the records in another replica's answer, which may be a thief's.
    fn keep_believable(&mut self, node: &Node) {
        let mut records = BTreeMap::new();
        for (id, claimed) in self.membership.nodes() {
            records.insert(
                id.clone(),
                node.directory.believable(&Member { id: id.clone(), ..claimed.clone() }),
            );
        }
        let voters = Membership::new(self.membership.get_joint_config().clone(), records.clone());
        let voters = voters.unwrap_or_else(|_| records.into());
        self.membership = StoredMembership::new(self.membership.log_id().clone(), voters);
    }

    /// Whether it has got past the founding.
    fn has_logged(&self) -> bool {
        self.last.as_ref().is_some_and(|last| last.index > 0)
    }
}

/// What a replica has heard, from itself too.
struct Survey<'a> {
    node: &'a Node,
    heard: Answers<Label, Progress>,
    /// The answers were judged by this.
    seating: Option<SignedSeating>,
}

impl<'a> Survey<'a> {
    fn new(node: &'a Node) -> Self {
        Self { node, heard: Answers::new(), seating: node.directory.seating() }
    }

    /// Announces our incarnation to those who have not answered yet, and asks them. Those who had
    /// not caught up are asked again, since they count for more once they have.
    async fn ask(&mut self) -> io::Result<()> {
        let (node, me) = (self.node, &self.node.me.id);
        let own = node.memory.answer(|| Progress::of(node)).await?;
        let own_era = own.progress.last.is_some().then_some(own.progress.era);
        // Nothing ends our own answer, even while we announce a later incarnation.
        let own = Answer { incarnation: node.log.incarnations().latest(me), ..own };
        self.heard.add(&node.log.incarnations(), me.clone(), own);

        let mut silent = self.others();
        silent.retain(|other| !self.heard.get(&other.id).is_some_and(|heard| heard.remembers));
        let ask = async |other| {
            let reply = node.peers.call(other, CALL_TIMEOUT, &Request::Progress).await?;
            node.peers.exchange_seatings(other).await.map(|()| reply)
        };
        let replies = join_all(silent.iter().map(ask)).await;
        check_era(node).await?;
        if self.is_outdated() {
            *self = Self::new(node);
            return Ok(());
        }
        let mut of_other_eras = Vec::new();
        for (other, reply) in silent.iter().zip(replies) {
            let Ok((_, mut answer)) = reply else { continue };
            let Answer::<Progress> { progress, .. } = &mut answer;
            progress.keep_believable(node);
            let their_era = progress.last.is_some().then_some(progress.era);
            if their_era.is_some_and(|theirs| !self.is_current(theirs)) {
                continue;
            }
            let is_apart =
                |(own, theirs)| era::replaces(theirs, own) || era::are_rivals(theirs, own);
            if own_era.zip(their_era).is_some_and(is_apart) {
                of_other_eras.push((other, answer.progress));
                continue;
            }
            node.directory.learn(progress.membership.nodes().map(|(_, member)| member));
            self.heard.add(&node.log.incarnations(), other.id.clone(), answer);
        }
        self.note_removals();
        for (other, theirs) in of_other_eras {
            if !node.directory.is_expelled(other) {
                meet_other_era(node, &other.id, &theirs).await?;
            }
        }
        Ok(())
    }

    /// Whether a later seating has come, which may leave out some that have answered.
    fn is_outdated(&self) -> bool {
        self.seating != self.node.directory.seating()
    }

    /// No replica's own word begins an era.
    fn is_current(&self, era: u64) -> bool {
        self.seating.as_ref().map_or(era < era::SIGNED_START, |seating| seating.covers(era))
    }

    fn note_removals(&self) {
        let ledger = self.node.state.ledger();
        // A running replica may have got further since it was answered.
        let is_later = |far: &&Progress| {
            far.era == ledger.era && far.membership.log_id() > ledger.membership.log_id()
        };
        let Some(far) = self.furthest().filter(is_later) else { return };
        // Until it is committed, a change in our own log may yet be undone.
        for (id, _) in ledger.membership.nodes() {
            let is_seated = self
                .seating
                .iter()
                .flat_map(|seating| seating.replicas())
                .any(|seat| seat.id == *id);
            if far.membership.get_node(id).is_none() && !is_seated {
                self.node.directory.note_removed(id.clone());
            }
        }
    }

    fn era(&self) -> u64 {
        self.heard.progress().map(|progress| progress.era).max().unwrap_or(0)
    }

    /// Whether two registries have answered that it cannot choose between.
    fn has_rivals(&self) -> bool {
        let has_no_state = self.node.state.ledger().applied.is_none();
        let mut with_state = self.heard.progress().filter(|progress| progress.last.is_some());
        with_state.any(|other| {
            era::are_rivals(other.era, self.era()) || has_no_state && other.era != self.era()
        })
    }

    fn has_current_state(&self, progress: &Progress) -> bool {
        progress.era == self.era() && progress.last.is_some()
    }

    fn furthest(&self) -> Option<&Progress> {
        let current = self.heard.progress().filter(|progress| self.has_current_state(progress));
        current.max_by_key(|progress| &progress.last)
    }

    /// The last entry that may have been committed. One that only a learner has was not, and no
    /// voter could be elected with it.
    fn last(&self) -> Option<LogId> {
        let voters = self.furthest()?.membership.voter_ids();
        let of_voters = voters.filter_map(|id| Some(&self.heard.get(&id)?.progress));
        let of_voters = of_voters.map(|progress| (progress, &progress.last));
        let of_all = self.heard.progress().map(|progress| (progress, &progress.voted_until));
        let current = of_voters.chain(of_all).filter(|(it, _)| self.has_current_state(it));
        current.map(|(_, last)| last.clone()).max()?
    }

    /// The replicas of the longest log, since our own list may be as old as our disk. After a
    /// recovery, only the member table names the others.
    fn admitted(&self) -> Vec<Member> {
        let ledger = self.node.state.ledger();
        let listed = self.furthest().into_iter().flat_map(|far| far.membership.nodes());
        listed.map(|(_, member)| member).chain(ledger.replicas()).cloned().collect()
    }

    fn is_expelled(&self, replica: &Member) -> bool {
        self.node.directory.is_expelled(replica)
    }

    /// Whom to ask. An expelled replica counts until it has lost its vote.
    fn others(&self) -> Vec<Member> {
        let voters: Vec<_> =
            self.furthest().into_iter().flat_map(|far| far.membership.voter_ids()).collect();
        let named = self.admitted().into_iter().chain(self.node.directory.heard_of_replicas());
        let named = named.filter(|other| voters.contains(&other.id) || !self.is_expelled(other));
        let mut others: BTreeMap<_, _> = named.map(|other| (other.id.clone(), other)).collect();
        others.remove(&self.node.me.id);
        others.into_values().collect()
    }

    fn roll(&self) -> Roll<Label> {
        let ids = |replicas: Vec<Member>| {
            replicas.into_iter().filter(|it| !self.is_expelled(it)).map(|it| it.id).collect()
        };
        let rumoured = ids(self.node.directory.heard_of_replicas());
        Roll { admitted: ids(self.admitted()), rumoured }
    }

    fn silent(&self) -> Vec<Member> {
        self.others().into_iter().filter(|other| self.heard.get(&other.id).is_none()).collect()
    }

    /// While the voters change there are two sets, and each must be covered.
    fn is_complete(&self) -> bool {
        let covers_all = |far: &Progress| {
            let reach = |it: &Progress| it.last.clone().filter(|_| self.has_current_state(it));
            let (mut sets, roll) = (far.membership.get_joint_config().iter(), self.roll());
            sets.all(|voters| self.heard.cover(voters, &roll, reach))
        };
        self.heard.get(&self.node.me.id).is_some()
            && !self.has_rivals()
            && self.furthest().map_or(self.silent().is_empty(), covers_all)
    }

    /// Whether a majority of the longest log's voters remembers, and so knows of any later voters.
    fn is_vouched_for(&self) -> bool {
        let has_witnesses = |it| self.heard.have_witnesses(it, |it| self.has_current_state(it));
        self.furthest().is_none_or(|far| {
            !far.has_logged() || far.membership.get_joint_config().iter().all(has_witnesses)
        })
    }

    /// Whether a replica with no state would take it from a sole voter. That may be a thief, whose
    /// replica has been expelled.
    fn rests_on_one_word(&self) -> bool {
        self.node.state.ledger().applied.is_none()
            && self.furthest().is_some_and(|far| far.membership.voter_ids().count() == 1)
    }

    /// What it waits for though it is complete, since all that it has heard may be as old as its disk.
    fn last_doubt(&self) -> Option<String> {
        if self.is_vouched_for() && !self.rests_on_one_word() {
            return None;
        }
        // An origin's seating is learned before its report counts, so this order misses none.
        if !self.node.directory.has_heard_origins() || self.is_outdated() {
            return Some(ORIGIN_CURES.to_owned());
        }
        self.silent_seats()
    }

    fn silent_seats(&self) -> Option<String> {
        let listed = self.seating.iter().flat_map(|seating| seating.replicas());
        let silent = listed.map(|seat| &seat.id).filter(|id| self.heard.get(id).is_none());
        let silent = Vec::from_iter(silent.map(Label::as_str)).join(", ");
        if silent.is_empty() {
            return None;
        }
        Some(format!("waiting to hear from: {silent}. {SILENT_SEAT_CURES}"))
    }

    /// Why it is not complete, and what the operator can do.
    fn what_it_waits_for(&self) -> String {
        let silent: Vec<_> = self.silent().iter().map(|it| it.id.to_string()).collect();
        match self.furthest().map(|far| far.membership.voter_ids().collect::<Vec<_>>()).as_deref() {
            Some([only]) if silent.is_empty() => format!(
                "{only}, the only voter, has had a reboot or another disk, and its state may be \
                 old. Start the other replicas, if there have ever been any. If there are none, or \
                 that does not help, stop them all and run `ridgeline registry recover --force` on \
                 the furthest, as the user that it runs as"
            ),
            Some(voters @ [_, _, ..]) if voters.iter().all(|id| self.heard.get(id).is_some()) => {
                format!("waiting to hear from: {}. {SILENT_LEARNER_CURES}", silent.join(", "))
            }
            _ => format!("waiting to hear from: {}", silent.join(", ")),
        }
    }

    /// Never a leader's vote: that leader may be this replica, which has lost its log.
    fn highest_vote(&self) -> Option<Vote> {
        let era = self.era();
        let current =
            self.heard.progress().filter(|heard| heard.era == era || heard.last.is_none());
        let leaders = current.flat_map(|Progress { vote, last, .. }| {
            [vote.as_ref().map(|vote| &vote.leader_id), last.as_ref().map(|last| &last.leader_id)]
        });
        let leader = leaders.flatten().max()?;
        Some(match self.terms_to_skip() {
            0 => Vote::new(leader.term, leader.node_id.clone()),
            // openraft takes a vote that names a replica for that replica's own campaign.
            terms => Vote::new(leader.term + terms, "no-candidate".parse().expect("it is a label")),
        })
    }

    /// Voters of which no majority remembers may be beginning a second history. If it reused the
    /// terms of the first, [`super::forks`] could not tell their entries apart.
    fn terms_to_skip(&self) -> u64 {
        match self.node.memory.remembers() || self.is_vouched_for() {
            true => 0,
            false => fastrand::u64(TERMS_SKIPPED),
        }
    }
}

/// Asks the others, takes on their highest vote, and starts Raft.
pub(crate) async fn join(node: &Node, beginning: Beginning) -> io::Result<Joined> {
    let survey = take_survey(node, &beginning).await?;
    node.directory.note_joined();
    // The registry exists, so a permit could only ever found a second one.
    if let Err(error) = beginning.use_permit(&node.me) {
        tracing::warn!("{error}; delete it, since the registry has been founded");
    }
    if let Some(vote) = survey.highest_vote()
        && node.log.vote().is_none_or(|own| own.leader_id < vote.leader_id)
    {
        node.log.clone().save_vote(&vote).await?;
    }
    if !node.memory.remembers() {
        node.memory.set_floor(survey.last());
    }
    let raft = super::start(node).await?;
    Ok(Joined { raft, era: survey.era(), found: survey.last() })
}

/// Finishes what [`join`] began, while Raft runs. Returns only if the replica must stop.
pub(crate) async fn recall(node: &Node) -> io::Error {
    let (memory, mut asked) = (&node.memory, node.now());
    loop {
        if let Err(error) = check_era(node).await {
            return error;
        }
        if !memory.remembers() && node.log.last() >= memory.floor() {
            memory.caught_up();
        }
        // The leader may be a replica that it has never heard of, and whose calls it refuses.
        let is_lost = node.joined().is_some_and(|joined| !is_in_touch(&joined.report()));
        if memory.remembers() && !is_lost {
            asked = node.now();
        }
        let is_stuck = node.now() - asked > node.patience(FLOOR_PATIENCE);
        if is_stuck || memory.is_outdated() {
            if let Err(error) = ask_again(node).await {
                return error;
            }
            asked = node.now();
        }
        sleep(POLL_PAUSE).await;
    }
}

/// Learns of new replicas, and lowers a floor that no replica holds any more. Also replaces an
/// incarnation that looks ended, which happens when a start that never got through announced a
/// later one to a few replicas.
async fn ask_again(node: &Node) -> io::Result<()> {
    let next = node.memory.is_outdated().then(|| node.memory.next_incarnation());
    let mut survey = Survey::new(node);
    survey.ask().await?;
    if survey.furthest().is_some() && survey.is_complete() {
        node.memory.set_floor(node.memory.floor().min(survey.last()));
        next.into_iter().for_each(|next| node.memory.adopt(next));
    }
    Ok(())
}

/// Fails if the operator has begun a later era than that of this replica's state.
async fn check_era(node: &Node) -> io::Result<()> {
    let ledger = node.state.ledger();
    let latest = node.directory.seating().map_or(0, |seating| seating.era_number());
    if ledger.applied.is_none() || latest <= ledger.era {
        return Ok(());
    }
    if !Progress::of(node).has_logged() {
        tracing::warn!("the overlay has a registry already, so this replica's founding is dropped");
        node.verdict.send_replace(Verdict::Outvoted);
        return std::future::pending().await;
    }
    Err(io::Error::other(format!(
        "the registry was restored or recovered after this replica's state was written; move {} \
         away and start the replica again. But if this state is to take over, restore or recover it \
         again with `--above-era {latest}`",
        node.state.folder().display()
    )))
}

/// A starting replica has heard from one of another founding, or that version 0.3 has restored.
async fn meet_other_era(node: &Node, other: &Label, theirs: &Progress) -> io::Result<()> {
    // A founding that has logged nothing holds nothing. Of two such, the higher era stays.
    let own = Progress::of(node);
    if !own.has_logged() && (theirs.has_logged() || theirs.era > own.era) {
        tracing::warn!("{other} holds a registry already, so this replica's founding is dropped");
        node.verdict.send_replace(Verdict::Outvoted);
        return std::future::pending().await;
    }
    match theirs.has_logged() {
        true if era::are_rivals(theirs.era, own.era) => meet_rival(node, other),
        true => {
            OUTGOING.warn(format_args!(
                "{other} is in a later era, which no seating names. {RIVAL_CURE}"
            ));
            Ok(())
        }
        false => Ok(()),
    }
}

/// Another replica is of another founding. A registry of one is what a replica founds by mistake,
/// so it gives way. A larger one takes no notice.
pub(super) fn meet_rival(node: &Node, rival: &Label) -> io::Result<()> {
    if node.state.ledger().membership.voter_ids().eq([node.me.id.clone()]) {
        return Err(io::Error::other(format!(
            "{rival} belongs to another registry of this overlay. If this replica was founded by \
             mistake, move {} away and start it again",
            node.state.folder().display()
        )));
    }
    OUTGOING
        .warn(format_args!("{rival} belongs to another founding of the registry. {RIVAL_CURE}"));
    Ok(())
}

const RIVAL_CURE: &str = "On a stopped replica, `ridgeline registry recover` without --force shows \
    what it holds. Move away only the data of the registry that is not wanted";

/// Returns once enough replicas have answered, and one of them has state.
async fn take_survey<'a>(node: &'a Node, beginning: &Beginning) -> io::Result<Survey<'a>> {
    let mut survey = Survey::new(node);
    loop {
        survey.ask().await?;
        if node.memory.is_outdated() {
            // Our disk is older than it seemed, and the answers so far were to the wrong number.
            node.memory.begin_anew();
            survey.heard = Answers::new();
            continue;
        }
        let waits_for = if survey.has_rivals() {
            survey.heard = Answers::new();
            format!(
                "the other replicas belong to two registries. If one is expelled, give this replica \
                 the latest seeds.toml and seats.toml. {RIVAL_CURE}"
            )
        } else if !survey.is_complete() {
            survey.what_it_waits_for()
        } else if let Some(doubt) = survey.last_doubt() {
            // Those who have answered may know by now where the others are.
            survey.heard = Answers::new();
            doubt
        } else if survey.furthest().is_some() {
            return Ok(survey);
        } else if let Some(silent) = survey.silent_seats().filter(|_| !era::is_planted_away()) {
            silent
        } else {
            match beginning.use_permit(&node.me) {
                Ok(true) => {
                    found(node, beginning).await?;
                    continue;
                }
                Ok(false) => format!("no replica that it knows of has any state. {NO_STATE_CURES}"),
                Err(error) => format!("{error}. {NO_STATE_CURES}"),
            }
        };
        if node.now() > Time::ZERO + START_QUIET {
            OUTGOING.warn(format_args!("the registry cannot start: {waits_for}"));
        }
        node.set_phase(Phase::Asking(waits_for));
        sleep(POLL_PAUSE).await;
    }
}

const SILENT_LEARNER_CURES: &str = "A drained or new replica may have got a vote that the disks here \
    have forgotten, so start it, with an empty disk if it has none. Only if it never ran or is gone \
    for good, run `ridgeline overlay expel ID --force`, which cannot reach the registry yet. Then \
    restart the replicas with their new seeds.toml and seats.toml, and run `ridgeline overlay sync`";

const SILENT_SEAT_CURES: &str = "The operator has seated them, and no majority here remembers what \
    they may hold. Start them, with empty disks after a recovery. If one is gone for good, run \
    `ridgeline overlay expel ID --force`, and restart this replica with its new seeds.toml and seats.toml";

const ORIGIN_CURES: &str = "waiting to hear from most origins, which know whether the registry has \
    had other replicas since. Start them. If one is gone for good, run `ridgeline overlay expel ID \
    --force`. Then, or if they were replaced, restart this replica with its latest seeds.toml";

const NO_STATE_CURES: &str = "If others run, give this one the latest seeds.toml. If every disk is \
    lost, use `ridgeline registry restore`. A new overlay is founded by the replica that has \
    founding.permit, or there by `ridgeline registry found`";

async fn found(node: &Node, beginning: &Beginning) -> io::Result<()> {
    tracing::info!("founding the registry");
    let ledger = first_ledger(&node.me, &beginning.seeds, beginning.seating.clone())?;
    let state = node.state.clone();
    blocking(move || state.replace(ledger)).await?;
    // Nothing has been committed yet, so there is nothing to have forgotten.
    node.memory.caught_up();
    Ok(())
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Role;
    use ridgeline_proof::testing::member;

    use super::*;
    use crate::raft::seat;
    use crate::raft::storage_tests::open_node;
    use crate::state::Ledger;

    /// A replica that asks again is running, and may catch up while it waits for the answers.
    #[tokio::test]
    async fn a_replica_that_was_added_after_the_answers_is_not_taken_for_removed() {
        let folder = tempfile::tempdir().unwrap();
        let node = open_node(folder.path());
        let (me, added) =
            (&node.me, member("registry-1", Role::Registry, node.me.addresses.control));
        node.state.replace(first_ledger(me, &[], None).unwrap()).unwrap();
        let mut survey = Survey::new(&node);
        survey.ask().await.unwrap();

        let mut later = Ledger::clone(&node.state.ledger());
        seat(&mut later, &me.id, [me.clone(), added.clone()].into_iter());
        node.state.replace(later).unwrap();
        survey.note_removals();
        assert!(node.directory.admits_replica(&added));
    }
}
