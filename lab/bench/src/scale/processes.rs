//! Players who are each a new process of some build, so that two builds can meet the same crowd.

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use ridgeline_traffic::library::Library;

use crate::scale::arrivals::{Download, Report, megabytes_by_second};
use crate::scale::limits::{
    LINE_MBIT, PATCH_BYTES, PATCH_PLAYERS, PATCH_VISIT, REPLAY_BYTES, REPLAYS,
};

/// What one player takes.
pub struct Wish<'a> {
    library: &'a Library,
    file: usize,
    bytes: Range<u64>,
    /// The most bytes that it reads in a second.
    rate: f64,
}

impl<'a> Wish<'a> {
    /// One file by popularity, as fast as it comes.
    pub fn popular(library: &'a Library, rng: &mut Rng) -> Self {
        let file = library.pick(rng);
        Self { library, file, bytes: 0..library.length(file), rate: f64::INFINITY }
    }
}

/// The middle of a launch: one large patch, and a long tail of replays.
pub struct Launch {
    pub patch: Library,
    pub replays: Library,
}

impl Launch {
    pub fn new(label: &str) -> Self {
        Self {
            patch: Library::new(&format!("{label}-patch"), 1, &[PATCH_BYTES], 0.0),
            replays: Library::new(&format!("{label}-replays"), REPLAYS, &REPLAY_BYTES, 1.0),
        }
    }

    /// Line rates are even on a logarithmic scale. A patch's players began at different times, so
    /// each is at another place in it.
    pub fn wish(&self, rng: &mut Rng) -> Wish<'_> {
        let mbit = LINE_MBIT.start * (LINE_MBIT.end / LINE_MBIT.start).powf(rng.f64());
        let rate = mbit * 1e6 / 8.0;
        if rng.f64() >= PATCH_PLAYERS {
            return Wish { rate, ..Wish::popular(&self.replays, rng) };
        }
        let length = (rate * PATCH_VISIT.as_secs_f64()) as u64;
        let start = rng.u64(..PATCH_BYTES - length);
        Wish { library: &self.patch, file: 0, bytes: start..start + length, rate }
    }
}

/// Runs `program get` at each arrival, and compares what it prints. Wrong bytes void the run.
pub fn run(program: &Path, config: &Path, mut crowd: Vec<(Duration, Wish)>) -> Result<Report> {
    crowd.sort_by_key(|(arrival, _)| *arrival);
    let (began, counted) = (Instant::now(), AtomicU64::new(0));
    thread::scope(|scope| {
        let counted = &counted;
        let playing = scope.spawn(move || {
            let start = |(arrival, wish): (Duration, _)| {
                sleep(arrival.saturating_sub(began.elapsed()));
                scope.spawn(move || download(program, config, &wish, arrival, counted))
            };
            let players: Vec<_> = crowd.into_iter().map(start).collect();
            let ended = players.into_iter().map(|it| it.join().expect("a player does not panic"));
            ended.collect::<Result<Vec<_>>>()
        });
        let bytes = || counted.load(Ordering::Relaxed);
        let by_second = megabytes_by_second(began, bytes, || playing.is_finished());
        Ok(Report::new(by_second, playing.join().expect("a player does not panic")?))
    })
}

fn download(
    program: &Path,
    config: &Path,
    Wish { library, file, bytes, rate }: &Wish,
    arrival: Duration,
    counted: &AtomicU64,
) -> Result<Download> {
    let (name, began) = (&library.names()[*file], Instant::now());
    let mut command = Command::new(program);
    command.args(["get", name.as_str(), "-o", "-", "--config"]).arg(config);
    if *bytes != (0..library.length(*file)) {
        command.arg(format!("--range={}-{}", bytes.start, bytes.end - 1));
    }
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut output = process.stdout.take().expect("it is piped");
    let (mut buffer, mut offset) = (vec![0; 64 << 10], bytes.start);
    let (mut first_byte, mut longest_stall, mut due) = (None, Duration::ZERO, began);
    while offset < bytes.end {
        sleep(due.saturating_duration_since(Instant::now()));
        let asked = Instant::now();
        let length = output.read(&mut buffer)?;
        match first_byte {
            None => first_byte = Some(began.elapsed()),
            Some(_) => longest_stall = longest_stall.max(asked.elapsed()),
        }
        if length == 0 {
            break;
        } else if !library.holds(*file, offset, &buffer[..length]) {
            let _ = (process.kill(), process.wait());
            bail!("{name} has wrong bytes at {offset}");
        }
        offset += length as u64;
        counted.fetch_add(length as u64, Ordering::Relaxed);
        // A line that stood idle does not get that time back.
        due = (due + asked.elapsed()) + Duration::from_secs_f64(length as f64 / rate);
    }
    let took = began.elapsed();
    let ended = process.wait_with_output()?;
    ensure!(offset == bytes.end || !ended.status.success(), "{name} was cut short in silence");
    let failure = (!ended.status.success()).then(|| {
        let words = String::from_utf8_lossy(&ended.stderr);
        words.lines().last().unwrap_or_default().replace(name.as_str(), "NAME")
    });
    Ok(Download {
        arrived_ms: arrival.as_millis(),
        first_byte_ms: first_byte.unwrap_or(took).as_millis(),
        longest_stall_ms: longest_stall.as_millis(),
        took_ms: took.as_millis(),
        finished: failure.is_none(),
        failure,
    })
}
