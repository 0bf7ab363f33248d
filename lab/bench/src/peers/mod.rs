//! Ridgeline beside nginx, Varnish and iroh-blobs: the same cores, files and players for each.

mod chart;
mod daemon;
mod defended;
mod iroh;
mod nginx;
mod page_cache;
mod results;
mod round;
mod varnish;
mod work;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use ridgeline_traffic::options::{Steps, or_all, within};
use ridgeline_traffic::rig;

pub use self::daemon::{Daemon, Place};
pub(crate) use self::defended::{Defended, Traffic};
pub use self::nginx::start_in as start_nginx;
pub use self::results::Results;
use self::round::Round;
use self::work::{Server, Work};

/// What to measure.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: rig::Options,
    #[command(flatten)]
    lines: rig::Lines,
    /// Another build of ridgeline, for the relays to run
    #[arg(long, value_name = "FILE")]
    relay_program: Option<PathBuf>,
    /// Players at once for each worker [default: as many as the work calls for]
    #[arg(long, value_name = "N", value_parser = within(1, 100_000))]
    players: Option<usize>,
    /// Edges that share the server's cores. Our client knows them all, and others ask the first
    #[arg(long, value_name = "N", value_parser = within(1, 8), default_value_t = 1)]
    edges: usize,
    /// Only these kinds of work [default: all that the rig allows]
    #[arg(long, value_enum, value_delimiter = ',')]
    work: Vec<Work>,
    /// Only these servers [default: all that the rig allows]
    #[arg(long, value_enum, value_delimiter = ',')]
    servers: Vec<Server>,
    /// Runs of each server, in turn and from a fresh start. The median is reported
    #[arg(long, value_name = "N", value_parser = within(1, 100), default_value_t = 3)]
    repeats: usize,
    /// How long each trial on cached files is measured for
    #[arg(long, value_name = "N", value_parser = within(1, 600), default_value_t = 2)]
    seconds: usize,
    /// Divide the number of files by this, for a quick look
    #[arg(long, value_name = "N", value_parser = within(1, 16), default_value_t = 1)]
    shrink: usize,
    /// A folder on tmpfs, for the work that calls for one
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    tmpfs: PathBuf,
    /// A folder on a real disk, for all other work
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    disk: PathBuf,
    /// A Markdown page whose marked section gets the tables; the chart is written beside it
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
}

/// Runs `ridgeline lab peers`.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Results> {
    let allowed = |server: &Server| args.network.has_rig() || !server.needs_rig();
    if let Some(server) = args.servers.iter().find(|server| !allowed(server)) {
        bail!("\"{server}\" needs --rig nic");
    }
    let is_possible = |work: &Work| args.network.has_rig() || !work.is_real();
    ensure!(args.work.iter().all(is_possible), "real players need --rig nic");
    let servers: Vec<_> = or_all(&args.servers).iter().copied().filter(allowed).collect();
    let mut programs = servers.iter().flat_map(|server| server.programs());
    programs.try_for_each(|program| daemon::find(program).map(drop))?;
    let page = args.page.as_deref().map(results::Page::open).transpose()?;
    let mut results = Results::new(args.network.rig)?;
    for repeat in 1..=args.repeats {
        for work in or_all(&args.work).iter().copied().filter(is_possible) {
            let chosen: Vec<_> = work.servers().iter().filter(|s| servers.contains(s)).collect();
            for alike in chosen.chunk_by(|a, b| a.machine() == b.machine()) {
                step(&format!("run {repeat}, {work}: publishing"))?;
                let mut round = Round::start(work, alike[0].machine(), args)?;
                for &&server in alike {
                    step(&format!("run {repeat}, {work}: {server}"))?;
                    results.add(work, server, round.measure(server)?);
                }
            }
        }
    }
    page.map(|page| page.write(&results)).transpose()?;
    Ok(results)
}
