//! Rounds, with no sockets or clocks: what to believe, and the two [`Lane`]s that ask.

use std::net::SocketAddr;
use std::sync::Arc;

use ridgeline_proof::{Attestation, Hash, Member, Nonce, NonceTree, Role, Tables, Time};
use ridgeline_wire::follow::{Round, RoundReply, RoundRequest};

use crate::lane::{Lane, Pace};
use crate::limits::FLIGHT_TIME_MAX;
use crate::parents::{Route, leader_address};
use crate::{Lease, View};

/// How far a round goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scope {
    /// To enough witnesses. Only these rounds extend a node's lease.
    Full,
    /// To the nearest replica, which may answer with a local bulletin. They are for players.
    Local,
}

/// One request of one round to one parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub(crate) round: u64,
    pub(crate) nonce: Nonce,
    /// The parent.
    pub parent: SocketAddr,
    /// Which of the two links to that parent it takes.
    pub scope: Scope,
}

/// Why an [`Attempt`] gave no bulletin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    /// The link failed or timed out.
    Unreachable,
    /// The parent is not the leader, or has no bulletin itself.
    Elsewhere,
    /// The bulletin is replayed or forged, or its path is too long to pass on.
    BadBulletin,
    /// The table changes do not lead to the bulletin's tables.
    BadTables,
    /// The bulletin is from an earlier era.
    FormerRegistry,
    /// The bulletin is from a replica that is expelled, or from its old key.
    FormerReplica,
    /// The bulletin has one signature, where the overlay has seats or the era is new.
    Uncertified,
    /// The bulletin is certified by seats that have been replaced.
    FormerSeats,
    /// The bulletin is from a second registry that was founded under the same root key.
    OtherFounding,
    /// The bulletin lacks something that an earlier one had.
    WentBack,
}

/// What the driver must do.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "there are a few each second")]
pub enum Action<W> {
    /// Send the request, and report the outcome to [`Rounds::handle_reply`].
    Send(Attempt, RoundRequest),
    /// Answer those who joined a round.
    Finish(Finished<W>),
}

/// A round that has ended.
#[derive(Debug)]
pub struct Finished<W> {
    pub(crate) waiters: Vec<W>,
    pub(crate) tree: NonceTree,
    pub(crate) outcome: Option<(Attestation, View)>,
}

impl<W> Finished<W> {
    /// This round's own state, which may be older than the lease's. `None` if it was given up.
    pub fn view(&self) -> Option<&View> {
        self.outcome.as_ref().map(|outcome| &outcome.1)
    }

    /// Gives each waiter the attestation of its nonce and that bulletin's tables, or `None`.
    pub fn answer(self, mut answer: impl FnMut(W, Option<(Attestation, &Tables)>)) {
        for (index, waiter) in self.waiters.into_iter().enumerate() {
            let outcome = self.outcome.as_ref();
            answer(
                waiter,
                outcome.map(|(root, view)| (self.tree.attest(index, root), &view.tables)),
            );
        }
    }
}

/// One node's rounds. `W` stands for whoever waits for a nonce's attestation.
///
/// After any call, drain [`Rounds::poll_action`], and call it again at [`Rounds::wake_at`].
#[derive(Debug)]
pub struct Rounds<W> {
    /// What the rounds have established.
    pub lease: Lease,
    /// Our tables may be from before a restore, so ask for whole ones.
    resync: bool,
    /// Those of the last full round, if they are behind the lease's. The next round will have them too.
    earlier_tables: Option<Tables>,
    path_steps_max: usize,
    near_origin: Option<SocketAddr>,
    /// By [`Scope`].
    lanes: [Lane<W>; 2],
}

impl<W> Rounds<W> {
    /// Nonces are derived from `secret`, which must be unguessable and never used again.
    pub fn new(lease: Lease, pace: Pace, secret: [u8; 32]) -> Self {
        let lanes =
            [Lane::new(Scope::Full, pace, secret), Lane::new(Scope::Local, pace.local(), secret)];
        let mut rounds = Self {
            lease,
            resync: false,
            earlier_tables: None,
            path_steps_max: pace.path_steps_max,
            near_origin: None,
            lanes,
        };
        rounds.hurry(Scope::Full);
        rounds
    }

    /// Whom to ask, best first.
    pub fn set_parents(&mut self, parents: Vec<SocketAddr>) {
        self.lanes.iter_mut().for_each(|lane| lane.set_parents(&parents));
    }

    /// The witnessing origin of this region, which can stand in for a replica that has just failed.
    pub fn set_near_origin(&mut self, origin: Option<SocketAddr>) {
        self.near_origin = origin;
    }

    /// Takes note that the next round has a nonce which has already waited for a replica in vain.
    pub fn note_overdue(&mut self, scope: Scope) {
        self.lanes[scope as usize].note_overdue();
    }

    /// Where full rounds go.
    pub(crate) fn route(&self) -> &Route {
        self.lanes[Scope::Full as usize].route()
    }

    /// How many nonces wait for the next round.
    pub fn waiting(&self, scope: Scope) -> usize {
        self.lanes[scope as usize].waiting()
    }

    /// Whether `me` should pass on this child's nonce. A core stands in for the registry only
    /// while it hears that itself, so that two cores never wait for each other.
    pub fn takes_nonce_of(&self, now: Time, me: &Member, child: &Member) -> bool {
        let hears_the_registry = |view: &Arc<View>| {
            let mut replicas = view.tables.serving_as(Role::Registry);
            let address = |replica: &Member| replica.addresses.control_for(&me.addresses);
            now - view.drawn < FLIGHT_TIME_MAX
                && replicas.any(|replica| Some(address(replica)) == self.route().current())
        };
        // An origin can ask the witnesses itself.
        child.role == Role::Edge
            || (me.role, child.role) == (Role::Origin, Role::Core)
            || self.lease.view().is_some_and(hears_the_registry)
    }

    /// Puts a child's or player's nonce in the next round.
    pub fn join(&mut self, scope: Scope, nonce: Hash, waiter: W) {
        self.lanes[scope as usize].join(nonce, waiter);
    }

    /// Starts the next round as soon as the rate allows. Returns whether that is news.
    pub fn hurry(&mut self, scope: Scope) -> bool {
        self.lanes[scope as usize].hurry()
    }

    /// Takes a parent's reply, or `None` if the link failed.
    pub fn handle_reply(
        &mut self,
        now: Time,
        attempt: Attempt,
        reply: Option<RoundReply>,
    ) -> Result<(), Failure> {
        let lane = attempt.scope as usize;
        let Some(asked) = self.lanes[lane].take(attempt) else {
            if let Some(Ok(round)) = reply {
                self.salvage(now, attempt, round);
            }
            return Ok(());
        };
        let (outcome, leader) = match reply {
            Some(Ok(round)) => (self.accept(now, attempt, &asked.base, round), None),
            Some(Err(elsewhere)) => (Err(Failure::Elsewhere), elsewhere.leader),
            None => (Err(Failure::Unreachable), None),
        };
        let outcome = outcome.inspect_err(|_| {
            let leader = leader_address(&self.tables(), leader);
            self.lanes[lane].failed(now, attempt, leader);
        })?;
        self.lanes[lane].answered(now, attempt, &asked, outcome);
        Ok(())
    }

    /// The next thing to do.
    pub fn poll_action(&mut self, now: Time) -> Option<Action<W>> {
        let base = self.base();
        // Where all are near, another replica is as quick, and launchers of version 0.3 need one.
        let shortcut = self.near_origin.filter(|_| self.lanes[Scope::Full as usize].is_far());
        for lane in &mut self.lanes {
            lane.set_shortcut(shortcut);
        }
        self.lanes.iter_mut().find_map(|lane| lane.poll_action(now, &base))
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self, now: Time) -> Time {
        let lanes = self.lanes.iter().filter_map(|lane| lane.wake_at(now));
        lanes.min().expect("a full round is under way or due")
    }

    /// Takes a reply that came after its round was given up, if nothing newer is known. It gives
    /// little or no lease, but the next round need not wait for the same tables again.
    fn salvage(&mut self, now: Time, attempt: Attempt, round: Round) {
        let is_news = self.lease.view().is_none_or(|view| view.drawn < attempt.nonce.drawn);
        let lane = attempt.scope as usize;
        let is_way_home = self.lanes[lane].is_way_home(attempt.parent);
        if attempt.scope == Scope::Full && is_news || is_way_home {
            // It may have been asked from other tables, so its failure shows nothing.
            let resync = self.resync;
            let is_true = self.accept(now, attempt, &self.base(), round).is_ok();
            self.resync = resync && !is_true;
            if is_true && is_way_home {
                self.lanes[lane].go_home(attempt.parent);
            }
        }
    }

    fn accept(
        &mut self,
        now: Time,
        Attempt { scope, nonce, .. }: Attempt,
        base: &Tables,
        Round { attestation, changes }: Round,
    ) -> Result<(Attestation, View), Failure> {
        if attestation.path.steps() > self.path_steps_max {
            return Err(Failure::BadBulletin);
        }
        let confirmed = match scope {
            Scope::Full => attestation.check(self.lease.anchor(), &nonce),
            Scope::Local => attestation.check_local(self.lease.anchor(), &nonce),
        };
        let confirmed = confirmed.map_err(|_| Failure::BadBulletin)?;
        let bulletin = *confirmed.bulletin();
        // A bulletin gives no lease without its tables: a parent could be hiding a revocation.
        let tables = base.apply(changes, &bulletin.tables);
        self.resync |= tables.is_err();
        let tables = tables.map_err(|_| Failure::BadTables)?;
        self.lease.install(now, &confirmed, &tables)?;
        // Not before, or a parent that is refused would undo it each time for the next.
        self.resync = false;
        if scope == Scope::Full {
            let is_behind = self.tables().head() != bulletin.tables;
            self.earlier_tables = Some(tables.clone()).filter(|_| is_behind);
        }
        Ok((attestation, View::of(&confirmed, tables)))
    }

    /// The tables to tell a parent of.
    fn base(&self) -> Tables {
        match &self.earlier_tables {
            _ if self.resync => Tables::default(),
            Some(earlier) => earlier.clone(),
            None => self.tables(),
        }
    }

    fn tables(&self) -> Tables {
        self.lease.view().map(|view| view.tables.clone()).unwrap_or_default()
    }
}
