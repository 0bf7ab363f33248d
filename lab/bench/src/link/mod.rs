//! One player behind an emulated link: Ridgeline on the data port and over HTTP, beside curl.

mod small;
pub(crate) mod tunnel;
mod wire;
pub mod world;

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_proof::Role;
use ridgeline_traffic::cores::Layout;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::options::Steps;
use ridgeline_traffic::stage::{Stage, Venue};
use serde::Serialize;

use self::small::SmallFiles;
use self::tunnel::{NEAR, Tunnel};
use self::wire::Shape;

/// Small fetches that are under way together. They use little of any link.
const FETCHES_AT_ONCE: usize = 100;

/// The different files that one client fetches in turn.
const SMALL_FILES: usize = 256;

/// The link, and what to measure on it.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The link's rate, each way
    #[arg(long, value_name = "MBIT/S", default_value_t = 300.0)]
    rate: f64,
    /// Its round trip with an empty queue
    #[arg(long, value_name = "MS", default_value_t = 40, value_parser = 1..=2000)]
    round_trip: i64,
    /// A further random delay of up to this much, each way
    #[arg(long, value_name = "MS", default_value_t = 0)]
    jitter: u16,
    /// The share of packets lost at random, each way
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    loss: f64,
    /// The share of packets that come a quarter of a round trip late
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    reorder: f64,
    /// The longest wait in its queue [default: the round trip]
    #[arg(long, value_name = "MS")]
    queue: Option<u16>,
    /// Hold the rate by dropping what overdraws a bucket of this size, on a link ten times as fast
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    policer: u32,
    /// Its largest packet
    #[arg(long, value_name = "BYTES", default_value_t = 1500, value_parser = 1280..=9000)]
    mtu: i64,
    /// The file is what the link could carry in this long
    #[arg(long, value_name = "N", default_value_t = 20.0)]
    seconds: f64,
    /// Who downloads it; join two with + to have them share the link until one is done
    #[arg(long, value_name = "direct|tcp|http|bbr|cubic", value_delimiter = ',', value_parser = parse_race)]
    #[arg(default_value = "direct,http,bbr")]
    players: Vec<Race>,
    /// How many times each of them does
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = 1..=100)]
    repeats: i64,
    /// Instead, time this many fetches of a 1 KB file, each by a new process of the first player
    #[arg(long, value_name = "N", value_parser = 1..=100_000)]
    small_fetches: Option<i64>,
    /// Instead, have one client fetch files of this length for --seconds, 64 at a time
    #[arg(long, value_name = "BYTES", value_parser = 1..=1 << 20, conflicts_with = "small_fetches")]
    small_files: Option<i64>,
    /// The edges at the near end
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = 1..=32)]
    edges: i64,
    /// Another build of ridgeline, for the relays to run
    #[arg(long, value_name = "FILE")]
    relay_program: Option<std::path::PathBuf>,
    /// Set on the copy of this command that runs in namespaces of its own
    #[arg(long, hide = true)]
    inside: bool,
}

/// `ridgeline get` on one transport, or curl against a plain server with one congestion control.
#[derive(Clone, Copy, Debug, Serialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum Player {
    #[strum(to_string = "direct", serialize = "udp")]
    Direct,
    Tcp,
    Http,
    Bbr,
    Cubic,
}

/// Players that start together.
#[derive(Clone, Debug)]
struct Race(Vec<Player>);

fn parse_race(text: &str) -> Result<Race, &'static str> {
    let players = text.split('+').map(str::parse).collect::<Result<_, _>>();
    players.map(Race).map_err(|_| "the players are direct, tcp, http, bbr and cubic")
}

/// Every run, in order.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    file_bytes: u64,
    runs: Vec<Run>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    small_fetches: Vec<SmallFetches>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    small_files: Vec<SmallFiles>,
}

/// A failed fetch counts with the time that it took to fail.
#[derive(Debug, Serialize)]
struct SmallFetches {
    failed: usize,
    p50_ms: u128,
    p99_ms: u128,
    p999_ms: u128,
    max_ms: u128,
}

#[derive(Debug, Serialize)]
struct Run {
    /// From starting the programs until the first has all of the file.
    seconds: f64,
    /// The percentage of the link's rate that each got as checked content.
    shares: Vec<(Player, f64)>,
    queue_p50_ms: u128,
    queue_p99_ms: u128,
    overflowed_packets: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for SmallFetches { failed, p50_ms, p99_ms, p999_ms, max_ms } in &self.small_fetches {
            writeln!(
                f,
                "p50 {p50_ms} ms, p99 {p99_ms} ms, p99.9 {p999_ms} ms, max {max_ms} ms, {failed} failed"
            )?;
        }
        for SmallFiles { per_second, connections, fetched_twice_percent: twice } in
            &self.small_files
        {
            writeln!(
                f,
                "{per_second:.0} files a second, {connections} connections, {twice:.1}% came twice"
            )?;
        }
        if !self.runs.is_empty() {
            writeln!(f, "a file of {:.1} MB", self.file_bytes as f64 / 1e6)?;
        }
        for Run { seconds, shares, queue_p50_ms, queue_p99_ms, overflowed_packets } in &self.runs {
            shares.iter().try_for_each(|(player, share)| write!(f, "{player:6} {share:4.1}%, "))?;
            writeln!(
                f,
                "{seconds:.2} s, queue p50 {queue_p50_ms} ms and p99 {queue_p99_ms} ms, \
                 {overflowed_packets} packets overflowed"
            )?;
        }
        Ok(())
    }
}

/// Runs `ridgeline lab link`. The process first replaces itself with a copy in
/// namespaces of its own, so it needs no root and changes nothing on the host.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Report> {
    let shape = args.shape()?;
    let large = (shape.bytes_per_second() * args.seconds) as u64;
    let file_bytes = args.small_fetches.map_or(large, |_| 1000);
    let file_bytes = args.small_files.map_or(file_bytes, |bytes| bytes as u64);
    ensure!(
        (1..=4 << 30).contains(&file_bytes),
        "--rate and --seconds must make a file up to 4 GiB"
    );
    if !args.inside {
        let mut copy = Command::new("unshare");
        // In a user namespace the edge cannot load its congestion control, and falls back on BBR.
        if !rustix::process::geteuid().is_root() {
            copy.arg("--map-root-user");
        }
        copy.arg("--net").arg(std::env::current_exe()?);
        let error = copy.args(std::env::args_os().skip(1)).arg("--inside").exec();
        return Err(error).context("cannot run unshare, from util-linux");
    }
    tunnel::raise_loopback().context("cannot run ip, from iproute2")?;
    let tunnel = Tunnel::open(shape).context("cannot make a link with /dev/net/tun")?;
    step("starting a cluster")?;
    let roomy = format!("relay.memory_mib = {}", 256 + (file_bytes >> 20) * 5 / 4);
    let layout = Layout::new(1, 0, true)?;
    let venue = Venue { relay_program: args.relay_program.clone(), ..Venue::from(&layout) };
    let stage = Stage::start_shaped(venue, Role::Edge, &[roomy], |plan| {
        (plan.host, plan.edges) = (NEAR.into(), args.edges as usize)
    })?;
    let library = Library::new(
        "link",
        if args.small_files.is_some() { SMALL_FILES } else { 1 },
        &[file_bytes],
        0.0,
    );
    let library = stage.publish(library, 1, Duration::ZERO)?.library;
    stage.cluster.run(&["get", library.names()[0].as_str(), "-o", "/dev/null"])?;
    let course = Course { shape, tunnel, stage: &stage, library: &library };
    if let Some(count) = args.small_fetches {
        step("fetching")?;
        let fetch = |_| course.fetch_many(args.players[0].0[0], count as usize);
        let small_fetches = (0..args.repeats).map(fetch).collect::<Result<_>>()?;
        return Ok(Report { file_bytes, small_fetches, ..Report::default() });
    }
    if args.small_files.is_some() {
        step("fetching")?;
        let fetch = |_| course.fetch_small_files(Duration::from_secs_f64(args.seconds));
        let small_files = (0..args.repeats).map(fetch).collect::<Result<_>>()?;
        return Ok(Report { file_bytes, small_files, ..Report::default() });
    }
    let runs = (0..args.repeats).flat_map(|_| &args.players).map(|Race(players)| {
        step(&format!("downloading: {players:?}"))?;
        course.race(players)
    });
    Ok(Report { file_bytes, runs: runs.collect::<Result<_>>()?, ..Report::default() })
}

impl Args {
    fn shape(&self) -> Result<Shape> {
        ensure!((0.1..=10_000.0).contains(&self.rate), "--rate must be from 0.1 to 10000");
        ensure!((0.0..=50.0).contains(&self.loss), "--loss must be from 0 to 50");
        ensure!((0.0..=50.0).contains(&self.reorder), "--reorder must be from 0 to 50");
        let (millis, round_trip) = (Duration::from_millis, self.round_trip as u64);
        Ok(Shape {
            megabits: self.rate,
            round_trip: millis(round_trip),
            jitter: millis(self.jitter.into()),
            loss_percent: self.loss,
            reorder_percent: self.reorder,
            queue: millis(self.queue.map_or(round_trip, u64::from)),
            policer_bytes: self.policer as usize,
            mtu: self.mtu as usize,
        })
    }
}

struct Course<'a> {
    shape: Shape,
    tunnel: Tunnel,
    stage: &'a Stage,
    library: &'a Library,
}

impl Course<'_> {
    fn race(&self, players: &[Player]) -> Result<Run> {
        // What an earlier race left on the link drains meanwhile.
        thread::sleep(2 * (self.shape.round_trip + self.shape.queue));
        self.tunnel.take_tally();
        let (began, finish) = (Instant::now(), std::sync::OnceLock::new());
        let received = thread::scope(|scope| {
            let run = |&player| {
                let finish = &finish;
                scope.spawn(move || {
                    let mut child = self.start(player)?;
                    let received = self.check(&mut child, || finish.get().is_some());
                    finish.get_or_init(|| began.elapsed());
                    child.kill().and_then(|()| child.wait())?;
                    received.with_context(|| format!("{player} failed"))
                })
            };
            let threads: Vec<_> = players.iter().map(run).collect();
            threads.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<Vec<_>>>()
        })?;
        let (seconds, tally) = (finish.wait().as_secs_f64(), self.tunnel.take_tally());
        let share = |bytes: u64| 100.0 * bytes as f64 / seconds / self.shape.bytes_per_second();
        Ok(Run {
            seconds,
            shares: players.iter().copied().zip(received.into_iter().map(share)).collect(),
            queue_p50_ms: tally.queue_wait(0.5).as_millis(),
            queue_p99_ms: tally.queue_wait(0.99).as_millis(),
            overflowed_packets: tally.overflowed,
        })
    }

    fn fetch_many(&self, player: Player, count: usize) -> Result<SmallFetches> {
        let fetch = |_| -> Result<(Duration, bool)> {
            let (began, mut child) = (Instant::now(), self.start(player)?);
            let done = self.check(&mut child, || false).is_ok();
            let took = began.elapsed();
            child.kill().and_then(|()| child.wait())?;
            Ok((took, done))
        };
        let lanes = thread::scope(|scope| {
            let lane = |first: usize| {
                scope.spawn(move || (first..count).step_by(FETCHES_AT_ONCE).map(fetch).collect())
            };
            let threads: Vec<_> = (0..FETCHES_AT_ONCE).map(lane).collect();
            threads
                .into_iter()
                .map(|it| it.join().expect("no panic"))
                .collect::<Result<Vec<Vec<_>>>>()
        })?;
        let mut all = lanes.concat();
        all.sort();
        let at = |per_mille: usize| all[(count * per_mille).div_ceil(1000) - 1].0.as_millis();
        let failed = all.iter().filter(|(_, done)| !done).count();
        Ok(SmallFetches {
            failed,
            p50_ms: at(500),
            p99_ms: at(990),
            p999_ms: at(999),
            max_ms: at(1000),
        })
    }

    fn fetch_small_files(&self, window: Duration) -> Result<SmallFiles> {
        let mut config = ridgeline_client::Config::of(self.stage.cluster.config())?;
        (config.proxy, config.memory) = (Some(String::new()), Default::default());
        let library = self.library;
        self.tunnel.within(|| Ok(small::fetch(config, library, window)))?
    }

    fn start(&self, player: Player) -> Result<Child> {
        let mut command = match player {
            Player::Direct | Player::Tcp | Player::Http => {
                let (mut get, name) = (self.stage.cluster.command(), &self.library.names()[0]);
                get.args(["get", name.as_str(), "-o", "-", "--via", &player.to_string()]);
                get
            }
            Player::Bbr | Player::Cubic => {
                let server = serve_once(self.library.path(&self.stage.files(), 0), player)?;
                let mut curl = Command::new("curl");
                curl.args(["-sS", "--noproxy", "*", &format!("http://{server}/")]);
                curl
            }
        };
        let child = self.tunnel.spawn(command.stdout(Stdio::piped()));
        child.with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    /// Compares a program's output with the file, until all has come or the race is `over`.
    fn check(&self, child: &mut Child, over: impl Fn() -> bool) -> Result<u64> {
        let (output, mut buffer) = (child.stdout.as_mut().expect("piped"), vec![0; 1 << 16]);
        let mut received = 0;
        while received < self.library.length(0) {
            let count = output.read(&mut buffer)?;
            if over() {
                break;
            }
            ensure!(count > 0, "it stopped after {received} bytes");
            ensure!(self.library.holds(0, received, &buffer[..count]), "it gave wrong bytes");
            received += count as u64;
        }
        Ok(received)
    }
}

/// Sends a file to the first caller, as fast as this congestion control allows.
fn serve_once(path: PathBuf, control: Player) -> Result<SocketAddr> {
    let listener = TcpListener::bind((NEAR, 0))?;
    rustix::net::sockopt::set_tcp_congestion(&listener, &control.to_string())
        .with_context(|| format!("this kernel does not offer {control}"))?;
    let address = listener.local_addr()?;
    // A failure shows as a download that stops short.
    thread::spawn(move || -> io::Result<u64> {
        let (mut file, (mut socket, _)) = (File::open(path)?, listener.accept()?);
        let _request = socket.read(&mut [0; 4096])?;
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", file.metadata()?.len());
        socket.write_all(head.as_bytes())?;
        io::copy(&mut file, &mut socket)
    });
    Ok(address)
}
