//! What a replica's tasks share, and its life from start to failure.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_control::Identity;
use ridgeline_proof::{Label, Member, Time, random_bytes};
use ridgeline_registry_client::ChangeId;
use ridgeline_witness::Witness;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::{sleep, timeout};

use crate::announce::{self, Announcements};
use crate::attest::Fresh;
use crate::certify::Certifier;
use crate::compare::{self, Verdict};
use crate::confirm::{self, Confirmer};
use crate::cosign::Cosigner;
use crate::directory::Directory;
use crate::freshness::Freshness;
use crate::limits::{HEARTBEAT, RAFT_LEASE, UNSAVED_BYTES_MAX, WRITE_TIMEOUT};
use crate::metrics::Metrics;
use crate::raft::callers::{self, Callers};
use crate::raft::founding::Beginning;
use crate::raft::overdue::{self, Overdue};
use crate::raft::pace::Pace;
use crate::raft::{
    Log, LogId, Memory, Peers, Raft, Report, archive, campaigns, distances, hung_disk, placement,
    startup, usage, voters,
};
use crate::serve::Lines;
use crate::state::{
    Action, Encoded, LEVEL, Ledger, Outcome, Proposal, ServedBook, State, link_level_for,
};

// A link's level says which rules its peer can apply. Level 2 of links brought no rules, so the
// next rules take the next level of links.
const _: () = assert!(link_level_for(LEVEL) <= ridgeline_control::LEVEL);

pub(crate) struct Node {
    pub(crate) identity: Identity,
    pub(crate) me: Member,
    pub(crate) state: Arc<State>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) certifier: Certifier,
    pub(crate) witness: Witness,
    pub(crate) announcements: Announcements,
    pub(crate) confirmer: Confirmer,
    pub(crate) cosigner: Cosigner,
    pub(crate) peers: Peers,
    pub(crate) memory: Arc<Memory>,
    pub(crate) metrics: Metrics,
    pub(crate) served: ServedBook,
    pub(crate) served_changed: Notify,
    /// Orders the changes of each publisher that the leader vets.
    pub(crate) publishers: Lines<Label>,
    /// How old the catalogue's entries are, in this replica's running time.
    pub(crate) ages: Mutex<crate::serve::Ages>,
    pub(crate) pace: Pace,
    pub(crate) overdue: Overdue,
    pub(crate) callers: Callers,
    pub(crate) verdict: watch::Sender<Verdict>,
    pub(crate) freshness: Mutex<Freshness>,
    /// The state that `freshness` is of.
    pub(crate) last_fresh: Mutex<Option<Fresh>>,
    started: tokio::time::Instant,
    phase: Mutex<Phase>,
    phase_changed: Notify,
    failure: OnceLock<String>,
    /// Shared by writes that are under way, and held alone while the voters change.
    writes: RwLock<()>,
    /// Last, because it holds the lock on the folder.
    pub(crate) log: Log,
}

#[derive(Clone)]
pub(crate) enum Phase {
    /// Why the start-up rule is not met yet.
    Asking(String),
    Joined(Joined),
}

/// A running Raft, and what the start-up rule learned.
#[derive(Clone)]
pub(crate) struct Joined {
    pub(crate) raft: Raft,
    pub(crate) era: u64,
    /// The last entry that any replica had when this one started.
    pub(crate) found: Option<LogId>,
}

impl Joined {
    pub(crate) fn report(&self) -> Report {
        self.raft.metrics().borrow_watched().clone()
    }
}

/// This replica could not act as the leader.
pub(crate) struct NotLeading;

impl Node {
    pub(crate) fn new(
        identity: Identity,
        me: Member,
        log: Log,
        state: State,
        metrics: Metrics,
        of_witness: ridgeline_witness::Metrics,
    ) -> io::Result<Self> {
        log.fit_to(&state.ledger().applied)?;
        let state = Arc::new(state);
        let directory = Arc::new(Directory::new(*identity.anchor(), state.clone()));
        let memory = Arc::new(Memory::new(me.id.clone(), log.clone(), state.clone()));
        let peers = Peers::new(identity.clone(), directory.clone(), state.clone(), memory.clone());
        let verdict = watch::Sender::new(Verdict::Unchecked);
        let (phase, failure) =
            (Mutex::new(Phase::Asking("asking the others".to_owned())), OnceLock::new());
        let (started, phase_changed) = (tokio::time::Instant::now(), Notify::new());
        Ok(Self {
            witness: Witness::open(identity.clone(), state.folder(), of_witness)?,
            announcements: Announcements::default(),
            last_fresh: Mutex::default(),
            identity,
            me,
            served: ServedBook::in_folder(state.folder()),
            served_changed: Notify::new(),
            publishers: Lines::default(),
            ages: Mutex::default(),
            pace: Pace::default(),
            overdue: Overdue::default(),
            callers: Callers::default(),
            state,
            directory,
            certifier: Certifier::default(),
            confirmer: Confirmer::default(),
            cosigner: Cosigner::default(),
            peers,
            memory,
            metrics,
            verdict,
            freshness: Mutex::default(),
            started,
            phase,
            phase_changed,
            failure,
            writes: RwLock::default(),
            log,
        })
    }

    /// Joins the others and then looks after Raft, until something fails.
    pub(crate) async fn run(self: Arc<Self>, beginning: Beginning) {
        tokio::select! {
            biased;
            () = self.take_part(beginning) => {}
            never = self.witness.run() => match never {},
            never = distances::measure(&self) => match never {},
            never = crate::introduce::run(&self) => match never {},
        }
    }

    async fn take_part(self: &Arc<Self>, beginning: Beginning) {
        let joined = match startup::join(self, beginning).await {
            Ok(joined) => joined,
            Err(error) => return self.fail(error),
        };
        self.set_phase(Phase::Joined(joined.clone()));
        tokio::select! {
            biased;
            error = self.watch(&joined) => self.fail(error),
            error = startup::recall(self) => self.fail(error),
            never = compare::run(self, &joined) => match never {},
            never = self.steer(&joined) => match never {},
            never = announce::run(self, &joined) => match never {},
            never = announce::log_revocations(self) => match never {},
            never = crate::copies::feed::run(self, &joined) => match never {},
            never = crate::recovery::cores::call_awaited(self) => match never {},
            never = confirm::run(self) => match never {},
            never = hung_disk::watch(self, &joined) => match never {},
            never = overdue::watch(self, &joined) => match never {},
            never = archive::resume(self, &joined) => match never {},
            never = callers::watch(self, &joined) => match never {},
            never = usage::copy_if_short(self, &joined) => match never {},
            never = placement::run(self, &joined) => match never {},
            never = campaigns::pace(self, &joined) => match never {},
        }
        // A replica that has failed must not go on voting.
        let _ = joined.raft.shutdown().await;
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        *self.phase.lock() = phase;
        self.phase_changed.notify_waiters();
    }

    /// The runtime's clock, which the simulation controls. No promise may rest on it.
    pub(crate) fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    /// How long to wait for something that takes at most `nearby` when all replicas are together.
    pub(crate) fn patience(&self, nearby: Duration) -> Duration {
        self.peers.distances.patience(nearby)
    }

    pub(crate) fn joined(&self) -> Option<Joined> {
        match &*self.phase.lock() {
            Phase::Joined(joined) => Some(joined.clone()),
            Phase::Asking(_) => None,
        }
    }

    pub(crate) async fn wait_until_joined(&self) -> Joined {
        loop {
            let changed = self.phase_changed.notified();
            if let Some(joined) = self.joined() {
                return joined;
            }
            changed.await;
        }
    }

    /// Stops the replica for good. The first cause is kept.
    pub(crate) fn fail(&self, error: io::Error) {
        self.failure.get_or_init(|| explain(&error, self.state.folder()));
    }

    /// Whether it has stopped because its disk is full. Raft passes that on only as text.
    pub(crate) fn has_full_disk(&self) -> bool {
        let full = io::Error::from(rustix::io::Errno::NOSPC).to_string();
        self.failure.get().is_some_and(|failure| failure.contains(&full))
    }

    pub(crate) fn failure(&self) -> Option<String> {
        self.failure.get().cloned()
    }

    /// Logs a change only in the term of `seen`, a ledger from before its checks. It waits for as
    /// long as that term lasts, so that its caller's places in line do too. After [`NotLeading`], the
    /// change may still take effect, but before anything is checked in a later term.
    pub(crate) async fn propose(
        &self,
        seen: &Ledger,
        change: Encoded,
    ) -> Result<Outcome, NotLeading> {
        let joined = self.joined().ok_or(NotLeading)?;
        let still_leads =
            || leads_in_term_of(seen, &joined.report()).then_some(()).ok_or(NotLeading);
        let mut write = std::pin::pin!(async {
            let _under_way = self.writes.read().await;
            still_leads()?;
            joined.raft.client_write(change).await.map(|it| it.data).or(Err(NotLeading))
        });
        loop {
            match timeout(WRITE_TIMEOUT, &mut write).await {
                Ok(written) => return written,
                Err(_) => still_leads()?,
            }
        }
    }

    /// Passes on the lead, if this replica has it.
    pub(crate) async fn resign(&self) {
        let Some(joined) = self.joined() else { return };
        let report = joined.report();
        if report.state.is_leader() {
            voters::hand_over(&joined.raft, &report, &self.state.ledger()).await;
        }
    }

    /// Whether it leads and has applied all of the earlier terms, as far as it knows without asking.
    pub(crate) fn leads(&self) -> bool {
        let report = self.joined().map(|joined| joined.report());
        report.is_some_and(|report| {
            leads_in_term_of(&self.state.ledger(), &report) && is_in_touch(&report)
        })
    }

    /// The replica to send a client to, if another is known to lead.
    pub(crate) fn other_leader(&self) -> Option<Member> {
        let report = self.joined()?.report();
        let leader = report.current_leader.filter(|leader| *leader != self.me.id)?;
        Some(self.directory.latest(report.membership_config.get_node(&leader)?))
    }

    pub(crate) fn health(&self) -> Result<(), String> {
        if self.has_full_disk() {
            return Err("its disk is full, so it takes no changes until there is room".to_owned());
        }
        self.failure().map_or(Ok(()), Err)?;
        hung_disk::fault(self).map_or(Ok(()), Err)?;
        let joined = match self.phase.lock().clone() {
            Phase::Joined(joined) => joined,
            Phase::Asking(why) => return Err(format!("starting, and {why}")),
        };
        let report = joined.report();
        if !is_in_touch(&report) {
            // Whoever reads the gauges next must not take it for the leader.
            self.metrics.observe(&report, false, &self.state.ledger());
            return Err("out of touch with a majority of the registry".to_owned());
        }
        let applied = self.state.ledger().applied.clone();
        let is_level = applied.is_some() && applied >= joined.found && self.memory.remembers();
        is_level.then_some(()).ok_or("catching up")?;
        if self.state.ledger().seats().latest().is_some_and(|seats| self.witness.is_starting(seats))
        {
            return Err("catching up with the witnesses".to_owned());
        }
        if self.peers.headway.has_stopped() {
            return Err("it leads, but its log has stopped committing".to_owned());
        }
        if joined.report().state.is_leader() && self.callers.are_long_silent() {
            return Err("it leads, but no majority can call its control port".to_owned());
        }
        self.doubt().map_or(Ok(()), |doubt| Err(doubt.to_owned()))
    }

    /// Keeps the gauges current and the log short. Returns why the replica must stop.
    async fn watch(&self, joined: &Joined) -> io::Error {
        let mut leader = None;
        loop {
            let report = joined.report();
            self.peers.headway.observe(&report);
            self.metrics.observe(&report, is_in_touch(&report), &self.state.ledger());
            self.metrics
                .round_trip_milliseconds
                .set(self.peers.distances.longest().as_millis() as i64);
            if let Some(failure) = self.failure() {
                return io::Error::other(failure);
            }
            if self.state.is_damaged() {
                let cause = "the catalogue or the log of facts is damaged";
                return io::Error::new(io::ErrorKind::InvalidData, cause);
            }
            if let Err(fatal) = report.running_state {
                return io::Error::other(fatal);
            }
            if report.current_leader.is_some() && report.current_leader != leader {
                leader =
                    report.current_leader.inspect(|id| tracing::info!("{id} leads the registry"));
            }
            if self.state.unsaved_bytes() > UNSAVED_BYTES_MAX {
                // A failure shows in the next report.
                let _ = joined.raft.trigger().snapshot().await;
            }
            sleep(HEARTBEAT).await;
        }
    }

    async fn steer(&self, joined: &Joined) -> Infallible {
        loop {
            let (report, ledger) = (joined.report(), self.state.ledger());
            if leads_in_term_of(&ledger, &report) {
                let may_vote = |replica: &Member| self.directory.is_announced(&ledger, replica);
                voters::adjust(
                    &joined.raft,
                    &report,
                    (&self.state, &ledger),
                    may_vote,
                    &self.writes,
                )
                .await;
                self.raise_level(&report, &ledger).await;
            }
            sleep(HEARTBEAT).await;
        }
    }

    /// Puts this version's rules in force, once every replica has been upgraded to it.
    async fn raise_level(&self, report: &Report, ledger: &Ledger) {
        if ledger.level() < LEVEL && self.all_are_upgraded(report, ledger) {
            let (id, action) = (ChangeId(random_bytes()), Action::Raise(LEVEL));
            if self
                .propose(
                    ledger,
                    Encoded::new(&Proposal { id, key: None, action, lengths_max: None }),
                )
                .await
                .is_ok()
            {
                tracing::info!("every replica is upgraded, so this version's rules are in force");
            }
        }
    }

    /// Whether this replica is about to put this version's rules in force, if it leads.
    pub(crate) fn is_raise_due(&self, ledger: &Ledger) -> bool {
        self.joined().is_some_and(|joined| self.all_are_upgraded(&joined.report(), ledger))
    }

    /// After a recovery, only the member table names the others.
    pub(crate) fn all_are_upgraded(&self, report: &Report, ledger: &Ledger) -> bool {
        let listed = report.membership_config.nodes().map(|(_, replica)| replica);
        let mut all = listed.chain(ledger.replicas().filter(|it| !it.is_expelled()));
        all.all(|it| it.id == self.me.id || self.peers.level(&it.id) >= link_level_for(LEVEL))
    }
}

/// Whether the replica leads, and the last entry of `ledger` is of this very term.
fn leads_in_term_of(ledger: &Ledger, report: &Report) -> bool {
    let is_own = |id: &LogId| id.leader_id == report.vote.leader_id;
    report.state.is_leader() && ledger.applied.as_ref().is_some_and(is_own)
}

/// Whether the replica has lately heard from a majority, or from its leader. openraft's leader
/// keeps its state for as long as nobody deposes it, even alone.
pub(crate) fn is_in_touch(report: &Report) -> bool {
    let is_alone = report.membership_config.voter_ids().eq([report.id.clone()]);
    let heard = match report.state.is_leader() {
        true if is_alone => return true,
        true => report.last_quorum_acked,
        false => report.last_leader_contact,
    };
    heard.is_some_and(|heard| heard.elapsed() <= RAFT_LEASE)
}

/// An error's text, with the cure if it means a damaged disk.
pub(crate) fn explain(error: &io::Error, folder: &std::path::Path) -> String {
    match error.kind() {
        io::ErrorKind::InvalidData => format!(
            "{error}; move {} away, and the replica will copy the state from the others",
            folder.display()
        ),
        _ => error.to_string(),
    }
}
