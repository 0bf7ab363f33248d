//! The main job: players download through one saturated relay, without a flood and then with one.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{self, Kind, Sources, Stream};
use ridgeline_traffic::cores::{Layout, Needs};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Player, Players};
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::{Comparison, Trial};
use ridgeline_traffic::{http, native, rig};
use serde::Serialize;

use crate::peers::Defended;

/// Old and new commits are compared with these options, so none may change its meaning.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: rig::Options,
    /// Put each player behind a line of its own, with stock TCP settings
    #[arg(long, conflicts_with = "players_per_address")]
    real_players: bool,
    #[command(flatten)]
    lines: rig::Lines,
    /// Another build of ridgeline, for the relays to run
    #[arg(long, value_name = "FILE")]
    relay_program: Option<PathBuf>,
    /// The relay that is pinned, measured and attacked
    #[arg(long, value_enum, default_value_t = Target::Edge)]
    target: Target,
    /// Its workers, each on a core of its own
    #[arg(long, value_name = "N", value_parser = within(1, 64), default_value_t = 1)]
    workers: usize,
    /// What its cache holds at the start
    #[arg(long, value_enum, default_value_t = Cache::Warm)]
    cache: Cache,
    /// A line of TOML to lay over its settings, such as relay.memory_mib=64; may be repeated
    #[arg(long = "set", value_name = "TOML")]
    settings: Vec<String>,
    /// A kind of attack and its rate; may be repeated
    #[arg(long = "attack", value_name = "KIND=PER_SECOND")]
    #[arg(default_values = ["fake-roots=2000000", "missing-names=1000000"])]
    streams: Vec<Stream>,
    /// The most cores for attackers [default: enough for the rates, up to two thirds of the rest]
    #[arg(long, value_name = "N", value_parser = within(1, 1024))]
    attack_cores: Option<usize>,
    /// Measure only without a flood
    #[arg(long, conflicts_with_all = ["streams", "attack_cores"])]
    no_flood: bool,
    /// Players at once
    #[arg(long, value_name = "N", value_parser = within(1, 100_000), default_value_t = 64)]
    players: usize,
    /// The share of them that arrive after the flood has begun
    #[arg(long, value_name = "PERCENT", value_parser = within(0, 100), default_value_t = 50)]
    late: usize,
    /// Have each leave after one file, and a new player take its place
    #[arg(long)]
    turnover: bool,
    /// How long the flood runs before it is measured [default: 0.5 + players/4000, or for real
    /// players 3 + players/2000]
    #[arg(long, value_name = "SECONDS", value_parser = within(1, 600))]
    ramp: Option<usize>,
    /// How many of them share each address, as behind a carrier's NAT
    #[arg(long, value_name = "N", value_parser = within(1, 100_000), default_value_t = 1)]
    players_per_address: usize,
    /// Have one attacker of each kind, at the first player's address
    #[arg(long)]
    attack_from_players: bool,
    /// Limit what the tier above the relay sends
    #[arg(long, value_name = "MBIT/S", value_parser = within(1, 1_000_000))]
    parent_uplink: Option<usize>,
    /// How they download
    #[arg(long, value_enum, default_value_t = Via::Direct)]
    via: Via,
    /// Put a defended nginx in the edge's place; players must use plain HTTP or HTTPS
    #[arg(long)]
    nginx: bool,
    /// Give each of them a ticket
    #[arg(long)]
    tickets: bool,
    /// Published files
    #[arg(long, value_name = "N", value_parser = within(1, 10_000_000), default_value_t = 32)]
    files: usize,
    /// Their size, or a list of sizes that they take in turn
    #[arg(long, value_name = "SIZE", value_delimiter = ',', default_value = "16MiB")]
    #[arg(value_parser = |text: &str| parse_size::parse_size(text))]
    file_size: Vec<u64>,
    /// File n is asked for in proportion to 1/n^SKEW; 0 is even
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// How long each warm trial is measured for
    #[arg(long, value_name = "N", value_parser = within(1, 3000), default_value_t = 5)]
    seconds: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Target {
    /// The edge that the players use
    Edge,
    /// A core, behind edges that cache next to nothing
    Core,
    /// The only origin, behind relays that cache next to nothing
    Origin,
    /// Every registry replica, beside an edge in peace that is measured
    Registry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Cache {
    /// Every file has been fetched once; players then pick by popularity
    Warm,
    /// No relay has seen the files; players fetch each of them once, or by popularity if real
    Cold,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Via {
    /// Ridgeline's client on the data port
    #[value(alias = "udp")]
    Direct,
    /// Ridgeline's client on the HTTP port
    Http,
    /// Ordinary HTTP requests
    PlainHttp,
    /// Ordinary HTTPS requests
    PlainHttps,
}

/// The figures, and who ran where.
#[derive(Debug, Serialize)]
pub struct Report {
    cores: Layout,
    #[serde(flatten)]
    comparison: Comparison,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Layout { server, receive, wire, players, attackers, .. } = &self.cores;
        write!(f, "cores: relay {server:?}, receive {receive:?}, wire {wire:?}, ")?;
        writeln!(f, "players {players:?}, attackers {attackers:?}")?;
        self.comparison.fmt(f)
    }
}

/// Runs `ridgeline lab bench`.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Report> {
    ensure!((0.0..=10.0).contains(&args.skew), "--skew must be from 0 to 10");
    let plain = matches!(args.via, Via::PlainHttp | Via::PlainHttps);
    let is_upper = matches!(args.target, Target::Core | Target::Origin);
    ensure!(!plain || !is_upper, "only an edge serves ordinary HTTP");
    ensure!(plain || !args.nginx, "--nginx needs --via plain-http or plain-https");
    let needed = if args.no_flood { 0 } else { attack::cores_for(&args.streams) };
    let attackers = args.attack_cores.unwrap_or(needed);
    let needs = Needs { server: args.workers, attackers, cached: args.cache == Cache::Warm };
    ensure!(
        !args.real_players || args.network.rig == rig::Kind::Nic,
        "--real-players needs --rig nic"
    );
    let relay_program = args.relay_program.clone();
    let venue = Venue { relay_program, ..Venue::open(&args.network, needs)? };
    let cores = venue.layout.clone();
    step("starting a cluster")?;
    let role = match args.target {
        Target::Edge => Role::Edge,
        Target::Core => Role::Core,
        Target::Origin => Role::Origin,
        Target::Registry => Role::Registry,
    };
    let ticket_keys = format!("serve.ticket_keys = [\"{}\"]", native::login_key().public());
    let settings = [&[ticket_keys], &args.settings[..]].concat();
    let mut stage = Stage::start_shaped(venue, role, &settings, |plan| {
        let parent = if role == Role::Edge { "core" } else { "origin" };
        let limit = |rate| Tweak::settings(parent, &format!("serve.uplink_mbit = {rate}"));
        plan.tweaks.extend(args.parent_uplink.map(limit));
    })?;
    let share_address = args.players_per_address > 1;
    let nginx = args.nginx.then(|| Defended::start(&mut stage, &cores.server, share_address));
    let nginx = nginx.transpose()?;
    let server = nginx.as_ref().map_or(Ok(vec![stage.target().pid]), Defended::pids)?;
    let sharing = |players: Players<http::HttpPlayer>| -> Players<_> {
        let per_address = args.players_per_address;
        Arc::new(move |number| players(number / per_address))
    };
    let (edge, tls) = (stage.target(), Some(&stage.certificate));
    let client = |via| native::players(&stage, habits(args, via));
    let measured = (&stage, &server[..]);
    let comparison = match args.via {
        Via::Direct => compare(args, measured, &client(native::Via::Direct)?, step),
        Via::Http => compare(args, measured, &client(native::Via::Http)?, step),
        Via::PlainHttp => compare(
            args,
            measured,
            &sharing(http::players(edge.http.context("no HTTP")?, None)),
            step,
        ),
        Via::PlainHttps => compare(
            args,
            measured,
            &sharing(http::players(edge.https.context("no HTTPS")?, tls)),
            step,
        ),
    }?;
    Ok(Report { cores, comparison })
}

fn habits(args: &Args, via: native::Via) -> native::Habits {
    native::Habits {
        via,
        per_address: args.players_per_address,
        tickets: args.tickets,
        spare_last_edge: args.streams.iter().any(|stream| stream.kind == Kind::DishonestChild),
        ..native::Habits::default()
    }
}

fn compare<P: Player>(
    args: &Args,
    (stage, server): (&Stage, &[u32]),
    players: &Players<P>,
    step: Steps<'_>,
) -> Result<Comparison> {
    let sources = if args.attack_from_players { Sources::FirstPlayer } else { Sources::Botnet };
    let prepare = |label| {
        step("publishing")?;
        let library = Library::new(label, args.files, &args.file_size, args.skew);
        let window = Duration::from_secs(args.seconds as u64);
        let trial =
            Trial { server: server.into(), ..stage.publish(library, args.players, window)? };
        if args.cache == Cache::Warm {
            trial.warm(players)?;
        }
        let trial = Trial { late_percent: args.late, turnover: args.turnover, sources, ..trial };
        anyhow::Ok(if args.real_players { trial.behind(args.lines) } else { trial })
    };
    let measure = |trial: &Trial, attack| match args.cache {
        Cache::Cold if !args.real_players => trial.each_once(players, attack),
        _ => trial.steady(players, attack),
    };
    let mut trial = prepare("first")?;
    step("measuring without a flood")?;
    let quiet = measure(&trial, None)?;
    if args.no_flood {
        return Ok(Comparison::new(quiet, None));
    }
    if args.cache == Cache::Cold {
        trial = prepare("second")?;
    }
    trial.ramp = args.ramp.map_or(trial.ramp, |seconds| Duration::from_secs(seconds as u64));
    step("measuring under the flood")?;
    let flooded = measure(&trial, Some(&stage.attack(&args.streams, &trial.library)))?;
    Ok(Comparison::new(quiet, Some(flooded)))
}
