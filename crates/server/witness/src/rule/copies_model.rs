//! Explores every order of a short log's changes, its copies on origins, their lost or full disks and one change of
//! witnesses, under the real [`Rule`]. In each state every replica's disk may be lost, and any origins may answer.
//!
//! The three seats hold every change at once, so that as few origins as possible are needed. One fact is taken
//! from `model.rs`: a witness that counts again holds every acknowledged change, and its earlier answers are void.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

const SEATS: usize = 3;

/// The log's last entry. The second seating, if there is one, is in force from there on.
const LAST: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Real,
    /// An origin holds a change that its copy lacks.
    NoWait,
    /// A copy is whole from its first state.
    AnyCheckpoint,
    /// A witness that does not count can tell what its copy owes.
    OwesEarly,
    /// A witness stops waiting, and its copy is still called whole.
    KeepsMark,
    /// What a copy owes is noted before its witness waits again.
    OwesWhileExcused,
    /// An origin without a whole copy is an answer too.
    EmptyAnswers,
    /// Most origins are enough.
    Majority,
    /// Only the furthest copy's seating is heeded.
    OwnSeating,
    /// Only the latest seating's own panel is heeded.
    NoFormerPanels,
}

/// As in the registry's `copies/pledge.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mark {
    Whole,
    /// The entry that the copy must reach, once that is known.
    Owing(Option<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Origin {
    /// Whether each seating names it.
    is_named: [bool; 2],
    /// The last entry of the state that its witness holds.
    head: u8,
    counts: bool,
    /// The last entry of its copy.
    copy: Option<u8>,
    mark: Mark,
    /// Its witness does not wait for the copy.
    is_excused: bool,
    /// The poll has counted it.
    has_answered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// Sorted, since those that are alike are interchangeable.
    origins: Vec<Origin>,
    /// The entry that a poll is under way for.
    poll: u8,
    acknowledged: u8,
    /// How many more times a disk may be found full.
    full_disks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BeginPoll(u8),
    Answer(usize),
    /// An origin, and the entry.
    Extend(usize, u8),
    FindDiskFull(usize),
    /// As after a write, or a start.
    WaitAgain(usize),
    Review(usize),
    LoseDisk(usize),
    CountAgain(usize),
}

struct Copies {
    variant: Variant,
    /// `o` for each origin. One after `-` leaves, and one after `+` joins.
    layout: &'static str,
    /// With `None` there are none, and a new copy is marked in the step that begins it.
    full_disks: Option<u8>,
}

impl Copies {
    fn seating_at(&self, entry: u8) -> usize {
        usize::from(entry == LAST && self.layout.contains(['+', '-']))
    }

    /// The seats have the first places, and the origins that `seating` does not name the last.
    fn places(world: &World, seating: usize, is_wanted: impl Fn(usize, &Origin) -> bool) -> Places {
        let mut order = Vec::from_iter(world.origins.iter().enumerate());
        order.sort_by_key(|(_, origin)| !origin.is_named[seating]);
        let placed = (SEATS..).zip(order);
        placed.filter(|(_, (at, origin))| is_wanted(*at, origin)).map(|(place, _)| place).collect()
    }

    fn rule(world: &World, seating: usize, heeds_the_first: bool) -> Rule {
        let named_by = |which| Self::places(world, seating, |_, origin| origin.is_named[which]);
        let first = FormerPanel {
            rank: (0, 0),
            panel: Panel::new(SEATS, named_by(0).count()),
            seats: (0..SEATS).collect(),
            origins: named_by(0),
        };
        Rule {
            panel: Panel::new(SEATS, named_by(seating).count()),
            rank: (0, seating as u64),
            former: Vec::from_iter((seating == 1 && heeds_the_first).then_some(first)),
        }
    }

    fn answer(&self, world: &mut World, at: usize) {
        let seating = self.seating_at(world.poll);
        let origin = &mut world.origins[at];
        origin.head = origin.head.max(world.poll);
        let has_synced =
            origin.copy >= Some(world.poll) || origin.is_excused || self.variant == Variant::NoWait;
        // One that has left need only know that.
        origin.has_answered = origin.counts && (has_synced || !origin.is_named[seating]);

        let mut informed = Self::places(world, seating, |_, origin| origin.has_answered);
        (0..SEATS).for_each(|seat| informed.insert(seat));
        if Self::rule(world, seating, true).acknowledges(informed) {
            world.acknowledged = world.acknowledged.max(world.poll);
        }
    }

    fn review(&self, origin: &mut Origin) -> Option<()> {
        let Mark::Owing(known) = origin.mark else { return None };
        if origin.is_excused && self.variant != Variant::OwesWhileExcused {
            return None;
        }
        let end = origin.copy?;
        let can_tell = origin.counts || self.variant == Variant::OwesEarly;
        let owed = known.or(can_tell.then_some(origin.head))?;
        let has_reached = end >= owed || self.variant == Variant::AnyCheckpoint;
        let is_whole = has_reached && !origin.is_excused;
        origin.mark = if is_whole { Mark::Whole } else { Mark::Owing(Some(owed)) };
        Some(())
    }

    /// The last entry of the recovered log, if the origins whose bits are set are enough to ask.
    fn recover(&self, world: &World, asked: u32) -> Option<u8> {
        let is_asked = |at: usize| asked >> at & 1 == 1;
        let heard = || world.origins.iter().enumerate().filter(|(at, _)| is_asked(*at));
        let furthest = heard().filter_map(|(_, origin)| origin.copy).max()?;
        let latest = match self.variant {
            Variant::OwnSeating => furthest,
            _ => heard().map(|(_, origin)| origin.head).fold(furthest, u8::max),
        };
        let seating = self.seating_at(latest);
        let heeds_the_first =
            self.seating_at(furthest) == 0 && self.variant != Variant::NoFormerPanels;
        let rule = Self::rule(world, seating, heeds_the_first);
        let copies = Self::places(world, seating, |at, origin| {
            is_asked(at) && (origin.mark == Mark::Whole || self.variant == Variant::EmptyAnswers)
        });
        let are_enough = match self.variant {
            Variant::Majority => 2 * copies.count() > rule.panel.origins,
            _ => rule.leave_out_no_change(copies),
        };
        are_enough.then_some(furthest)
    }

    fn recoveries(&self, world: &World) -> impl Iterator<Item = u8> {
        (1..1 << world.origins.len()).filter_map(|asked| self.recover(world, asked))
    }
}

impl Model for Copies {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let origin = |word: &str| Origin {
            is_named: [!word.starts_with('+'), !word.starts_with('-')],
            head: 0,
            counts: true,
            copy: Some(0).filter(|_| !word.starts_with('+')),
            mark: if word.starts_with('+') { Mark::Owing(None) } else { Mark::Whole },
            is_excused: false,
            has_answered: false,
        };
        let origins = self.layout.split(' ').map(origin).collect();
        vec![World { origins, poll: 0, acknowledged: 0, full_disks: self.full_disks.unwrap_or(0) }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.acknowledged + 1..=LAST).map(Step::BeginPoll));
        for (at, origin) in world.origins.iter().enumerate() {
            steps.extend([Step::Answer(at), Step::LoseDisk(at), Step::CountAgain(at)]);
            steps.extend([Step::FindDiskFull(at), Step::WaitAgain(at), Step::Review(at)]);
            let first = origin.copy.map_or(0, |end| end + 1);
            steps.extend((first..=LAST).map(|entry| Step::Extend(at, entry)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::BeginPoll(entry) => {
                world.poll = entry;
                world.origins.iter_mut().for_each(|origin| origin.has_answered = false);
            }
            Step::Answer(at) => self.answer(&mut world, at),
            Step::Extend(at, entry) => {
                let origin = &mut world.origins[at];
                origin.copy = Some(entry);
                if self.full_disks.is_none() && origin.mark != Mark::Whole {
                    self.review(origin).filter(|()| origin.mark == Mark::Whole)?;
                }
            }
            Step::FindDiskFull(at) => {
                world.full_disks = world.full_disks.checked_sub(1)?;
                let origin = &mut world.origins[at];
                origin.is_excused = true;
                if self.variant != Variant::KeepsMark {
                    origin.mark = Mark::Owing(None);
                }
            }
            Step::WaitAgain(at) => world.origins[at].is_excused = false,
            Step::Review(at) => self.review(&mut world.origins[at])?,
            Step::LoseDisk(at) => {
                let origin = &mut world.origins[at];
                *origin = Origin {
                    head: 0,
                    counts: false,
                    copy: None,
                    mark: Mark::Owing(None),
                    is_excused: false,
                    ..*origin
                };
            }
            Step::CountAgain(at) => {
                let origin = Some(&mut world.origins[at]).filter(|origin| !origin.counts)?;
                origin.head = origin.head.max(world.acknowledged);
                origin.counts = true;
                origin.has_answered = false;
            }
        }
        world.origins.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let loses_nothing = |model: &Self, world: &World| {
            model.recoveries(world).all(|it| it >= world.acknowledged)
        };
        let can_recover = |model: &Self, world: &World| {
            let all = (1 << world.origins.len()) - 1;
            world.origins.iter().any(|origin| origin.mark != Mark::Whole)
                || model.recover(world, all).is_some()
        };
        vec![
            Property::always(SAFE, loses_nothing),
            Property::always("whole copies on all origins are enough", can_recover),
            Property::sometimes("all is acknowledged", |_, world: &World| {
                world.acknowledged == LAST
            }),
        ]
    }
}

const SAFE: &str = "no recovery lacks an acknowledged change";

#[test]
fn no_recovery_lacks_an_acknowledged_change() {
    // In every detail they take ten minutes.
    let is_whole = std::env::var_os("RIDGELINE_WHOLE_MODEL").is_some();
    let detailed = |full_disks| is_whole.then_some(full_disks);
    for (layout, full_disks) in [
        ("o o o", detailed(3).or(Some(1))),
        ("o o o o", detailed(1)),
        ("o o o +o", detailed(0)),
        ("o o o -o", detailed(0)),
        ("o o -o +o", detailed(0)),
    ] {
        let model = Copies { variant: Variant::Real, layout, full_disks };
        let checked = model.checker().threads(4).spawn_bfs().join();
        println!("{layout}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn each_weaker_rule_loses_one() {
    for (variant, layout) in [
        (Variant::NoWait, "o o o"),
        (Variant::AnyCheckpoint, "o o o"),
        (Variant::OwesEarly, "o o o"),
        (Variant::KeepsMark, "o o o"),
        (Variant::OwesWhileExcused, "o o o"),
        (Variant::EmptyAnswers, "o o o"),
        (Variant::Majority, "o o o"),
        (Variant::OwnSeating, "o o -o +o"),
        (Variant::NoFormerPanels, "o o -o +o"),
    ] {
        let full_disks = (layout == "o o o").then_some(1);
        let checker = Copies { variant, layout, full_disks }
            .checker()
            .finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(SAFE).is_some(), "{variant:?}");
    }
}

#[test]
fn all_of_three_origins_must_answer_or_three_of_four() {
    // The seats, the origins, how many of those answer, and whether that is enough.
    for (seats, origins, answering, expected) in [
        (3, 3, 3, true),
        (3, 3, 2, false),
        (3, 4, 3, true),
        (3, 4, 2, false),
        (5, 3, 3, true),
        (3, 2, 2, false),
        (1, 0, 0, false),
    ] {
        let rule = Rule { panel: Panel::new(seats, origins), rank: (0, 0), former: Vec::new() };
        let is_enough = rule.leave_out_no_change((seats..seats + answering).collect());
        assert_eq!(is_enough, expected, "{answering} of {origins} beside {seats} seats");
    }
}
