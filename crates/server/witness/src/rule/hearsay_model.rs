//! Explores when a recovery may let delivery resume unasked, under the real [`Rule`]. In each state every replica's
//! disk may be lost, any origins may answer, the core may be silent, and one origin may show less than it had.
//!
//! `copies_model.rs` shows when a copy is whole. Here all are, and the witnesses do not change.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

const LAST: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Real,
    /// What an origin has heard does not count if the copies are enough.
    CopiesOverrule,
    /// No core is asked.
    OnlyOrigins,
    /// A silent core is taken to know nothing.
    SilenceIsNo,
    /// Copies that are just enough count as having one to spare.
    NoSpare,
    /// The witnesses hear of a change before any origin is sent its entries.
    AnnouncesFirst,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Origin {
    /// The last entry that the leader has sent it.
    sent: u8,
    copy: u8,
    heard: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Sorted, since they are interchangeable.
    origins: Vec<Origin>,
    core_has_heard: u8,
    announced: u8,
    acknowledged: u8,
    /// The leader has once given up waiting for its links to the copies.
    was_hasty: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send(usize),
    Sync(usize),
    Announce,
    AnnounceInHaste,
    Hear(usize),
    CoreHears,
    Acknowledge,
}

/// Who answers a recovery, and what.
#[derive(Clone, Copy)]
struct Inquiry {
    /// A bit for each origin.
    asked: u32,
    core_answers: bool,
    /// An origin, and the copy and the hearsay that it shows.
    falsehood: Option<(usize, u8, u8)>,
}

struct Hearsay {
    variant: Variant,
    seats: usize,
    origins: usize,
    /// Whether the origins are witnesses.
    do_they_witness: bool,
}

impl Hearsay {
    fn rule(&self) -> Rule {
        let origins = if self.do_they_witness { self.origins } else { 0 };
        Rule { panel: Panel::new(self.seats, origins), rank: (0, 0), former: Vec::new() }
    }

    fn proof(&self, asked: u32) -> Proof {
        let places = (0..self.origins).filter(|at| self.do_they_witness && asked >> at & 1 == 1);
        self.rule().proof_of(places.map(|at| self.seats + at).collect())
    }

    /// The last entry of the recovered log, if delivery resumes.
    fn recover(&self, world: &World, inquiry: Inquiry) -> Option<u8> {
        let shown = |(at, origin): (usize, &Origin)| match inquiry.falsehood {
            _ if inquiry.asked >> at & 1 == 0 => None,
            Some((liar, copy, heard)) if liar == at => Some((copy, heard)),
            _ => Some((origin.copy, origin.heard)),
        };
        let answers = || world.origins.iter().enumerate().filter_map(shown);
        let furthest = answers().map(|(copy, _)| copy).max()?;
        let proof = match self.proof(inquiry.asked) {
            Proof::Bare if self.variant == Variant::NoSpare => Proof::WithOneToSpare,
            proof => proof,
        };
        let is_overruled = self.variant == Variant::CopiesOverrule && proof != Proof::Lacking;
        let origins_agree = is_overruled || answers().all(|(_, heard)| heard <= furthest);
        let core_agrees = match inquiry.core_answers {
            _ if !proof.needs_cores() || self.variant == Variant::OnlyOrigins => true,
            true => world.core_has_heard <= furthest,
            false => proof.bears_silence() || self.variant == Variant::SilenceIsNo,
        };
        (origins_agree && core_agrees).then_some(furthest)
    }

    /// Whether `holds` is true of each inquiry that lets delivery resume, with the entry that it resumes from.
    fn always(&self, world: &World, holds: impl Fn(Inquiry, u8) -> bool) -> bool {
        let mut falsehoods = vec![None];
        for (at, origin) in world.origins.iter().enumerate() {
            for copy in 0..=origin.copy {
                falsehoods.extend((0..=origin.heard).map(|heard| Some((at, copy, heard))));
            }
        }
        let cases = (1..1 << self.origins).flat_map(|asked| [(asked, false), (asked, true)]);
        cases.into_iter().all(|(asked, core_answers)| {
            falsehoods.iter().all(|&falsehood| {
                let inquiry = Inquiry { asked, core_answers, falsehood };
                self.recover(world, inquiry).is_none_or(|end| holds(inquiry, end))
            })
        })
    }
}

impl Model for Hearsay {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { origins: vec![Origin::default(); self.origins], ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Announce, Step::AnnounceInHaste, Step::CoreHears, Step::Acknowledge]);
        for at in 0..self.origins {
            steps.extend([Step::Send(at), Step::Sync(at), Step::Hear(at)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        let next = |entry: u8| Some(entry + 1).filter(|next| *next <= LAST);
        match step {
            Step::Send(at) => world.origins[at].sent = next(world.origins[at].sent)?,
            Step::Sync(at) => world.origins[at].copy = world.origins[at].sent,
            Step::Announce | Step::AnnounceInHaste => {
                world.announced = next(world.announced)?;
                world.was_hasty |= step == Step::AnnounceInHaste;
                let has_left = world.origins.iter().any(|origin| origin.sent >= world.announced);
                if step == Step::Announce && !has_left && self.variant != Variant::AnnouncesFirst {
                    return None;
                }
            }
            Step::Hear(at) => world.origins[at].heard = world.announced,
            Step::CoreHears => world.core_has_heard = world.announced,
            Step::Acknowledge => {
                let entry = world.acknowledged + 1;
                let holds =
                    |at: &usize| world.origins[*at].copy.min(world.origins[*at].heard) >= entry;
                let holders = (0..self.origins).filter(holds).map(|at| self.seats + at);
                let holders = (0..self.seats).chain(holders).collect();
                let is_safe = entry <= world.announced && self.rule().acknowledges(holders);
                world.acknowledged = is_safe.then_some(entry)?;
            }
        }
        world.origins.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ORIGINS_ARE_HEARD, |model: &Self, world: &World| {
                model.always(world, |Inquiry { asked, falsehood, .. }, end| {
                    world.origins.iter().enumerate().all(|(at, origin)| {
                        let told =
                            falsehood.filter(|it| it.0 == at).map_or(origin.heard, |it| it.2);
                        asked >> at & 1 == 0 || told <= end
                    })
                })
            }),
            // It takes a false origin and a silent core together, and then no rule could tell.
            Property::always(CORES_ARE_HEARD, |model: &Self, world: &World| {
                model.always(world, |inquiry, end| {
                    end >= world.acknowledged.min(world.core_has_heard)
                        || inquiry.falsehood.is_some()
                            && !inquiry.core_answers
                            && model.proof(inquiry.asked) == Proof::Bare
                })
            }),
            Property::always("four origins that answer hide nothing", |model: &Self, world| {
                model.always(world, |inquiry, end| {
                    end >= world.acknowledged || !model.do_they_witness || inquiry.asked < 0b1111
                })
            }),
            Property::always(RESUMES, |model: &Self, world: &World| {
                let all = Inquiry {
                    asked: (1 << model.origins) - 1,
                    core_answers: true,
                    falsehood: None,
                };
                world.was_hasty
                    || world.origins.iter().any(|origin| origin.copy < origin.sent)
                    || model.recover(world, all).is_some()
            }),
            Property::sometimes("all is acknowledged", |_, world: &World| {
                world.acknowledged == LAST
            }),
        ]
    }
}

const ORIGINS_ARE_HEARD: &str = "delivery waits if an origin tells of a change that is lost";
const CORES_ARE_HEARD: &str =
    "delivery waits if a core knows of an acknowledged change that is lost";
const RESUMES: &str = "the loss of every replica alone holds back no delivery";

#[test]
fn delivery_resumes_only_if_nobody_knows_of_more() {
    for (seats, origins, do_they_witness) in
        [(3, 3, true), (3, 4, true), (5, 3, true), (3, 2, false), (1, 3, false), (1, 1, false)]
    {
        let model = Hearsay { variant: Variant::Real, seats, origins, do_they_witness };
        let checked = model.checker().threads(4).spawn_bfs().join();
        println!("{seats} and {origins}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn each_weaker_rule_fails() {
    for (variant, seats, broken) in [
        (Variant::CopiesOverrule, 3, ORIGINS_ARE_HEARD),
        (Variant::OnlyOrigins, 3, CORES_ARE_HEARD),
        (Variant::OnlyOrigins, 1, CORES_ARE_HEARD),
        (Variant::SilenceIsNo, 1, CORES_ARE_HEARD),
        (Variant::NoSpare, 3, CORES_ARE_HEARD),
        (Variant::AnnouncesFirst, 3, RESUMES),
    ] {
        let model = Hearsay { variant, seats, origins: 3, do_they_witness: seats == 3 };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.spawn_bfs().join().discovery(broken).is_some(), "{variant:?}");
    }
}
