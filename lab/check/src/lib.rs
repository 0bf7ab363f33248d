//! The promise checker. It runs publishers and players against real processes under seeded faults,
//! records what each client sent and got, and holds that record to the promises.
//!
//! It trusts the registry's bindings and nothing else that a node says: content is compared with
//! what was published, and segments seen on links go through a verifier of its own. A seed repeats
//! a run's faults and load, but not the timing of real processes.

mod aims;
mod caching;
mod clients;
pub mod content;
mod deployed;
mod faults;
mod forging;
mod game;
mod history;
mod judge;
mod limits;
mod local;
mod mirroring;
mod nic;
mod replacing;
mod replays;
mod retiring;
mod rig;
mod rolling;
mod scene;
mod selling;
mod sharing;
mod shipping;
mod summary;
mod theft;
pub mod timing;
mod upgrade;
mod wire;

use std::path::{Path, PathBuf};

pub use aims::Aim;
use anyhow::{Context, Result};
use clap::ValueEnum;
pub use deployed::check_deployed;
pub use faults::{Episode, Scenario};
pub use judge::{Promise, Violation};
pub use nic::check_behind_nic;
pub use replays::check_replays;
pub use rig::{Cut, NEAR_PORTS, Network, Parted, USERS, clock, forget_an_acknowledgement};
pub use summary::{Run, Summary};
pub use upgrade::check_upgrade;

/// A bug that a lab build can be told to have, to show that the checker sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// Relays accept any segment
    SkipVerification,
    /// One origin's receipt is enough
    AckOneReplica,
    /// A relay serves on without bulletins
    LeaseNeverLapses,
    /// An edge says "not found" without waiting for a round
    StaleNotFound,
    /// A leader counts an acknowledgement that its sender has forgotten
    CountForgottenReplies,
    /// An emptied origin says that it is whole before it has looked
    OriginHealthyEarly,
    /// An origin deletes bytes that another name still uses
    FreeSharedBytes,
    /// A launcher installs what it preloaded under a name, whatever the name means now
    TrustPreloadByName,
    /// A wiped replica founds a registry again, and every node follows it
    FoundAgain,
    /// A replica says that its local bulletins are new, however long it has been cut off
    NeverAges,
    /// Edges serve paid names without a ticket
    FreeForAll,
    /// A change is acknowledged while enough witnesses for a lease lack it
    AckFewWitnesses,
    /// An origin holds a change before its copy of the log has it
    AckBeforeCopy,
    /// An heir that has copied nothing says that it has all that was handed over
    HeirCopiesNothing,
    /// An origin signs for a tree that a peer passed on, and keeps zeros
    PullsKeepNothing,
    /// Edges give a mirror any folder, also after its removal
    MirrorsGetAll,
}

/// What runs on local clusters have in common.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `ridgeline` program, built with the `lab` feature.
    pub binary: PathBuf,
    /// Another build of it for launchers to run, such as the last release.
    pub launcher: Option<PathBuf>,
    /// Further stories, which consecutive seeds take in turn.
    pub aims: Vec<Aim>,
    /// The round trip between regions, if hosts are 198.18.REGION.N, in a network of the caller's that
    /// puts distance between them. Otherwise they are on loopback.
    pub apart: Option<std::time::Duration>,
    /// The episodes to draw from.
    pub faults: Vec<Episode>,
    /// The revocation scenario, or the one that each seed stands for.
    pub scenario: Option<Scenario>,
    /// Registry replicas, or the number that each seed stands for.
    pub registries: Option<usize>,
    /// Regions, or the number that each seed stands for.
    pub regions: Option<usize>,
    /// The percentage of packets to lose on every data link.
    pub loss: f64,
    /// Attack packets a second at one edge.
    pub flood: Option<u32>,
    /// Whether mirrors carry the content too.
    pub mirrors: bool,
    /// Bugs for every process to have.
    pub plant: Vec<Bug>,
}

impl Options {
    fn aim(&self, seed: u64) -> Option<Aim> {
        seed.checked_rem(self.aims.len() as u64).map(|turn| self.aims[turn as usize])
    }

    fn planted(&self) -> String {
        switches(&self.plant)
    }
}

fn switches(bugs: &[Bug]) -> String {
    bugs.iter().map(<&str>::from).collect::<Vec<_>>().join(",")
}

/// Does one run in `dir`, which must not exist. It blocks, and many may run side by side.
pub fn check(options: &Options, seed: u64, dir: &Path) -> Result<Run> {
    std::fs::create_dir(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    // Each aim meets every scenario that it can.
    let (aim, round) = (options.aim(seed), seed / options.aims.len().max(1) as u64);
    let scenario = aim.and_then(Aim::scenario).or(options.scenario);
    let scenario = scenario.unwrap_or_else(|| Scenario::of_seed(round));
    anyhow::ensure!(
        ridgeline_proof::lab::HAS_SWITCHES
            || (options.plant.is_empty()
                && !scenario.needs_switches()
                && aim != Some(Aim::LocalForFull)),
        "planted bugs and lying parents need a build with --features planted-bugs"
    );
    let outcome = runtime()?.block_on(local::run(options, (seed, round), scenario, dir));
    Ok(Run { aim, ..Run::judge(seed, Some(scenario), dir, outcome) })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}
