//! The command line.

use std::net::IpAddr;
use std::path::PathBuf;

use ridgeline_traffic::options::within;
use serde::Serialize;

use crate::shape;

/// What to launch, with which programs, and where.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub(crate) shape: shape::Options,
    /// Serve the same players over the same links with this instead
    #[arg(long, value_enum, conflicts_with_all = ["faults", "launchers", "node_programs", "via"])]
    pub(crate) peer: Option<Peer>,
    /// Another build of ridgeline for the launchers. If it is repeated, players take them in turn
    #[arg(long = "launcher", value_name = "FILE")]
    pub(crate) launchers: Vec<PathBuf>,
    /// The same for the nodes. The first also makes the overlay and publishes
    #[arg(long = "node-program", value_name = "FILE")]
    pub(crate) node_programs: Vec<PathBuf>,
    /// Have launchers use this transport only
    #[arg(long, value_parser = ["direct", "tcp", "http"])]
    pub(crate) via: Option<String>,
    /// A line of TOML to lay over the edges' settings; may be repeated
    #[arg(long = "set", value_name = "TOML")]
    pub(crate) settings: Vec<String>,
    /// End the players who have not finished by then [default: four times the limit, and a minute]
    #[arg(long, value_name = "SECONDS", value_parser = within(1, 3600))]
    pub(crate) give_up: Option<usize>,
    /// A folder with room for every install [default: /dev/shm if that has it, or else /var/tmp]
    #[arg(long, value_name = "DIR")]
    pub(crate) dir: Option<PathBuf>,
    /// Keep each node's and player's log in this folder, and on the first machine all that was measured
    #[arg(long, value_name = "DIR")]
    pub(crate) logs: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) machines: Machines,
}

/// Another way to deliver a patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Peer {
    /// nginx as origin, core and edge, with curl for a launcher
    Nginx,
}

/// The machines that share a launch.
#[derive(Debug, clap::Args)]
#[group(id = "team")]
pub(crate) struct Machines {
    /// Share the launch among the machines with these private addresses. Start the same command on
    /// each. The first leads, and prints the figures
    #[arg(
        long = "machines",
        value_name = "ADDRESS,...",
        value_delimiter = ',',
        requires = "place"
    )]
    pub addresses: Vec<IpAddr>,
    /// This machine's place in that list, from 0
    #[arg(long, value_name = "N", requires = "addresses")]
    pub place: Option<usize>,
    /// The TCP and UDP port on which the machines reach each other
    #[arg(long, value_name = "N", default_value_t = 7390)]
    pub port: u16,
    /// Go ahead without the machines that have not joined by then
    #[arg(long, value_name = "SECONDS", value_parser = within(1, 3600), default_value_t = 60)]
    pub join_within: usize,
    /// Leave out this many machines: those that have not joined, and then the slowest
    #[arg(long, value_name = "N", default_value_t = 0, requires = "addresses")]
    pub spare: usize,
}
