//! Stories that seeds find too seldom, told step by step.

use std::time::Duration;

use ridgeline_proof::{Member, Standing};
use ridgeline_registry::limits::{RAFT_LEASE, WRITE_TIMEOUT};

use super::World;
use super::faults::{Damage, NARROW_BYTES, Step};
use crate::hosts::{Cut, Isolation};

const SETTLE: Duration = Duration::from_secs(5);

impl World<'_> {
    fn started(replicas: usize, isolation: &Isolation) -> Self {
        let mut world = Self::new(replicas, false, isolation.disks(), None);
        (0..replicas).for_each(|host| world.take(Step::Start(host)).unwrap());
        world.wait(SETTLE);
        world
    }

    fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.tick().unwrap();
        }
    }

    /// The three replicas, the leader first.
    fn seats(&self) -> [usize; 3] {
        let leads =
            |&at: &usize| self.hosts[at].process.as_ref().is_some_and(|it| it.0.leads().is_some());
        let leader = (0..3).find(leads).unwrap();
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    fn set_standing(&mut self, at: usize, standing: Standing) {
        let old = &self.members[at];
        self.members[at] = Member { standing, serial: old.serial + 1, ..old.clone() };
        self.users.spawn(self.clients.clone().set_member(self.members[at].clone()));
        self.wait(SETTLE);
    }

    fn applied(&self, at: usize) -> u64 {
        self.hosts[at].process.as_ref().unwrap().0.state().sequence
    }

    /// Leaves two voters, and a third that is active but down, and so has no vote yet.
    fn await_a_voter(&mut self, at: usize) {
        self.set_standing(at, Standing::Draining);
        self.take(Step::Crash(at, Damage::Crash)).unwrap();
        self.wait(RAFT_LEASE);
        self.set_standing(at, Standing::Active);
    }
}

/// If the leader then lost its disk, nobody would know that the newcomer had had a vote.
#[test]
fn no_entry_from_before_a_voter_was_seated_is_committed_on_its_word() {
    let isolation = Isolation::begin(0);
    let mut world = World::started(3, &isolation);
    world.start_clients(false);
    let [.., newcomer] = world.seats();
    world.await_a_voter(newcomer);
    // The lead may have been handed to the other voter meanwhile.
    let [leader, ..] = world.seats();
    let voter = 3 - leader - newcomer;

    let narrow = Cut { from: leader, to: voter, passes: NARROW_BYTES };
    world.take(Step::Cut(narrow)).unwrap();
    world.wait(Duration::from_secs(1));
    let stuck_at = world.applied(leader);
    world.take(Step::Start(newcomer)).unwrap();
    // The writes that are under way hold a change of voters back only until they give up.
    world.wait(SETTLE + 2 * WRITE_TIMEOUT);
    assert_eq!((world.seats()[0], world.applied(leader)), (leader, stuck_at));
    assert_eq!(world.applied(newcomer), stuck_at);

    world.take(Step::Mend(narrow)).unwrap();
    world.wait(3 * SETTLE);
    assert!(world.applied(newcomer) > stuck_at);
}

/// The old disk of the only voter would fork the log.
#[test]
fn a_drain_leaves_no_voter_alone_while_an_active_replica_awaits_its_vote() {
    let isolation = Isolation::begin(0);
    let mut world = World::started(3, &isolation);
    world.start_clients(false);
    let [leader, drained, awaited] = world.seats();
    world.await_a_voter(awaited);
    world.set_standing(drained, Standing::Draining);

    world.take(Step::Crash(drained, Damage::Crash)).unwrap();
    world.wait(Duration::from_secs(1));
    let stuck_at = world.applied(leader);
    world.wait(SETTLE);
    assert_eq!(world.applied(leader), stuck_at);

    world.take(Step::Start(drained)).unwrap();
    world.wait(3 * SETTLE);
    assert!(world.applied(leader) > stuck_at);
}

#[test]
fn a_single_replica_is_healthy_and_leads_when_idle() {
    let isolation = Isolation::begin(0);
    let mut world = World::started(1, &isolation);
    world.wait(4 * RAFT_LEASE);
    assert_eq!(world.unhealthy(), None);
    assert!(world.hosts[0].process.as_ref().unwrap().0.leads().is_some());
}
