//! Thousands of slow players at random offsets of a patch that is larger than the edge's memory.

use std::fs::create_dir_all;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Role;
use ridgeline_traffic::cores::Needs;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Player, Players};
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::scratch::Scratch;
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::Trial;
use ridgeline_traffic::{http, native, rig};

use super::{Table, total};

/// The time over which the players arrive.
const ARRIVALS: Duration = Duration::from_secs(5);

/// The patch's files, each as large as the edge's memory cache.
const FILES: usize = 6;

#[derive(Debug, clap::Args)]
#[command(mut_arg("line_rate", |rate| rate.default_value("0.5-1")))]
pub struct Args {
    #[command(flatten)]
    lines: rig::Lines,
    /// Players at once
    #[arg(long, value_name = "N", value_parser = within(20, 100_000), default_value_t = 10_000)]
    players: usize,
    /// The edge's memory cache. The patch is six times as large, and /dev/shm needs twice that
    #[arg(long, value_name = "N", value_parser = within(16, 16_384), default_value_t = 1024)]
    memory_mib: usize,
    /// The edge's workers, each on a core of its own
    #[arg(long, value_name = "N", value_parser = within(1, 32), default_value_t = 4)]
    workers: usize,
    /// How long each row is measured for
    #[arg(long, value_name = "N", value_parser = within(1, 600), default_value_t = 10)]
    seconds: usize,
    /// Have the players make ordinary HTTP requests
    #[arg(long)]
    plain_http: bool,
    /// Another build of ridgeline, for the relays to run
    #[arg(long, value_name = "FILE")]
    relay_program: Option<PathBuf>,
}

pub fn run(args: &Args, settings: &[String], step: Steps<'_>) -> Result<Table> {
    step("starting a cluster")?;
    let needs = Needs { server: args.workers, attackers: 0, cached: true };
    let venue = Venue::open(&rig::Options::nic(), needs)?;
    // The other nodes stand for other machines, so only the edge's cache is on this one's disk.
    let (relay_program, disk_folder) =
        (args.relay_program.clone(), Scratch::new_in(&venue.folder)?);
    let venue = Venue { relay_program, folder: "/dev/shm".into(), ..venue };
    let (memory, disk) = (args.memory_mib, (FILES + 1) * args.memory_mib);
    let caches = format!("relay = {{ memory_mib = {memory}, disk_mib = {disk} }}");
    let mut linked = Ok(());
    let stage = Stage::start_shaped(venue, Role::Edge, &[&[caches], settings].concat(), |plan| {
        let data = plan.dir.join("data/edge-0");
        linked =
            create_dir_all(&data).and_then(|()| symlink(disk_folder.path(), data.join("cache")));
        plan.origins = 1;
        plan.tweaks.push(Tweak::settings("core", "relay = { memory_mib = 1024, disk_mib = 0 }"));
        plan.tweaks.push(Tweak::settings("origin", "relay.memory_mib = 256"));
    })?;
    linked?;
    step("publishing")?;
    let patch = Library::new("patch", FILES, &[(memory as u64) << 20], 0.0).entered_anywhere();
    let trial = stage.publish(patch, args.players, Duration::from_secs(args.seconds as u64))?;
    std::fs::remove_dir_all(stage.files())?;
    let trial = Trial { late_percent: 100, ramp: ARRIVALS, ..trial.behind(args.lines) };
    match args.plain_http {
        true => {
            let players = http::players(stage.target().http.context("no HTTP")?, None);
            measure(&stage, &trial, &players, step)
        }
        false => measure(&stage, &trial, &native::players(&stage, Default::default())?, step),
    }
}

fn measure<P: Player>(
    stage: &Stage,
    trial: &Trial,
    players: &Players<P>,
    step: Steps<'_>,
) -> Result<Table> {
    let mut table = Table::default();
    let counts = || {
        let names = [
            "serve_content_bytes",
            "relay_upstream_segments",
            "relay_disk_segments",
            "relay_memory_waits",
        ];
        names.into_iter().map(|name| total(stage, Role::Edge, name)).collect::<Result<Vec<_>>>()
    };
    for row in ["from cold", "from disk"] {
        step(row)?;
        if row == "from disk" {
            // One at a time, so that the disk's writer keeps up.
            Trial { players: 1, ..trial.clone() }.warm(players)?;
        }
        let (before, figures, after) = (counts()?, trial.steady(players, None)?, counts()?);
        let percent =
            |at: usize| 100.0 * 16_384.0 * (after[at] - before[at]) / (after[0] - before[0]);
        let lines = figures.lines.as_ref().context("the players had no lines")?;
        figures
            .failures
            .iter()
            .try_for_each(|(cause, count)| step(&format!("{count}: {cause}")))?;
        let figures = [
            ("line_percent", lines.line_percent),
            ("p5", lines.line_percent_p5),
            ("mb_per_s", figures.megabytes_per_second),
            ("first_byte_p99_ms", figures.first_byte_p99_ms.unwrap_or(f64::NAN)),
            ("failed", figures.failed as f64),
            ("fetched_percent", percent(1)),
            ("read_percent", percent(2)),
            ("cores", figures.cpu_seconds_per_gb * figures.megabytes_per_second / 1e3),
            ("memory_waits", after[3] - before[3]),
            ("edge_mb", figures.server_megabytes),
            ("rig_late_ms", lines.rig_late_ms),
        ];
        table.add(row, &figures);
    }
    Ok(table)
}
