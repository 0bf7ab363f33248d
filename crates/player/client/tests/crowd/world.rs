//! The edges, and how their links are shared.

use std::collections::HashMap;
use std::time::Duration;

use ridgeline_client::choice::{Candidate, FIRST_REGION, Setback};
use ridgeline_client::limits::HOT_DEMAND;
use ridgeline_proof::Time;
use ridgeline_wire::{Advice, DEMAND_COUNTED_FOR};

use super::player::{Player, RUN};
use super::{Arrivals, Crowd, Finish, Lines, Outcome, Trouble};

const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u32 = 50;

/// Within how many steps the players of a launch start.
const LAUNCH_STEPS: u32 = 5 * STEPS_PER_SECOND;

/// The step of a launch at which its trouble begins.
const LAUNCH_TROUBLE_STEP: u32 = 15 * STEPS_PER_SECOND;

/// What an edge sends to one player in a turn, while others wait.
const BURST_BYTES: f64 = 64e3;

/// An edge that has less than this for each player says "busy" to new ones.
const BUSY_BELOW: f64 = 500e3;

/// How often an edge looks whether it is full, and for how long it then says so.
const SWEEP_STEPS: u32 = STEPS_PER_SECOND / 5;
const FULL_FOR: Duration = Duration::from_secs(1);

/// How long it counts a player that it has served.
const COUNTED_FOR: Duration = Duration::from_millis(700);

/// How long an edge takes to fetch a run.
const MISS: Duration = Duration::from_millis(150);

/// One player in so many has never run before.
const FIRST_STARTS: u32 = 20;

struct Edge {
    region: usize,
    rate: f64,
    trouble: Trouble,
    /// The rate that each flow may have. It follows the demand from step to step.
    share: f64,
    demand: f64,
    /// Whether its link was all in use in the last step.
    is_full: bool,
    /// Until when it says so.
    full_until: Time,
    /// The players that it has lately served: as of the last step, and of this one so far.
    players: (u32, u32),
    /// When it has each run that it was asked for.
    cache: HashMap<(u32, u32), Time>,
    /// When it was asked how hot each file is.
    demand_asks: HashMap<u32, Vec<Time>>,
    /// The bytes that it sent in each second.
    sent: Vec<f64>,
    /// The downloads that opened a link to it.
    sessions: usize,
}

struct World {
    crowd: Crowd,
    random: fastrand::Rng,
    now: Time,
    edges: Vec<Edge>,
    candidates: Vec<Candidate>,
    players: Vec<Player>,
    outcome: Outcome,
    delays: Vec<Duration>,
    /// When each player finished, and the latest that one could have if its line had been full.
    finishes: Vec<Time>,
    lines_done: Time,
    /// For each step and player that was receiving: how many, and from how many edges in all.
    receiving: (usize, usize),
}

/// Runs one crowd. One seed always gives the same outcome.
pub fn simulate_crowd(crowd: Crowd, seed: u64) -> Outcome {
    let world = World::new(crowd, seed);
    match crowd.arrivals {
        Arrivals::Steady { load, seconds } => world.run_steadily(load, seconds),
        Arrivals::Launch { players_per_edge } => world.launch(players_per_edge),
    }
}

fn round_trip(one: usize, other: usize) -> Duration {
    Duration::from_millis(20 + 70 * one.abs_diff(other) as u64)
}

impl World {
    fn new(crowd: Crowd, seed: u64) -> Self {
        let (mut edges, mut candidates) = (Vec::new(), Vec::new());
        for number in 0..crowd.regions * crowd.edges {
            let region = number / crowd.edges;
            let size = crowd.sizes[number % crowd.sizes.len()];
            let rate = crowd.edge_rate * f64::from(size);
            edges.push(Edge {
                region,
                rate,
                trouble: Trouble::None,
                share: rate,
                demand: 0.0,
                is_full: false,
                full_until: Time::ZERO,
                players: (0, 0),
                cache: HashMap::new(),
                demand_asks: HashMap::new(),
                sent: Vec::new(),
                sessions: 0,
            });
            let (id, size) =
                (format!("edge-{seed}-{number}"), if crowd.sizes_are_known { size } else { 1 });
            candidates.push(Candidate::new(&id, size, FIRST_REGION + region));
        }
        let (random, now) =
            (fastrand::Rng::with_seed(seed), Time::ZERO + Duration::from_secs(1000));
        let (players, outcome, delays, finishes, receiving) = Default::default();
        let lines_done = now;
        Self {
            crowd,
            random,
            now,
            edges,
            candidates,
            players,
            outcome,
            delays,
            finishes,
            lines_done,
            receiving,
        }
    }

    /// The edges of the regions in which players live.
    fn inhabited(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().filter(|edge| edge.region == 0 || !self.crowd.is_local)
    }

    fn download_bytes(&self) -> f64 {
        f64::from(self.crowd.runs) * RUN as f64
    }

    fn run_steadily(mut self, load: f64, seconds: u32) -> Outcome {
        let capacity: f64 = self.inhabited().map(|edge| edge.rate).sum();
        let arrivals = load * capacity / self.download_bytes() * STEP.as_secs_f64();
        let mut due = 0.0;
        for step in 0..seconds * STEPS_PER_SECOND {
            if step == seconds * STEPS_PER_SECOND / 2 {
                self.begin_trouble();
            }
            due += arrivals;
            while due >= 1.0 {
                self.admit();
                due -= 1.0;
            }
            self.step(step);
        }
        self.conclude()
    }

    fn launch(mut self, players_per_edge: usize) -> Outcome {
        let began = self.now;
        let players = players_per_edge * self.inhabited().count();
        let mut step = 0;
        while step < LAUNCH_STEPS || !self.players.is_empty() {
            if step == LAUNCH_TROUBLE_STEP {
                self.begin_trouble();
            }
            let due = players * (step + 1).min(LAUNCH_STEPS) as usize / LAUNCH_STEPS as usize;
            while self.outcome.players < due {
                self.admit();
            }
            self.step(step);
            step += 1;
            assert!(step < 1000 * STEPS_PER_SECOND, "{} players never finish", self.players.len());
        }
        let seconds = |time: Time| (time - began).as_secs_f64();
        let at = |percent: usize| seconds(self.finishes[(players - 1) * percent / 100]);
        let limit = self.time_of_edges(players).max(seconds(self.lines_done));
        let mean = self.finishes.iter().copied().map(seconds).sum::<f64>() / players as f64;
        let finish = Finish { limit, half: at(50), p90: at(90), last: at(100), mean };
        Outcome { finish, ..self.conclude() }
    }

    /// The seconds that all edges' links need for a launch, with what its trouble leaves of them.
    fn time_of_edges(&self, players: usize) -> f64 {
        let bytes = players as f64 * self.download_bytes();
        let before: f64 = self.edges.iter().map(|edge| edge.rate).sum();
        let works = |edge: &&Edge| matches!(edge.trouble, Trouble::None | Trouble::Filled);
        let after: f64 = self.edges.iter().filter(works).map(Edge::usable).sum();
        let calm = (bytes / before).min((STEP * LAUNCH_TROUBLE_STEP).as_secs_f64());
        calm + (bytes - calm * before) / after
    }

    fn begin_trouble(&mut self) {
        let trouble = self.crowd.trouble;
        for (number, edge) in self.edges.iter_mut().enumerate() {
            if if trouble == Trouble::DarkRegion { edge.region == 0 } else { number % 10 == 0 } {
                edge.trouble = trouble;
            }
        }
        self.delays.clear();
    }

    fn admit(&mut self) {
        let Crowd { regions, files, runs, .. } = self.crowd;
        let region = self.random.usize(..regions);
        let line = match self.crowd.lines {
            Lines::Between(slowest, fastest) => self.random.u32(slowest..fastest).into(),
            Lines::OneOf(rates) => rates[self.random.usize(..rates.len())],
        };
        let least = Duration::from_secs_f64(self.download_bytes() / line);
        self.lines_done = self.lines_done.max(self.now + least);
        let region = if self.crowd.is_local { 0 } else { region };
        let file = f64::from(files + 1).powf(self.random.f64()) as u32;
        let known = Vec::from_iter((0..regions).map(|other| round_trip(region, other)));
        let known = (self.random.u32(..FIRST_STARTS) > 0).then_some(known);
        let is_hot = self.crowd.is_release || self.is_in_demand(region, file);
        let start = (self.now, self.random.u64(..));
        self.players.push(Player::new(
            start,
            (region, line),
            (file, runs, is_hot),
            &self.candidates,
            known,
        ));
        self.outcome.players += 1;
        self.outcome.players_at_once = self.outcome.players_at_once.max(self.players.len());
    }

    /// What one of the region's edges says when it is asked about a file.
    fn is_in_demand(&mut self, region: usize, file: u32) -> bool {
        let edge = region * self.crowd.edges + self.random.usize(..self.crowd.edges);
        let asks = self.edges[edge].demand_asks.entry(file).or_default();
        asks.retain(|&at| self.now - at < DEMAND_COUNTED_FOR);
        asks.push(self.now);
        asks.len() > usize::from(HOT_DEMAND)
    }

    fn step(&mut self, step: u32) {
        self.now += STEP;
        let mut players = std::mem::take(&mut self.players);
        let mut flows = Vec::new();
        if step.is_multiple_of(STEPS_PER_SECOND) {
            self.edges.iter_mut().for_each(|edge| edge.sent.push(0.0));
        }
        for (number, player) in players.iter_mut().enumerate() {
            if (step as usize + number).is_multiple_of(2) {
                player.review(self.now);
            }
            self.answer(player);
            let demand = self.demand(player);
            self.receiving.0 += usize::from(!demand.is_empty());
            self.receiving.1 += demand.len();
            flows.extend(demand.into_iter().map(|flow| (number, flow)));
        }
        for (number, (edge, rate)) in flows {
            let Edge { demand, .. } = self.edges[edge];
            let rate = rate * (self.edges[edge].usable() / demand).min(1.0);
            self.deliver(&mut players[number], edge, rate, step / STEPS_PER_SECOND);
        }
        for edge in &mut self.edges {
            let room = edge.usable() / std::mem::take(&mut edge.demand).max(1.0);
            edge.is_full = room < 1.02;
            if edge.is_full && step.is_multiple_of(SWEEP_STEPS) {
                edge.full_until = self.now + FULL_FOR;
            }
            edge.players = (edge.players.1, 0);
            edge.share = (edge.share * room.min(2.0)).min(edge.usable());
        }
        players.retain(|player| !self.finish(player));
        self.players = players;
    }

    /// Completes handshakes, greets, and refuses.
    fn answer(&mut self, player: &mut Player) {
        let mut setbacks = Vec::new();
        for link in &mut player.links {
            let edge = &mut self.edges[link.edge];
            let is_counted = self.now - link.served < COUNTED_FOR;
            edge.players.1 += u32::from(is_counted);
            let (round_trip, age) =
                (round_trip(player.region, edge.region), self.now - link.dialled);
            if age >= round_trip && edge.trouble != Trouble::DarkRegion {
                link.traffic.handshake = Some(round_trip);
            }
            if age < 2 * round_trip || matches!(edge.trouble, Trouble::DarkRegion | Trouble::Frozen)
            {
                continue;
            }
            (link.traffic.is_greeted, link.heard) = (true, self.now);
            let says_full = self.now < edge.full_until
                && self.crowd.edges_say_full
                && edge.trouble != Trouble::Filled;
            let share = edge.rate
                / f64::from(edge.players.0.max(is_counted.into()) + u32::from(!is_counted));
            link.traffic.advice = match says_full {
                true => Advice::new(Duration::ZERO, true).with_share(share),
                false => Advice::default(),
            };
            let is_busy = self.crowd.edges_say_busy
                && edge.trouble == Trouble::None
                && edge.share < BUSY_BELOW;
            if link.traffic.asks > 0 && edge.trouble == Trouble::Lying {
                setbacks.push((link.edge, Setback::Lied));
            } else if link.traffic.asks > 0 && link.traffic.received == 0 && is_busy {
                link.traffic.asks = 0;
                setbacks.push((link.edge, Setback::Busy(Duration::ZERO)));
            }
        }
        setbacks.into_iter().for_each(|(edge, setback)| player.leave(self.now, edge, setback));
    }

    /// The rate that each of a player's edges could send at, within its share and the player's line.
    fn demand(&mut self, player: &Player) -> Vec<(usize, f64)> {
        let mut flows = Vec::new();
        for link in
            player.links.iter().filter(|link| link.heard == self.now && link.traffic.is_greeted)
        {
            let edge = &mut self.edges[link.edge];
            let Some(run) = player.next_from(link.edge).map(|it| &player.window[it]) else {
                continue;
            };
            if matches!(edge.trouble, Trouble::None | Trouble::Filled)
                && self.now >= run.asked + round_trip(player.region, edge.region)
                && self.now
                    >= *edge.cache.entry((player.file, run.number)).or_insert(run.asked + MISS)
            {
                flows.push((link.edge, edge.share));
            }
        }
        flows.sort_by(|one, other| one.1.total_cmp(&other.1));
        let (mut line, count) = (player.line, flows.len());
        for (place, (edge, rate)) in flows.iter_mut().enumerate() {
            *rate = rate.min(line / (count - place) as f64);
            line -= *rate;
            self.edges[*edge].demand += *rate;
        }
        flows
    }

    fn deliver(&mut self, player: &mut Player, edge: usize, rate: f64, second: u32) {
        let link = player.links.iter_mut().find(|link| link.edge == edge);
        let Some(link) = link else { return };
        link.served = self.now;
        link.credit += rate * STEP.as_secs_f64();
        if self.edges[edge].is_full && link.credit < BURST_BYTES.min(rate / 4.0) {
            return;
        }
        let mut left = std::mem::take(&mut link.credit) as u64;
        while left > 0
            && let Some(place) = player.next_from(edge)
        {
            let bytes = left.min(player.window[place].left);
            let run = (player.file, player.window[place].number);
            self.edges[edge].cache.entry(run).or_insert(self.now);
            player.receive(self.now, edge, place, bytes);
            left -= bytes;
            self.edges[edge].sent[second as usize] += bytes as f64;
            if self.edges[edge].region == player.region {
                self.outcome.near += bytes as f64;
            }
        }
    }

    fn finish(&mut self, player: &Player) -> bool {
        if !player.is_done() {
            self.outcome.stall_max = self.outcome.stall_max.max(self.now - player.progressed);
            return false;
        }
        self.finishes.push(self.now);
        let at_home = player.contacted.iter().filter(|&&it| self.edges[it].region == player.region);
        self.outcome.contacted_max = self.outcome.contacted_max.max(at_home.count());
        player.contacted.iter().for_each(|&edge| self.edges[edge].sessions += 1);
        let least = self.download_bytes() / player.line;
        self.delays.push((self.now - player.began).saturating_sub(Duration::from_secs_f64(least)));
        self.outcome.links += player.dials as f64;
        self.outcome.twice += player.twice as f64;
        true
    }

    fn conclude(mut self) -> Outcome {
        let capacity: f64 = self.inhabited().map(|edge| edge.rate).sum();
        let per_rate = |edge: &Edge| edge.sessions as f64 / edge.rate;
        let mut sessions = Vec::from_iter(self.inhabited().map(per_rate));
        sessions.sort_by(f64::total_cmp);
        let (edges, seconds) = (&self.edges, self.edges[0].sent.len());
        let delivered: f64 = edges.iter().flat_map(|edge| &edge.sent).sum();
        let fetched: usize = edges.iter().map(|edge| edge.cache.len()).sum();
        let goodput =
            |second: usize| edges.iter().map(|it| it.sent[second]).sum::<f64>() / capacity;
        let goodputs = Vec::from_iter((seconds / 2..seconds).map(goodput));
        let changes = edges.iter().flat_map(|edge| edge.sent[seconds / 2..].windows(2));
        let change: f64 = changes.map(|pair| (pair[1] - pair[0]).abs()).sum();
        self.delays.sort();
        Outcome {
            goodput: goodputs.iter().sum::<f64>() / goodputs.len() as f64,
            goodput_range: goodputs
                .iter()
                .fold((1.0, 0.0), |(low, high), &it| (it.min(low), it.max(high))),
            swing: change / capacity / (goodputs.len() - 1) as f64,
            fetched: fetched as f64 * RUN as f64 / delivered,
            near: self.outcome.near / delivered,
            twice: self.outcome.twice / delivered,
            links: self.outcome.links / (self.outcome.players - self.players.len()) as f64,
            delay_p99: self.delays.get(self.delays.len() * 99 / 100).copied().unwrap_or_default(),
            herd: sessions[sessions.len() - 1] / sessions[sessions.len() / 2],
            edges_at_once: self.receiving.1 as f64 / self.receiving.0 as f64,
            ..self.outcome
        }
    }
}

impl Edge {
    fn usable(&self) -> f64 {
        if self.trouble == Trouble::Filled { self.rate / 50.0 } else { self.rate }
    }
}
