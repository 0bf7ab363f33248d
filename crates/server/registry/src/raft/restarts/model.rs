//! Explores every order of messages and restarts in a small group that runs the real rules.
//!
//! Raft is cut down to the one conflict that matters. The leader of term 1 replicates an entry,
//! while another replica campaigns for term 2. If the entry is committed and a candidate without it
//! wins, an acknowledged write is lost. A link that is cut is a message that is never chosen.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::{Answer, Answers, Incarnation, Incarnations, Roll, Tally, Verdict};

type Id = usize;
const LEADER: Id = 0;
const CANDIDATE: Id = 1;
const SAFE: &str = "no leader lacks a committed entry";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Current,
    /// Ask a majority of the others, and count every reply ever given.
    AskOnly,
    /// As `Current`, but a replica's answer counts even before it has caught up.
    AnyoneIsAWitness,
    /// As `Current`, but a replica takes any disk for the one that it left.
    TrustTheDisk,
}

struct Group {
    rule: Rule,
    size: usize,
    /// Each restart in turn may hit any of these replicas.
    restarts: Vec<Vec<Id>>,
    /// Whether one reply at a time may be overtaken by anything else.
    delays: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    has_entry: bool,
    in_term_2: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    progress: Progress,
    known: Incarnations<Id>,
    incarnation: Incarnation,
    remembers: bool,
    lost_its_disk: bool,
    /// Whether the entry is its floor.
    floor: bool,
    starting: Option<Answers<Id, Progress>>,
    /// The majority that it is collecting, as Raft sees it and as the rules do.
    collecting: Option<(BTreeSet<Id>, Tally<Id, ()>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Reply {
    from: Id,
    to: Id,
    incarnation: Incarnation,
    known: Incarnations<Id>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    replicas: Vec<Replica>,
    delayed: Option<Reply>,
    restarts: usize,
    committed: bool,
    elected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Sealed,
    /// Unchanged, but the machine has rebooted.
    Unsealed,
    /// From before the entry, the campaign and every restart.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign,
    /// The leader sends its entry, or the candidate asks for a vote.
    Request {
        from: Id,
        to: Id,
        delay: bool,
    },
    Deliver,
    Restart(Id, Disk),
    /// A starting replica asks another.
    Ask(Id, Id),
}

impl Group {
    fn request(&self, world: &mut World, from: Id, to: Id) -> Option<Reply> {
        let known = world.replicas[from].known.clone();
        let replica = &mut world.replicas[to];
        let Progress { has_entry, in_term_2 } = &mut replica.progress;
        let refuses = if from == LEADER { *in_term_2 } else { *has_entry || replica.floor };
        if refuses || replica.starting.is_some() {
            return None;
        }
        *(if from == LEADER { has_entry } else { in_term_2 }) = true;
        replica.known.merge(&known);
        replica.catch_up();
        let (incarnation, known) = (replica.incarnation, replica.known.clone());
        Some(Reply { from: to, to: from, incarnation, known })
    }

    fn deliver(&self, world: &mut World, Reply { from, to, incarnation, known }: Reply) {
        let replica = &mut world.replicas[to];
        replica.known.merge(&known);
        let Some((counted, tally)) = &mut replica.collecting else { return };
        match tally.count(&replica.known, (&from, incarnation), (), |()| false) {
            Verdict::Stale if self.rule != Rule::AskOnly => {}
            Verdict::Spoiled if self.rule != Rule::AskOnly => replica.collecting = None,
            _ if counted.insert(from) && 2 * counted.len() > self.size => {
                *(if to == LEADER { &mut world.committed } else { &mut world.elected }) = true;
                replica.collecting = None;
            }
            _ => {}
        }
    }

    fn restart(&self, world: &mut World, id: Id, disk: Disk) -> Option<()> {
        world.restarts += 1;
        world.delayed.take_if(|reply| reply.to == id);
        let replica = &mut world.replicas[id];
        (replica.collecting, replica.floor) = (None, false);
        if disk == Disk::Old {
            (replica.progress, replica.known) = (Progress::default(), Incarnations::new());
            replica.lost_its_disk = true;
        }
        replica.starting = Some(Answers::new());
        if !replica.remembers || disk != Disk::Sealed && self.rule != Rule::TrustTheDisk {
            replica.begin_anew(id, world.restarts);
        }
        let lost = world.replicas.iter().filter(|replica| replica.lost_its_disk).count();
        (2 * lost < self.size).then_some(())
    }

    fn ask(&self, world: &mut World, id: Id, other: Id) {
        let announced = world.replicas[id].known.clone();
        world.replicas[other].known.merge(&announced);
        let known = world.replicas[other].known.clone();
        let mut answer = world.replicas[other].answer();
        answer.remembers |= matches!(self.rule, Rule::AskOnly | Rule::AnyoneIsAWitness);

        let replica = &mut world.replicas[id];
        replica.known.merge(&known);
        if replica.known.has_ended(&id, replica.incarnation) {
            return replica.begin_anew(id, world.restarts);
        }
        let own = replica.answer();
        let answers = replica.starting.as_mut().expect("only a starting replica asks");
        answers.add(&replica.known, id, own);
        answers.add(&replica.known, other, answer);
        let roll = Roll { admitted: (0..self.size).collect(), rumoured: BTreeSet::new() };
        if answers.cover(&roll.admitted, &roll, |_| Some(())) {
            replica.progress.in_term_2 = answers.progress().any(|heard| heard.in_term_2);
            replica.floor = !replica.remembers && answers.progress().any(|heard| heard.has_entry);
            replica.starting = None;
            replica.catch_up();
        }
    }
}

impl Replica {
    fn answer(&self) -> Answer<Progress> {
        Answer { incarnation: self.incarnation, remembers: self.remembers, progress: self.progress }
    }

    /// Later restarts draw lower numbers, which is the unlucky case.
    fn begin_anew(&mut self, id: Id, restarts: usize) {
        self.incarnation = self.known.begin(&id, u64::MAX - restarts as u64);
        (self.remembers, self.starting) = (false, Some(Answers::new()));
    }

    fn catch_up(&mut self) {
        if self.progress.has_entry >= self.floor {
            (self.remembers, self.lost_its_disk, self.floor) = (true, false, false);
        }
    }
}

impl Model for Group {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let replica = Replica {
            progress: Progress::default(),
            known: Incarnations::new(),
            incarnation: Incarnation::default(),
            remembers: true,
            lost_its_disk: false,
            floor: false,
            starting: None,
            collecting: None,
        };
        let mut replicas = vec![replica; self.size];
        replicas[LEADER].progress.has_entry = true;
        replicas[LEADER].collecting = Some(([LEADER].into(), Tally::new()));
        vec![World { replicas, delayed: None, restarts: 0, committed: false, elected: false }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Campaign, Step::Deliver]);
        for &id in self.restarts.get(world.restarts).into_iter().flatten() {
            steps.extend([Disk::Sealed, Disk::Unsealed, Disk::Old].map(|d| Step::Restart(id, d)));
        }
        for (from, replica) in world.replicas.iter().enumerate() {
            for to in (0..self.size).filter(|&to| to != from) {
                if replica.starting.is_some() {
                    steps.push(Step::Ask(from, to));
                } else if replica.collecting.is_some() {
                    steps.push(Step::Request { from, to, delay: false });
                    if self.delays && world.delayed.is_none() {
                        steps.push(Step::Request { from, to, delay: true });
                    }
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            // A candidate that has the entry is no danger, so it does not campaign here.
            Step::Campaign => {
                let candidate = &mut world.replicas[CANDIDATE];
                let may = candidate.remembers && candidate.starting.is_none();
                (may && candidate.progress == Progress::default()).then_some(())?;
                candidate.progress.in_term_2 = true;
                candidate.collecting = Some(([CANDIDATE].into(), Tally::new()));
            }
            Step::Request { from, to, delay } => {
                let reply = self.request(&mut world, from, to)?;
                if delay { world.delayed = Some(reply) } else { self.deliver(&mut world, reply) }
            }
            Step::Deliver => {
                let reply = world.delayed.take()?;
                self.deliver(&mut world, reply);
            }
            Step::Restart(id, disk) => self.restart(&mut world, id, disk)?,
            Step::Ask(id, other) => self.ask(&mut world, id, other),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |_, world: &World| !(world.committed && world.elected))]
    }
}

/// The shortest way to lose the entry, if there is one.
fn loss(rule: Rule, size: usize, restarts: &[&[Id]], delays: bool) -> Option<Vec<Step>> {
    let restarts = restarts.iter().map(|replicas| replicas.to_vec()).collect();
    let checker = Group { rule, size, restarts, delays }.checker().spawn_bfs().join();
    let steps = checker.discovery(SAFE).map(stateright::Path::into_actions);
    println!("{} states: {steps:?}", checker.unique_state_count());
    steps
}

/// The leader, the candidate and a bystander. Other bystanders are alike.
const ANY: &[Id] = &[LEADER, CANDIDATE, 2];

#[test]
fn three_replicas_lose_nothing() {
    assert_eq!(loss(Rule::Current, 3, &[ANY; 3], true), None);
}

#[test]
fn five_replicas_lose_nothing_in_one_restart() {
    assert_eq!(loss(Rule::Current, 5, &[ANY], true), None);
}

#[test]
fn five_replicas_lose_nothing_in_two_restarts() {
    assert_eq!(loss(Rule::Current, 5, &[&[2], &[2, 3]], false), None);
}

#[test]
fn asking_a_majority_is_not_enough_for_five() {
    assert!(loss(Rule::AskOnly, 5, &[ANY], false).is_some());
}

#[test]
fn two_old_disks_must_not_vouch_for_each_other() {
    assert!(loss(Rule::AnyoneIsAWitness, 5, &[&[2], &[3]], false).is_some());
}

#[test]
fn two_of_three_may_resume_only_with_a_sealed_log() {
    assert!(loss(Rule::TrustTheDisk, 3, &[ANY], false).is_some());

    let group = Group { rule: Rule::Current, size: 3, restarts: Vec::new(), delays: false };
    let resumes = |disk| {
        let steps = [Step::Restart(2, disk), Step::Ask(2, CANDIDATE)];
        let step = |world: World, step| group.next_state(&world, step).unwrap();
        steps.into_iter().fold(group.init_states().remove(0), step).replicas[2].starting.is_none()
    };
    assert_eq!([Disk::Sealed, Disk::Unsealed, Disk::Old].map(resumes), [true, false, false]);
}

/// Replicas 0 and 2 may have made 2 a voter, unseen by 1.
#[test]
fn one_of_two_voters_that_has_lost_its_disk_must_also_hear_the_learner() {
    let (known, mut answers) = (Incarnations::new(), Answers::new());
    let covered = [0, 1, 2].map(|id| {
        let incarnation = Incarnation::default();
        answers.add(&known, id, Answer { incarnation, remembers: id != 0, progress: () });
        let roll = Roll { admitted: [0, 1, 2].into(), rumoured: BTreeSet::new() };
        answers.cover(&[0, 1].into(), &roll, |()| Some(()))
    });
    assert_eq!(covered, [false, false, true]);
}
