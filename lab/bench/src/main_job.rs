//! The main job: players download through one saturated relay, without a flood and then with one.
//!
//! Each trial has a network and a cluster of its own, so that none meets what another left behind.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{self, Kind, Sources, Stream};
use ridgeline_traffic::cores::{self, Layout, Needs};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::limits::COPIES_MAX;
use ridgeline_traffic::load::{Player, Players};
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::scratch::is_on_disk;
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::{Comparison, Figures, Trial};
use ridgeline_traffic::{filling, framing, http, native, rig};
use serde::Serialize;

use crate::peers::{Defended, Traffic};

/// Old and new commits are compared with these options, so none may change its meaning.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: rig::Options,
    /// Put each player behind a line of its own, with stock TCP settings
    #[arg(long, conflicts_with = "players_per_address")]
    real_players: bool,
    /// Make all but one in 47 of them lean: they cost a quarter, and compare where clients verify
    #[arg(long, requires = "real_players", conflicts_with_all = ["tickets", "nginx"])]
    lean: bool,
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
    /// Keep its data in this folder, on a real disk, and warm that disk instead of its memory
    #[arg(long, value_name = "DIR", conflicts_with = "nginx")]
    disk: Option<PathBuf>,
    /// Origins, each of which keeps every file
    #[arg(long, value_name = "N", value_parser = within(1, 3), default_value_t = 3)]
    origins: usize,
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
    /// Send each forged frame this often, which spares the attackers and costs the relay a little
    /// more [default: as often as the rates and their cores call for]
    #[arg(long, value_name = "N", value_parser = within(1, COPIES_MAX as u64))]
    copies: Option<usize>,
    /// Measure only without a flood
    #[arg(long, conflicts_with_all = ["streams", "attack_cores"])]
    no_flood: bool,
    /// Measure only with it
    #[arg(long, conflicts_with = "no_flood")]
    no_peace: bool,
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
    /// Have each download start at a random offset of its file
    #[arg(long)]
    random_offsets: bool,
    /// Have every tenth real player read bytes that no relay has seen
    #[arg(long, requires = "real_players", conflicts_with_all = ["turnover", "nginx"])]
    cold_tenth: bool,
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
    /// The same with no datagrams
    Tcp,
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
    processor: String,
    cores: Layout,
    #[serde(flatten)]
    comparison: Comparison,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Layout { server, receive, wire, players, attackers, .. } = &self.cores;
        writeln!(f, "{}", self.processor)?;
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
    ensure!(!args.real_players || args.network.has_rig(), "--real-players needs --rig nic");
    if args.lean {
        args.check_lean()?;
    }
    if let Some(folder) = &args.disk {
        ensure!(is_on_disk(folder)?, "{} is not on a real disk: see --disk", folder.display());
    }
    let cores = args.network.layout(args.needs())?;
    let quiet = if args.no_peace { None } else { Some(run_trial(args, Weather::Quiet, step)?) };
    let flooded = if args.no_flood { None } else { Some(run_trial(args, Weather::Flood, step)?) };
    let comparison = Comparison::new(quiet, flooded);
    Ok(Report { processor: cores::processor()?, cores, comparison })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weather {
    Quiet,
    Flood,
}

impl Args {
    /// Both trials leave the attackers their cores, so that the players have the same in each.
    fn needs(&self) -> Needs {
        let needed = if self.no_flood { 0 } else { attack::cores_for(&self.streams) };
        let attackers = self.attack_cores.unwrap_or(needed);
        Needs { server: self.workers, attackers, cached: self.cache == Cache::Warm }
    }

    fn check_lean(&self) -> Result<()> {
        ensure!(self.via == Via::Direct, "--lean players have only datagrams, so leave out --via");
        ensure!(self.target == Target::Edge, "--lean needs --target edge");
        ensure!(self.lines.line_players == 1, "--lean players cannot share lines");
        ensure!(
            self.streams.iter().all(|stream| stream.kind != Kind::ForgedFrames),
            "--lean players would take forged frames for the edge's wrong bytes"
        );
        Ok(())
    }

    fn library(&self) -> Library {
        let mut library = Library::new("first", self.files, &self.file_size, self.skew);
        if self.random_offsets {
            library = library.entered_anywhere();
        }
        if self.cold_tenth {
            // Enough to last from the first arrival to the end of the measurement.
            let ramp = self.ramp.unwrap_or(0).max(4 + self.players / 2000);
            let stretch = |player| {
                let rate = self.lines.capacity(player / self.lines.line_players);
                (player, (rate * (ramp + self.seconds) as f64) as u64)
            };
            library = library.with_cold_file((0..self.players).step_by(10).map(stretch));
        }
        library
    }

    fn habits(&self, via: native::Via) -> native::Habits {
        native::Habits {
            via,
            per_address: self.players_per_address,
            tickets: self.tickets,
            spare_last_edge: self.streams.iter().any(|stream| stream.kind == Kind::DishonestChild),
            ..native::Habits::default()
        }
    }
}

fn start_stage(args: &Args) -> Result<Stage> {
    let relay_program = args.relay_program.clone();
    let venue = Venue {
        relay_program,
        disk: args.disk.clone(),
        ..Venue::open(&args.network, args.needs())?
    };
    let role = match args.target {
        Target::Edge => Role::Edge,
        Target::Core => Role::Core,
        Target::Origin => Role::Origin,
        Target::Registry => Role::Registry,
    };
    let ticket_keys = format!("serve.ticket_keys = [\"{}\"]", native::login_key().public());
    let settings = [&[ticket_keys], &args.settings[..]].concat();
    Stage::start_shaped(venue, role, &settings, |plan| {
        plan.origins = plan.origins.min(args.origins);
        let parent = if role == Role::Edge { "core" } else { "origin" };
        let limit = |rate| Tweak::settings(parent, &format!("serve.uplink_mbit = {rate}"));
        plan.tweaks.extend(args.parent_uplink.map(limit));
    })
}

fn run_trial(args: &Args, weather: Weather, step: Steps<'_>) -> Result<Figures> {
    step("starting a cluster")?;
    let mut stage = start_stage(args)?;
    step("publishing")?;
    let window = Duration::from_secs(args.seconds as u64);
    let mut trial = if args.nginx {
        stage.trial(args.library(), args.players, window)
    } else {
        stage.publish(args.library(), args.players, window)?
    };
    let mut nginx = None;
    if args.nginx {
        let traffic = Traffic {
            is_flooded: !args.no_flood,
            shares_addresses: args.players_per_address > 1,
            is_distant: args.real_players,
        };
        trial.server =
            nginx.insert(Defended::start(&mut stage, &trial.library, traffic)?).pids()?;
    }
    let client = |via| native::players(&stage, args.habits(via));
    let plain = |address: Option<_>, certificate| -> Result<Players<_>> {
        let players = http::players(address.context("no HTTP")?, certificate);
        let per_address = args.players_per_address;
        Ok(Arc::new(move |number| players(number / per_address)))
    };
    let edge = stage.target();
    let setting = Setting { args, stage: &stage, weather, step };
    match args.via {
        Via::Direct => setting.measure(trial, &client(native::Via::Direct)?),
        Via::Tcp => setting.measure(trial, &client(native::Via::Tcp)?),
        Via::Http => setting.measure(trial, &client(native::Via::Http)?),
        Via::PlainHttp => setting.measure(trial, &plain(edge.http, None)?),
        Via::PlainHttps => setting.measure(trial, &plain(edge.https, Some(&stage.certificate))?),
    }
}

/// All that one trial needs but its players.
struct Setting<'a> {
    args: &'a Args,
    stage: &'a Stage,
    weather: Weather,
    step: Steps<'a>,
}

impl Setting<'_> {
    fn measure<P: Player>(&self, mut trial: Trial, players: &Players<P>) -> Result<Figures> {
        let Self { args, stage, step, .. } = self;
        if args.cache == Cache::Warm && args.disk.is_some() {
            filling::warm_disk(stage, &trial, players, *step)?;
        } else if args.cache == Cache::Warm {
            trial.warm(players)?;
            let measures_an_edge = matches!(args.target, Target::Edge | Target::Registry);
            if measures_an_edge && args.real_players && args.via == Via::Direct {
                framing::warm(stage, &trial.library)?;
            }
        }
        trial.late_percent = args.late;
        trial.turnover = args.turnover;
        trial.copies = args.copies;
        if args.attack_from_players {
            trial.sources = Sources::FirstPlayer;
        }
        if args.real_players {
            trial = trial.behind(args.lines);
        }
        if args.lean {
            let port = stage.target().udp.context("the edge has no data port")?.port();
            trial.lean = Some(rig::Edge { port, key: stage.key });
        }
        let mut attack = None;
        if self.weather == Weather::Flood {
            trial.ramp =
                args.ramp.map_or(trial.ramp, |seconds| Duration::from_secs(seconds as u64));
            attack = Some(stage.attack(&args.streams, &trial.library));
            step("measuring under the flood")?;
        } else {
            step("measuring without a flood")?;
        }
        if args.cache == Cache::Cold && !args.real_players {
            return trial.each_once(players, attack.as_ref());
        }
        if !args.cold_tenth {
            return trial.steady(players, attack.as_ref());
        }
        let before = filling::fetched_and_delivered(stage)?;
        let figures = trial.steady(players, attack.as_ref())?;
        let after = filling::fetched_and_delivered(stage)?;
        let fetched_percent = Some(100.0 * (after[0] - before[0]) / (after[1] - before[1]));
        Ok(Figures { fetched_percent, ..figures })
    }
}
