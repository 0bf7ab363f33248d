//! The registry: its rounds while it is filled, flooded and killed, and what a large catalogue
//! costs a replica and a relay.

mod fill;
mod probe;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Result, ensure};
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{self, Flood, Kind, Stream};
use ridgeline_traffic::cores::{memory_used, time_used};
use ridgeline_traffic::library::PUBLISHER;
use ridgeline_traffic::load::percentile;
use ridgeline_traffic::options::Steps;
use ridgeline_traffic::stage::scratch;
use serde::Serialize;
use tokio::runtime::Runtime;

use self::probe::Probe;

/// How long a steady state is watched.
const WINDOW: Duration = Duration::from_secs(5);

/// Files downloaded to check a fill.
const SAMPLES: usize = 5000;

/// The size of the overlay and of what it is put through.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Files to publish
    #[arg(long, value_name = "N", default_value_t = 200_000)]
    names: u64,
    /// How many of them get a tree of their own [default: all]
    #[arg(long, value_name = "N")]
    trees: Option<u64>,
    /// Core relays
    #[arg(long, value_name = "N", default_value_t = 1)]
    cores: usize,
    /// Edge relays
    #[arg(long, value_name = "N", default_value_t = 1)]
    edges: usize,
    /// Connections a second in each flood on the leader; 0 for none
    #[arg(long, value_name = "PER_SECOND", default_value_t = 50_000)]
    flood: u64,
    /// How often the leader is killed, paused and stopped
    #[arg(long, value_name = "N", default_value_t = 5)]
    failovers: usize,
}

/// What was measured, in order.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    figures: Vec<Figure>,
}

#[derive(Debug, Serialize)]
struct Figure {
    what: String,
    unit: &'static str,
    values: Vec<f64>,
}

impl Report {
    pub(crate) fn add(
        &mut self,
        what: impl Into<String>,
        unit: &'static str,
        values: impl Into<Vec<f64>>,
    ) {
        self.figures.push(Figure { what: what.into(), unit, values: values.into() });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.figures.iter().try_for_each(|Figure { what, unit, values }| {
            let number = |value: &f64| format!("{value:.*}", if *value < 100.0 { 2 } else { 0 });
            writeln!(
                f,
                "{what}: {} {unit}",
                values.iter().map(number).collect::<Vec<_>>().join(" ")
            )
        })
    }
}

/// Runs it on three replicas and one origin, in the system's temporary folder.
pub fn run(args: &Args, steps: Steps) -> Result<Report> {
    let trees = args.trees.unwrap_or(args.names);
    ensure!(
        args.names > 0 && trees <= args.names,
        "--names must be at least 1, and at least --trees"
    );
    let scratch = scratch()?;
    let mut plan = Plan::new(std::env::current_exe()?, scratch.path());
    (plan.origins, plan.cores, plan.edges) = (1, args.cores, args.edges);
    plan.patience = Duration::from_secs(600);
    steps("starting the cluster")?;
    let cluster = Cluster::start(plan)?;
    cluster.run(&["publisher", "add", PUBLISHER, "--quota-names", &args.names.to_string()])?;

    let probing =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (probe, runtime) = (Probe::start(&cluster, &probing)?, Runtime::new()?);
    let mut bench =
        Bench { cluster, probe, runtime, steps, names: args.names, report: Report::default() };
    bench.idle()?;
    bench.fill(trees)?;
    bench.restarts()?;
    for kind in [Kind::Connections, Kind::Handshakes, Kind::SlowReaders] {
        bench.flood(Stream { kind, rate: args.flood })?;
    }
    bench.failovers(args.failovers)?;
    bench.check_sample()?;
    Ok(bench.report)
}

struct Bench<'a> {
    cluster: Cluster,
    probe: Probe,
    runtime: Runtime,
    steps: Steps<'a>,
    names: u64,
    report: Report,
}

impl Bench<'_> {
    fn idle(&mut self) -> Result<()> {
        let leader = self.begin("idle")?;
        let pid = self.cluster.node(&leader)?.pid;
        let rounds = || anyhow::Ok(self.cluster.metrics(&leader)?.sum("registry_requests"));
        let (before, cpu, began) = (rounds()?, time_used(pid)?, Instant::now());
        thread::sleep(WINDOW);
        let (requests, cpu) = (rounds()? - before, time_used(pid)? - cpu);
        let (seconds, probed) = (began.elapsed().as_secs_f64(), self.note_rounds("idle")?);
        self.report.add("idle requests, less the probe's", "/s", [(requests - probed) / seconds]);
        self.report.add("idle leader", "% of a core", [100.0 * cpu.as_secs_f64() / seconds]);
        Ok(())
    }

    fn fill(&mut self, trees: u64) -> Result<()> {
        for (what, files, shared) in
            [("own trees", 0..trees, false), ("shared trees", trees..self.names, true)]
        {
            if files.is_empty() {
                continue;
            }
            self.begin(&format!("publishing in {what}"))?;
            let (count, began) = (files.end - files.start, Instant::now());
            self.runtime.block_on(fill::publish(self.cluster.config(), files, shared))?;
            self.report.add(what, "names/s", [count as f64 / began.elapsed().as_secs_f64()]);
            self.note_rounds(what)?;
        }
        self.check_sample()?;
        self.note_memory("after the fill")?;
        let disk = |id| anyhow::Ok(folder_bytes(&self.cluster.node(id)?.data_dir)? as f64 / 1e6);
        self.report.add("disk (replica, edge)", "MB", [disk("registry-0")?, disk("edge-0")?]);
        Ok(())
    }

    fn restarts(&mut self) -> Result<()> {
        let leader = self.begin("restarting nodes")?;
        let replica = if leader == "registry-0" { "registry-1" } else { "registry-0" };
        for (what, id) in [("replica", replica), ("edge", "edge-0")] {
            let times = [self.restart(id, false)?, self.restart(id, true)?];
            self.report.add(format!("{what} ready (after a crash, from empty)"), "s", times);
        }
        self.note_rounds("restarts")?;
        for id in self.replicas() {
            self.cluster.kill(&id)?;
        }
        self.replicas().iter().try_for_each(|id| self.cluster.restart(id))?;
        let gap = self.probe.read()?.longest_gap.as_secs_f64();
        self.report.add("no bulletin after all replicas crash", "s", [gap]);
        self.check_sample()?;
        self.note_memory("after restarts")
    }

    /// The seconds until the node is healthy and the newest name has come through an edge.
    fn restart(&mut self, id: &str, wiped: bool) -> Result<f64> {
        self.cluster.kill(id)?;
        if wiped {
            fs::remove_dir_all(&self.cluster.node(id)?.data_dir)?;
        }
        let began = Instant::now();
        self.cluster.restart(id)?;
        self.cluster.wait_until_healthy(id)?;
        self.runtime.block_on(fill::check(self.cluster.config(), self.names - 1..self.names))?;
        Ok(began.elapsed().as_secs_f64())
    }

    fn flood(&mut self, stream: Stream) -> Result<()> {
        if stream.rate == 0 {
            return Ok(());
        }
        let what = format!("{:?} flood", stream.kind);
        let flood = Flood::start(&attack::Plan {
            config: self.cluster.config_path().to_owned(),
            target: self.begin(&what)?,
            streams: vec![stream],
            names: Vec::new(),
            unserved: Vec::new(),
            threads: attack::cores_for(&[stream]),
            duration: WINDOW,
        })?;
        thread::sleep(WINDOW / 2);
        let began = Instant::now();
        self.cluster.run(&["key", "add", PUBLISHER])?;
        let (command, sent) = (milliseconds(began.elapsed()), flood.wait()? as f64);
        self.report.add(
            format!("{what} (sent/s, `key add` ms)"),
            "",
            [sent / WINDOW.as_secs_f64(), command],
        );
        self.note_rounds(&what).map(drop)
    }

    fn failovers(&mut self, times: usize) -> Result<()> {
        type Fault = fn(&mut Cluster, &str) -> Result<()>;
        let faults: [(_, Fault); 3] = [
            ("killed", Cluster::kill),
            ("paused", |cluster, id| cluster.pause(id)),
            ("stopped", |cluster, id| cluster.stop(id).map(drop)),
        ];
        for (what, fault) in faults.into_iter().filter(|_| times > 0) {
            let mut gaps = Vec::new();
            for _ in 0..times {
                let leader = self.begin(&format!("a {what} leader"))?;
                fault(&mut self.cluster, &leader)?;
                // The first bulletin may have been confirmed before the fault.
                let gap = self.probe.read()?.longest_gap.max(self.probe.read()?.longest_gap);
                gaps.push(gap.as_secs_f64());
                self.cluster.restart(&leader)?;
            }
            self.report.add(format!("no bulletin after the leader is {what}"), "s", gaps);
        }
        Ok(())
    }

    /// Waits for every replica, forgets earlier rounds, and names the leader.
    fn begin(&mut self, step: &str) -> Result<String> {
        (self.steps)(step)?;
        self.replicas().iter().try_for_each(|id| self.cluster.wait_until_healthy(id))?;
        loop {
            self.probe.read()?;
            for id in self.replicas() {
                if self.cluster.metrics(&id)?.sum("registry_leader") == 1.0 {
                    return Ok(id);
                }
            }
        }
    }

    fn replicas(&self) -> Vec<String> {
        let replicas = self.cluster.nodes().iter().filter(|node| node.role == Role::Registry);
        replicas.map(|node| node.id.to_string()).collect()
    }

    /// Half of the downloads are spread evenly, and half go to a few names.
    fn check_sample(&mut self) -> Result<()> {
        self.cluster.wait_until_healthy("edge-0")?;
        let files = (0..SAMPLES)
            .map(|at| fastrand::u64(..if at % 2 == 0 { self.names } else { self.names.min(8) }));
        self.runtime.block_on(fill::check(self.cluster.config(), files))
    }

    /// Returns how many rounds there were.
    fn note_rounds(&mut self, what: &str) -> Result<f64> {
        let mut rounds = self.probe.read()?;
        let mut at = |share| percentile(&mut rounds.times, share).expect("a reading has a round");
        let values = [at(0.5), at(0.99), rounds.longest_gap].map(milliseconds);
        self.report.add(format!("{what} rounds (p50, p99, longest gap)"), "ms", values);
        Ok(rounds.times.len() as f64)
    }

    fn note_memory(&mut self, when: &str) -> Result<()> {
        let ids = self.replicas().into_iter().chain(["edge-0".to_owned()]);
        let used = ids.map(|id| Ok(memory_used(self.cluster.node(&id)?.pid)? as f64 / 1e6));
        let used = used.collect::<Result<Vec<_>>>()?;
        self.report.add(format!("memory {when} (replicas, edge)"), "MB", used);
        Ok(())
    }
}

fn milliseconds(span: Duration) -> f64 {
    span.as_secs_f64() * 1e3
}

fn folder_bytes(folder: &Path) -> std::io::Result<u64> {
    use std::os::unix::fs::MetadataExt;
    let size = |entry: std::io::Result<fs::DirEntry>| {
        let (path, found) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if found.is_dir() { folder_bytes(&path) } else { Ok(found.blocks() * 512) }
    };
    fs::read_dir(folder)?.map(size).sum()
}
