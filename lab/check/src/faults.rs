//! Which faults a seed stands for. Everything here is a plain list of steps, drawn before it runs.
//!
//! Any number of nodes may be down at once. Only a minority of the registry and one origin, chosen
//! by the seed, lose data without waiting for the others' repair: the promises allow no more.

use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Label, Role, lab};
use serde::Serialize;
use strum::IntoEnumIterator;

use crate::rig::impostor::Lie;
use crate::rig::{DISHONEST, DISHONEST_EDGE, Shape, USERS};

/// The relay that a [`Scenario`] is about. No other fault touches it.
pub const TARGET: &str = "edge-0";

/// Something that is done to one node, and later undone.
#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Kill,
    Pause,
    /// Its control links carry nothing. Players and content still reach it.
    CutOff,
    CutFrom(Label),
    /// Nothing passes on any port between it and this other node, or [`USERS`].
    CutLink(Label, Ways),
    EmptyDisk,
    /// At the end it restarts from the disk that it had at the beginning.
    OldDisk,
    BitRot,
    /// By so many hours.
    ClockOff(i8),
    /// It restarts with this lab switch on.
    Switch(&'static str),
    Lie(Lie),
}

/// The directions of a cut, as the node sees them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ways {
    In,
    Out,
    Both,
}

impl Fault {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Switch(name) => name,
            Self::Lie(lie) => lie.into(),
            other => other.into(),
        }
    }

    pub fn stops_the_process(&self) -> bool {
        matches!(self, Self::Kill | Self::Pause | Self::EmptyDisk | Self::BitRot)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Begin(Fault, Label),
    End(Fault, Label),
    Wait(Duration),
    ReplaceDisks(Vec<Label>),
    ForgetAnAcknowledgement,
    /// Waits until this node's children have been sent forged content.
    AwaitForgeries(Label),
}

/// A kind of trouble that lasts a few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Episode {
    /// A node is killed and restarted
    Kill,
    /// A node is frozen
    Pause,
    /// A node's control links carry nothing
    CutOff,
    /// Two registry replicas lose their link, and both still reach the rest
    Split,
    /// One link between two nodes, or a node and the publishers, is cut one way or both
    CutLink,
    /// Every core of one region is killed
    RegionDown,
    /// Every registry or origin disk is emptied in turn, as fast as the nodes' health allows
    ReplaceDisks,
    /// One of five replicas forgets an entry while the leader is still collecting its majority
    ForgottenAck,
    /// A node restarts with nothing
    EmptyDisk,
    /// A node restarts from an earlier copy of its disk
    OldDisk,
    /// Bits flip in a node's stored segments
    BitRot,
    /// Every registry replica, or every origin, is killed at once, at times for longer than a lease
    RestartAll,
    /// Every node is killed at once, after the other faults
    Blackout,
    /// A replica forgets what a bare majority holds, and the rest of that majority is killed
    Amnesia,
    /// One origin is up alone, and then loses what it took in that time
    LoneOrigin,
    /// An origin, a core and an edge forge, swap, deny, withhold and replay answers
    Lies,
    /// New players reach an edge only by datagrams, some of which are forged or replayed
    ForgedDatagrams,
    /// The same by HTTP
    ForgedHttp,
}

/// An endless series of episodes on one set of nodes. Tracks run side by side.
pub struct Track {
    nodes: Vec<Label>,
    /// How many of them, from the first, may lose data.
    lossy: usize,
    /// Those that they can be cut from.
    neighbours: Vec<Label>,
    /// The cores of one region.
    region: Vec<Label>,
    episodes: Vec<Episode>,
    lies: Vec<Lie>,
    played: usize,
    random: Rng,
}

impl Track {
    /// The tracks of a run, with only the `allowed` episodes. None touches the `spared` ids or roles.
    pub fn all(
        allowed: &[Episode],
        (scenario, shape): (Scenario, Shape),
        spared: &[&str],
        random: &mut Rng,
    ) -> Vec<Self> {
        use Episode::*;
        let all = |role| (0..shape.count(role)).map(move |n| node(&format!("{role}-{n}")));
        let is_free = |id: &str| !scenario.keeps(id) && !spared.iter().any(|it| id.starts_with(it));
        let free = |role| all(role).filter(|id| is_free(id.as_str())).collect::<Vec<_>>();
        let [replicas, origins, cores, edges] =
            [Role::Registry, Role::Origin, Role::Core, Role::Edge].map(free);
        let (relays, users) = ([&cores[..], &edges].concat(), [node(USERS)]);
        let with =
            |more: &[_]| [&[Kill, Pause, CutOff, CutLink, EmptyDisk, OldDisk], more].concat();
        let mut of_replicas = with(&[RestartAll, Amnesia, Split, ReplaceDisks]);
        of_replicas.extend((shape.registries == 5).then_some(ForgottenAck));
        let mut of_relays = with(&[BitRot]);
        of_relays.extend((shape.regions > 1).then_some(RegionDown));
        // The last region has neither the target nor the core that scenarios use.
        let region: Vec<_> =
            all(Role::Core).skip(shape.regions - 1).step_by(shape.regions).collect();
        let region: Vec<_> = region.into_iter().filter(|id| is_free(id.as_str())).collect();
        let mut tracks = vec![
            (
                replicas.clone(),
                shape.registries / 2,
                [&replicas[..], &origins, &cores, &users].concat(),
                of_replicas,
            ),
            (
                origins.clone(),
                1,
                [&origins[..], &cores, &users].concat(),
                with(&[RestartAll, BitRot, LoneOrigin, ReplaceDisks]),
            ),
            (relays.clone(), relays.len(), relays.clone(), of_relays),
        ];
        let liars = DISHONEST.into_iter().filter(|id| is_free(id));
        tracks.extend(liars.map(|id| (vec![node(id)], 1, Vec::new(), vec![Lies])));
        let track = |(mut nodes, lossy, neighbours, mut episodes): (Vec<_>, _, _, Vec<_>)| {
            let mut random = random.fork();
            let mut lies: Vec<_> = Lie::iter().filter(|lie| *lie != Lie::LocalForFull).collect();
            random.shuffle(&mut nodes);
            random.shuffle(&mut episodes);
            // A forger is shunned, so the plainest forgery comes while it is still being asked.
            random.shuffle(&mut lies[1..]);
            episodes.retain(|episode| allowed.contains(episode));
            Self {
                nodes,
                lossy,
                neighbours,
                region: region.clone(),
                episodes,
                lies,
                played: 0,
                random,
            }
        };
        let is_busy = |track: &Self| !track.episodes.is_empty() && !track.nodes.is_empty();
        tracks.into_iter().map(track).filter(is_busy).collect()
    }

    /// The next episode. Every fault in it has ended by its last step.
    pub fn next_episode(&mut self) -> Vec<Step> {
        let episode = self.episodes[self.played % self.episodes.len()];
        let any = self.nodes[self.random.usize(..self.nodes.len())].clone();
        let lossy = self.nodes[self.random.usize(..self.lossy)].clone();
        let (calm, hold) = (self.wait(600..2200), self.wait(300..2200));
        let on = |fault: Fault, nodes: &[Label]| -> Vec<_> {
            nodes.iter().map(|node| (fault.clone(), node.clone())).collect()
        };
        let steps = match episode {
            Episode::Kill => during(on(Fault::Kill, &[any]), [hold]),
            Episode::Pause => during(on(Fault::Pause, &[any]), [hold]),
            Episode::CutOff => during(on(Fault::CutOff, &[any]), [hold]),
            Episode::EmptyDisk => during(on(Fault::EmptyDisk, &[lossy]), [hold]),
            Episode::OldDisk => during(on(Fault::OldDisk, &[lossy]), [hold]),
            Episode::BitRot => during(on(Fault::BitRot, &[lossy]), []),
            Episode::Split => {
                let other = self.nodes.iter().find(|node| **node != any).expect("several replicas");
                during(on(Fault::CutFrom(other.clone()), &[any]), [hold, self.wait(500..1000)])
            }
            Episode::CutLink => {
                let others: Vec<_> = self.neighbours.iter().filter(|id| **id != any).collect();
                let other = others[self.random.usize(..others.len())].clone();
                let ways = [Ways::In, Ways::Out, Ways::Both][self.random.usize(..3)];
                during(on(Fault::CutLink(other, ways), &[any]), [hold, self.wait(500..1000)])
            }
            Episode::RegionDown => during(on(Fault::Kill, &self.region), [hold]),
            Episode::ReplaceDisks => vec![Step::ReplaceDisks(self.nodes.clone())],
            Episode::ForgottenAck => vec![Step::ForgetAnAcknowledgement],
            Episode::RestartAll => {
                let outage = (self.random.u8(..4) == 0).then_some(Step::Wait(LEASE));
                during(on(Fault::Kill, &self.nodes), outage)
            }
            Episode::Blackout | Episode::ForgedDatagrams | Episode::ForgedHttp => {
                unreachable!("it is on no track")
            }
            Episode::Amnesia => self.amnesia(),
            Episode::LoneOrigin => {
                let alone =
                    during(on(Fault::OldDisk, &[lossy]), [Step::Wait(Duration::from_secs(3))]);
                during(on(Fault::Kill, &self.nodes[1..]), alone)
            }
            Episode::Lies => {
                let lie = self.lies[self.played % self.lies.len()];
                // Other faults may keep everyone from asking it meanwhile.
                let asked = (self.played == 0).then(|| Step::AwaitForgeries(any.clone()));
                let waits = asked.into_iter().chain([hold, self.wait(500..1000)]);
                during(on(Fault::Lie(lie), &[any]), waits)
            }
        };
        self.played += 1;
        [vec![calm], steps].concat()
    }

    /// Plain Raft would let the majority that lacks the last writes elect a leader.
    fn amnesia(&mut self) -> Vec<Step> {
        let (first, second) = (self.wait(1500..2500), self.wait(1500..2500));
        let (forgetful, rest) = self.nodes.split_first().expect("there are replicas");
        let (behind, holders) = rest.split_at(rest.len() / 2);
        let kills = |step: fn(Fault, Label) -> Step, nodes: &[Label]| -> Vec<_> {
            nodes.iter().map(|node| step(Fault::Kill, node.clone())).collect()
        };
        [
            vec![Step::Begin(Fault::OldDisk, forgetful.clone())],
            kills(Step::Begin, behind),
            vec![first],
            kills(Step::Begin, holders),
            vec![Step::End(Fault::OldDisk, forgetful.clone())],
            kills(Step::End, behind),
            vec![second],
            kills(Step::End, holders),
        ]
        .concat()
    }

    fn wait(&mut self, millis: std::ops::Range<u64>) -> Step {
        Step::Wait(Duration::from_millis(self.random.u64(millis)))
    }
}

/// `inner`, with `faults` in force.
pub fn during(faults: Vec<(Fault, Label)>, inner: impl IntoIterator<Item = Step>) -> Vec<Step> {
    let begins = faults.clone().into_iter().map(|(fault, node)| Step::Begin(fault, node));
    let ends = faults.into_iter().map(|(fault, node)| Step::End(fault, node));
    begins.chain(inner).chain(ends).collect()
}

/// `faults` begin before something, and end after it.
pub fn around(faults: Vec<(Fault, Label)>) -> Script {
    let (count, mut before) = (faults.len(), during(faults, []));
    Script { after: before.split_off(count), before }
}

/// What stands between a revocation and those who should hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Scenario {
    /// Nothing but the other faults
    Connected,
    /// The edge is cut off
    CutOff,
    /// The edge is frozen, and wakes cut off
    Paused,
    /// The edge hears, and restarts cut off from a disk that has not
    OldDisk,
    /// The edge is cut off, and every node's clock jumps by an hour
    ClockOff,
    /// The edge's only parent replays an old bulletin
    ReplayBulletins,
    /// The edge's only parent passes on bulletins without the key table
    WithholdKeys,
    /// An edge replays to its players what it said before the revocation
    DishonestEdge,
}

/// A scenario's steps, by when they run.
#[derive(Default)]
pub struct Script {
    /// Just before the revocation.
    pub before: Vec<Step>,
    /// Once the 10 s have passed.
    pub after: Vec<Step>,
}

impl Scenario {
    /// Consecutive seeds take the scenarios in turn. One that this build cannot play gives way to
    /// [`Scenario::Connected`], with a warning.
    pub fn of_seed(seed: u64) -> Self {
        let all = Self::value_variants();
        let scenario = all[(seed % all.len() as u64) as usize];
        if scenario.needs_switches() && !lab::HAS_SWITCHES {
            eprintln!("{scenario} is not run: it needs a build with --features planted-bugs");
            return Self::Connected;
        }
        scenario
    }

    /// Whether a real node must lie.
    pub fn needs_switches(self) -> bool {
        matches!(self, Self::ReplayBulletins | Self::WithholdKeys)
    }

    fn keeps(self, id: &str) -> bool {
        match self {
            _ if id == TARGET => true,
            Self::ReplayBulletins | Self::WithholdKeys => id == "core-0",
            Self::DishonestEdge => id == DISHONEST_EDGE,
            _ => false,
        }
    }

    /// The scenario on a rig of these `nodes`.
    pub fn script(self, nodes: impl Iterator<Item = Label> + Clone, random: &mut Rng) -> Script {
        let (linger, target) = (Step::Wait(Duration::from_millis(1500)), node(TARGET));
        let cut = (Fault::CutOff, target.clone());
        let lying_parent = |switch| {
            let is_parent = |id: &str| id.starts_with("core") || id.starts_with("origin");
            let is_other = |id: &Label| is_parent(id.as_str()) && id.as_str() != "core-0";
            let cuts = nodes.clone().filter(is_other).map(|id| (Fault::CutFrom(id), node(TARGET)));
            [(Fault::Switch(switch), node("core-0"))].into_iter().chain(cuts).collect()
        };
        let faults = match self {
            Self::Connected => Vec::new(),
            Self::CutOff => vec![cut],
            Self::Paused | Self::OldDisk => {
                let fault = if self == Self::Paused { Fault::Pause } else { Fault::OldDisk };
                let after = during(vec![cut], [Step::End(fault.clone(), target.clone()), linger]);
                return Script { before: vec![Step::Begin(fault, target)], after };
            }
            Self::ClockOff => {
                // Backwards is the direction that would stretch the target's lease.
                let mut hours =
                    |node: &Label| if *node == target || random.bool() { -1 } else { 1 };
                nodes.map(|node| (Fault::ClockOff(hours(&node)), node)).chain([cut]).collect()
            }
            Self::ReplayBulletins => lying_parent("replay-bulletins"),
            Self::WithholdKeys => lying_parent("withhold-keys"),
            Self::DishonestEdge => {
                let lie = if random.bool() { Lie::Replay } else { Lie::ReplayUnderFreshBulletins };
                vec![(Fault::Lie(lie), node(DISHONEST_EDGE))]
            }
        };
        let mut before = during(faults.clone(), [linger.clone(), linger]);
        Script { after: before.split_off(faults.len() + 1), before }
    }
}

pub fn node(id: &str) -> Label {
    id.parse().expect("the rig's ids are labels")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn steps(seed: u64) -> Vec<Step> {
        let random = &mut Rng::with_seed(seed);
        let tracks = Track::all(
            Episode::value_variants(),
            (Scenario::of_seed(seed), Shape::of_seed(seed)),
            &[],
            random,
        );
        let play = |mut track: Track| (0..20).flat_map(move |_| track.next_episode());
        tracks.into_iter().flat_map(play).collect()
    }

    #[test]
    fn a_seed_stands_for_one_schedule() {
        assert_eq!(steps(1), steps(1));
        assert_ne!(steps(1), steps(9));
    }

    #[test]
    fn only_a_minority_of_each_kind_loses_data() {
        for seed in 0..50 {
            let lossy = steps(seed).into_iter().filter_map(|step| match step {
                Step::Begin(Fault::EmptyDisk | Fault::OldDisk | Fault::BitRot, node) => Some(node),
                _ => None,
            });
            let lossy: BTreeSet<_> = lossy.collect();
            for (role, most) in [("registry", Shape::of_seed(seed).registries / 2), ("origin", 1)] {
                let count = lossy.iter().filter(|id| id.as_str().starts_with(role)).count();
                assert!((1..=most).contains(&count), "{count} of {role} with seed {seed}");
            }
        }
    }
}
