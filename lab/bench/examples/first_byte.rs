//! Times a new `ridgeline get` process to the first byte of a warm file, in five regions that are
//! 65-230 ms apart and have a replica each. Players are 20 ms from their region. It needs root.
//!
//! `cargo run --release -p ridgeline-bench --example first_byte -- PROGRAM [SECONDS_A_REGION]`

use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_bench::link::world::{Place, World};
use ridgeline_overlay::local::{Cluster, Plan};

const REGIONS: [&str; 5] = ["Asia", "South America", "Europe", "West America", "East America"];

const ROUND_TRIP_MS: [[u64; 5]; 5] = [
    [1, 230, 220, 110, 160],
    [230, 1, 190, 170, 115],
    [220, 190, 1, 140, 80],
    [110, 170, 140, 1, 65],
    [160, 115, 80, 65, 1],
];

/// Each starts a process, waits for it, and pauses for up to this long.
const PLAYERS: usize = 3;
const PAUSE_MS_MAX: u64 = 200;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let program = std::path::absolute(arguments.next().context("name the program")?)?;
    let span = Duration::from_secs(arguments.next().map_or(Ok(15), |it| it.parse())?);
    let world = World::enter(0.0, |from: Place, to: Place| {
        let last_mile = if from.is_user || to.is_user { 19 } else { 0 };
        Duration::from_millis(ROUND_TRIP_MS[from.region][to.region] + last_mile)
    })?;
    let scratch = tempfile::tempdir()?;
    let mut plan = Plan::new(&program, scratch.path().join("cluster"));
    (plan.regions, plan.registries, plan.cores, plan.edges) = (5, 5, 10, 10);
    world.lay(&plan)?;
    let cluster = Cluster::start(plan)?;
    cluster.add_publisher("studio")?;
    let (file, bytes): (_, Vec<_>) =
        (scratch.path().join("file"), (0..50_000).map(|_| fastrand::u8(..)).collect());
    std::fs::write(&file, &bytes)?;
    cluster.run(&["publish", &file.to_string_lossy(), "/studio/file"])?;

    println!("| Region | Players | Median, ms | p99 | Not found, ms |\n|---|--:|--:|--:|--:|");
    for (region, title) in REGIONS.iter().enumerate() {
        world.call_from(region)?;
        let home = scratch.path().join(title);
        let (folder, name) = (home.to_string_lossy(), format!("region-{region}"));
        cluster.run(&["overlay", "export", "launcher", &folder, "--region", &name])?;
        let get = |name| first_byte(&program, &home, name);
        (0..6).try_for_each(|_| get("/studio/file").map(drop))?;
        let began = Instant::now();
        let play = || {
            let mut times = Vec::new();
            while began.elapsed() < span {
                let (time, got) = get("/studio/file")?;
                ensure!(got == bytes, "a player in {title} did not get the file");
                times.push(time.as_millis());
                std::thread::sleep(Duration::from_millis(fastrand::u64(..PAUSE_MS_MAX)));
            }
            Ok(times)
        };
        let times = std::thread::scope(|scope| {
            let players = [(); PLAYERS].map(|()| scope.spawn(play));
            players
                .into_iter()
                .map(|it| it.join().expect("no player panics"))
                .collect::<Result<Vec<_>>>()
        });
        let mut times = times?.concat();
        times.sort();
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        let missing = get("/studio/missing")?.0.as_millis();
        println!("| {title} | {} | {median} | {p99} | {missing} |", times.len());
    }
    let leads = |at: &usize| {
        cluster.metrics(&format!("registry-{at}")).is_ok_and(|it| it.sum("registry_leader") == 1.0)
    };
    println!("The leader ended in {}.", (0..5).find(leads).map_or("no region", |at| REGIONS[at]));
    Ok(())
}

/// The time to the first byte, or to the end if there is none, and all of the output.
fn first_byte(program: &Path, home: &Path, name: &str) -> Result<(Duration, Vec<u8>)> {
    let mut command = Command::new(program);
    command.args(["get", name, "-o", "-", "--config"]).arg(home.join("ridgeline.toml"));
    command.env("XDG_CACHE_HOME", home).stdout(Stdio::piped()).stderr(Stdio::null());
    let (began, mut bytes) = (Instant::now(), Vec::new());
    let mut player = command.spawn()?;
    let mut output = player.stdout.take().context("it has a pipe")?;
    (&mut output).take(1).read_to_end(&mut bytes)?;
    let time = began.elapsed();
    output.read_to_end(&mut bytes)?;
    player.wait()?;
    Ok((time, bytes))
}
