//! Explores every timing of a change, a replica's read and a player's nonce, under the real rules
//! and clocks that are 1% off either way. A replica that is cut off is a step that is never chosen.

use std::time::Duration;

use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW};
use ridgeline_proof::{LocalBulletin, Time};
use stateright::{Checker, Model, Property};

use super::Freshness;

const P4: &str = "a lease without a revocation ends a second before the window does";
const P6: &str = "a bulletin counts as later than a change only if it has it";
const TICK: Duration = Duration::from_millis(500);
const TICKS_MAX: u32 = 12;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Current,
    /// The replica counts the age from the end of its read.
    AgeFromReply,
    /// It counts a read that has only begun.
    UnansweredRead,
    /// The player takes off the age, and nothing for the clocks' rates.
    NoDrift,
    /// The player takes a local bulletin for a full one.
    AgeIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Tick,
    Acknowledge,
    BeginRead,
    LeaderAnswers,
    EndRead,
    Draw,
    Sign,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    tick: u32,
    /// Of the replica's clock and the player's, in percent.
    rates: [u32; 2],
    acknowledged: Option<u32>,
    /// When it began, and whether the leader's answer had the change.
    read: Option<(Time, Option<bool>)>,
    freshness: Freshness,
    replica_has_change: bool,
    drawn: Option<Time>,
    /// What the player makes of a bulletin that lacks the change.
    stale_as_of: Option<Time>,
}

impl World {
    fn clock(&self, whose: usize, tick: u32) -> Time {
        Time::ZERO + LEASE + TICK * tick * self.rates[whose] / 100
    }

    /// Whether the player's time for a stale bulletin, plus `lasts`, is at most `within` after the
    /// change.
    fn ends_in_time(&self, lasts: Duration, within: Duration) -> bool {
        let limit = |tick| self.clock(1, tick) + within * self.rates[1] / 100;
        self.stale_as_of.zip(self.acknowledged).is_none_or(|(as_of, at)| as_of + lasts <= limit(at))
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let rates = [[99, 99], [99, 101], [101, 99], [101, 101]];
        rates.map(|rates| World { rates, ..World::default() }).into()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, Acknowledge, BeginRead, LeaderAnswers, EndRead, Draw, Sign]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let (mut next, now) = (world.clone(), world.clock(0, world.tick));
        match (step, world.read) {
            (Step::Tick, _) if world.tick < TICKS_MAX => next.tick += 1,
            (Step::Acknowledge, _) => _ = next.acknowledged.get_or_insert(world.tick),
            (Step::BeginRead, None) => {
                next.read = Some((now, None));
                if *self == Rule::UnansweredRead {
                    next.freshness.confirm(now, now);
                }
            }
            (Step::LeaderAnswers, Some((began, None))) => {
                next.read = Some((began, Some(world.acknowledged.is_some())));
            }
            (Step::EndRead, Some((began, Some(has_change)))) => {
                next.freshness.confirm(if *self == Rule::AgeFromReply { now } else { began }, now);
                (next.read, next.replica_has_change) = (None, has_change);
            }
            (Step::Draw, _) => _ = next.drawn.get_or_insert(world.clock(1, world.tick)),
            (Step::Sign, _) if !world.replica_has_change => {
                let (drawn, age) = (world.drawn?, world.freshness.age(now)?);
                next.stale_as_of = match self {
                    Rule::NoDrift => drawn.checked_sub(age),
                    Rule::AgeIgnored => Some(drawn),
                    _ => LocalBulletin::as_of(drawn, age),
                };
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(P4, |_, world: &World| {
                world.ends_in_time(LEASE, REVOCATION_WINDOW - Duration::from_secs(1))
            }),
            Property::always(P6, |_, world: &World| {
                world.ends_in_time(Duration::ZERO, Duration::ZERO)
            }),
            Property::sometimes("a stale bulletin is signed", |_, world: &World| {
                world.stale_as_of.is_some() && world.acknowledged.is_some()
            }),
        ]
    }
}

/// Whether the rule breaks P4, and P6.
fn breaks(rule: Rule) -> [bool; 2] {
    let checker = rule.checker().spawn_dfs().join();
    checker.assert_any_discovery("a stale bulletin is signed");
    [P4, P6].map(|promise| checker.discovery(promise).is_some())
}

#[test]
fn a_local_bulletin_weakens_neither_promise() {
    assert_eq!(breaks(Rule::Current), [false, false]);
}

#[test]
fn each_weaker_rule_breaks_a_promise() {
    for rule in [Rule::AgeFromReply, Rule::UnansweredRead, Rule::AgeIgnored] {
        assert_eq!(breaks(rule), [true, true]);
    }
    assert_eq!(breaks(Rule::NoDrift), [false, true]);
}
