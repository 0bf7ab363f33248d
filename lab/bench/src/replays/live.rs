//! A live stream under `publish --follow`. The encoder, each replica, each origin and the core are all
//! one round trip apart. The edge and the viewer are beside the core.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_overlay::local::Plan;
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::{Report, content, name, read_back, spread, start};
use crate::link::world::{Place, World};

/// Two seconds at 6 Mbit/s.
const PIECE_BYTES: usize = 1_500_000;
const PIECE_TIME: Duration = Duration::from_secs(2);

/// How often the viewer asks for the playlist.
const VIEWER_PAUSE: Duration = Duration::from_millis(20);
const VIEWER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(super) struct Args {
    /// The round trip
    #[arg(long, value_name = "MS", default_value_t = 80)]
    round_trip: u64,
    /// The pieces that are timed, after one that opens the links
    #[arg(long, value_name = "N", default_value_t = 10)]
    pieces: u64,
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

    let playlist = scratch.join("now.m3u8");
    let mut command = cluster.command();
    command
        .args(["publish", "--follow", "--as-found"])
        .arg(&playlist)
        .arg(format!("/{PUBLISHER}/replays"));
    let mut follower = command.stdout(Stdio::null()).spawn()?;
    let times = (0..=args.pieces).map(|piece| {
        fs::write(scratch.join(format!("{piece}.ts")), content(piece, PIECE_BYTES))?;
        let text = format!("#EXTM3U\n#EXTINF:2,\n{piece}.ts\n");
        let ended = Instant::now();
        fs::write(&playlist, &text)?;
        while get(edge, &format!("/{PUBLISHER}/replays/now.m3u8"), text.len())? != text.as_bytes() {
            ensure!(ended.elapsed() < VIEWER_PATIENCE, "piece {piece} never came");
            sleep(VIEWER_PAUSE);
        }
        let listed = ended.elapsed();
        ensure!(
            get(edge, name(piece).as_str(), 8)? == content(piece, 8),
            "piece {piece} is not served"
        );
        let took = ended.elapsed();
        sleep(PIECE_TIME.saturating_sub(took));
        Ok((listed, took))
    });
    let times = times.collect::<Result<Vec<_>>>();
    follower.kill()?;
    follower.wait()?;
    let (listed, served) = times?.into_iter().skip(1).unzip();
    report.add("until the viewer has the playlist: median, p99, longest", "ms", spread(listed));
    report.add("and the piece's first byte", "ms", spread(served));
    Runtime::new()?.block_on(read_back(cluster.config(), 0..=args.pieces, PIECE_BYTES))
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
