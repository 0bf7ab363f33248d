//! Rounds and the lease on a made-up clock.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_follower::limits::nonces_max;
use ridgeline_follower::{Action, Attempt, Failure, Lease, Pace, Rounds, Scope, parents_of, rank};
use ridgeline_proof::limits::NONCE_PATH_STEPS_MAX;
use ridgeline_proof::testing::{TestKey, attest, bulletin, made_local, member, operator};
use ridgeline_proof::{Bulletin, Hash, Nonce, NonceTree, Role, Standing, Tables, Time, era};
use ridgeline_wire::follow::{Round, RoundRequest};
use ridgeline_wire::{Priority, Refusal};

type Sent = (Attempt, RoundRequest);

fn parent(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn key() -> TestKey {
    TestKey::new("fern", 0)
}

/// The registry after the grant (1), and after the revocation (2).
fn answer(request: &RoundRequest, era: u64, sequence: u64) -> Round {
    let mut tables = Tables::default();
    for row in [key().row, key().revoked_row()].into_iter().take(sequence as usize) {
        tables.keys = tables.keys.with(row).unwrap();
    }
    let attestation = attest(Bulletin { era, ..bulletin(request.nonce, sequence, &tables) });
    Round { attestation, changes: tables.changes_since(&request.have) }
}

struct Core {
    rounds: Rounds<Hash>,
    now: Time,
    /// Whether each waiter got an attestation of its nonce.
    attested: Vec<bool>,
}

impl Core {
    fn new() -> Self {
        Self::paced(Pace::of(Role::Core))
    }

    fn paced(pace: Pace) -> Self {
        let lease = Lease::new(operator().public(), None, BTreeSet::new());
        let mut rounds = Rounds::new(lease, pace, [7; 32]);
        rounds.set_parents(vec![parent(1), parent(2), parent(3)]);
        Self { rounds, now: Time::from_nanos(1), attested: Vec::new() }
    }

    fn leased() -> Self {
        let mut core = Self::new();
        core.round(0, 1).unwrap();
        core
    }

    /// Runs until the next request.
    fn next(&mut self) -> Sent {
        loop {
            match self.rounds.poll_action(self.now) {
                Some(Action::Send(attempt, request)) => return (attempt, request),
                Some(Action::Finish(finished)) => finished.answer(|value, outcome| {
                    let (anchor, nonce) = (operator().public(), Nonce { value, drawn: self.now });
                    self.attested
                        .push(outcome.is_some_and(|it| it.0.check(&anchor, &nonce).is_ok()));
                }),
                None => self.now = self.rounds.wake_at(self.now),
            }
        }
    }

    fn reply(&mut self, attempt: Attempt, round: Round) -> Result<(), Failure> {
        self.now += Duration::from_millis(1);
        self.rounds.handle_reply(self.now, attempt, Some(Ok(round)))
    }

    fn round(&mut self, era: u64, sequence: u64) -> Result<(), Failure> {
        let (attempt, request) = self.next();
        self.reply(attempt, answer(&request, era, sequence))
    }

    fn may_use_at(&self, millis: u64) -> Result<(), Refusal> {
        let now = Time::from_nanos(1) + Duration::from_millis(millis);
        self.rounds.lease.permits().granted(now, key().row.id).map(drop)
    }
}

#[test]
fn the_lease_runs_from_the_drawing_of_the_nonce_not_from_the_reply() {
    let mut core = Core::new();
    let (attempt, request) = core.next();
    assert_eq!(core.may_use_at(0), Err(Refusal::Unavailable));
    core.now += Duration::from_secs(3);
    core.reply(attempt, answer(&request, 0, 1)).unwrap();
    assert_eq!(core.may_use_at(7999), Ok(()));
    assert_eq!(core.may_use_at(8000), Err(Refusal::Unavailable));
}

#[test]
fn a_replayed_bulletin_extends_nothing_and_the_next_parent_is_asked() {
    let mut core = Core::new();
    let (first, request) = core.next();
    let old = answer(&request, 0, 1);
    core.reply(first, old.clone()).unwrap();
    let (second, _) = core.next();
    assert_eq!(core.reply(second, old), Err(Failure::BadBulletin));
    assert_eq!(core.may_use_at(8000), Err(Refusal::Unavailable));
    assert_eq!((second.parent, core.next().0.parent), (parent(1), parent(2)));
}

#[test]
fn a_bulletin_without_its_key_table_extends_nothing() {
    let mut core = Core::leased();
    let (attempt, request) = core.next();
    let mut round = answer(&request, 0, 2);
    round.changes.keys.clear();
    assert_eq!(core.reply(attempt, round), Err(Failure::BadTables));
    assert_eq!(core.may_use_at(8000), Err(Refusal::Unavailable));
    core.round(0, 2).unwrap();
    assert_eq!(core.may_use_at(600), Err(Refusal::Revoked));
}

#[test]
fn the_lease_is_not_extended_until_a_revoked_key_is_purged() {
    let mut core = Core::leased();
    core.round(0, 2).unwrap();
    let later = Time::ZERO + Duration::from_millis(8200);
    assert_eq!(core.may_use_at(600), Err(Refusal::Revoked));
    assert!(!core.rounds.lease.permits().leased(later));
    core.rounds.lease.purged(&[key().row.id]);
    assert!(core.rounds.lease.permits().leased(later));
}

#[test]
fn a_restored_registry_cannot_undo_a_revocation_and_the_old_one_is_no_longer_heard() {
    let mut core = Core::leased();
    core.round(0, 2).unwrap();
    let restored = era::after(0, 0);
    assert_eq!(core.round(restored, 1), Err(Failure::BadTables));
    core.round(restored, 1).unwrap();
    assert_eq!(core.rounds.lease.view().unwrap().bulletin.sequence, 1);
    assert_eq!(core.may_use_at(1100), Err(Refusal::Revoked));
    assert_eq!(core.round(0, 2), Err(Failure::FormerRegistry));
}

#[test]
fn neither_a_second_founding_nor_a_registry_that_lost_state_extends_the_lease() {
    let mut core = Core::leased();
    assert_eq!(core.round(7, 1), Err(Failure::OtherFounding));
    assert_eq!(core.round(7, 900), Err(Failure::OtherFounding));
    // It has no key, so the node asks for whole tables first.
    assert_eq!(core.round(0, 0), Err(Failure::BadTables));
    assert_eq!(core.round(0, 0), Err(Failure::WentBack));
    assert_eq!(core.may_use_at(8000), Err(Refusal::Unavailable));
    core.round(0, 1).unwrap();
}

#[test]
fn a_local_bulletin_brings_news_but_no_time_and_passes_for_no_full_one() {
    let local = |request: &RoundRequest, sequence| {
        let round = answer(request, 0, sequence);
        Round { attestation: made_local(round.attestation, Duration::ZERO), ..round }
    };
    let mut core = Core::leased();
    let (full, request) = core.next();
    core.rounds.hurry(Scope::Local);
    let (attempt, local_request) = core.next();
    assert_eq!((full.scope, attempt.scope), (Scope::Full, Scope::Local));
    core.reply(attempt, local(&local_request, 2)).unwrap();
    assert_eq!(core.reply(full, local(&request, 2)), Err(Failure::BadBulletin));
    assert_eq!(core.may_use_at(600), Err(Refusal::Revoked));
    core.rounds.lease.purged(&[key().row.id]);
    assert!(!core.rounds.lease.permits().leased(Time::from_nanos(1) + Duration::from_secs(8)));
}

#[test]
fn overlapping_rounds_never_take_the_state_back() {
    let mut core = Core::leased();
    let (slow, slow_request) = core.next();
    core.rounds.hurry(Scope::Full);
    core.round(0, 2).unwrap();
    core.reply(slow, answer(&slow_request, 0, 1)).unwrap();
    assert_eq!(core.rounds.lease.view().unwrap().bulletin.sequence, 2);
}

#[test]
fn a_late_round_goes_to_the_next_parent_which_then_keeps_the_job() {
    let mut core = Core::new();
    core.rounds.join(Scope::Full, Hash::of(b"player"), Hash::of(b"player"));
    let ((first, request), (second, again)) = (core.next(), core.next());
    assert_eq!((first.parent, second.parent, again.nonce), (parent(1), parent(2), request.nonce));
    core.reply(second, answer(&again, 0, 1)).unwrap();
    assert_eq!(core.next().0.parent, parent(2));
    assert_eq!(core.attested, [true]);
    // The first parent gets it back once it wins a race.
    let (home, request) = core.next();
    core.reply(home, answer(&request, 0, 1)).unwrap();
    assert_eq!((home.parent, core.next().0.parent), (parent(1), parent(1)));
}

#[test]
fn a_late_round_gets_past_a_parent_that_fails_at_once() {
    let mut core = Core::leased();
    let (silent, _) = core.next();
    let (dead, _) = core.next();
    assert_eq!(core.rounds.handle_reply(core.now, dead, None), Err(Failure::Unreachable));
    let asked = [silent, dead, core.next().0, core.next().0];
    assert_eq!(asked.map(|attempt| attempt.parent), [1, 2, 3, 2].map(parent));
}

#[test]
fn a_waiting_player_is_held_up_by_a_silent_parent_for_a_quarter_of_a_second() {
    let mut core = Core::leased();
    core.rounds.hurry(Scope::Full);
    let (first, asked) = (core.next().0, core.now);
    assert_eq!((first.parent, core.next().0.parent), (parent(1), parent(2)));
    assert_eq!((core.now - asked).as_millis(), 250);
}

#[test]
fn the_third_parent_is_past_a_dead_region_or_a_cut_from_the_registry() {
    let mut tables = Tables::default();
    for port in 0..105 {
        let role = if port < 100 { Role::Core } else { Role::Registry };
        let mut node = member(&format!("{role}-{port}"), role, parent(port));
        node.region = if port == 0 { "far" } else { "main" }.parse().unwrap();
        tables.members = tables.members.with(node).unwrap();
    }
    assert_eq!(parents_of(&member("edge-0", Role::Edge, parent(200)), &tables)[2], parent(0));
    for me in
        [member("origin-0", Role::Origin, parent(200)), member("core-1", Role::Core, parent(1))]
    {
        let parents = parents_of(&me, &tables);
        let are_replicas = parents[..4].iter().map(|parent| parent.port() >= 100);
        assert!(
            are_replicas.eq([true, true, false, true]) && !parents.contains(&me.addresses.control)
        );
    }
}

#[test]
fn with_every_parent_silent_waiters_are_told_so() {
    let mut core = Core::new();
    core.rounds.join(Scope::Full, Hash::ZERO, Hash::ZERO);
    while core.attested.is_empty() {
        core.next();
    }
    assert_eq!((core.attested, (core.now - Time::ZERO).as_secs()), (vec![false], 4));
}

#[test]
fn no_demand_starts_more_than_twenty_rounds_a_second() {
    let mut core = Core::new();
    for _ in 0..204 {
        core.rounds.hurry(Scope::Full);
        core.round(0, 1).unwrap();
    }
    assert_eq!((core.now - Time::ZERO).as_secs(), 10);
}

#[test]
fn losing_a_member_moves_only_the_keys_that_ranked_it_first() {
    let cores: Vec<_> =
        (0..5).map(|i| member(&format!("core-{i}"), Role::Core, parent(i))).collect();
    let mut firsts = [0; 5];
    for key in (0..1000_u32).map(u32::to_le_bytes) {
        let (all, fewer) = (rank(&key, &cores), rank(&key, &cores[1..]));
        assert_eq!(fewer[0], all[usize::from(*all[0] == cores[0])]);
        firsts[usize::from(all[0].addresses.control.port())] += 1;
    }
    assert!(firsts.iter().all(|count| (150..250).contains(count)), "{firsts:?}");
}

#[test]
fn an_edge_prefers_active_cores_of_its_region_and_never_an_expelled_one() {
    let mut tables = Tables::default();
    let standings = [Standing::Expelled, Standing::Active, Standing::Draining, Standing::Active];
    for (port, standing) in (0..).zip(standings) {
        let mut core = member(&format!("core-{port}"), Role::Core, parent(port));
        (core.standing, core.region) =
            (standing, if port == 1 { "far" } else { "main" }.parse().unwrap());
        tables.members = tables.members.with(core).unwrap();
    }
    let edge = member("edge-0", Role::Edge, parent(9));
    assert_eq!(parents_of(&edge, &tables), [parent(3), parent(2), parent(1)]);
}

/// The answer to `request`, with a path of so many steps from its nonce.
fn padded(request: &RoundRequest, steps: usize) -> Round {
    let mut trees = vec![NonceTree::new(vec![request.nonce])];
    for step in 0..steps {
        trees.push(NonceTree::new(vec![trees[step].root(), Hash::ZERO]));
    }
    let Round { attestation, changes } =
        answer(&RoundRequest { nonce: trees[steps].root(), ..request.clone() }, 0, 1);
    let attestation = trees.iter().rev().fold(attestation, |above, tree| tree.attest(0, &above));
    Round { attestation, changes }
}

#[test]
fn no_path_that_a_node_takes_is_too_long_for_those_below_it() {
    let longest = |role| {
        let takes = |&steps: &usize| {
            let mut node = Core::paced(Pace::of(role));
            let (attempt, request) = node.next();
            node.reply(attempt, padded(&request, steps)).is_ok()
        };
        (0..=NONCE_PATH_STEPS_MAX).filter(takes).max().unwrap()
    };
    let fullest = NonceTree::new(vec![Hash::ZERO; nonces_max(Priority::Member) + 1]);
    let attestation = attest(bulletin(Hash::ZERO, 0, &Tables::default()));
    let own = fullest.attest(0, &attestation).path.steps();
    let (core, edge) = (longest(Role::Core), longest(Role::Edge));
    // A core may stand in for the registry, whose own tree is no larger.
    assert!(2 * own <= core && core + own <= edge && edge + own <= NONCE_PATH_STEPS_MAX);
}

#[test]
fn a_late_round_also_goes_to_the_near_origin_only_where_replicas_are_far() {
    for (round_millis, is_origin_asked) in [(1, false), (150, true)] {
        let mut core = Core::new();
        core.rounds.set_near_origin(Some(parent(9)));
        let (attempt, request) = core.next();
        core.now += Duration::from_millis(round_millis);
        core.reply(attempt, answer(&request, 0, 1)).unwrap();

        core.rounds.hurry(Scope::Full);
        let began = core.now;
        assert_eq!(core.next().0.parent, parent(1));
        assert_eq!(core.next().0.parent, parent(2));
        assert_eq!(core.now - began, Duration::from_millis(250));
        assert_eq!(core.next().0.parent == parent(9), is_origin_asked);
    }
}
