//! Players who arrive on a schedule, whether or not earlier ones have been served.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_client::{Client, Config};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::{Ending, Load, Order, Players, strangers};
use serde::Serialize;

/// The most players in one step. More are refused.
const PLAYERS_MAX: f64 = 1e6;

/// A time in which players arrive at one rate.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    players: usize,
    span: Duration,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (rate, seconds) = text.split_once(':').context("expected PER_SECOND:SECONDS")?;
        let seconds: u16 = seconds.parse()?;
        let players = rate.parse::<f64>()? * f64::from(seconds);
        ensure!((0.0..=PLAYERS_MAX).contains(&players), "a step has 0 to {PLAYERS_MAX} players");
        Ok(Self { players: players.round() as usize, span: Duration::from_secs(seconds.into()) })
    }
}

/// When each player of `steps` arrives.
pub fn schedule(steps: &[Step], seed: u64) -> Vec<Duration> {
    let (mut rng, mut from, mut all) = (fastrand::Rng::with_seed(seed), Duration::ZERO, Vec::new());
    for step in steps {
        all.extend(strangers(&mut rng, step.players, from, step.span));
        from += step.span;
    }
    all
}

/// What the players of one machine got. It lists them all, so that machines can be added up.
#[derive(Debug, Serialize)]
pub struct Report {
    megabytes_by_second: Vec<f64>,
    /// `None` if over 1% failed.
    p99_ms: Option<u128>,
    failures: BTreeMap<String, u64>,
    players: Vec<Download>,
}

/// How one player fared.
#[derive(Debug, Serialize)]
pub struct Download {
    pub arrived_ms: u128,
    pub first_byte_ms: u128,
    pub longest_stall_ms: u128,
    pub took_ms: u128,
    pub finished: bool,
    #[serde(skip)]
    pub failure: Option<String>,
}

impl Report {
    pub fn new(megabytes_by_second: Vec<f64>, players: Vec<Download>) -> Self {
        let mut failures = BTreeMap::new();
        for cause in players.iter().filter_map(|player| player.failure.clone()) {
            *failures.entry(cause).or_default() += 1;
        }
        let time = |it: &Download| if it.finished { it.took_ms } else { u128::MAX };
        let mut times = Vec::from_iter(players.iter().map(time));
        times.sort_unstable();
        let p99_ms = times.get(times.len() * 99 / 100).copied().filter(|time| *time < u128::MAX);
        Self { megabytes_by_second, p99_ms, failures, players }
    }
}

/// Reads a count of bytes each second, until the players have left.
pub fn megabytes_by_second(
    began: Instant,
    bytes: impl Fn() -> u64,
    is_over: impl Fn() -> bool,
) -> Vec<f64> {
    let (mut megabytes, mut next, mut counted) = (Vec::new(), began, 0);
    while megabytes.is_empty() || !is_over() || counted < bytes() {
        next += Duration::from_secs(1);
        sleep(next - Instant::now());
        let before = std::mem::replace(&mut counted, bytes());
        megabytes.push((counted - before) as f64 / 1e6);
    }
    megabytes
}

/// Has a new client download one file, chosen by popularity, at each arrival.
pub fn run(config: Config, library: &Arc<Library>, steps: &[Step], seed: u64) -> Result<Report> {
    let arrivals = schedule(steps, seed);
    let players: Players<Client> = Arc::new(move |_| Ok(Client::new(config.clone())?));
    let (began, threads) = (Instant::now(), available_parallelism()?.get());
    let load = Load::start(library, Order::OnePopular(seed), &players, &arrivals, threads)?;
    let by_second = megabytes_by_second(began, || load.bytes(), || load.is_over());
    let tally = load.wait()?;
    let players = tally.visits.iter().map(|visit| Download {
        arrived_ms: (visit.arrived - began).as_millis(),
        first_byte_ms: visit.first_byte.as_millis(),
        longest_stall_ms: visit.longest_stall.as_millis(),
        took_ms: visit.took.as_millis(),
        finished: visit.ending == Ending::Finished,
        failure: None,
    });
    let report = Report::new(by_second, players.collect());
    Ok(Report { failures: tally.failures, ..report })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MB in each second:")?;
        self.megabytes_by_second.iter().try_for_each(|megabytes| write!(f, " {megabytes:.0}"))?;
        let failed: u64 = self.failures.values().sum();
        write!(f, "\n{} players, {failed} failed", self.players.len())?;
        self.p99_ms.iter().try_for_each(|time| write!(f, ", p99 {time} ms"))?;
        self.failures.iter().try_for_each(|(cause, count)| write!(f, "\n  {count}: {cause}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_brings_its_players_within_its_own_time() {
        let steps = ["2.5:4", "0:3", "100:1"].map(|step| step.parse().unwrap());
        let all = schedule(&steps, 7);
        let within = |from, to| all.iter().filter(|at| (from..to).contains(&at.as_secs())).count();
        assert_eq!((within(0, 4), within(4, 7), within(7, 8), all.len()), (10, 0, 100, 110));
        assert_ne!(all, schedule(&steps, 8));
    }

    #[test]
    fn a_step_that_cannot_be_run_is_refused() {
        for step in ["5", "-1:5", "NaN:5", "1e9:5", "5:-1"] {
            assert!(step.parse::<Step>().is_err(), "{step}");
        }
    }
}
