//! How many copies of a new file leave the origins when every edge is asked for it at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Role;
use ridgeline_traffic::cores::Layout;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Load, Order};
use ridgeline_traffic::loss::Loss;
use ridgeline_traffic::native;
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::stage::Stage;

use super::{Table, total};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Edges, each with one player
    #[arg(long, value_name = "N", value_parser = within(1, 2000), default_value_t = 40)]
    edges: usize,
    /// Cores
    #[arg(long, value_name = "N", value_parser = within(1, 200), default_value_t = 8)]
    cores: usize,
    /// Regions that both are dealt out over
    #[arg(long, value_name = "N", value_parser = within(1, 200), default_value_t = 2)]
    regions: usize,
    /// The file's size in MiB
    #[arg(long, value_name = "N", value_parser = within(1, 1000), default_value_t = 64)]
    mib: usize,
    /// The percentage of packets to lose on every data link. It needs root and `nft`
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    loss: f64,
}

pub fn run(args: &Args, settings: &[String], step: Steps<'_>) -> Result<Table> {
    ensure!(args.regions <= args.edges, "each region needs an edge");
    step("starting a cluster")?;
    let layout = Layout::new(1, 0, true)?;
    let stage = Stage::start_shaped(&layout, Role::Edge, &[], |plan| {
        (plan.edges, plan.cores, plan.regions) = (args.edges, args.cores, args.regions);
        plan.tweaks.push(Tweak::settings("edge", "relay.disk_mib = 0"));
        plan.tweaks.extend(settings.iter().map(|line| Tweak::settings("edge", line)));
    })?;
    let _loss = Loss::start(stage.cluster.nodes(), args.loss)?;
    step("publishing")?;
    let file = Library::new("launch", 1, &[(args.mib as u64) << 20], 0.0);
    let library = stage.publish(file, args.edges, Duration::ZERO)?.library;

    step("launching")?;
    let (players, began) =
        (native::players(&stage, Default::default())?, std::time::Instant::now());
    let arrivals = vec![Duration::ZERO; args.edges];
    let tally = Load::start(&library, Order::FirstOnly, &players, &arrivals, layout.players.len())?
        .wait()?;
    let seconds = began.elapsed().as_secs_f64();

    let copies = |role, per: usize| -> Result<f64> {
        Ok(total(&stage, role, "data_sent_bytes")? / library.bytes() as f64 / per as f64)
    };
    let mut table = Table::default();
    let figures = [
        ("origin_copies_per_region", copies(Role::Origin, args.regions)?),
        ("core_copies_per_edge", copies(Role::Core, args.edges)?),
        ("failovers", total(&stage, Role::Edge, "relay_failovers")?),
        ("failed", tally.failed() as f64),
        ("seconds", seconds),
    ];
    table.add("launch", &figures);
    Ok(table)
}
