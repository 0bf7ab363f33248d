//! What one bad parent costs players: goodput, and the longest wait for a next byte.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use ridgeline_client::Client;
use ridgeline_overlay::local::{Cluster, Tweak};
use ridgeline_proof::Role;
use ridgeline_traffic::cores::Layout;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Check, Player, Players};
use ridgeline_traffic::native;
use ridgeline_traffic::options::{Steps, or_all, within};
use ridgeline_traffic::stage::Stage;
use ridgeline_traffic::trial::Trial;

use super::{Table, restart};

/// An eighth of the files, so that most asks go all the way to an origin.
const SMALL_CACHE: &str = "relay = { memory_mib = 128, disk_mib = 0 }";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these faults [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    fault: Vec<Fault>,
    /// How long each is measured for. It strikes in the first second
    #[arg(long, value_name = "N", value_parser = within(2, 600), default_value_t = 5)]
    seconds: usize,
}

/// It befalls one of two cores, or one of three origins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Fault {
    None,
    KillCore,
    PauseCore,
    RestartCore,
    KillOrigin,
    PauseOrigin,
    AlterPayloads,
    InventRoots,
    Stall,
    SayNotFound,
}

impl Fault {
    /// The lab switch that the core runs under.
    fn vice(self) -> String {
        let lies = matches!(
            self,
            Self::AlterPayloads | Self::InventRoots | Self::Stall | Self::SayNotFound
        );
        if lies { self.to_string() } else { String::new() }
    }

    fn strike(self, cluster: &mut Cluster) -> Result<()> {
        match self {
            Self::KillCore => cluster.kill("core-0"),
            Self::PauseCore => cluster.pause("core-0"),
            Self::RestartCore => cluster.restart("core-0"),
            Self::KillOrigin => cluster.kill("origin-0"),
            Self::PauseOrigin => cluster.pause("origin-0"),
            _ => Ok(()),
        }
    }
}

pub fn run(args: &Args, settings: &[String], step: Steps<'_>) -> Result<Table> {
    step("starting a cluster")?;
    let layout = Layout::new(1, 0, false)?;
    let mut stage = Stage::start_shaped(&layout, Role::Edge, &[], |plan| {
        plan.cores = 2;
        let upper = layout.parent.iter().chain(&layout.backend).copied();
        plan.tweaks.extend([Tweak::cpus("core", upper), Tweak::settings("", SMALL_CACHE)]);
        plan.tweaks.extend(settings.iter().map(|line| Tweak::settings("edge", line)));
    })?;
    step("publishing")?;
    let library = Library::new("faults", 128, &[8 << 20], 0.0);
    let trial = stage.publish(library, 16, Duration::from_secs(args.seconds as u64))?;
    let mut table = Table::default();
    for &fault in or_all(&args.fault) {
        step(&format!("fault: {fault}"))?;
        table.add(fault, &measure(&mut stage, &trial, fault)?);
    }
    Ok(table)
}

fn measure(stage: &mut Stage, trial: &Trial, fault: Fault) -> Result<[(&'static str, f64); 5]> {
    anyhow::ensure!(
        ridgeline_proof::lab::HAS_SWITCHES || fault.vice().is_empty(),
        "the fault {fault} needs a build with --features planted-bugs"
    );
    let inherited = std::env::var("RIDGELINE_LAB").unwrap_or_default();
    let switches = format!("{inherited},{}", fault.vice());
    stage.cluster.tweak(&Tweak::env("core-0", "RIDGELINE_LAB", &switches))?;
    restart(stage, &["origin-0", "core-0", "core-1", "edge-0"])?;

    let clients = native::players(stage, Default::default())?;
    let longest_micros = Arc::new(AtomicU64::new(0));
    let shared = longest_micros.clone();
    let players: Players<Timed> = Arc::new(move |number| {
        Ok(Timed { client: clients(number)?, longest_micros: shared.clone() })
    });
    let trial =
        Trial { server: vec![stage.cluster.node("edge-0")?.pid], late_percent: 0, ..trial.clone() };
    let figures = std::thread::scope(|scope| {
        let load = scope.spawn(|| trial.steady(&players, None));
        sleep(trial.ramp + Duration::from_secs(1));
        fault.strike(&mut stage.cluster)?;
        load.join().expect("a trial does not panic")
    })?;
    Ok([
        ("megabytes_per_second", figures.megabytes_per_second),
        ("longest_stall_ms", longest_micros.load(Relaxed) as f64 / 1e3),
        ("p99_ms", figures.p99_ms.unwrap_or(f64::INFINITY)),
        ("failed", figures.failed as f64),
        ("edge_cores", figures.server_cores),
    ])
}

/// A player that notes its longest wait for a next byte, or for a first.
struct Timed {
    client: Client,
    longest_micros: Arc<AtomicU64>,
}

impl Player for Timed {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let (mut since, mut longest) = (Instant::now(), Duration::ZERO);
        let mut reader = self.client.get(check.name()).await?;
        while let Some(chunk) = reader.next().await? {
            longest = longest.max(std::mem::replace(&mut since, Instant::now()).elapsed());
            check.take(&chunk.bytes)?;
        }
        self.longest_micros.fetch_max(longest.as_micros() as u64, Relaxed);
        Ok(())
    }
}
