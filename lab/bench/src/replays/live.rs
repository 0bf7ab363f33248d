//! Live streams under `publish --follow`. The encoders, each replica, each origin and the core are all
//! one round trip apart. The edge and the viewer are beside the core.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_traffic::library::PUBLISHER;
use ridgeline_watch::in_parallel;
use tokio::runtime::Runtime;

use super::{Report, content, read_back_named, spread, start};
use crate::link::world::{Place, World};

const PIECE_TIME: Duration = Duration::from_secs(2);

/// The pieces that a playlist lists.
const WINDOW: u64 = 5;

/// The playlists that have a viewer, and how often each asks.
const VIEWERS_MAX: usize = 20;
const VIEWER_PAUSE: Duration = Duration::from_millis(20);
const VIEWER_PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub(super) struct Args {
    /// The round trip
    #[arg(long, value_name = "MS", default_value_t = 80)]
    round_trip: u64,
    /// The pieces that are timed, after one that opens the links
    #[arg(long, value_name = "N", default_value_t = 10)]
    pieces: u64,
    /// The length of each. The default is two seconds at 6 Mbit/s
    #[arg(long, value_name = "N", default_value_t = 1_500_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(8..))]
    piece_bytes: u32,
    /// The streams of one publisher, each with a command of its own
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    streams: u16,
    /// The playlists of each stream
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    qualities: u16,
}

/// One quality of one stream.
struct Playlist {
    number: u64,
    folder: PathBuf,
    /// That of its folder.
    name: String,
    /// When in each [`PIECE_TIME`] its pieces end.
    phase: Duration,
}

/// The commands, which are killed with it.
struct Followers(Vec<Child>);

impl Drop for Followers {
    fn drop(&mut self) {
        for follower in &mut self.0 {
            let _ = follower.kill().and_then(|()| follower.wait());
        }
    }
}

pub(super) fn run(args: &Args, mut plan: Plan, scratch: &Path, report: &mut Report) -> Result<()> {
    let round_trip = Duration::from_millis(args.round_trip);
    let relays_from = plan.registries + plan.origins;
    let world = World::enter(0.0, move |from, to| {
        let is_near = |place: Place| {
            if place.is_user { place.region == 1 } else { place.node >= relays_from }
        };
        if is_near(from) && is_near(to) { Duration::ZERO } else { round_trip }
    })?;
    plan.regions = 1;
    world.lay(&plan)?;
    let cluster = start(plan)?;
    let edge = cluster.node("edge-0")?.http.context("the edge has no HTTP port")?;

    let small = scratch.join("small");
    fs::write(&small, "a small file")?;
    let began = Instant::now();
    cluster.run(&["publish", &small.to_string_lossy(), &format!("/{PUBLISHER}/small")])?;
    report.add(
        "a small file, by a command of its own",
        "ms",
        [began.elapsed().as_secs_f64() * 1e3],
    );

    let (playlists, _followers) = begin_streams(args, &cluster, scratch)?;
    await_all(&playlists, edge, 0)?;
    let began = Instant::now();
    let viewer_step = playlists.len().div_ceil(VIEWERS_MAX);
    let viewed = playlists.iter().step_by(viewer_step);
    let times = std::thread::scope(|scope| {
        let viewers = viewed.map(|playlist| scope.spawn(move || playlist.view(args, edge, began)));
        let viewers = Vec::from_iter(viewers);
        for piece in 1..=args.pieces {
            for playlist in &playlists {
                sleep(playlist.end_of(piece, began).saturating_duration_since(Instant::now()));
                playlist.add(piece, args)?;
            }
        }
        let times = viewers.into_iter().map(|viewer| viewer.join().expect("it does not panic"));
        times.collect::<Result<Vec<_>>>()
    })?;
    let slowest =
        |piece: usize| times.iter().map(|it| it[piece].0.as_secs_f64() * 1e3).fold(0.0, f64::max);
    report.add(
        "the longest for each piece",
        "ms",
        Vec::from_iter((0..args.pieces as usize).map(slowest)),
    );
    let (listed, served) = times.concat().into_iter().unzip();
    report.add("until the viewer has the playlist: median, p99, longest", "ms", spread(listed));
    report.add("and the piece's first byte", "ms", spread(served));

    await_all(&playlists, edge, args.pieces)?;
    let mut pieces = Vec::new();
    for (number, playlist) in playlists.iter().enumerate() {
        let first = if number % viewer_step == 0 { 0 } else { args.pieces };
        for piece in first..=args.pieces {
            pieces.push((format!("{}/{piece}.ts", playlist.name).parse()?, playlist.seed(piece)));
        }
    }
    let bytes = args.piece_bytes as usize;
    Runtime::new()?.block_on(read_back_named(cluster.config(), pieces.into_iter(), bytes))
}

/// Writes each playlist's first piece, and starts the commands. The playlists are in the order of their phases.
fn begin_streams(
    args: &Args,
    cluster: &Cluster,
    scratch: &Path,
) -> Result<(Vec<Playlist>, Followers)> {
    let mut playlists = Vec::new();
    let mut followers = Followers(Vec::new());
    for stream in 0..args.streams {
        let folder = scratch.join(format!("stream-{stream}"));
        let name = format!("/{PUBLISHER}/replays/{stream}");
        let mut top = "#EXTM3U\n".to_owned();
        for quality in 0..args.qualities {
            let within = if args.qualities == 1 { String::new() } else { format!("/{quality}") };
            let playlist = Playlist {
                number: playlists.len() as u64,
                folder: format!("{}{within}", folder.display()).into(),
                name: format!("{name}{within}"),
                phase: PIECE_TIME * u32::from(stream) / u32::from(args.streams),
            };
            fs::create_dir_all(&playlist.folder)?;
            playlist.add(0, args)?;
            playlists.push(playlist);
            top += &format!("#EXT-X-STREAM-INF:BANDWIDTH=6000000\n{quality}/now.m3u8\n");
        }
        if args.qualities > 1 {
            fs::write(folder.join("now.m3u8"), top)?;
        }
        let mut command = cluster.command();
        command.args(["publish", "--follow", "--as-found"]).arg(folder.join("now.m3u8")).arg(name);
        followers.0.push(command.stdout(Stdio::null()).spawn()?);
        sleep(PIECE_TIME / 40);
    }
    Ok((playlists, followers))
}

fn await_all(playlists: &[Playlist], edge: SocketAddr, piece: u64) -> Result<()> {
    in_parallel(playlists, |playlist| playlist.await_piece(edge, piece)).into_iter().collect()
}

impl Playlist {
    fn seed(&self, piece: u64) -> u64 {
        self.number << 32 | piece
    }

    fn end_of(&self, piece: u64, began: Instant) -> Instant {
        began + self.phase + PIECE_TIME * piece as u32
    }

    fn add(&self, piece: u64, args: &Args) -> Result<()> {
        let bytes = content(self.seed(piece), args.piece_bytes as usize);
        fs::write(self.folder.join(format!("{piece}.ts")), bytes)?;
        let first = (piece + 1).saturating_sub(WINDOW);
        let rows = Vec::from_iter((first..=piece).map(|piece| format!("#EXTINF:2,\n{piece}.ts\n")));
        let text = format!("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{first}\n{}", rows.concat());
        fs::write(self.folder.join("next"), text)?;
        Ok(fs::rename(self.folder.join("next"), self.folder.join("now.m3u8"))?)
    }

    /// Returns once the edge's playlist has reached this piece.
    fn await_piece(&self, edge: SocketAddr, piece: u64) -> Result<()> {
        let began = Instant::now();
        loop {
            let text = String::from_utf8(get(edge, &format!("{}/now.m3u8", self.name), 4096)?)?;
            let last = text.lines().last().and_then(|line| line.strip_suffix(".ts")?.parse().ok());
            if last >= Some(piece) {
                return Ok(());
            }
            ensure!(began.elapsed() < VIEWER_PATIENCE, "piece {piece} of {} never came", self.name);
            sleep(VIEWER_PAUSE);
        }
    }

    /// For each piece, the time from its end until it is listed, and until its first byte has come.
    fn view(
        &self,
        args: &Args,
        edge: SocketAddr,
        began: Instant,
    ) -> Result<Vec<(Duration, Duration)>> {
        let view = |piece| {
            let ended = self.end_of(piece, began);
            sleep(ended.saturating_duration_since(Instant::now()));
            self.await_piece(edge, piece)?;
            let listed = ended.elapsed();
            let start = get(edge, &format!("{}/{piece}.ts", self.name), 8)?;
            ensure!(
                start == content(self.seed(piece), 8),
                "piece {piece} of {} is not served",
                self.name
            );
            Ok((listed, ended.elapsed()))
        };
        (1..=args.pieces).map(view).collect()
    }
}

/// Up to the first `bytes` of a response's body, for a viewer in region 1.
fn get(edge: SocketAddr, path: &str, bytes: usize) -> Result<Vec<u8>> {
    let socket = rustix::net::socket(
        rustix::net::AddressFamily::INET,
        rustix::net::SocketType::STREAM,
        None,
    )?;
    rustix::net::bind(&socket, &SocketAddr::from((World::users_of(1), 0)))?;
    rustix::net::connect(&socket, &edge)?;
    let mut stream = TcpStream::from(socket);
    stream.set_read_timeout(Some(VIEWER_PATIENCE))?;
    stream.write_all(
        format!("GET {path} HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n").as_bytes(),
    )?;
    let mut response = BufReader::new(stream);
    for line in (&mut response).lines() {
        if line?.is_empty() {
            break;
        }
    }
    let mut body = Vec::new();
    response.take(bytes as u64).read_to_end(&mut body)?;
    Ok(body)
}
