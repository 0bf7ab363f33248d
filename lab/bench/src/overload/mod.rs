//! A surge of players who arrive whether or not earlier ones have been served.
//!
//! A trickle of players runs throughout. The surge comes on top of it, and the trickle shows when
//! service is back to normal. Each player downloads one file, chosen by popularity, and leaves.

mod report;

use std::str::FromStr;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use ridgeline_overlay::local::{Plan, Tweak};
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{self, Flood, Stream};
use ridgeline_traffic::cores::{self, Needs};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Load, Order, Player, Players, strangers};
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::Trial;
use ridgeline_traffic::{http, native, rig};

pub use self::report::Report;
use self::report::{Observed, Timeline};

/// The trickle's rate, as a share of capacity.
const TRICKLE: f64 = 0.3;

/// How long the trickle runs alone before the surge.
const BEFORE: Duration = Duration::from_secs(3);

/// How long it runs on after the last player of the surge has left.
const AFTER: Duration = Duration::from_secs(6);

/// How long those players get to leave, from the last one's arrival. The rest count as unfinished.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(90);

/// How often goodput is read.
const SAMPLE: Duration = Duration::from_millis(250);

/// The most arrivals that are planned. More are refused.
const ARRIVALS_MAX: f64 = 10e6;

/// A cache that holds a twelfth of the default files.
const SMALL_CACHE: &str = "relay = { memory_mib = 64, disk_mib = 0 }";

/// The surge, and the overlay that meets it.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: rig::Options,
    /// What players ask for during the surge, as a multiple of the capacity that is measured first
    #[arg(long, value_name = "TIMES", default_value_t = 2.0)]
    load: f64,
    /// A number of players for the surge, in place of --load
    #[arg(long, value_name = "N", value_parser = within(1, 1_000_000), conflicts_with = "load")]
    players: Option<usize>,
    /// How long the surge takes to arrive
    #[arg(long, value_name = "N", value_parser = within(1, 600), default_value_t = 3)]
    seconds: usize,
    /// Use ordinary HTTP requests, as curl does, in place of Ridgeline's client
    #[arg(long)]
    plain_http: bool,
    /// Edge relays. The first has a core to itself, and is the one behind the rig
    #[arg(long, value_name = "N", value_parser = within(1, 2000), default_value_t = 1)]
    edges: usize,
    /// Core relays
    #[arg(long, value_name = "N", value_parser = within(1, 200), default_value_t = 1)]
    cores: usize,
    /// Limit what each other node of a role sends, on the rig; may be repeated
    #[arg(long = "link", value_name = "ROLE=MBIT/S")]
    links: Vec<Bottleneck>,
    /// Give these tiers caches of 64 MiB, so that the load reaches the tier above
    #[arg(long, value_enum, value_name = "TIER", value_delimiter = ',')]
    small_cache: Vec<Tier>,
    /// A line of TOML to lay over every edge's settings; may be repeated
    #[arg(long = "set", value_name = "TOML")]
    settings: Vec<String>,
    /// Kill this node halfway through the surge, such as core-0
    #[arg(long, value_name = "ID")]
    kill: Option<String>,
    /// Freeze this node halfway through the surge
    #[arg(long, value_name = "ID")]
    freeze: Option<String>,
    /// A kind of attack on the first edge, and its rate; may be repeated
    #[arg(long = "attack", value_name = "KIND=PER_SECOND")]
    streams: Vec<Stream>,
    /// Published files. File n is asked for in proportion to 1/n
    #[arg(long, value_name = "N", value_parser = within(1, 1_000_000), default_value_t = 48)]
    files: usize,
    /// Their size
    #[arg(long, value_name = "SIZE", default_value = "16MiB")]
    #[arg(value_parser = |text: &str| parse_size::parse_size(text))]
    file_size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, strum::Display)]
#[strum(serialize_all = "snake_case")]
enum Tier {
    Edge,
    Core,
    Origin,
}

#[derive(Clone, Copy, Debug)]
struct Bottleneck {
    tier: Tier,
    megabits: usize,
}

impl FromStr for Bottleneck {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (tier, rate) = text.split_once('=').context("expected ROLE=MBIT/S")?;
        let tier = Tier::from_str(tier, false).map_err(|_| anyhow!("no tier is called {tier}"))?;
        let megabits = rate.parse().ok().filter(|rate| (1..=1_000_000).contains(rate));
        Ok(Self { tier, megabits: megabits.context("the rate must be from 1 to 1000000")? })
    }
}

/// Runs `ridgeline lab overload`.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Report> {
    ensure!((TRICKLE..=100.0).contains(&args.load), "--load must be from {TRICKLE} to 100");
    ensure!(args.file_size > 0, "--file-size must not be 0");
    ensure!(args.links.is_empty() || args.network.has_rig(), "--link needs --rig nic");
    let attackers = attack::cores_for(&args.streams);
    let needs = Needs { server: 1, attackers, cached: args.small_cache.is_empty() };
    step("starting a cluster")?;
    let venue = Venue::open(&args.network, needs)?;
    let shared = venue.layout.players.clone();
    let mut stage = Stage::start_shaped(venue, Role::Edge, &[], |plan| args.shape(plan, shared))?;
    args.kill.iter().chain(&args.freeze).try_for_each(|id| stage.cluster.node(id).map(drop))?;
    step("publishing")?;
    let library = Library::new("launch", args.files, &[args.file_size], 1.0);
    let trial = stage.publish(library, 32 + args.edges, Duration::from_secs(3))?;
    // The client's own default. curl would wait for ever, but a run has to end.
    let patience = ridgeline_client::limits::TIMEOUT;
    // Ordinary requests would not try again if the edge said that it was busy.
    trial.warm(&native::players(&stage, native::Habits { patience, ..Default::default() })?)?;
    if args.plain_http {
        let edges = stage.cluster.nodes().iter().filter_map(|node| node.http).collect();
        return measure(args, &mut stage, trial, &http::players_of(edges, None, patience), step);
    }
    let all_edges = args.kill.is_some() || args.freeze.is_some();
    let habits = native::Habits { all_edges, patience, ..native::Habits::default() };
    let players = native::players(&stage, habits)?;
    measure(args, &mut stage, trial, &players, step)
}

impl Args {
    /// `shared` are the processors of the players and of all edges but the first.
    fn shape(&self, plan: &mut Plan, shared: Vec<usize>) {
        (plan.edges, plan.cores) = (self.edges, self.cores);
        // Cores otherwise have one processor, on which a hundred cannot even renew their leases.
        if self.cores > shared.len() {
            plan.tweaks.push(Tweak::cpus("core", shared));
        }
        let small = |tier: &Tier| Tweak::settings(&tier.to_string(), SMALL_CACHE);
        plan.tweaks.extend(self.small_cache.iter().map(small));
        plan.tweaks.extend(self.settings.iter().map(|line| Tweak::settings("edge", line)));
    }

    fn limit_links(&self, stage: &Stage) -> Result<()> {
        let Some(rig) = stage.rig().filter(|_| !self.links.is_empty()) else { return Ok(()) };
        let links = stage.cluster.nodes().iter().filter_map(|node| {
            let role = node.role.to_string();
            let link = self.links.iter().rfind(|link| link.tier.to_string() == role)?;
            let ports = [Some(node.control), node.udp, node.http].into_iter().flatten();
            Some((ports.map(|address| address.port()).collect(), link.megabits))
        });
        rig.limit_links(&Vec::from_iter(links))
    }

    fn break_node(&self, stage: &mut Stage) -> Result<()> {
        self.kill.iter().try_for_each(|id| stage.cluster.kill(id))?;
        self.freeze.iter().try_for_each(|id| stage.cluster.pause(id))
    }
}

fn measure<P: Player>(
    args: &Args,
    stage: &mut Stage,
    trial: Trial,
    players: &Players<P>,
    step: Steps<'_>,
) -> Result<Report> {
    args.limit_links(stage)?;
    step("measuring the capacity")?;
    let trial = Trial { turnover: true, ..trial };
    let capacity = trial.steady(&shuffled(players), None)?.megabytes_per_second;
    ensure!(capacity > 0.0, "players get nothing even without a surge");
    let (full_rate, span) = (capacity * 1e6 / args.file_size as f64, args.seconds as f64);
    let surging = args.players.map_or((args.load - TRICKLE) * full_rate * span, |all| all as f64);
    let span = Duration::from_secs_f64(span);
    let longest = BEFORE + span + DRAIN_TIME_MAX + AFTER;
    let trickling = TRICKLE * full_rate * longest.as_secs_f64();
    ensure!(surging + trickling <= ARRIVALS_MAX, "too many players would arrive: use larger files");

    step("measuring the surge")?;
    let attack = (!args.streams.is_empty()).then(|| stage.attack(&args.streams, &trial.library));
    let start = |plan| cores::on(&trial.layout.attackers, || Flood::start(&plan))?;
    let flood = attack.map(start).transpose()?;
    let (early, late) =
        (arrivals(trickling, Duration::ZERO, longest), arrivals(surging, BEFORE, span));
    // Every player has a number, and so an address, of its own.
    let (first_late, all) = (early.len(), players.clone());
    let late_players: Players<P> = Arc::new(move |number| all(first_late + number));
    let began = Instant::now();
    let trickle = trial.load(Order::OnePopular(0), players, &early)?;
    let surge = trial.load(Order::OnePopular(0), &late_players, &late)?;
    let mut timeline = Timeline::new(began);
    let mut watch_until = |end: Duration, or_over: Option<&Load>| {
        while began.elapsed() < end && !or_over.is_some_and(Load::is_over) {
            sleep(SAMPLE);
            timeline.note(trickle.bytes() + surge.bytes());
        }
    };
    watch_until(BEFORE + span / 2, None);
    args.break_node(stage)?;
    watch_until(BEFORE + span, None);
    watch_until(BEFORE + span + DRAIN_TIME_MAX, Some(&surge));
    watch_until(began.elapsed() + AFTER, None);
    let (trickle, surge) = (trickle.stop()?, surge.stop()?);
    flood.map(Flood::stop).transpose()?;
    let during = began + BEFORE..began + BEFORE + span;
    Ok(Report::of(Observed { capacity, during, timeline, trickle, surge }))
}

/// Each newcomer goes to any edge, as those of a surge do. If each kept to the edge of the one before,
/// quick edges would get more than their part, and the sum would be a rate that no surge can have.
fn shuffled<P: Player>(players: &Players<P>) -> Players<P> {
    let players = players.clone();
    Arc::new(move |number| players(fastrand::Rng::with_seed(number as u64).u32(..) as usize))
}

fn arrivals(count: f64, from: Duration, span: Duration) -> Vec<Duration> {
    strangers(&mut fastrand::Rng::with_seed(1), count as usize, from, span)
}
