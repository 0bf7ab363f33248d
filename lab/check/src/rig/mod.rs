//! A local cluster in which any node can be killed, frozen, cut off, robbed of its disk or made to
//! lie, with no privilege and no help from the node.

mod bulletins;
pub mod clock;
pub(crate) mod disk;
pub mod forger;
mod forgetting;
mod gate;
pub mod impostor;
mod layout;
pub mod mirror;
mod network;
mod small_disk;
mod stories;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ridgeline_config::{ClusterNode, Edge};
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use ridgeline_proof::{Label, Name, Role};
use ridgeline_traffic::loss::Loss;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, block_in_place};

pub use self::disk::wipe;
pub use self::forgetting::{forget_an_acknowledgement, is_healthy, leads};
pub use self::gate::Cut;
use self::impostor::Impostor;
pub use self::layout::{DISHONEST, DISHONEST_EDGE, HASTY, Keeping, Shape};
pub use self::network::{NEAR_PORTS, Network, Parted, USERS};
use self::small_disk::SmallDisk;
use crate::clients::witness::Witness;
use crate::faults::{Fault, Step, Ways};
use crate::history::{Micros, What};
use crate::judge::Promise;
use crate::limits::{
    COMMAND_ROUND_TRIPS, FAR_ASK_PATIENCE, FAR_COMMAND_PATIENCE, LAUNCHER_ROUND_TRIPS,
};
use crate::scene::Scene;
use crate::{Aim, Options};

/// The time that a process gets to freeze before its disk is copied.
const FREEZE: Duration = Duration::from_millis(50);

pub struct Rig {
    pub scene: Arc<Scene>,
    pub nodes: Vec<ClusterNode>,
    /// One for each node that has a data port, past any impostor.
    pub witnesses: Vec<Arc<Witness>>,
    impostors: HashMap<Label, Arc<Impostor>>,
    machines: Mutex<Machines>,
    network: Network,
    small_disks: HashMap<&'static str, SmallDisk>,
    _serving: JoinSet<()>,
    _loss: Loss,
}

struct Machines {
    cluster: Cluster,
    absent_since: HashMap<Label, Micros>,
    /// Those that have a reason to end by themselves.
    may_end: Vec<Label>,
    random: fastrand::Rng,
}

impl Rig {
    /// Returns once every node is healthy. Clocks can be moved only if `false_clocks` is set.
    pub async fn start(
        options: &Options,
        dir: &Path,
        (seed, shape): (u64, Shape),
        false_clocks: bool,
    ) -> Result<Self> {
        let mut plan = Plan::new(&options.binary, dir.join("cluster"));
        (plan.registries, plan.origins) = (shape.count(Role::Registry), shape.count(Role::Origin));
        (plan.cores, plan.edges) = (shape.count(Role::Core), shape.count(Role::Edge));
        plan.regions = shape.regions;
        let (network, operator) = Network::lay_with(&plan, &DISHONEST, options.apart.is_some())?;
        let (config, planted) = (operator.config().clone(), options.planted());
        let mut scene = Scene::new(config, options.binary.clone(), dir.to_owned(), planted)?;
        scene.launcher = options.launcher.clone().unwrap_or(scene.launcher);
        if let Some(apart) = options.apart {
            scene.patience = FAR_COMMAND_PATIENCE.max(scene.patience + COMMAND_ROUND_TRIPS * apart);
            scene.ask_patience = FAR_ASK_PATIENCE;
            scene.launcher_patience = scene.launcher_patience.max(LAUNCHER_ROUND_TRIPS * apart);
        }
        let (scene, aim) = (Arc::new(scene), options.aim(seed));
        let mount = |&id| Ok((id, SmallDisk::mount(plan.dir.join("data").join(id))?));
        let small_disks =
            aim.iter().flat_map(|it| it.small_disks()).map(mount).collect::<Result<_>>()?;
        plan.tweaks.push(Tweak::env("", "RIDGELINE_LAB", &scene.planted));
        plan.tweaks
            .extend(["core", "edge"].map(|role| Tweak::settings(role, layout::SMALL_CACHES)));
        plan.tweaks.push(Tweak::settings("origin", &aim.map_or(HASTY, Aim::origins).settings()));

        let mut serving = JoinSet::new();
        let (mut witnesses, mut impostors) = (Vec::new(), HashMap::new());
        for member in operator.members()? {
            let behind = network.behind(&member);
            if false_clocks {
                plan.tweaks.push(clock::preload(dir, &member.id)?);
            }
            if member.role == Role::Registry {
                continue;
            }
            let witness = Witness::of(&scene, &behind, network.host("registry-0")).await?;
            if let Some(front) = network.front(&member) {
                let impostor = Arc::new(Impostor::bind(front, witness.clone()).await?);
                serving.spawn(impostor.clone().serve());
                impostors.insert(member.id, impostor);
            }
            witnesses.push(witness);
        }
        let cluster = block_in_place(|| Cluster::start(plan))?;
        let (nodes, random) = (cluster.nodes().to_vec(), fastrand::Rng::with_seed(seed));
        let machines = Mutex::new(Machines {
            cluster,
            absent_since: HashMap::new(),
            may_end: Vec::new(),
            random,
        });
        Ok(Self {
            _loss: Loss::start(&nodes, options.loss)?,
            scene,
            nodes,
            witnesses,
            impostors,
            machines,
            network,
            small_disks,
            _serving: serving,
        })
    }

    /// An edge with the addresses of its own process, past any impostor.
    pub fn process_of(&self, edge: &str) -> Result<Option<Edge>> {
        let member = self.scene.config.members()?.into_iter().find(|it| it.id.as_str() == edge);
        Ok(member.and_then(|member| Edge::of(&self.network.behind(&member))))
    }

    pub async fn perform(&self, steps: &[Step]) -> Result<()> {
        for step in steps {
            match step {
                Step::Wait(span) => tokio::time::sleep(*span).await,
                Step::Begin(fault, node) => self.change(fault, node, true).await?,
                Step::End(fault, node) => self.change(fault, node, false).await?,
                Step::ReplaceDisks(nodes) => self.replace_disks(nodes).await?,
                Step::ForgetAnAcknowledgement => self.forget_an_acknowledgement().await?,
                Step::AwaitForgeries(node) => self.impostors[node].await_a_forgery().await,
            }
        }
        Ok(())
    }

    async fn change(&self, fault: &Fault, id: &Label, begins: bool) -> Result<()> {
        let (machines, node) = (&mut *self.machines.lock().await, self.node(id)?);
        self.note_deaths(machines);
        let start = self.scene.recorder.now();
        let outcome = block_in_place(|| match begins {
            true => self.begin(machines, fault, node),
            false => self.end(machines, fault, node),
        });
        let (kind, node) = (fault.kind().to_owned(), id.clone());
        let what = if begins { What::Fault { kind, node } } else { What::Mended { kind, node } };
        self.scene.recorder.record(start, what);
        if begins && fault.stops_the_process() {
            machines.absent_since.insert(id.clone(), start);
        } else if !begins && fault.stops_the_process() {
            let since = machines.absent_since.remove(id).unwrap_or(start);
            self.scene.recorder.record(since, What::Absent { node: id.clone() });
        }
        outcome.with_context(|| format!("{} on {id}", fault.kind()))
    }

    fn begin(&self, machines: &mut Machines, fault: &Fault, node: &ClusterNode) -> Result<()> {
        let (cluster, id) = (&mut machines.cluster, node.id.as_str());
        match fault {
            Fault::Kill => cluster.kill(id)?,
            Fault::Pause => cluster.pause(id)?,
            Fault::CutOff | Fault::CutFrom(_) | Fault::CutLink(..) => {
                self.cut(fault, id, Network::cut)
            }
            Fault::EmptyDisk => {
                cluster.kill(id)?;
                disk::wipe(&node.data_dir)?;
            }
            Fault::BitRot => {
                cluster.kill(id)?;
                disk::rot(&node.data_dir, &mut machines.random)?;
            }
            Fault::OldDisk => {
                cluster.pause(id)?;
                std::thread::sleep(FREEZE);
                disk::copy(&node.data_dir, &self.old_disk(id))?;
                cluster.resume(id)?;
            }
            Fault::ClockOff(hours) => clock::set(&self.scene.dir, &node.id, *hours)?,
            Fault::Switch(name) => self.restart_with(cluster, id, name)?,
            Fault::Lie(lie) => self.impostors[&node.id].tell(Some(*lie)),
        }
        Ok(())
    }

    fn end(&self, machines: &mut Machines, fault: &Fault, node: &ClusterNode) -> Result<()> {
        let (cluster, id) = (&mut machines.cluster, node.id.as_str());
        match fault {
            Fault::Kill | Fault::EmptyDisk | Fault::BitRot => cluster.restart(id)?,
            Fault::Pause => cluster.resume(id)?,
            Fault::CutOff | Fault::CutFrom(_) | Fault::CutLink(..) => {
                self.cut(fault, id, Network::mend)
            }
            Fault::OldDisk => {
                let start = self.scene.recorder.now();
                cluster.kill(id)?;
                disk::copy(&self.old_disk(id), &node.data_dir)?;
                cluster.restart(id)?;
                self.scene.recorder.record(start, What::Absent { node: node.id.clone() });
            }
            Fault::ClockOff(_) => clock::set(&self.scene.dir, &node.id, 0)?,
            Fault::Switch(_) => self.restart_with(cluster, id, "")?,
            Fault::Lie(_) => self.impostors[&node.id].tell(None),
        }
        Ok(())
    }

    fn cut(&self, fault: &Fault, id: &str, set: fn(&Network, &str, &str, Cut)) {
        let everyone = self.nodes.iter().map(|node| &node.id).filter(|other| other.as_str() != id);
        let (others, ways, cut) = match fault {
            Fault::CutLink(other, ways) => (vec![other], *ways, Cut::All),
            Fault::CutFrom(other) => (vec![other], Ways::Both, Cut::Control),
            _ => (everyone.collect(), Ways::Both, Cut::Control),
        };
        for other in others.into_iter().map(Label::as_str) {
            if ways != Ways::In {
                set(&self.network, id, other, cut);
            }
            if ways != Ways::Out {
                set(&self.network, other, id, cut);
            }
        }
    }

    fn restart_with(&self, cluster: &mut Cluster, id: &str, switch: &str) -> Result<()> {
        let switches = format!("{},{switch}", self.scene.planted);
        cluster.tweak(&Tweak::env(id, "RIDGELINE_LAB", &switches))?;
        cluster.restart(id)
    }

    fn old_disk(&self, id: &str) -> PathBuf {
        self.scene.dir.join("old-disks").join(id)
    }

    pub fn node(&self, id: &Label) -> Result<&ClusterNode> {
        self.nodes.iter().find(|node| node.id == *id).with_context(|| format!("no node {id}"))
    }

    /// If the relay serves `live`, searches its disk. No fault can change the disk in between.
    pub async fn scan(&self, witness: &Witness, live: &Name) -> bool {
        let _no_faults = self.machines.lock().await;
        let (start, node) = (self.scene.recorder.now(), witness.node.clone());
        let serves = witness.segment(live, 0).await.is_ok();
        if serves {
            let (seeds, forgeries) = self.search_disk(&node);
            self.scene.recorder.record(start, What::Scan { node, seeds, forgeries });
        }
        serves
    }

    /// See [`disk::scan`].
    pub fn search_disk(&self, id: &Label) -> (Vec<u64>, u64) {
        let folder = &self.node(id).expect("witnesses are of the rig's nodes").data_dir;
        block_in_place(|| disk::scan(folder))
    }

    /// Floods one of this cluster's edges until the children are dropped.
    pub fn flood(&self, per_second: u32) -> Result<Vec<Child>> {
        let attack = |(kind, rate): (&str, u32)| {
            let mut command = Command::new(&self.scene.binary);
            command.arg("--config").arg(self.scene.config.path());
            command.args(["lab", "attack", kind, "--target", "edge-0", "--seconds", "600"]);
            command.args(["--rate", &rate.to_string()]).stdout(Stdio::null()).kill_on_drop(true);
            self.scene.recorder.note(What::Fault { kind: "flood".into(), node: "edge-0".parse()? });
            Ok(command.spawn()?)
        };
        [("fake-roots", per_second / 3 * 2), ("missing-names", per_second / 3)]
            .map(attack)
            .into_iter()
            .collect()
    }

    /// Records what only shows at the end of a run.
    pub async fn close_books(&self) {
        self.note_deaths(&mut *self.machines.lock().await);
        for (node, impostor) in &self.impostors {
            self.scene
                .recorder
                .note(What::Lied { node: node.clone(), answers: impostor.lies_told() });
        }
    }

    fn note_deaths(&self, machines: &mut Machines) {
        for (id, why) in machines.cluster.reap() {
            let goal = format!("{id} runs until it is killed: {why}");
            self.scene.require(Promise::Progress, &goal, machines.may_end.contains(&id));
        }
    }
}
