//! Explores every order of one revocation's spread, reboots, lost disks and up to two changes of witnesses,
//! under the real [`Rule`]. A revocation is the hard case, since the registry's log may lack it.
//!
//! Any number of witnesses may be rebooted at once, which includes a power cut to all. One at a time
//! copies from the others. In larger panels nothing else happens meanwhile, which keeps the tests quick.

use stateright::{Checker, Model, Property};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Real,
    /// Only a minority of the witnessing origins is expected to lose disks, however many origins there are.
    OwnMinority,
    /// Earlier seatings are taken to bear the losses that added origins allow.
    IgnoreGrowth,
    /// One witness fewer acknowledges.
    FewerHolders,
    /// A witness that comes back goes on counting.
    TrustTheDisk,
    /// An answer counts whatever its stamp.
    NoStamps,
    /// After a power cut, two may stay unheard.
    TwoUnheard,
    /// A new seating is treated as settled from the start.
    IgnoreFormerPanels,
    /// All the present witnesses together can always acknowledge.
    AllSuffice,
    /// One that has heard all the present witnesses counts, whoever has left.
    CountWithoutTheDeparted,
    /// One that is named again counts as if it had never left.
    ReturnUnchanged,
    /// A lease under a new seating heeds no earlier one.
    PresentLease,
    /// A seating is settled whichever revocations its witnesses have.
    SettleUnlevel,
    /// A witness of a new seating counts without asking anyone.
    NoHandOver,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    is_origin: bool,
    /// Whether each seating names it.
    is_named: [bool; 3],
    /// It never runs, and the operator has signed that.
    is_stopped: bool,
    /// The latest seating that it holds.
    held: usize,
    counted_under: Option<usize>,
    has_revocation: bool,
    has_lost_disk: bool,
    /// Its stamp is the one that the poll began with.
    is_steady: bool,
    /// The poll has counted it.
    has_answered: bool,
    is_copying: bool,
    /// What it told the one that is copying: `held` and `counted_under`.
    report: Option<(usize, Option<usize>)>,
}

impl Witness {
    fn hold(&mut self, seating: usize, variant: Variant) {
        if seating > self.held {
            let returns = self.is_named[seating] && !self.is_named[self.held];
            self.counted_under.take_if(|_| returns && variant != Variant::ReturnUnchanged);
            self.held = seating;
        }
    }

    fn counts_under(&self, seating: usize) -> bool {
        self.held == seating && self.counted_under == Some(seating)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// Sorted, since witnesses of one kind are interchangeable.
    witnesses: Vec<Witness>,
    /// How many origins each seating says that the overlay has, if those are more than its witnesses.
    stated_origins: [usize; 3],
    /// The seating under which a poll is under way.
    poll: Option<usize>,
    settled: usize,
    /// The same, when the poll began.
    settled_before: usize,
    is_acknowledged: bool,
}

fn rank(seating: usize) -> Rank {
    (0, seating as u64)
}

/// Whether a poll under `seating` can count this witness.
fn is_informed(rule: &Rule, seating: usize, place: usize, witness: &Witness) -> bool {
    witness.counts_under(seating)
        || witness.counted_under.is_some() && rule.has_left(place, Some(rank(witness.held)))
}

fn acknowledges_ignoring_growth(rule: &Rule, informed: Places) -> bool {
    let is_misled = |former: &FormerPanel| former.can_be_misled_by(informed.complement());
    rule.panel.acknowledges(informed) && !rule.former.iter().any(is_misled)
}

impl World {
    /// The witnesses of a seating and then all others, each with its index in the world.
    fn in_order(&self, seating: usize) -> impl Iterator<Item = (usize, &Witness)> {
        let all = self.witnesses.iter().enumerate();
        let named = all.clone().filter(move |(_, witness)| witness.is_named[seating]);
        named.chain(all.filter(move |(_, witness)| !witness.is_named[seating]))
    }

    fn all_places(&self, seating: usize, is_wanted: impl Fn(usize, &Witness) -> bool) -> Places {
        let all = self.in_order(seating).enumerate();
        all.filter(|(place, (_, one))| is_wanted(*place, one)).map(|(place, _)| place).collect()
    }

    /// Among those that the seating names.
    fn places(&self, seating: usize, is_wanted: impl Fn(&Witness) -> bool) -> Places {
        self.all_places(seating, |_, witness| witness.is_named[seating] && is_wanted(witness))
    }

    fn panel(&self, seating: usize) -> Panel {
        let seats = self.places(seating, |witness| !witness.is_origin).count();
        let origins = self.places(seating, |witness| witness.is_origin).count();
        Panel::new(seats, origins).among(self.stated_origins[seating])
    }

    fn rule(&self, seating: usize, settled: usize) -> Rule {
        let former = |earlier: usize| {
            let of_kind = |is_origin| {
                self.all_places(seating, |_, one| {
                    one.is_named[earlier] && one.is_origin == is_origin && !one.is_stopped
                })
            };
            FormerPanel {
                rank: rank(earlier),
                panel: self.panel(earlier),
                seats: of_kind(false),
                origins: of_kind(true),
            }
        };
        let former = (settled..seating).map(former).collect();
        Rule { panel: self.panel(seating), rank: rank(seating), former }
    }

    /// Fewer than half of the seats, and fewer than half of all origins, may be without their disks. Added
    /// origins count once something has been acknowledged with them.
    fn is_within_fault_model(&self, all_origins: [usize; 3]) -> bool {
        (0..3).all(|seating| {
            [false, true].into_iter().all(|is_origin| {
                let mut all = self.places(seating, |one| one.is_origin == is_origin).count();
                if is_origin {
                    all = all.max(all_origins[seating.max(self.settled)]);
                }
                let lost =
                    self.places(seating, |one| one.is_origin == is_origin && one.has_lost_disk);
                lost.count() == 0 || 2 * lost.count() < all
            })
        })
    }

    fn end_copying(&mut self) {
        for witness in &mut self.witnesses {
            witness.is_copying = false;
            witness.report = None;
        }
    }

    fn set_poll(&mut self, poll: Option<usize>) {
        self.poll = poll;
        self.settled_before = poll.map_or(0, |seating| seating.min(self.settled));
        for witness in &mut self.witnesses {
            witness.is_steady = !witness.is_stopped
                && poll.is_some_and(|seating| witness.is_named[..=seating].contains(&true));
            witness.has_answered = false;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BeginPoll(usize),
    Answer(usize),
    Reboot(usize),
    LoseDisk(usize),
    /// A witness, and the seating.
    HearOfSeating(usize, usize),
    /// Something else is acknowledged under this seating.
    Settle(usize),
    BeginCopying(usize),
    CopyFrom(usize),
    /// From each witness whose bit is set.
    CopyAtOnce(usize, u16),
}

#[derive(Clone, Copy, PartialEq)]
enum Copying {
    CallByCall,
    AtOnce,
    /// The same, but only if it then counts. Nothing merely reboots, and the revocation is sent under the
    /// first seating. That leaves out stories, so it can only show that a rule is too weak.
    Briefly,
}

struct Witnesses {
    variant: Variant,
    copying: Copying,
    first: World,
    seatings: usize,
    /// How many origins the overlay has under each seating, if those are more than its witnesses.
    all_origins: [usize; 3],
}

impl Witnesses {
    /// `panel` has `r` for each replica and `o` for each origin. One after `-` leaves, and one after `+` joins.
    /// One after `!` leaves and is declared stopped. For three seatings, a prefix such as `101` says which name it.
    /// An ending such as `of 9` gives the number of all origins, and `of 4 then 9` a change of that.
    fn new(panel: &str, variant: Variant, copying: Copying) -> Self {
        let (panel, counts) = panel.split_once(" of ").unwrap_or((panel, "0"));
        let (before, after) = counts.split_once(" then ").unwrap_or((counts, counts));
        let all_origins = [before, after, after].map(|count| count.parse().unwrap());
        let witness = |word: &str| {
            let is_named = match word.as_bytes() {
                [b'+', _] => [false, true, true],
                [b'-' | b'!', _] => [true, false, false],
                &[first, second, third, _] => [first, second, third].map(|digit| digit == b'1'),
                _ => [true; 3],
            };
            let is_stopped = word.starts_with('!');
            let counted_under = Some(0).filter(|_| is_named[0] && !is_stopped);
            Witness {
                is_origin: word.ends_with('o'),
                is_named,
                is_stopped,
                counted_under,
                ..Witness::default()
            }
        };
        let mut witnesses = Vec::from_iter(panel.split(' ').map(witness));
        witnesses.sort();
        let first = World {
            witnesses,
            stated_origins: if variant == Variant::OwnMinority { [0; 3] } else { all_origins },
            poll: None,
            settled: 0,
            settled_before: 0,
            is_acknowledged: false,
        };
        let changes = if panel.contains('1') {
            2
        } else {
            (panel.contains(['+', '-', '!']) || before != after).into()
        };
        Self { variant, copying, first, seatings: 1 + changes, all_origins }
    }

    fn answer(&self, world: &mut World, at: usize) -> Option<()> {
        let seating = world.poll?;
        let mut rule = world.rule(seating, world.settled_before);
        let place = world.in_order(seating).position(|(index, _)| index == at)?;
        if !rule.concerns(place) {
            return None;
        }
        let witness = &mut world.witnesses[at];
        // One that has left need not store it.
        witness.has_revocation |= witness.is_named[seating];
        witness.hold(seating, self.variant);
        let is_steady = std::mem::take(&mut witness.is_steady) || self.variant == Variant::NoStamps;
        witness.has_answered |= is_steady && is_informed(&rule, seating, place, witness);
        let informed = world.all_places(seating, |_, witness| witness.has_answered);
        let lacking = rule.panel.others(informed).count();
        if self.variant == Variant::IgnoreFormerPanels {
            rule.former.clear();
        }
        world.is_acknowledged = match self.variant {
            Variant::FewerHolders => lacking <= rule.panel.lease_size(),
            Variant::IgnoreGrowth => acknowledges_ignoring_growth(&rule, informed),
            Variant::AllSuffice if lacking == 0 => true,
            _ => rule.acknowledges(informed),
        };
        if world.is_acknowledged {
            world.set_poll(None);
        }
        Some(())
    }

    fn copy(&self, world: &mut World, from: usize) -> Option<()> {
        let at = world.witnesses.iter().position(|witness| witness.is_copying)?;
        let source = Some(world.witnesses[from]).filter(|source| !source.is_stopped)?;
        let copier = &mut world.witnesses[at];
        copier.has_revocation |= source.has_revocation;
        copier.hold(source.held, self.variant);
        copier.report = Some((copier.held, copier.counted_under));
        world.witnesses[from].is_steady &= copier.counted_under.is_some();
        world.witnesses[from].report = Some((source.held, source.counted_under));
        Some(())
    }

    /// Lets the one that is copying count, if it has heard enough.
    fn review(&self, world: &mut World) -> Option<()> {
        let at = world.witnesses.iter().position(|witness| witness.is_copying)?;
        let Witness { held: seating, counted_under: former, is_named, .. } = world.witnesses[at];
        let mut rule = world.rule(seating, world.settled);
        if self.variant == Variant::CountWithoutTheDeparted {
            rule.former.clear();
        }
        let is_heard = |place, one: &Witness| {
            let held = one.report.map(|(held, _)| held);
            held == Some(seating) || rule.has_left(place, held.map(rank))
        };
        let hands_over =
            |one: &Witness| one.is_named[seating] && one.report == Some((seating, former));
        let heard = Heard {
            has_registry: true,
            all: world.all_places(seating, is_heard),
            counting: world.places(seating, |one| one.report == Some((seating, Some(seating)))),
            former: former.map(|former| (world.panel(former), world.places(former, hands_over))),
        };
        let is_lax = match self.variant {
            Variant::TwoUnheard => rule.panel.others(heard.all).count() <= 2,
            Variant::NoHandOver => seating == 1 && (former.is_some() || !is_named[0]),
            _ => false,
        };
        if is_named[seating] && (is_lax || rule.lets_count(&heard)) {
            world.witnesses[at].counted_under = Some(seating);
            world.witnesses[at].has_lost_disk = false;
            world.end_copying();
        }
        Some(())
    }

    fn reboot(&self, world: &mut World, at: usize) {
        if world.witnesses[at].is_copying {
            world.end_copying();
        }
        let witness = &mut world.witnesses[at];
        witness.is_steady = false;
        witness.counted_under.take_if(|_| self.variant != Variant::TrustTheDisk);
    }
}

impl Model for Witnesses {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![self.first.clone()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.is_acknowledged {
            steps.extend((0..self.seatings).map(Step::BeginPoll));
        }
        steps.extend((world.settled + 1..self.seatings).map(Step::Settle));
        let is_anyone_copying = world.witnesses.iter().any(|witness| witness.is_copying);
        let is_twin = |at: &usize| world.witnesses[at - 1] == world.witnesses[*at];
        let twins: u16 = (1..world.witnesses.len()).filter(is_twin).map(|at| 1 << at).sum();
        for (at, witness) in world.witnesses.iter().enumerate() {
            if witness.is_stopped || twins >> at & 1 == 1 {
                continue;
            }
            steps.extend([
                Step::Answer(at),
                Step::Reboot(at),
                Step::LoseDisk(at),
                Step::CopyFrom(at),
            ]);
            // One that knows that it has left for good asks nobody.
            let may_count = witness.is_named[witness.held..].contains(&true);
            if !is_anyone_copying && may_count && !witness.counts_under(witness.held) {
                // Of witnesses that are alike, it asks the first ones.
                let sets =
                    (1..1 << world.witnesses.len()).filter(|set| set & twins & !(set << 1) == 0);
                match self.copying {
                    Copying::CallByCall => steps.push(Step::BeginCopying(at)),
                    Copying::AtOnce | Copying::Briefly => {
                        steps.extend(
                            sets.filter(|set| set >> at & 1 == 1)
                                .map(|set| Step::CopyAtOnce(at, set)),
                        );
                    }
                }
            }
            let later = witness.held + 1..self.seatings;
            steps.extend(later.map(|seating| Step::HearOfSeating(at, seating)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::BeginPoll(1..) | Step::Reboot(_) if self.copying == Copying::Briefly => {
                return None;
            }
            Step::BeginPoll(seating) => world.set_poll(Some(seating)),
            Step::Answer(at) => self.answer(&mut world, at)?,
            Step::Reboot(at) => self.reboot(&mut world, at),
            Step::LoseDisk(at) => {
                self.reboot(&mut world, at);
                let witness = &mut world.witnesses[at];
                *witness =
                    Witness { held: 0, has_revocation: false, has_lost_disk: true, ..*witness };
                if !world.is_within_fault_model(self.all_origins) {
                    return None;
                }
            }
            Step::HearOfSeating(at, seating) => world.witnesses[at].hold(seating, self.variant),
            Step::Settle(seating) => {
                let rule = world.rule(seating, world.settled);
                // The asker has the revocation or lacks it, and counts only those that agree.
                for is_known in [false, true] {
                    let informed = |place, one: &Witness| {
                        let agrees = one.has_revocation == is_known
                            || is_known && !one.is_named[seating]
                            || self.variant == Variant::SettleUnlevel;
                        agrees && is_informed(&rule, seating, place, one)
                    };
                    let informed = world.all_places(seating, informed);
                    let is_lax = self.variant == Variant::IgnoreGrowth
                        && acknowledges_ignoring_growth(&rule, informed);
                    if is_lax || rule.acknowledges(informed) {
                        world.settled = seating;
                    }
                }
            }
            Step::BeginCopying(at) => world.witnesses[at].is_copying = true,
            Step::CopyAtOnce(at, set) => {
                world.witnesses[at].is_copying = true;
                for from in (0..world.witnesses.len()).filter(|from| set >> from & 1 == 1) {
                    self.copy(&mut world, from);
                }
                self.review(&mut world);
                if self.copying == Copying::Briefly && world.witnesses[at].is_copying {
                    return None;
                }
                world.end_copying();
            }
            Step::CopyFrom(from) => {
                self.copy(&mut world, from)?;
                self.review(&mut world)?;
            }
        }
        world.witnesses.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |model: &Self, world: &World| {
            let hides_it = |seating| {
                let lacking =
                    world.places(seating, |one| one.counts_under(seating) && !one.has_revocation);
                let settled =
                    if model.variant == Variant::PresentLease { seating } else { world.settled };
                world.rule(seating, settled).gives_lease(lacking)
            };
            !world.is_acknowledged || !(0..model.seatings).any(hides_it)
        };
        let is_done = |model: &Self, world: &World| {
            let last = model.seatings - 1;
            world.is_acknowledged && world.places(last, |one| !one.counts_under(last)).count() == 0
        };
        vec![Property::always(SAFE, is_safe), Property::sometimes("all end up counting", is_done)]
    }
}

const THREADS: usize = 4;

const SAFE: &str = "no lease hides an acknowledged revocation";

fn holds_for(copying: Copying, panels: &[&str]) {
    for panel in panels {
        let checker = Witnesses::new(panel, Variant::Real, copying).checker();
        let checked = checker.threads(THREADS).spawn_bfs().join();
        println!("{panel}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn no_lease_hides_an_acknowledged_revocation() {
    holds_for(Copying::AtOnce, &["r r r o o o"]);
}

#[test]
fn nor_in_a_small_overlay() {
    holds_for(Copying::CallByCall, &["r", "r r", "r r r", "r r r o"]);
    holds_for(Copying::AtOnce, &["r r r o o"]);
}

#[test]
fn nor_if_the_witnessing_origins_are_a_minority_of_all() {
    holds_for(
        Copying::AtOnce,
        &["r r r o of 3", "r r r o o of 3", "r r r o o of 5", "r r r o of 1 then 3"],
    );
}

#[test]
fn nor_while_the_witnesses_change() {
    holds_for(Copying::CallByCall, &["r +r", "r -r", "r r -r", "r r +r"]);
    holds_for(Copying::AtOnce, &["r r +r +o", "r r r -o", "r r r +o"]);
}

#[test]
fn nor_if_those_that_leave_are_enough_for_a_lease() {
    holds_for(Copying::CallByCall, &["-r +r", "r -r -r", "r !r !r"]);
    holds_for(Copying::AtOnce, &["r r -r -o", "r r r !o !o !o"]);
}

#[test]
fn nor_across_two_changes() {
    holds_for(Copying::AtOnce, &["r 110r 100r", "r r 101r", "r 011r 001r", "110r 011r 001r"]);
}

/// These take minutes to explore whole, so only the shortest stories are. With `RIDGELINE_WHOLE_MODEL` set, all are.
fn holds_at_first(variant: Variant, copying: Copying, panels: &[&str]) {
    const STATES_MAX: usize = 300_000;
    let is_whole = std::env::var_os("RIDGELINE_WHOLE_MODEL").is_some();
    for panel in panels {
        let checker = Witnesses::new(panel, variant, copying).checker();
        let checker = if is_whole {
            checker.threads(THREADS)
        } else {
            checker.target_state_count(STATES_MAX)
        };
        let checked = checker.spawn_bfs().join();
        println!("{panel}: {} states, {} steps", checked.unique_state_count(), checked.max_depth());
        if is_whole {
            checked.assert_properties();
        } else {
            checked.assert_no_discovery(SAFE);
        }
    }
}

/// `RIDGELINE_PANELS` gives others, which commas part.
#[test]
fn nor_in_given_panels() {
    match std::env::var("RIDGELINE_PANELS") {
        Ok(panels) => holds_for(Copying::AtOnce, &Vec::from_iter(panels.split(','))),
        Err(_) => holds_at_first(Variant::Real, Copying::AtOnce, &["r r r 101r"]),
    }
}

#[test]
fn nor_in_a_larger_panel() {
    holds_at_first(
        Variant::Real,
        Copying::AtOnce,
        &["r r r o o o o", "r r r o +o", "r r r o -o", "r r r -o +o", "r r r -r -r"],
    );
    holds_at_first(Variant::Real, Copying::CallByCall, &["r r r o o", "r r r o o o"]);
}

#[test]
fn each_weaker_rule_lets_one_be_hidden() {
    for (variant, panel) in [
        (Variant::IgnoreGrowth, "r r r o of 1 then 3"),
        (Variant::FewerHolders, "r r r o o o"),
        (Variant::TrustTheDisk, "r r r o o o"),
        (Variant::NoStamps, "r r r o o o"),
        (Variant::TwoUnheard, "r r r o o o"),
        (Variant::IgnoreFormerPanels, "r r r -o"),
        (Variant::AllSuffice, "r r -r -o"),
        (Variant::NoHandOver, "r r +r"),
    ] {
        assert!(is_hidden(variant, panel, Copying::AtOnce), "{variant:?}");
    }
}

#[test]
fn so_do_those_that_need_a_longer_story() {
    for (variant, panel) in [
        (Variant::OwnMinority, "r r r o o o o of 7"),
        (Variant::OwnMinority, "r r r o o o o of 9"),
        (Variant::CountWithoutTheDeparted, "r r r -r -r"),
        (Variant::PresentLease, "r r r -o +o"),
        (Variant::SettleUnlevel, "r r r -o +o"),
    ] {
        assert!(is_hidden(variant, panel, Copying::Briefly), "{variant:?}");
    }
}

/// A lease that heeds the earlier panels makes up for this guard, so `memory.rs` has its own test of it.
#[test]
fn a_witness_that_returns_unchanged_hides_nothing() {
    holds_at_first(Variant::ReturnUnchanged, Copying::AtOnce, &["r r r 101r"]);
}

fn is_hidden(variant: Variant, panel: &str, copying: Copying) -> bool {
    let checker = Witnesses::new(panel, variant, copying).checker().threads(THREADS);
    let checked = checker.finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{variant:?}: {} states", checked.unique_state_count());
    checked.discovery(SAFE).is_some()
}

#[test]
fn any_two_may_be_down_and_so_may_a_minority_of_each_kind() {
    // The seats and origins in all and up; whether they acknowledge; how many more delivery can lose.
    for (all, up, acknowledges, spare) in [
        ((3, 3), (3, 3), true, Some(3)),
        ((3, 3), (1, 3), true, Some(1)),
        ((3, 3), (0, 3), false, Some(0)),
        ((3, 3), (2, 0), false, None),
        ((3, 4), (1, 4), true, Some(1)),
        ((3, 4), (0, 4), false, Some(0)),
        ((3, 4), (1, 2), false, None),
        ((5, 3), (3, 2), true, Some(1)),
        ((5, 3), (0, 3), false, Some(0)),
        ((5, 3), (2, 1), false, None),
        ((3, 1), (2, 0), false, Some(0)),
        ((3, 1), (3, 0), true, Some(1)),
        ((1, 0), (1, 0), true, Some(0)),
    ] {
        let panel = Panel::new(all.0, all.1);
        let places = Places::from_iter((0..up.0).chain(all.0..all.0 + up.1));
        assert_eq!(
            (panel.acknowledges(places), panel.spare(places)),
            (acknowledges, spare),
            "{up:?} of {all:?}"
        );
    }
}
