//! The edges, and how their links are shared.

use std::collections::HashMap;
use std::time::Duration;

use ridgeline_client::choice::{Candidate, FIRST_REGION, Setback};
use ridgeline_proof::Time;

use super::player::{Player, RUN};
use super::{Crowd, Outcome, Trouble};

const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u32 = 50;

/// The link of an edge of size 1, in bytes a second.
const EDGE_RATE: f64 = 25e6;

/// Players' lines: 5 to 100 Mbit/s.
const LINE_RATES: std::ops::Range<u32> = 625_000..12_500_000;

/// An edge that has less than this for each player says "busy" to new ones.
const BUSY_BELOW: f64 = 500e3;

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
    /// When it has each run that it was asked for.
    cache: HashMap<(u32, u32), Time>,
    /// The bytes that it sent in each second.
    sent: Vec<f64>,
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
}

/// Runs one crowd. One seed always gives the same outcome.
pub fn simulate_crowd(crowd: Crowd, seed: u64) -> Outcome {
    let mut world = World::new(crowd, seed);
    let loaded = world.edges.iter().filter(|edge| edge.region == 0 || !crowd.is_local);
    let capacity: f64 = loaded.map(|edge| edge.rate).sum();
    let download = f64::from(crowd.runs) * RUN as f64;
    let (arrivals, mut due) = (crowd.load * capacity / download * STEP.as_secs_f64(), 0.0);
    for step in 0..crowd.seconds * STEPS_PER_SECOND {
        if step == crowd.seconds * STEPS_PER_SECOND / 2 {
            world.begin_trouble();
        }
        due += arrivals;
        while due >= 1.0 {
            world.admit();
            due -= 1.0;
        }
        world.step(step);
    }
    world.conclude(capacity)
}

fn round_trip(one: usize, other: usize) -> Duration {
    Duration::from_millis(20 + 70 * one.abs_diff(other) as u64)
}

impl World {
    fn new(crowd: Crowd, seed: u64) -> Self {
        let (mut edges, mut candidates) = (Vec::new(), Vec::new());
        for number in 0..crowd.regions * crowd.edges {
            let (region, size) = (number / crowd.edges, 1 << (number % 3));
            let (rate, sent) = (EDGE_RATE * f64::from(size), vec![0.0; crowd.seconds as usize]);
            let (trouble, cache) = (Trouble::None, HashMap::new());
            edges.push(Edge { region, rate, trouble, share: rate, demand: 0.0, cache, sent });
            let (id, size) =
                (format!("edge-{seed}-{number}"), if crowd.sizes_are_known { size } else { 1 });
            candidates.push(Candidate::new(&id, size, FIRST_REGION + region));
        }
        let (random, now) =
            (fastrand::Rng::with_seed(seed), Time::ZERO + Duration::from_secs(1000));
        let (players, outcome, delays) = Default::default();
        Self { crowd, random, now, edges, candidates, players, outcome, delays }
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
        let (region, line) = (self.random.usize(..regions), self.random.u32(LINE_RATES).into());
        let region = if self.crowd.is_local { 0 } else { region };
        let file = f64::from(files + 1).powf(self.random.f64()) as u32;
        let known = Vec::from_iter((0..regions).map(|other| round_trip(region, other)));
        let known = (self.random.u32(..FIRST_STARTS) > 0).then_some(known);
        let start = (self.now, self.random.u64(..));
        self.players.push(Player::new(
            start,
            (region, line),
            (file, runs),
            &self.candidates,
            known,
        ));
        self.outcome.players += 1;
        self.outcome.players_at_once = self.outcome.players_at_once.max(self.players.len());
    }

    fn step(&mut self, step: u32) {
        self.now += STEP;
        let mut players = std::mem::take(&mut self.players);
        let mut flows = Vec::new();
        for (number, player) in players.iter_mut().enumerate() {
            if (step as usize + number).is_multiple_of(2) {
                player.review(self.now);
            }
            self.answer(player);
            flows.extend(self.demand(player).into_iter().map(|flow| (number, flow)));
        }
        for (number, (edge, rate)) in flows {
            let Edge { demand, .. } = self.edges[edge];
            let rate = rate * (self.edges[edge].usable() / demand).min(1.0);
            self.deliver(&mut players[number], edge, rate, step / STEPS_PER_SECOND);
        }
        for edge in &mut self.edges {
            let room = edge.usable() / std::mem::take(&mut edge.demand).max(1.0);
            edge.share = (edge.share * room.min(2.0)).min(edge.usable());
        }
        players.retain(|player| !self.finish(player));
        self.players = players;
    }

    /// Completes handshakes, greets, and refuses.
    fn answer(&mut self, player: &mut Player) {
        let mut setbacks = Vec::new();
        for link in &mut player.links {
            let edge = &self.edges[link.edge];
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
            let is_busy = self.crowd.edges_say_busy
                && edge.trouble == Trouble::None
                && edge.share < BUSY_BELOW;
            if link.traffic.asks > 0 && edge.trouble == Trouble::Lying {
                setbacks.push((link.edge, Setback::Lied));
            } else if link.traffic.asks > 0 && link.traffic.received == 0 && is_busy {
                link.traffic.asks = 0;
                setbacks.push((link.edge, Setback::Busy));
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
        let mut left = (rate * STEP.as_secs_f64()) as u64;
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
        let least = f64::from(self.crowd.runs) * RUN as f64 / player.line;
        self.delays.push((self.now - player.began).saturating_sub(Duration::from_secs_f64(least)));
        self.outcome.links += player.dials as f64;
        self.outcome.twice += player.twice as f64;
        true
    }

    fn conclude(mut self, capacity: f64) -> Outcome {
        let (edges, seconds) = (&self.edges, self.crowd.seconds as usize);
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
            ..self.outcome
        }
    }
}

impl Edge {
    fn usable(&self) -> f64 {
        if self.trouble == Trouble::Filled { self.rate / 50.0 } else { self.rate }
    }
}
