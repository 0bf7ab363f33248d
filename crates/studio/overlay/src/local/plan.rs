//! The shape of a local cluster.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_proof::{Label, Member, Role};

use super::ports::Ports;
use crate::NodeSpec;

/// What to start. The counts apply to a new folder: one that holds a cluster keeps its nodes.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `ridgeline` program.
    pub binary: PathBuf,
    /// Where the cluster's files go.
    pub dir: PathBuf,
    /// The address of this machine that every node listens on.
    pub host: IpAddr,
    /// Registry replicas.
    pub registries: usize,
    /// Origins, all in the group `main`.
    pub origins: usize,
    /// Core relays.
    pub cores: usize,
    /// Edge relays.
    pub edges: usize,
    /// Cores and edges are dealt out over this many regions, `region-0` and on.
    pub regions: usize,
    /// Workers in each relay.
    pub threads: usize,
    /// Whether edges get an HTTPS port. A tweak must then name their certificate.
    pub https: bool,
    /// Whether a new overlay gets seats. One that was founded before version 0.4 may still have none.
    pub seats: bool,
    /// Changes to some nodes, applied in order.
    pub tweaks: Vec<Tweak>,
    /// How long to wait for nodes to become healthy.
    pub patience: Duration,
}

/// Changes to the nodes that `target` names.
#[derive(Clone, Debug, Default)]
pub struct Tweak {
    /// A node's id or a role. Empty for every node.
    pub target: String,
    /// TOML to lay over the node's file, such as `serve.workers = 4`.
    pub settings: String,
    /// More environment variables.
    pub env: Vec<(String, String)>,
    /// The CPUs that it may run on. Empty leaves it free. Linux only.
    pub cpus: Vec<usize>,
    /// The address that it listens on, in place of the plan's. It applies to a new folder.
    pub host: Option<IpAddr>,
    /// The program that it runs, in place of the plan's.
    pub binary: Option<PathBuf>,
    /// Words to put before its command, such as `nsenter` and its options.
    pub wrapper: Vec<String>,
}

impl Tweak {
    /// Lays TOML over the files of the nodes that `target` names.
    pub fn settings(target: &str, settings: &str) -> Self {
        Self { target: target.into(), settings: settings.into(), ..Self::default() }
    }

    /// Sets an environment variable for them.
    pub fn env(target: &str, name: &str, value: &str) -> Self {
        Self { target: target.into(), env: vec![(name.into(), value.into())], ..Self::default() }
    }

    /// Pins them to CPUs.
    pub fn cpus(target: &str, cpus: impl IntoIterator<Item = usize>) -> Self {
        Self { target: target.into(), cpus: cpus.into_iter().collect(), ..Self::default() }
    }

    pub(super) fn applies_to(&self, member: &Member) -> bool {
        self.names(&member.id, member.role)
    }

    fn names(&self, id: &Label, role: Role) -> bool {
        ["", id.as_str(), &role.to_string()].contains(&self.target.as_str())
    }
}

impl Plan {
    /// Three registries, three origins, two cores and two edges of one worker each.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            host: Ipv4Addr::LOCALHOST.into(),
            registries: 3,
            origins: 3,
            cores: 2,
            edges: 2,
            regions: 1,
            threads: 1,
            https: false,
            seats: true,
            tweaks: Vec::new(),
            patience: Duration::from_secs(120),
        }
    }

    pub(super) fn specs(&self, ports: &mut Ports) -> Result<Vec<NodeSpec>> {
        let counts = [
            (Role::Registry, self.registries),
            (Role::Origin, self.origins),
            (Role::Core, self.cores),
            (Role::Edge, self.edges),
        ];
        ensure!(counts.iter().all(|(_, count)| *count > 0), "a cluster needs a node of each role");
        ensure!((1..=self.cores).contains(&self.regions), "each region needs a core");
        let nodes = counts.into_iter().flat_map(|(role, count)| (0..count).map(move |n| (role, n)));
        nodes.map(|(role, number)| self.spec(role, number, ports)).collect()
    }

    fn spec(&self, role: Role, number: usize, ports: &mut Ports) -> Result<NodeSpec> {
        let id = Label::try_from(format!("{role}-{number}"))?;
        let tweaks = self.tweaks.iter().rev().filter(|tweak| tweak.names(&id, role));
        let host = tweaks.filter_map(|tweak| tweak.host).next().unwrap_or(self.host);
        Ok(NodeSpec {
            id,
            role,
            region: Label::try_from(format!("region-{}", number % self.regions))?,
            host: host.into(),
            outgoing: Vec::new(),
            ports: crate::Ports::default(),
            port: ports.claim_free()?,
            group: None,
            https: self.https && role == Role::Edge,
            admin_host: None,
        })
    }

    /// Not if a node runs an earlier release.
    pub(super) fn starts_with_seats(&self) -> bool {
        self.seats && self.tweaks.iter().all(|tweak| tweak.binary.is_none())
    }

    /// The settings that `threads` stands for.
    pub(super) fn settings_for(&self, role: Role) -> String {
        match role {
            Role::Registry => String::new(),
            _ => format!("serve.workers = {}", self.threads),
        }
    }
}
