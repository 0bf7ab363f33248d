//! One kind of work, published once and then measured on one server after another.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{self, FULL_FLOOD};
use ridgeline_traffic::cores::Needs;
use ridgeline_traffic::load::{Player, Players};
use ridgeline_traffic::native::{self, Habits};
use ridgeline_traffic::scratch::is_on_disk;
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::{Figures, Trial};
use ridgeline_traffic::{filling, http, pipelined};

use super::daemon::{Daemon, Place};
use super::results::Run;
use super::work::{IN_FLIGHT, Machine, Server, Work};
use super::{Args, iroh, nginx, page_cache, varnish};

pub(super) struct Round {
    work: Work,
    machine: Machine,
    shrink: usize,
    edges: usize,
    trial: Trial,
    /// For cold work, other files that fill the caches first.
    filler: Option<Trial>,
    stage: Stage,
    /// Whether a server has been measured, so that the files are no longer cold.
    spoilt: bool,
    /// Whether the edge has been stopped, to make way for other servers.
    replaced: bool,
}

impl Round {
    pub fn start(work: Work, machine: Machine, args: &Args) -> Result<Self> {
        let (mut network, workers, shrink) = (args.network, machine.workers(), args.shrink);
        let flooded = machine == Machine::Flooded;
        if network.has_rig() {
            network.receive_cores = network.receive_cores.max(flooded.into());
        }
        let attackers = if flooded { attack::cores_for(&FULL_FLOOD) } else { 0 };
        let needs = Needs { server: workers, attackers, cached: !work.is_cold() };
        let folder = if work.is_on_disk() { &args.disk } else { &args.tmpfs };
        check_file_system(folder, work)?;
        let venue = Venue {
            folder: folder.clone(),
            relay_program: args.relay_program.clone(),
            ..Venue::open(&network, needs)?
        };
        let settings = [work.settings(workers, shrink)];
        let stage = Stage::start_shaped(venue, Role::Edge, &settings, |plan| {
            let upstream = ["core", "origin"].iter().filter(|_| work.is_cold());
            plan.tweaks.extend(upstream.map(|role| Tweak::settings(role, &settings[0])));
            plan.edges = args.edges;
            let first = plan.tweaks.iter().filter(|tweak| tweak.target == "edge-0");
            let like_first = first.cloned().flat_map(|tweak| {
                (1..args.edges)
                    .map(move |at| Tweak { target: format!("edge-{at}"), ..tweak.clone() })
            });
            plan.tweaks.extend(Vec::from_iter(like_first));
        })?;
        let library = work.library("files", workers, shrink);
        let window = Duration::from_secs(args.seconds as u64);
        let players = args.players.unwrap_or(work.players());
        let mut trial = stage.publish(library, players * workers, window)?;
        if work.is_real() {
            trial = trial.behind(args.lines);
        }
        if work == Work::SmallPipelined {
            // The players on a core share a connection.
            trial.layout.players.truncate(players.div_ceil(IN_FLIGHT));
            trial.players = IN_FLIGHT * trial.layout.players.len();
        }
        let filler = work.is_cold().then(|| work.library("filler", workers, 2 * shrink));
        let filler = filler.map(|files| stage.publish(files, trial.players, window)).transpose()?;
        let edges = args.edges;
        Ok(Self {
            work,
            machine,
            shrink,
            edges,
            stage,
            trial,
            filler,
            spoilt: false,
            replaced: false,
        })
    }

    /// Ridgeline's servers must come first, since the others take the edge's place.
    pub fn measure(&mut self, server: Server) -> Result<Run> {
        if let Some(rig) = self.stage.rig() {
            rig.tune(server.tuning(self.work))?;
        }
        if server.is_ours() { self.measure_ours(server) } else { self.measure_peer(server) }
            .with_context(|| format!("cannot measure {server}"))
    }

    fn measure_ours(&mut self, server: Server) -> Result<Run> {
        if std::mem::replace(&mut self.spoilt, true) && self.work.is_cold() {
            let library = self.work.library("again", self.machine.workers(), self.shrink);
            self.trial = self.stage.publish(library, self.trial.players, self.trial.window)?;
        }
        let (stage, trial, edge) = (&self.stage, &self.trial, self.stage.target());
        let before = self.cache_writes()?;
        let figures = match server {
            Server::Http => self.run_http(trial, edge.http.context("no HTTP")?, None, None),
            Server::Https => {
                let address = edge.https.context("no HTTPS")?;
                self.run_http(trial, address, Some(&stage.certificate), None)
            }
            _ if self.work == Work::SmallPipelined => {
                let players = native::players(stage, Habits::default())?;
                self.run(trial, &pipelined::one_for_each_thread(players), None)
            }
            _ => self.run(trial, &self.players_of_all_edges()?, None),
        }?;
        let after = self.cache_writes()?;
        let [fetched, skipped] = [0, 1].map(|at| after[at] - before[at]);
        let writes_skipped_percent = (fetched > 0.0).then(|| 100.0 * skipped / fetched);
        Ok(Run { figures, writes_skipped_percent })
    }

    /// Any edge may be asked for any file, so where there are several, each is given all of them.
    fn players_of_all_edges(&self) -> Result<Players<impl Player + use<>>> {
        let of_one = native::players(&self.stage, Habits::default())?;
        for edge in (0..self.edges).filter(|_| self.edges > 1) {
            let (of_one, edges) = (of_one.clone(), self.edges);
            self.trial
                .warm(&(Arc::new(move |number| of_one(number * edges + edge)) as Players<_>))?;
        }
        native::players(&self.stage, Habits { all_edges: true, ..Habits::default() })
    }

    /// The segments that the edge has fetched, and those that it did not write to its disk cache.
    fn cache_writes(&self) -> Result<[f64; 2]> {
        let metrics = self.stage.cluster.metrics(self.stage.target().id.as_str())?;
        Ok(["relay_upstream_segments", "relay_disk_writes_skipped"].map(|name| metrics.sum(name)))
    }

    fn measure_peer(&mut self, server: Server) -> Result<Run> {
        if !std::mem::replace(&mut self.replaced, true) {
            self.stage.stop_target()?;
        }
        let figures = if server == Server::Iroh {
            let (daemon, players) = iroh::start(&self.stage, &self.trial)?;
            self.run(&self.aimed_at(&daemon)?, &players, Some(&daemon))
        } else {
            self.measure_proxy(server)
        }?;
        Ok(Run { figures, writes_skipped_percent: None })
    }

    /// An HTTP cache in front of an nginx origin, with a second tier between them for cold work.
    fn measure_proxy(&self, server: Server) -> Result<Figures> {
        let (stage, layout) = (&self.stage, &self.trial.layout);
        let tuning = nginx::Tuning {
            tls: None,
            huge_pages: server == Server::NginxHugePages,
            disk_mib: self.work.disk_mib(self.machine.workers(), self.shrink),
            reads_disk: self.work.reads_disk(),
        };
        let (_origin, origin) = nginx::origin(stage, &Place::upstream(stage, &layout.backend)?)?;
        let parent = Place::upstream(stage, &layout.parent)?;
        let tier = self.work.is_cold().then(|| nginx::cache(stage, &parent, origin, tuning));
        let tier = tier.transpose()?;
        let upstream = tier.as_ref().map_or(origin, |&(_, address)| address);
        let tls = (server == Server::NginxHttps).then_some(&stage.certificate);
        let place = Place::measured(stage)?;
        let (edge, address) = match server {
            Server::Varnish => varnish::cache(stage, &place, upstream)?,
            _ => nginx::cache(stage, &place, upstream, nginx::Tuning { tls, ..tuning })?,
        };
        if let Some(rig) = stage.rig().filter(|_| self.machine == Machine::Flooded) {
            nginx::drop_udp(rig)?;
        }
        self.run_http(&self.aimed_at(&edge)?, address, tls, Some(&edge))
    }

    fn run_http(
        &self,
        trial: &Trial,
        server: SocketAddr,
        tls: Option<&http::Certificate>,
        peer: Option<&Daemon>,
    ) -> Result<Figures> {
        match self.work {
            Work::SmallPipelined => self.run(trial, &pipelined::http(server), peer),
            _ => self.run(trial, &http::players(server, tls), peer),
        }
    }

    fn aimed_at(&self, server: &Daemon) -> Result<Trial> {
        Ok(Trial { server: server.pids()?, ..self.trial.clone() })
    }

    /// Measures `peer`, or the edge if there is none.
    fn run<P: Player>(
        &self,
        trial: &Trial,
        players: &Players<P>,
        peer: Option<&Daemon>,
    ) -> Result<Figures> {
        if let Some(filler) = &self.filler {
            Trial { server: trial.server.clone(), ..filler.clone() }.each_once(players, None)?;
            // What was published, or cached by the last server, is not this one's to write out.
            rustix::fs::syncfs(File::open(self.stage.scratch())?)?;
            return trial.each_once(players, None);
        }
        trial.warm(players)?;
        if self.work == Work::RealPlayersDisk && peer.is_none() {
            filling::warm_disk(&self.stage, trial, players, &|_| Ok(()))?;
        }
        let flooded = self.machine == Machine::Flooded;
        let attack = flooded.then(|| self.stage.attack(&FULL_FLOOD, &trial.library));
        let measure = || trial.steady(players, attack.as_ref());
        let popular = &trial.library.names()[..trial.library.files() / 10];
        match (self.work.reads_disk(), peer) {
            (true, Some(peer)) => page_cache::rationed(peer.folder(), popular, measure),
            (true, None) => page_cache::rationed(&self.stage.target().data_dir, &[], measure),
            _ => measure(),
        }
    }
}

fn check_file_system(folder: &Path, work: Work) -> Result<()> {
    let shown = folder.display();
    let wanted = if work.is_on_disk() { "a real disk: see --disk" } else { "tmpfs: see --tmpfs" };
    ensure!(is_on_disk(folder)? == work.is_on_disk(), "{shown} is not on {wanted}");
    Ok(())
}
