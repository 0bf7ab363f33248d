//! One download. It drives [`Choice`] as the client's window of asks does.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ridgeline_client::choice::{
    Candidate, Capacity, Choice, FIRST_REGION, Piece, Setback, Stripe, Traffic, Want,
};
use ridgeline_client::limits::{EARLY_RETRIES_MAX, RACE_SEGMENTS, READ_AHEAD_MIN, SURVEY_EVERY};
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::{Hash, NameId, Time};

pub const RUN: u64 = RUN_BYTES as u64;
const SEGMENT: u64 = SEGMENT_BYTES as u64;

pub struct ModelLink {
    pub edge: usize,
    pub dialled: Time,
    /// When the edge was last heard from, or had no reason to send.
    pub heard: Time,
    /// The same for whole segments.
    flowed: Time,
    pub traffic: Traffic,
    /// Bytes that its edge has gathered for the next burst.
    pub credit: f64,
    /// When its edge last had content for it.
    pub served: Time,
}

/// An ask for part of a run.
pub struct Ask {
    /// The run.
    pub number: u32,
    length: u64,
    pub left: u64,
    pub edge: usize,
    /// Another edge that has the ask because the first is late.
    pub rival: Option<usize>,
    /// No byte of it comes before then.
    pub asked: Time,
    moves: u32,
}

pub struct Player {
    choice: Choice,
    pub region: usize,
    pub file: u32,
    name: NameId,
    is_hot: bool,
    /// Bytes a second.
    pub line: f64,
    pub links: Vec<ModelLink>,
    pub window: VecDeque<Ask>,
    unasked: std::ops::Range<u64>,
    pub began: Time,
    pub progressed: Time,
    pub dials: usize,
    /// Every edge that it has opened a link to.
    pub contacted: BTreeSet<usize>,
    pub twice: u64,
}

impl Player {
    /// One that has run before has `round_trips`, by region, and knows its line.
    pub fn new(
        (now, salt): (Time, u64),
        (region, line): (usize, f64),
        (file, runs, is_hot): (u32, u32, bool),
        edges: &[Candidate],
        round_trips: Option<Vec<Duration>>,
    ) -> Self {
        let capacity = if round_trips.is_some() { Capacity::Seen(line) } else { Capacity::Unknown };
        let mut choice = Choice::new(salt, capacity);
        choice.set_edges(edges);
        if let Some(round_trips) = round_trips {
            choice.recall(
                None,
                &Vec::from_iter((FIRST_REGION..).zip(round_trips)),
                now + SURVEY_EVERY,
            );
        }
        let (name, links, window) =
            (NameId(Hash::of(&file.to_le_bytes()).0), Vec::new(), [].into());
        let (unasked, began, progressed) = (0..u64::from(runs) * RUN, now, now);
        Self {
            choice,
            region,
            file,
            name,
            is_hot,
            line,
            links,
            window,
            unasked,
            began,
            progressed,
            dials: 0,
            contacted: BTreeSet::new(),
            twice: 0,
        }
    }

    pub fn is_done(&self) -> bool {
        self.window.is_empty() && self.unasked.is_empty()
    }

    /// The place in the window of the run that an edge is to send next.
    pub fn next_from(&self, edge: usize) -> Option<usize> {
        let runs = self.window.iter().enumerate();
        let open = runs.filter(|(_, run)| run.left > 0 && run.is_at(edge));
        open.min_by_key(|(_, run)| run.asked).map(|(place, _)| place)
    }

    /// Takes bytes of a run. A rival that delivers has won, and gets all that its loser had.
    pub fn receive(&mut self, now: Time, edge: usize, place: usize, bytes: u64) {
        let run = &mut self.window[place];
        let loser = std::mem::replace(&mut run.edge, edge);
        (run.left, run.rival, self.progressed) = (run.left - bytes, None, now);
        let link = self.link(now, edge);
        if link.traffic.received % SEGMENT_BYTES as u64 + bytes >= SEGMENT_BYTES as u64 {
            link.flowed = now;
        }
        link.traffic.received += bytes;
        link.traffic.arrived += bytes;
        if loser != edge {
            self.leave(now, loser, Setback::Unhelpful);
        }
    }

    /// Asks others for all that an edge has.
    pub fn leave(&mut self, now: Time, edge: usize, setback: Setback) {
        self.choice.blame(now, edge, setback);
        if setback == Setback::Lied {
            self.choice.forget_link(edge);
            self.links.retain(|link| link.edge != edge);
        }
        for place in 0..self.window.len() {
            self.window[place].rival.take_if(|rival| *rival == edge);
            if self.window[place].edge == edge && self.window[place].left > 0 {
                let next = self.choice.pick(now, self.want(self.window[place].number), &[]);
                self.link(now, next);
                (self.window[place].edge, self.window[place].asked) = (next, now);
            }
        }
    }

    pub fn review(&mut self, now: Time) {
        while self.window.pop_front_if(|run| run.left == 0).is_some() {}
        self.observe(now);
        let want = self.want((self.unasked.start / RUN) as u32);
        for edge in self.choice.survey(now, want) {
            self.link(now, edge);
        }
        if self.choice.is_searching(now) {
            return;
        }
        if let (0, Want::Content(stripe, _)) = (self.unasked.start, want) {
            let edge = self.choice.pick(now, Want::Record(Some(stripe)), &[]);
            self.link(now, edge);
        }
        while let Some(edge) = self.choice.scout(now) {
            self.link(now, edge);
        }
        self.ask_ahead(now);
        for place in 0..self.window.len() {
            if self.window[place].left > 0 {
                self.help(now, place);
            }
        }
    }

    fn ask_ahead(&mut self, now: Time) {
        let ahead = self.choice.read_ahead();
        let wanted = ahead.bytes as u64;
        let overtaking_max = if ahead.asks > 1 { wanted + RUN } else { 0 };
        let asked = |window: &VecDeque<Ask>| {
            let waiting: u64 = window.iter().skip(1).map(|ask| ask.length - ask.left).sum();
            window.iter().map(|ask| ask.left).sum::<u64>() + waiting.saturating_sub(overtaking_max)
        };
        if ahead.is_strict && asked(&self.window) > 2 * wanted {
            while let Some(last) = self.window.back_mut()
                && last.left > READ_AHEAD_MIN as u64
            {
                self.unasked.start -= last.left;
                last.length -= std::mem::take(&mut last.left);
                self.window.pop_back_if(|last| last.length == 0);
            }
        }
        let asks = ahead.asks.min(ahead.bytes / READ_AHEAD_MIN) as u64;
        while asked(&self.window) < wanted && !self.unasked.is_empty() {
            let number = (self.unasked.start / RUN) as u32;
            let length = (wanted / asks / SEGMENT * SEGMENT).min(RUN - self.unasked.start % RUN);
            self.unasked.start += length;
            let edge = self.choice.pick(now, self.want(number), &[]);
            self.link(now, edge);
            let ask = Ask { number, length, left: length, edge, rival: None, asked: now, moves: 0 };
            self.window.push_back(ask);
        }
    }

    fn observe(&mut self, now: Time) {
        for ModelLink { edge, traffic, heard, flowed, .. } in &mut self.links {
            let open = self.window.iter().filter(|run| run.left > 0 && run.is_at(*edge));
            (traffic.asks, traffic.queued) = (open.clone().count(), open.map(|run| run.left).sum());
            traffic.drains += u32::from(traffic.asks == 0);
            if traffic.asks == 0 && traffic.is_greeted {
                *heard = now;
            }
            traffic.silent = now - *heard;
            if traffic.asks == 0 {
                *flowed = now;
            }
            traffic.stalled = now - *flowed;
        }
        let traffic = Vec::from_iter(self.links.iter().map(|link| (link.edge, link.traffic)));
        let surplus = self.choice.observe(now, &traffic);
        self.links.retain(|link| !surplus.contains(&link.edge));
    }

    fn help(&mut self, now: Time, place: usize) {
        let Ask { number, left, edge, rival, moves, .. } = self.window[place];
        let before = self.window.range(..place).filter(|run| run.edge == edge);
        let (want, behind) = (self.want(number), before.map(|run| run.left).sum());
        if behind == 0 {
            let trying = [edge].into_iter().chain(rival).map(|it| (it, self.link(now, it).traffic));
            let trying = Vec::from_iter(trying);
            if let Some(other) = self.choice.relieve(now, want, &trying) {
                self.link(now, other);
                self.window[place].rival = Some(other);
                return;
            }
        }
        if rival.is_none()
            && moves < EARLY_RETRIES_MAX
            && let Some(other) = self.choice.outrun(now, want, Piece { edge, left, behind })
        {
            // A race is charged the most that it can cost.
            if behind == 0 {
                self.choice.count_twice(RACE_SEGMENTS);
                self.twice += u64::from(RACE_SEGMENTS) * SEGMENT_BYTES as u64;
            }
            self.link(now, other);
            let run = &mut self.window[place];
            (run.edge, run.asked, run.moves) = (other, now, moves + 1);
        }
    }

    fn want(&self, run: u32) -> Want {
        Want::Content(if self.is_hot { Stripe::Hot } else { Stripe::of(&self.name, run) }, RUN)
    }

    fn link(&mut self, now: Time, edge: usize) -> &mut ModelLink {
        let place = self.links.iter().position(|link| link.edge == edge).unwrap_or_else(|| {
            self.links.push(ModelLink {
                edge,
                dialled: now,
                heard: now,
                flowed: now,
                traffic: Traffic::default(),
                credit: 0.0,
                served: Time::ZERO,
            });
            self.dials += 1;
            self.contacted.insert(edge);
            self.links.len() - 1
        });
        &mut self.links[place]
    }
}

impl Ask {
    fn is_at(&self, edge: usize) -> bool {
        self.edge == edge || self.rival == Some(edge)
    }
}
