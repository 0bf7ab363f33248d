//! `ridgeline cache`.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::Result;
use ridgeline_cache::{Cache, IpNet, Settings};
use ridgeline_client::Config;
use serde_json::json;

use crate::context::{Context, INTERRUPT_POLL};
use crate::output::Report;

/// The least that a relay can work with.
const SIZE_MIB_MIN: u64 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Where launchers connect, such as 0.0.0.0:7400
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: SocketAddr,
    /// The folder to keep content in
    #[arg(long)]
    dir: PathBuf,
    /// The most to keep there. It keeps less if the disk is nearly full
    #[arg(long, value_name = "SIZE", default_value = "500GB", value_parser = parse_mebibytes)]
    disk: u64,
    /// The most to keep in memory [default: 1GiB, or half of the machine's or container's if that is less]
    #[arg(long, value_name = "SIZE", value_parser = parse_mebibytes)]
    memory: Option<u64>,
    /// Serve this network in place of all private ones, such as 198.51.100.0/24. May be repeated
    #[arg(long, value_name = "NETWORK", value_parser = parse_network)]
    allow: Vec<IpNet>,
    /// Serve /metrics and /healthz here
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    admin: Option<SocketAddr>,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = Config::of(context.config()?)?;
    let interrupted = context.catch_interrupts()?;
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!("cannot raise the limit of open files: {error}");
    }
    let Args { listen, dir, disk, memory, allow, admin } = args;
    let settings = Settings { listen, dir, disk_mib: disk, memory_mib: memory, allow, admin };
    let cache = context.block_on(Cache::start(config, settings))?;
    let mut has_reported = false;
    while !interrupted() {
        if !has_reported && cache.is_ready() {
            let text = format!("The cache is ready on {}. Ctrl-C stops it.", cache.address());
            let json = json!({"listen": cache.address(), "admin": cache.admin()});
            context.output().report(&Report::new(text, json))?;
            has_reported = true;
        }
        std::thread::sleep(INTERRUPT_POLL);
    }
    cache.stop();
    Ok(Report::silent())
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let mut found =
        text.to_socket_addrs().map_err(|error| format!("{error}; expected HOST:PORT"))?;
    found.next().ok_or_else(|| "that host has no address".to_owned())
}

fn parse_mebibytes(text: &str) -> Result<u64, String> {
    let size = parse_size::parse_size(text).ok().map(|bytes| bytes >> 20);
    size.filter(|mebibytes| *mebibytes >= SIZE_MIB_MIN)
        .ok_or_else(|| format!("expected a size of at least {SIZE_MIB_MIN}MiB, such as 200GB"))
}

fn parse_network(text: &str) -> Result<IpNet, &'static str> {
    let network = text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from));
    network.ok_or("expected a network such as 198.51.100.0/24")
}
