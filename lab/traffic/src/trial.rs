//! One measurement: players against a server, with or without a flood.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::attack::{self, Flood};
use crate::cores::{self, Layout};
use crate::library::Library;
use crate::limits::{FRAMED_BYTES_MAX, LEAN_PLAYER_BYTES, REAL_PLAYER_BYTES, WARMING_PLAYERS_MAX};
use crate::load::{Load, Order, Player, Players, Tally, WRONG_BYTES, percentile};
use crate::meter::{self, Meter};
use crate::real_players::{Likeness, LineFigures};
use crate::reserve::Reserve;
use crate::rig::{self, Arrivals, Carried, Departures, LastMile, Lines, Rig};
use crate::verdict::{Strain, Verdict};

/// The time between the early players, the flood, and the late players.
const STAGGER: Duration = Duration::from_millis(250);

/// How to measure.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The files.
    pub library: Arc<Library>,
    /// Who runs where.
    pub layout: Layout,
    /// Players at once.
    pub players: usize,
    /// The percentage of them that arrive only after the flood has begun.
    pub late_percent: usize,
    /// Whether each leaves after one file, and a new one takes its place.
    pub turnover: bool,
    /// Where attackers are.
    pub sources: attack::Sources,
    /// How often each forged frame is sent, unless that is left to the flood.
    pub copies: Option<usize>,
    /// How long the players get to settle once the late ones start to arrive.
    pub ramp: Duration,
    /// How long goodput is measured for.
    pub window: Duration,
    /// The processes of the measured server.
    pub server: Vec<u32>,
    /// What the server is behind, unless it is on loopback.
    pub rig: Option<Arc<Rig>>,
    /// On a rig, what the players of [`Trial::steady`] are behind. Without, they are at no distance.
    pub lines: Option<Lines>,
    /// If most of those players are lean, their edge.
    pub lean: Option<rig::Edge>,
}

/// What a trial measured. MB is a million bytes.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Whether the rest says anything about the server.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// What that verdict rests on.
    #[serde(flatten)]
    pub strain: Strain,
    /// Checked bytes that reached players.
    pub megabytes_per_second: f64,
    /// The same for each core that the server was given, receive cores included.
    pub megabytes_per_second_per_core: f64,
    /// All the time that those cores were busy, receiving and timers included, for each GB. On
    /// loopback it is rough, and leaves out the kernel's work that senders do for the server.
    pub cpu_seconds_per_gb: f64,
    /// How real players fared.
    #[serde(flatten)]
    pub lines: Option<LineFigures>,
    /// In a lean crowd, how its whole clients fared beside the rest, for each kind of line.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub likeness: Vec<Likeness>,
    /// Downloads that finished.
    pub downloads_per_second: f64,
    /// The median time of a download.
    pub p50_ms: Option<f64>,
    /// The 99th percentile. Absent if over 1% of downloads failed.
    pub p99_ms: Option<f64>,
    /// The longest wait for a first byte, of the players who arrived after the flood's start.
    pub first_byte_max_ms: Option<f64>,
    /// The 99th percentile of those waits.
    pub first_byte_p99_ms: Option<f64>,
    /// Downloads that failed, from the first arrival to the last finish.
    pub failed: u64,
    /// Those failures, by cause.
    pub failures: BTreeMap<String, u64>,
    /// Downloads that were still moving when the trial ended.
    pub unfinished: usize,
    /// Jain's index of the bytes that each player got: 1 if all got the same.
    pub fairness: f64,
    /// Attack packets that the kernel took.
    pub attack_per_second: f64,
    /// The server's processor time, in cores. Well under its workers, it was not the bottleneck.
    pub server_cores: f64,
    /// On a rig, the time that the kernel took to receive the server's packets, in cores.
    pub receive_cores: f64,
    /// The time that the players and the attackers used, in cores.
    pub load_cores: f64,
    /// On a rig, packets that reached the server's end of the link.
    pub arrived_per_second: f64,
    /// On a rig, packets that were lost because the server did not take them in time.
    pub overflowed_per_second: f64,
    /// What the server read from disks.
    pub disk_megabytes_per_second: f64,
    /// The server's resident memory at the end.
    pub server_megabytes: f64,
    /// If some players asked for cold bytes, what the server fetched, against what it delivered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fetched_percent: Option<f64>,
}

/// Running totals at one moment.
struct Reading {
    at: Instant,
    bytes: u64,
    shares: Vec<u64>,
    downloads: u64,
    attack: u64,
    forged: u64,
    disk_bytes: u64,
    server_time: Duration,
    receive_time: Duration,
    load_time: Duration,
    charged: meter::Reading,
    players: meter::Reading,
    parents: meter::Reading,
    arrivals: Arrivals,
    departures: Departures,
    /// The packets that have waited for a wire core since the reading before, on average.
    wire_backlog: f64,
}

impl Trial {
    /// The same with players behind `lines`, who need longer to reach their speed.
    pub fn behind(self, lines: Lines) -> Self {
        Self { lines: Some(lines), ramp: 2 * self.ramp + Duration::from_secs(2), ..self }
    }

    /// Fetches every file twice, to fill the server's cache: what is wanted once may be only on disk.
    pub fn warm<P: Player>(&self, players: &Players<P>) -> anyhow::Result<()> {
        (0..2).try_for_each(|_| self.warm_once(players))
    }

    /// Fetches every file once.
    pub fn warm_once<P: Player>(&self, players: &Players<P>) -> anyhow::Result<()> {
        let few = Self { players: self.players.min(WARMING_PLAYERS_MAX), ..self.clone() };
        match few.each_once(players, None)?.failures.pop_first() {
            Some((cause, _)) => anyhow::bail!("cannot warm the cache: {cause}"),
            None => Ok(()),
        }
    }

    /// Players ask for popular files. The late ones arrive after `attack` has begun.
    pub fn steady<P: Player>(
        &self,
        players: &Players<P>,
        attack: Option<&attack::Plan>,
    ) -> anyhow::Result<Figures> {
        let aimed = self.aim(attack)?;
        let Some(edge) = self.lean else {
            return self.steady_behind(self.last_mile()?, players, aimed, attack);
        };
        let (rig, lines) =
            self.rig.as_deref().zip(self.lines).context("lean players need lines")?;
        let cores = &self.layout.players;
        let (last_mile, doors) =
            LastMile::open_for_lean(rig, lines, self.players, cores, edge, &self.library)?;
        self.steady_behind(Some(last_mile), &doors.mix(players), aimed, attack)
    }

    fn steady_behind<P: Player>(
        &self,
        last_mile: Option<LastMile<'_>>,
        players: &Players<P>,
        aimed: Option<attack::Aimed>,
        attack: Option<&attack::Plan>,
    ) -> anyhow::Result<Figures> {
        let early = self.players - self.players * self.late_percent / 100;
        let spread = |number: usize| self.ramp.mul_f64(number as f64 / self.players as f64);
        let arrival = |number: usize| match number.checked_sub(early) {
            None => spread(number).min(STAGGER),
            Some(late) => 2 * STAGGER + spread(late),
        };
        let arrivals: Vec<_> = (0..self.players).map(arrival).collect();
        let order = if self.turnover { Order::Turnover } else { Order::Popular };
        let reserve = Reserve::touch(self.growth_bytes(), &self.layout.players)?;
        let (players, sharing) = (players.clone(), self.lines.map_or(1, |it| it.line_players));
        let players: &Players<P> = &(Arc::new(move |number| players(number / sharing)) as _);
        let meter = self.meter()?;
        let load = self.load(order, players, &arrivals)?;
        sleep(STAGGER);
        let (flood, flooded_from) = (self.flood(aimed)?, Instant::now());
        reserve.free_during(STAGGER + self.ramp);
        let before = self.read(&meter, Some(&load), flood.as_ref())?;
        let take_carried = || last_mile.as_ref().map(LastMile::take_carried);
        let carried_before = take_carried();
        let mut wire_backlog = 0.0;
        match &self.rig {
            Some(rig) => wire_backlog = rig.watch_wire(self.window)?,
            None => sleep(self.window),
        }
        let after = Reading { wire_backlog, ..self.read(&meter, Some(&load), flood.as_ref())? };
        let carried = take_carried();
        let mut tally = load.stop()?;
        let all_carried = [&carried_before, &carried, &take_carried()];
        ensure!(all_carried.into_iter().flatten().all(|it| it.wrong_frames == 0), WRONG_BYTES);
        let carried = carried
            .zip(carried_before)
            .map(|(window, ramp)| Carried { stall: window.stall.max(ramp.stall), ..window });
        tally.visits.retain(|visit| visit.arrived >= flooded_from);
        flood.map(Flood::stop).transpose()?;
        self.figures(&before, &after, tally, carried, attack)
    }

    /// Players fetch each file once, timed from the first request to the last byte. They arrive
    /// once `attack` has run for as long as it does before a steady trial is measured.
    pub fn each_once<P: Player>(
        &self,
        players: &Players<P>,
        attack: Option<&attack::Plan>,
    ) -> anyhow::Result<Figures> {
        let flood = self.flood(self.aim(attack)?)?;
        if flood.is_some() {
            sleep(STAGGER + self.ramp);
        }
        let meter = self.meter()?;
        let before = self.read(&meter, None, flood.as_ref())?;
        let arrivals = vec![Duration::ZERO; self.players.min(self.library.popular_files())];
        let tally = self.load(Order::EachOnce, players, &arrivals)?.wait()?;
        let mut after = self.read(&meter, None, flood.as_ref())?;
        (after.bytes, after.downloads) = (tally.shares.iter().sum(), tally.finished.len() as u64);
        flood.map(Flood::stop).transpose()?;
        self.figures(&before, &after, tally, None, attack)
    }

    /// Starts players on their cores, each after its time in `arrivals`.
    pub fn load<P: Player>(
        &self,
        order: Order,
        players: &Players<P>,
        arrivals: &[Duration],
    ) -> anyhow::Result<Load> {
        let cores = &self.layout.players;
        let Some(lines) = self.lines else {
            let start = || Load::start(&self.library, order, players, arrivals, cores.len());
            return cores::on(cores, start)?;
        };
        let threads = Vec::from_iter(cores.chunks(1));
        let thread_of = |number| LastMile::core_of(number / lines.line_players, cores.len());
        Load::start_on(&self.library, order, players, arrivals, &threads, thread_of)
    }

    /// Puts the players behind their lines, if they have any, until the result is dropped.
    pub fn last_mile(&self) -> anyhow::Result<Option<LastMile<'_>>> {
        let Some(lines) = self.lines else { return Ok(None) };
        let rig = self.rig.as_deref().context("real players need --rig nic")?;
        LastMile::open(rig, lines, self.players.div_ceil(lines.line_players), &self.layout.players)
            .map(Some)
    }

    /// The memory that real players need as they arrive. An edge frames the files for them, and its
    /// parents may have to fetch some.
    fn growth_bytes(&self) -> u64 {
        let each = if self.lean.is_some() { LEAN_PLAYER_BYTES } else { REAL_PLAYER_BYTES };
        let framed = self.library.bytes().min(FRAMED_BYTES_MAX);
        self.lines.map_or(0, |_| 2 * framed + self.players as u64 * each)
    }

    /// A meter of the cores that the server is charged for.
    fn meter(&self) -> anyhow::Result<Meter> {
        let cores = [&self.layout.server[..], &self.layout.receive].concat();
        if self.rig.is_some() { Meter::exact(&cores) } else { Ok(Meter::rough(&cores)) }
    }

    fn aim(&self, attack: Option<&attack::Plan>) -> anyhow::Result<Option<attack::Aimed>> {
        attack.map(|plan| Flood::aim_with_copies(plan, self.sources, self.copies)).transpose()
    }

    fn flood(&self, attack: Option<attack::Aimed>) -> std::io::Result<Option<Flood>> {
        attack.map(|aimed| cores::on(&self.layout.attackers, || aimed.start())?).transpose()
    }

    fn read(
        &self,
        meter: &Meter,
        load: Option<&Load>,
        flood: Option<&Flood>,
    ) -> anyhow::Result<Reading> {
        let used =
            |ids: &[u32]| ids.iter().map(|&id| cores::time_used(id)).sum::<anyhow::Result<_>>();
        let rig = self.rig.as_deref();
        Ok(Reading {
            receive_time: used(&rig.map(Rig::receiving_threads).transpose()?.unwrap_or_default())?,
            server_time: used(&self.server)?,
            load_time: used(&[std::process::id()])?,
            arrivals: rig.map(Rig::arrivals).transpose()?.unwrap_or_default(),
            disk_bytes: self
                .server
                .iter()
                .map(|&pid| cores::disk_read(pid))
                .sum::<anyhow::Result<_>>()?,
            wire_backlog: 0.0,
            departures: rig.map(Rig::departures).transpose()?.unwrap_or_default(),
            players: Meter::rough(&self.layout.players).read()?,
            parents: Meter::rough(&self.parents_own_cores()).read()?,
            charged: meter.read()?,
            at: Instant::now(),
            shares: load.map(Load::shares).unwrap_or_default(),
            bytes: load.map_or(0, Load::bytes),
            downloads: load.map_or(0, Load::downloads),
            attack: flood.map_or(0, Flood::sent),
            forged: flood.map_or(0, Flood::forged),
        })
    }

    fn parents_own_cores(&self) -> Vec<usize> {
        let cores = self.layout.parent.iter().copied();
        cores.filter(|core| !self.layout.players.contains(core)).collect()
    }

    fn strain(
        &self,
        before: &Reading,
        after: &Reading,
        tally: &Tally,
        attack: Option<&attack::Plan>,
    ) -> Strain {
        let count = |total: fn(&Reading) -> u64| (total(after) - total(before)) as f64;
        let mut forged = count(|reading| reading.forged);
        if self.rig.is_some() {
            // A frame that the rig itself lost was no part of the flood.
            let offered = count(|reading| reading.arrivals.delivered + reading.arrivals.dropped);
            forged = forged.min(offered);
        }
        let sends = count(|reading| reading.departures.sends).max(1.0);
        let no_descriptor = std::io::Error::from(rustix::io::Errno::MFILE).to_string();
        Strain {
            forged_wanted_per_second: attack.map_or(0, attack::Plan::forged_rate) as f64,
            forged_per_second: forged / (after.at - before.at).as_secs_f64(),
            players_busy_percent: 100.0 * after.players.fullness_since(&before.players),
            parents_busy_percent: 100.0 * after.parents.fullness_since(&before.parents),
            stolen_percent: 100.0 * after.charged.stolen_share_since(&before.charged),
            rig_lost_percent: 100.0 * count(|reading| reading.departures.lost) / sends,
            // Little's law.
            wire_wait_ms: 1e3 * after.wire_backlog * (after.at - before.at).as_secs_f64() / sends,
            out_of_descriptors: tally.failures.keys().any(|cause| cause.contains(&no_descriptor)),
        }
    }

    fn figures(
        &self,
        before: &Reading,
        after: &Reading,
        tally: Tally,
        carried: Option<Carried>,
        attack: Option<&attack::Plan>,
    ) -> anyhow::Result<Figures> {
        let seconds = (after.at - before.at).as_secs_f64();
        let millis = |share| tally.percentile(share).map(|time| time.as_secs_f64() * 1e3);
        let memory = self.server.iter().map(|&pid| cores::memory_used(pid));
        let first_bytes = Vec::from_iter(tally.visits.iter().map(|visit| visit.first_byte));
        let first_byte = |share| {
            percentile(&mut first_bytes.clone(), share).map(|time| time.as_secs_f64() * 1e3)
        };
        let rate = |count: fn(&Reading) -> u64| (count(after) - count(before)) as f64 / seconds;
        let cores =
            |time: fn(&Reading) -> Duration| (time(after) - time(before)).as_secs_f64() / seconds;
        let megabytes_per_second = rate(|reading| reading.bytes) / 1e6;
        let busy_cores = after.charged.busy_since(&before.charged);
        let shares = after.shares.iter().zip(&before.shares);
        let rates = Vec::from_iter(shares.map(|(after, before)| (after - before) as f64 / seconds));
        let lines = self.lines.zip(carried);
        let lines = lines.map(|(lines, carried)| LineFigures::new(&lines, &rates, &carried));
        let likeness = match self.lean.and(self.lines).filter(|_| lines.is_some()) {
            Some(lines) => Likeness::of_each_kind(&lines, &rates, &tally.visits),
            None => Vec::new(),
        };
        let strain = self.strain(before, after, &tally, attack);
        Ok(Figures {
            verdict: Verdict::of(&strain, lines.as_ref(), &likeness),
            likeness,
            strain,
            fetched_percent: None,
            cpu_seconds_per_gb: busy_cores / (megabytes_per_second / 1e3),
            lines,
            megabytes_per_second,
            megabytes_per_second_per_core: megabytes_per_second / self.layout.charged() as f64,
            downloads_per_second: rate(|reading| reading.downloads),
            p50_ms: millis(0.5),
            p99_ms: millis(0.99),
            first_byte_max_ms: first_byte(1.0),
            first_byte_p99_ms: first_byte(0.99),
            failed: tally.failed(),
            unfinished: tally.unfinished.len(),
            fairness: fairness(&tally.shares),
            failures: tally.failures,
            attack_per_second: rate(|reading| reading.attack),
            server_cores: cores(|reading| reading.server_time),
            receive_cores: cores(|reading| reading.receive_time),
            load_cores: (cores(|reading| reading.load_time)
                - cores(|reading| reading.charged.spun))
            .max(0.0),
            arrived_per_second: rate(|reading| reading.arrivals.delivered),
            overflowed_per_second: rate(|reading| reading.arrivals.dropped),
            disk_megabytes_per_second: rate(|reading| reading.disk_bytes) / 1e6,
            server_megabytes: memory.sum::<anyhow::Result<u64>>()? as f64 / 1e6,
        })
    }
}

fn fairness(shares: &[u64]) -> f64 {
    let (sum, squares) = shares.iter().fold((0.0, 0.0), |(sum, squares), &share| {
        (sum + share as f64, squares + (share as f64).powi(2))
    });
    if squares == 0.0 { 0.0 } else { sum * sum / (shares.len() as f64 * squares) }
}

/// A trial without a flood, beside the same trial with one.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// Without the flood, unless that was left out.
    pub quiet: Option<Figures>,
    /// With it, if there was one.
    pub flooded: Option<Figures>,
    /// Goodput with the flood, as a percentage of goodput without.
    pub percent_kept: Option<f64>,
}

impl Comparison {
    /// Works out the share kept.
    pub fn new(quiet: impl Into<Option<Figures>>, flooded: Option<Figures>) -> Self {
        let quiet = quiet.into();
        let percent_kept = quiet.as_ref().zip(flooded.as_ref()).map(|(quiet, flooded)| {
            100.0 * flooded.megabytes_per_second / quiet.megabytes_per_second
        });
        Self { quiet, flooded, percent_kept }
    }
}

impl std::fmt::Display for Comparison {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "              MB/s  per core  files/s   p50 ms   p99 ms  1st byte  failed  fairness   attack/s  cores  receive     MB"
        )?;
        let rows = [("no flood", self.quiet.as_ref()), ("flood", self.flooded.as_ref())];
        for (label, row) in rows.into_iter().filter_map(|(label, row)| Some((label, row?))) {
            let time = |ms: Option<f64>| ms.map_or("never".into(), |ms| format!("{ms:.1}"));
            write!(
                f,
                "\n{label:<9}{:>9.1}{:>10.1}{:>9.0}{:>9}{:>9}{:>10}{:>8}{:>10.2}{:>11.0}{:>7.2}{:>9.2}{:>7.0}",
                row.megabytes_per_second,
                row.megabytes_per_second_per_core,
                row.downloads_per_second,
                time(row.p50_ms),
                time(row.p99_ms),
                row.first_byte_max_ms.map_or("-".into(), |ms| format!("{ms:.1}")),
                row.failed,
                row.fairness,
                row.attack_per_second,
                row.server_cores,
                row.receive_cores,
                row.server_megabytes,
            )?;
            write!(f, "\n  {:.3} processor seconds a GB", row.cpu_seconds_per_gb)?;
            if let Some(lines) = &row.lines {
                write!(f, "; {lines}")?;
            }
            for likeness in &row.likeness {
                write!(f, "\n  {likeness}")?;
            }
            for reason in &row.verdict.invalid_because {
                write!(f, "\n  not valid: {reason}")?;
            }
            for (cause, count) in row.failures.iter().take(3) {
                write!(f, "\n  {count} failed: {cause}")?;
            }
            if row.overflowed_per_second >= 1.0 {
                let (lost, arrived) = (row.overflowed_per_second, row.arrived_per_second);
                write!(f, "\n  the link lost {lost:.0} packets/s and delivered {arrived:.0}")?;
            }
            if row.unfinished > 0 {
                write!(f, "\n  {} had not finished", row.unfinished)?;
            }
        }
        match (&self.flooded, self.percent_kept) {
            (Some(flooded), Some(kept)) => write!(
                f,
                "\ngoodput under the flood: {:.1} MB/s, {kept:.1}% kept",
                flooded.megabytes_per_second
            ),
            _ => Ok(()),
        }
    }
}
