//! Starts, watches and stops the processes.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter};
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ridgeline_config::{ClusterFile, ClusterNode, Config, Edge};
use ridgeline_durable::if_present;
use ridgeline_proof::{KeyId, Label, Member};
use ridgeline_watch::Metrics;
use ridgeline_watch::probe::{self, Health};
use rustix::process::Signal;

use super::ports::Ports;
use super::process::Process;
use super::{Plan, Tweak, folder};
use crate::Operator;

const POLL: Duration = Duration::from_millis(20);

/// The nodes share one machine, so none may size its caches as if it were alone there.
const SMALL_CACHES: &str = "relay = { memory_mib = 1024, disk_mib = 4096 }";

/// How long nodes get to end by themselves before they are killed.
const STOP_TIME_MAX: Duration = Duration::from_secs(5);

/// A running cluster. Dropping it stops every node that it started. Every method blocks.
pub struct Cluster {
    plan: Plan,
    operator: Operator,
    listed: ClusterFile,
    /// In the order of `listed.nodes`.
    processes: Vec<Process>,
    lifeline: (PipeReader, Option<PipeWriter>),
    ports: Ports,
    _lock: File,
}

impl Cluster {
    /// Creates or reopens the cluster in `plan.dir`, and returns once every node is healthy.
    pub fn start(plan: Plan) -> Result<Self> {
        let mut cluster = Self::launch(plan)?;
        cluster.wait_until_ready(|| false)?;
        Ok(cluster)
    }

    /// The first half of [`Cluster::start`]: it returns once every process exists.
    pub fn launch(mut plan: Plan) -> Result<Self> {
        plan.dir = std::path::absolute(&plan.dir)?;
        let lock = lock(&plan.dir)?;
        let mut ports = Ports::default();
        let operator = provision(&plan, &mut ports)?;
        let (reader, writer) = io::pipe()?;
        let mut cluster = Self {
            plan,
            operator,
            listed: ClusterFile { nodes: Vec::new() },
            processes: Vec::new(),
            lifeline: (reader, Some(writer)),
            ports,
            _lock: lock,
        };
        let members = cluster.operator.members()?;
        for member in members.iter().filter(|member| !member.is_expelled()) {
            cluster.spawn(member)?;
        }
        Ok(cluster)
    }

    /// The second half: it waits for every node, then writes `cluster.json`.
    pub fn wait_until_ready(&mut self, interrupted: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + self.plan.patience;
        for index in 0..self.processes.len() {
            self.wait_for(index, deadline, &interrupted)?;
        }
        Ok(self.listed.save_beside(self.config_path())?)
    }

    /// The cluster's `ridgeline.toml`.
    pub fn config_path(&self) -> &Path {
        self.config().path()
    }

    /// What that file held at the start.
    pub fn config(&self) -> &Config {
        self.operator.config()
    }

    /// The operator's folder.
    pub fn operator(&self) -> &Operator {
        &self.operator
    }

    /// What `cluster.json` lists.
    pub fn nodes(&self) -> &[ClusterNode] {
        &self.listed.nodes
    }

    /// One node.
    pub fn node(&self, id: &str) -> Result<&ClusterNode> {
        Ok(&self.listed.nodes[self.index(id)?])
    }

    /// Reads a node's `/metrics`.
    pub fn metrics(&self, id: &str) -> Result<Metrics> {
        probe::metrics(self.node(id)?.admin).with_context(|| format!("no metrics from {id}"))
    }

    /// The `ridgeline` program, set to use this cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.plan.binary);
        command.env("RIDGELINE_CONFIG", self.config_path());
        command
    }

    /// Runs `ridgeline --json` with these arguments, and returns its object if it succeeds.
    pub fn run(&self, arguments: &[&str]) -> Result<serde_json::Value> {
        let output = self.command().arg("--json").args(arguments).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "ridgeline {}: {}", arguments.join(" "), complaint.trim());
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Makes a publisher, and returns the id of its first key.
    pub fn add_publisher(&self, name: &str) -> Result<KeyId> {
        Ok(serde_json::from_value(self.run(&["publisher", "add", name])?["key_id"].take())?)
    }

    /// Ends a node at once, as a crash would. One that is down stays down.
    pub fn kill(&mut self, id: &str) -> Result<()> {
        self.index(id).map(|index| self.processes[index].kill())
    }

    /// Asks a node to shut down, and waits until it has.
    pub fn stop(&mut self, id: &str) -> Result<ExitStatus> {
        let (index, deadline) = (self.index(id)?, Instant::now() + self.plan.patience);
        self.processes[index].signal(Signal::TERM)?;
        loop {
            if let Some(status) = self.processes[index].reap() {
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "{id} did not shut down");
            sleep(POLL);
        }
    }

    /// Freezes a node.
    pub fn pause(&self, id: &str) -> Result<()> {
        self.processes[self.index(id)?].signal(Signal::STOP)
    }

    /// Wakes a frozen node.
    pub fn resume(&self, id: &str) -> Result<()> {
        self.processes[self.index(id)?].signal(Signal::CONT)
    }

    /// Starts a node again, killing it first if it runs. It does not wait for its health.
    pub fn restart(&mut self, id: &str) -> Result<()> {
        let index = self.index(id)?;
        self.processes[index].kill();
        self.listed.nodes[index].pid = self.processes[index].spawn(&self.lifeline.0)?;
        Ok(self.listed.save_beside(self.config_path())?)
    }

    /// Changes nodes from their next start on.
    pub fn tweak(&mut self, tweak: &Tweak) -> Result<()> {
        for member in self.operator.members()?.iter().filter(|member| tweak.applies_to(member)) {
            self.apply(self.index(member.id.as_str())?, tweak)?;
        }
        Ok(())
    }

    /// Waits until one node is healthy.
    pub fn wait_until_healthy(&mut self, id: &str) -> Result<()> {
        self.wait_for(self.index(id)?, Instant::now() + self.plan.patience, &|| false)
    }

    /// The nodes that have ended since the last call, each with how and why.
    pub fn reap(&mut self) -> Vec<(Label, String)> {
        let nodes = self.listed.nodes.iter().zip(&mut self.processes);
        let ended = nodes.filter_map(|(node, process)| {
            let status = process.reap()?;
            Some((node.id.clone(), format!("{status}: {}", process.last_words())))
        });
        ended.collect()
    }

    /// The first of a run of free ports, for a node that is yet to be issued.
    pub fn claim_ports(&mut self) -> Result<u16> {
        self.ports.claim_free()
    }

    /// Starts a node that the operator has issued, and lists it.
    pub fn adopt(&mut self, member: &Member) -> Result<()> {
        self.spawn(member)?;
        Ok(self.listed.save_beside(self.config_path())?)
    }

    /// It leaves `cluster.json` alone, since scripts take that file to mean that the cluster can serve.
    fn spawn(&mut self, member: &Member) -> Result<()> {
        let Member { id, role, addresses, .. } = member.clone();
        let file = self.operator.node_file(&id);
        let tweaks = self.plan.tweaks.iter().filter(|tweak| tweak.applies_to(member));
        let binary = tweaks.rev().find_map(|tweak| tweak.binary.as_ref());
        let binary = text(binary.unwrap_or(&self.plan.binary))?;
        let command = vec![binary, "node".to_owned(), text(&file)?];
        self.operator.configure(&id, SMALL_CACHES, &self.plan.settings_for(role))?;
        let index = self.processes.len();
        self.processes.push(Process {
            command: command.clone(),
            env: Vec::new(),
            cpus: Vec::new(),
            log: self.plan.dir.join(format!("logs/{id}.log")),
            child: None,
        });
        self.listed.nodes.push(ClusterNode {
            data_dir: self.plan.dir.join(format!("data/{id}")),
            id,
            role,
            pid: 0,
            command,
            admin: addresses.admin,
            control: addresses.control,
            publish: addresses.publish,
            udp: addresses.udp,
            http: addresses.http,
            https: addresses.https,
        });
        for tweak in self.plan.tweaks.clone().iter().filter(|tweak| tweak.applies_to(member)) {
            self.apply(index, tweak)?;
        }
        self.listed.nodes[index].pid = self.processes[index].spawn(&self.lifeline.0)?;
        Ok(())
    }

    fn apply(&mut self, index: usize, tweak: &Tweak) -> Result<()> {
        let process = &mut self.processes[index];
        process.env.extend(tweak.env.iter().cloned());
        process.command.splice(..0, tweak.wrapper.iter().cloned());
        self.listed.nodes[index].command.clone_from(&process.command);
        if !tweak.cpus.is_empty() {
            process.cpus.clone_from(&tweak.cpus);
        }
        let ClusterNode { id, .. } = &self.listed.nodes[index];
        self.operator.configure(id, "", &tweak.settings)
    }

    fn index(&self, id: &str) -> Result<usize> {
        let index = self.listed.nodes.iter().position(|node| node.id.as_str() == id);
        index.ok_or_else(|| anyhow!("the cluster has no node {id}"))
    }

    fn wait_for(&mut self, index: usize, deadline: Instant, quit: &dyn Fn() -> bool) -> Result<()> {
        loop {
            if let Some((id, why)) = self.reap().pop() {
                bail!("{id} ended with {why}");
            }
            let ClusterNode { id, admin, .. } = &self.listed.nodes[index];
            let (Health::Unhealthy(why) | Health::Down(why)) = probe::health(*admin) else {
                return Ok(());
            };
            ensure!(!quit(), "interrupted while waiting for {id}");
            let log = self.processes[index].log.display();
            ensure!(Instant::now() < deadline, "{id} did not become healthy: {why} (see {log})");
            sleep(POLL);
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = fs::remove_file(ClusterFile::path_beside(self.config_path()));
        self.lifeline.1 = None;
        for process in &self.processes {
            // A paused node has to wake to see its lifeline close. One that is down needs nothing.
            let _ = process.signal(Signal::CONT);
        }
        let deadline = Instant::now() + STOP_TIME_MAX;
        for process in &mut self.processes {
            while process.child.is_some() && process.reap().is_none() && Instant::now() < deadline {
                sleep(POLL);
            }
            process.kill();
        }
    }
}

/// Takes the folder for this process, and removes the list that a killed run left behind.
fn lock(dir: &Path) -> Result<File> {
    let make =
        || fs::create_dir_all(dir.join("logs")).and_then(|()| File::create(dir.join("lock")));
    let lock = make().with_context(|| format!("cannot write in {}", dir.display()))?;
    match lock.try_lock() {
        Err(fs::TryLockError::WouldBlock) => {
            bail!("a cluster is already running in {}", dir.display())
        }
        locked => locked.with_context(|| format!("cannot lock {}", dir.display()))?,
    }
    if_present(fs::remove_file(ClusterFile::path_beside(&dir.join(Operator::CONFIG))))?;
    Ok(lock)
}

fn provision(plan: &Plan, ports: &mut Ports) -> Result<Operator> {
    let path = plan.dir.join(Operator::CONFIG);
    if !path.exists() {
        let create = if plan.starts_with_seats() {
            Operator::create
        } else {
            Operator::create_without_seats
        };
        create(&plan.dir, &plan.specs(ports)?, Path::new(folder::DATA_ROOT))?;
    }
    let mut config: Config = ridgeline_config::file::read_toml(&path)?;
    let members = Config::load(&path)?.members()?;
    ensure!(!members.is_empty(), "{} is not a local cluster's", path.display());
    members.iter().for_each(|member| ports.reclaim(member.addresses.control.port()));
    let present = members.iter().filter(|member| !member.is_expelled());
    // Written out, so that a reader sees the addresses and a test can change them.
    config.edge_list = None;
    config.edges = present.filter_map(Edge::of).collect();
    config.save(&path, "A local cluster: its operator's, publishers' and players' settings.")?;
    Operator::open(Config::load(&path)?)
}

fn text(path: &Path) -> Result<String> {
    let text = path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?;
    Ok(text.to_owned())
}
