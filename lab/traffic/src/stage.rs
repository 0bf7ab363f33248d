//! A throwaway cluster of real processes, pinned to cores, with one relay to be measured.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ridgeline_config::ClusterNode;
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use ridgeline_proof::{KeyId, Role};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::attack::{self, Stream};
use crate::cores::{Layout, Needs};
use crate::http::Certificate;
use crate::library::{Library, PUBLISHER};
use crate::limits::ATTACK_SECONDS_MAX;
use crate::publish;
use crate::rig::{self, Rig};
use crate::scratch::Scratch;
use crate::trial::Trial;

/// Relays in front of a measured core or origin keep so little that nearly every ask reaches it.
const FORGETFUL: &str = "relay = { memory_mib = 16, disk_mib = 0 }";

/// The cluster and its files. Dropping it stops the one and deletes the other.
pub struct Stage {
    /// The nodes.
    pub cluster: Cluster,
    /// The key that signs what is published.
    pub key: KeyId,
    /// What edges present on their HTTPS ports.
    pub certificate: Certificate,
    layout: Layout,
    server_cores: Vec<usize>,
    target: ClusterNode,
    /// The id of the node that attacks are aimed at.
    attacked: String,
    scratch: Scratch,
    _disk: Option<Scratch>,
    rig: Option<Arc<Rig>>,
}

/// Where a stage is set.
#[derive(Clone, Debug)]
pub struct Venue {
    /// Who runs on which cores.
    pub layout: Layout,
    /// What the measured relay is behind. Without one, everything is on loopback.
    pub rig: Option<Arc<Rig>>,
    /// The folder in which the stage makes its own.
    pub folder: PathBuf,
    /// Another for the measured relay's data, if that is to be on a disk of its own.
    pub disk: Option<PathBuf>,
    /// Another build of `ridgeline`, for the relays to run.
    pub relay_program: Option<PathBuf>,
    /// Whether the measured relay is kept off the receive cores.
    pub is_pinned: bool,
}

impl Venue {
    /// Shares out the cores, and enters a rig if `network` asks for one.
    pub fn open(network: &rig::Options, needs: Needs) -> Result<Self> {
        let layout = network.layout(needs)?;
        let rig = if network.has_rig() {
            Some(Arc::new(Rig::enter(&layout, network).context("cannot build the rig")?))
        } else {
            None
        };
        Ok(Self { rig, is_pinned: !network.as_installed, ..Self::from(&layout) })
    }
}

impl From<&Layout> for Venue {
    /// Loopback, and the system's temporary folder.
    fn from(layout: &Layout) -> Self {
        Self {
            layout: layout.clone(),
            rig: None,
            folder: std::env::temp_dir(),
            disk: None,
            relay_program: None,
            is_pinned: true,
        }
    }
}

/// A new folder in the system's temporary one, deleted when it is dropped.
pub fn scratch() -> std::io::Result<TempDir> {
    TempDir::with_prefix("ridgeline-")
}

impl Stage {
    /// Starts the nodes. The first `target` relay is the measured one. It gets the layout's server
    /// cores, a worker on each, and `settings`, which are lines of TOML. If `target` is the registry,
    /// all its replicas get those and are attacked, and an edge with one core is measured.
    pub fn start(venue: impl Into<Venue>, target: Role, settings: &[String]) -> Result<Self> {
        Self::start_shaped(venue, target, settings, |_| {})
    }

    /// Like [`Stage::start`], with the last word on the cluster given to `shape`.
    pub fn start_shaped(
        venue: impl Into<Venue>,
        target: Role,
        settings: &[String],
        shape: impl FnOnce(&mut Plan),
    ) -> Result<Self> {
        let Venue { mut layout, rig, folder, disk, relay_program, is_pinned } = venue.into();
        let scratch_in = |folder: &Path| {
            Scratch::new_in(folder)
                .with_context(|| format!("cannot make a folder in {}", folder.display()))
        };
        let scratch = scratch_in(&folder)?;
        let disk = disk.as_deref().map(scratch_in).transpose()?;
        let certificate = Certificate::issue(scratch.path())?;
        let mut plan = Plan::new(std::env::current_exe()?, scratch.path().join("cluster"));
        (plan.cores, plan.edges, plan.https) = (1, 1, true);
        let (Certificate { chain, key, .. }, attacked) = (&certificate, format!("{target}-0"));
        // The nodes that are behind the rig, and the one that is measured.
        let (id, measured) = match target {
            Role::Registry => ("registry", "edge-0"),
            _ => (&attacked[..], &attacked[..]),
        };
        let spare = (target == Role::Registry && layout.players.len() > 1)
            .then(|| layout.players.remove(0));
        let pin = |target: &str, cores: &[usize]| Tweak::cpus(target, cores.iter().copied());
        let (workers, origin_workers) = (layout.server.len(), layout.backend.len().min(4));
        let server_cores =
            [&layout.server[..], if is_pinned { &[] } else { &layout.receive }].concat();
        plan.tweaks = vec![
            pin("", &layout.backend),
            pin("core", &layout.parent),
            pin("edge", &layout.players),
            pin(id, &server_cores),
            Tweak::settings("origin", &format!("serve.workers = {origin_workers}")),
            Tweak::settings(
                "core",
                &format!("serve.workers = {}", workers.min(layout.parent.len())),
            ),
            Tweak::settings(id, &format!("serve.workers = {workers}")),
            Tweak::settings("edge", &format!("http.certificate = {chain:?}")),
            Tweak::settings("edge", &format!("http.private_key = {key:?}")),
        ];
        match target {
            Role::Edge => {}
            Role::Registry => {
                plan.tweaks.extend(spare.map(|core| pin(measured, &[core])));
                plan.tweaks.push(Tweak::settings(measured, "serve.workers = 1"));
            }
            _ => {
                plan.edges = layout.players.len().div_ceil(2);
                plan.tweaks.push(Tweak::settings("edge", FORGETFUL));
                if target == Role::Origin {
                    (plan.origins, plan.cores) = (1, plan.edges);
                    plan.tweaks.push(Tweak::settings("core", FORGETFUL));
                }
            }
        }
        plan.tweaks.extend(settings.iter().map(|line| Tweak::settings(id, line)));
        if let Some(disk) = &disk {
            let data_dir = disk.path().join("data");
            plan.tweaks.push(Tweak::settings(measured, &format!("node.data_dir = {data_dir:?}")));
        }
        if let Some(program) = relay_program {
            let binary = program.canonicalize();
            let binary =
                Some(binary.with_context(|| format!("cannot find {}", program.display()))?);
            let run = |role: &str| Tweak {
                target: role.into(),
                binary: binary.clone(),
                ..Tweak::default()
            };
            plan.tweaks.extend(["core", "edge"].map(run));
        }
        if let Some(rig) = &rig {
            plan.host = rig::WORLD.into();
            let (host, wrapper) = (Some(rig::SERVER.into()), rig.wrapper());
            plan.tweaks.push(Tweak { target: id.into(), host, wrapper, ..Tweak::default() });
            if let Some(steered) = rig.steered_interface() {
                let both = [rig.server_interface(), steered];
                plan.tweaks.push(Tweak::settings(id, &format!("filter.interfaces = {both:?}")));
            }
        }
        shape(&mut plan);
        let cluster = Cluster::start(plan).context("cannot start the cluster")?;
        rig.as_deref().map(Rig::pin).transpose()?;
        let (key, target) = (cluster.add_publisher(PUBLISHER)?, cluster.node(measured)?.clone());
        Ok(Self {
            cluster,
            key,
            certificate,
            layout,
            server_cores,
            target,
            attacked,
            scratch,
            _disk: disk,
            rig,
        })
    }

    /// A folder that goes when the stage does.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// The folder that holds every published file, by its name.
    pub fn files(&self) -> PathBuf {
        self.scratch().join("files")
    }

    /// What the measured relay is behind, unless it is on loopback.
    pub fn rig(&self) -> Option<&Rig> {
        self.rig.as_deref()
    }

    /// The measured relay.
    pub fn target(&self) -> &ClusterNode {
        &self.target
    }

    /// The cores that it may run on. A server that takes its place gets the same.
    pub fn server_cores(&self) -> &[usize] {
        &self.server_cores
    }

    /// The number of its workers.
    pub fn workers(&self) -> usize {
        self.layout.server.len()
    }

    /// Stops the measured relay, so that another server can take its place.
    pub fn stop_target(&mut self) -> Result<()> {
        self.cluster.stop(self.target.id.as_str())?;
        self.rig().map_or(Ok(()), Rig::pin)
    }

    /// Writes out a library and publishes it. The result is a trial of the measured relay.
    pub fn publish(&self, library: Library, players: usize, window: Duration) -> Result<Trial> {
        Runtime::new()?.block_on(publish::from_files(
            self.cluster.config(),
            &library,
            &self.files(),
        ))?;
        Ok(self.trial(library, players, window))
    }

    /// Like [`Stage::publish`] for small files, each in a tree of its own. It writes none out.
    pub fn publish_trees(
        &self,
        library: Library,
        players: usize,
        window: Duration,
    ) -> Result<Trial> {
        let (config, publishers) = (self.cluster.config(), [PUBLISHER.parse()?]);
        Runtime::new()?.block_on(publish::as_trees(config, &library, &publishers))?;
        Ok(self.trial(library, players, window))
    }

    /// A trial with a library that is served in some other way than by publishing it.
    pub fn trial(&self, library: Library, players: usize, window: Duration) -> Trial {
        Trial {
            library: Arc::new(library),
            layout: self.layout.clone(),
            players,
            late_percent: 50,
            turnover: false,
            sources: attack::Sources::Botnet,
            copies: None,
            ramp: Duration::from_millis(500 + players as u64 / 4),
            window,
            server: vec![self.target.pid],
            rig: self.rig.clone(),
            lines: None,
            lean: None,
        }
    }

    /// An attack on the measured relay, by bots that know the names in `library`.
    pub fn attack(&self, streams: &[Stream], library: &Library) -> attack::Plan {
        attack::Plan {
            config: self.cluster.config_path().to_owned(),
            target: self.attacked.clone(),
            streams: streams.to_vec(),
            names: library.names().to_vec(),
            unserved: vec![format!("/{PUBLISHER}/next").parse().expect("a plain name")],
            threads: self.layout.attackers.len(),
            duration: Duration::from_secs(ATTACK_SECONDS_MAX),
        }
    }
}
