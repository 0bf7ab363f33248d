//! A player's real sessions and pace on a virtual clock, with edges, a line and perhaps a rival.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{Hash, NameId, Time};
use ridgeline_wire::datagram::{FramesAsk, Header, Kind};
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use super::edge::{Edge, RECORD, content};
use super::line::{Line, Shape, millis};
use super::rival::{Control, Packet, Rival};
use crate::limits::TRIAL_TIME;
use crate::link::doubt::Doubt;
use crate::link::exchange::Exchange;

const NAME: NameId = NameId([7; 32]);

#[derive(Clone, Copy, Debug)]
pub struct Scene {
    pub line: Shape,
    pub rival: Option<Control>,
    /// How much farther than the line's round trip each edge is.
    pub edges_ms: &'static [u64],
    pub fetch_ms: u64,
    pub stall_ms: u64,
    /// If set, 64 files of this length are fetched at a time, and not one endless file.
    pub small_files: Option<u64>,
    /// The pages of the table of members that are fetched before any content.
    pub pages: u16,
    /// It is measured for this long, after as many seconds of warming up.
    pub seconds: u64,
    pub warm_up: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// Content, as a share of the line's rate. Headers take 2.5%.
    pub percent: f64,
    pub rival_percent: f64,
    pub frames_per_burst: f64,
    pub datagrams_per_burst: f64,
    pub overflow_percent: f64,
    pub median_queue_ms: f64,
    pub files_per_second: f64,
    /// The longest wait for the next bytes, from the very start.
    pub longest_stall_ms: u128,
}

enum Event {
    Request(usize, Vec<u8>),
    Ready(usize, FramesAsk),
    AtTheLine(usize, Vec<Vec<u8>>),
    Datagram(usize, Vec<u8>),
    Timer(usize),
    RivalTimer,
    Acknowledged(Packet),
    Lost(Packet),
}

struct Link {
    exchange: Exchange,
    session: Session,
    edge: Edge,
    round_trip: Duration,
    timer: Option<Time>,
}

/// A run that is being read.
struct Reading {
    link: usize,
    id: u32,
    /// The ask that tells a small file's length, until it has.
    binding: Option<u32>,
    offset: usize,
    is_proved: bool,
}

#[derive(Default)]
struct Counts {
    bytes: usize,
    files: u32,
    rival_packets: u32,
    frames: usize,
    bursts: u32,
    datagrams: u32,
}

struct World {
    scene: Scene,
    now: Time,
    events: BTreeMap<(Time, u64), Event>,
    serial: u64,
    line: Line,
    pace: Pace,
    links: Vec<Link>,
    pages: Vec<u32>,
    readings: VecDeque<Reading>,
    runs: u32,
    rival: Option<Rival>,
    rival_timer: Time,
    counts: Counts,
    /// Whether the path has begun to drop long datagrams.
    is_narrow: bool,
    /// Whether a session may end, and when one first did.
    may_end: bool,
    ended: Option<Time>,
    is_starved: bool,
    progressed: Time,
    longest_stall: Duration,
}

impl Scene {
    pub fn run(self, seed: u64) -> Outcome {
        self.measure(World::new(self, seed))
    }

    fn measure(self, mut world: World) -> Outcome {
        world.run_until(self.warm_up);
        world.counts = Counts::default();
        world.line.waits.clear();
        world.line.overflowed = 0;
        world.run_until(self.warm_up + self.seconds);
        assert!(!world.is_starved, "a false alarm in {self:?}");
        let World { counts, longest_stall, line: Line { mut waits, overflowed, .. }, .. } = world;
        let percent = |bytes: f64| bytes * 8e-4 / self.line.megabits / self.seconds as f64;
        waits.sort();
        Outcome {
            percent: percent(counts.bytes as f64),
            rival_percent: percent(f64::from(counts.rival_packets) * 1448.0),
            frames_per_burst: counts.frames as f64 / f64::from(counts.bursts),
            datagrams_per_burst: f64::from(counts.datagrams) / f64::from(counts.bursts),
            overflow_percent: 100.0 * f64::from(overflowed) / waits.len() as f64,
            median_queue_ms: waits[waits.len() / 2].as_secs_f64() * 1e3,
            longest_stall_ms: longest_stall.as_millis(),
            files_per_second: f64::from(counts.files) / self.seconds as f64,
        }
    }

    /// How long a session lasts on a path that begins to pass only short datagrams, such as notices.
    pub fn time_to_give_up(self, seed: u64) -> Duration {
        let mut world = World::new(self, seed);
        world.run_until(self.warm_up);
        world.is_narrow = true;
        world.may_end = true;
        let narrowed = world.now;
        let mut notices = Vec::new();
        Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut notices);
        for count in 1..10 {
            world.schedule(narrowed + millis(300 * count), Event::Datagram(0, notices.clone()));
        }
        world.run_until(self.warm_up + 10);
        world.ended.unwrap() - narrowed
    }

    /// When a session ends, if one does within these seconds.
    pub fn end_within(self, seconds: u64) -> Option<Time> {
        let mut world = World::new(self, 0);
        world.may_end = true;
        world.run_until(seconds);
        world.ended
    }

    /// Whether a connection is given a trial within these seconds.
    pub fn is_doubted_within(self, seed: u64, seconds: u64) -> bool {
        World::new(self, seed).is_doubted_within(seconds)
    }

    /// The same if the line becomes `later` once it has warmed up.
    pub fn is_doubted_after_change(self, later: Shape, seed: u64, seconds: u64) -> bool {
        let mut world = World::new(self, seed);
        world.run_until(self.warm_up);
        world.line.shape = later;
        world.may_end = true;
        world.is_doubted_within(seconds)
    }

    /// Like [`Self::run`], if the handshake was answered at once, as by a proxy.
    pub fn run_after_a_near_handshake(self, seed: u64) -> Outcome {
        self.measure(World::with_handshake(self, seed, Some(millis(1))))
    }

    fn file_length(&self) -> u64 {
        self.small_files.unwrap_or(1 << 36)
    }
}

impl World {
    fn new(scene: Scene, seed: u64) -> Self {
        Self::with_handshake(scene, seed, None)
    }

    fn with_handshake(scene: Scene, seed: u64, handshake: Option<Duration>) -> Self {
        let now = Time::ZERO;
        let near = millis(scene.line.round_trip_ms);
        let mut pace = Pace::new(None);
        let link = |&farther: &u64| {
            let round_trip = near + millis(farther);
            let mut exchange = Exchange::new(&[], Duration::MAX, Arc::default());
            exchange.traffic.handshake = handshake;
            let outbox = Outbox::new(now, Header::hello(1), Bytes::new(), Copies::new(2));
            let at = &mut Surroundings { now, exchange: &mut exchange, pace: &mut pace };
            let hello_time = Duration::from_secs_f64(1400.0 * 8e-6 / scene.line.megabits);
            let session =
                Session::new(at, outbox, round_trip + hello_time + millis(scene.line.jitter_ms));
            let edge =
                Edge::new(scene.file_length(), millis(scene.fetch_ms), millis(scene.stall_ms));
            Link { exchange, session, edge, round_trip, timer: None }
        };
        let mut world = Self {
            links: scene.edges_ms.iter().map(link).collect(),
            scene,
            now,
            events: BTreeMap::new(),
            serial: 0,
            line: Line::new(scene.line, seed),
            pace,
            pages: Vec::new(),
            readings: VecDeque::new(),
            runs: 0,
            rival: scene.rival.map(|control| Rival::new(control, near)),
            rival_timer: now,
            counts: Counts::default(),
            is_narrow: false,
            may_end: false,
            ended: None,
            is_starved: false,
            progressed: now,
            longest_stall: Duration::ZERO,
        };
        world.schedule(now, Event::RivalTimer);
        for page in 0..scene.pages {
            let ask = Ask::Members { table: Hash([7; 32]), page };
            world.pages.push(world.links[0].exchange.ask(ask));
            world.poll(0);
        }
        world.read();
        world
    }

    fn is_doubted_within(&mut self, seconds: u64) -> bool {
        let mut doubt = Doubt::default();
        let end = self.now + Duration::from_secs(seconds);
        let mut before = self.pace.flow(self.now);
        while before.at < end {
            let now = before.at + TRIAL_TIME;
            self.run_to(now);
            let flow = self.pace.flow(now);
            if doubt.weigh(before, flow).is_some() || self.is_starved {
                return true;
            }
            before = flow;
        }
        false
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    fn run_until(&mut self, second: u64) {
        self.run_to(Time::ZERO + Duration::from_secs(second));
    }

    fn run_to(&mut self, end: Time) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 < end) {
            self.now = next.key().0;
            let event = next.remove();
            self.handle(event);
        }
    }

    fn handle(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Request(link, datagram) => {
                let (replies, asks) = self.links[link].edge.receive(now, &datagram);
                self.schedule(now + self.links[link].round_trip, Event::AtTheLine(link, replies));
                for (ready, ask) in asks {
                    self.schedule(ready, Event::Ready(link, ask));
                }
            }
            Event::Ready(link, ask) => {
                for (leaves, frames) in self.links[link].edge.serve(now, &ask) {
                    self.counts.bursts += 1;
                    self.counts.frames += frames.len();
                    self.schedule(
                        leaves + self.links[link].round_trip,
                        Event::AtTheLine(link, frames),
                    );
                }
            }
            Event::AtTheLine(link, datagrams) => {
                for joined in datagrams.chunks(self.scene.line.joined) {
                    let cross = |datagram: &Vec<u8>| {
                        Some((self.line.cross(now, datagram.len() + 28)?, datagram.clone()))
                    };
                    let crossed = Vec::from_iter(joined.iter().filter_map(cross));
                    let arrival = crossed.iter().map(|(arrival, _)| *arrival).max();
                    for (_, datagram) in crossed {
                        self.schedule(arrival.unwrap(), Event::Datagram(link, datagram));
                    }
                }
            }
            Event::Datagram(_, datagram) if self.is_narrow && datagram.len() > 1232 => {}
            Event::Datagram(link, datagram) => {
                let Link { exchange, session, .. } = &mut self.links[link];
                let before = exchange.traffic.received;
                session
                    .receive(&mut Surroundings { now, exchange, pace: &mut self.pace }, &datagram)
                    .unwrap();
                if exchange.traffic.received > before {
                    self.read();
                }
                self.poll(link);
            }
            Event::Timer(link) => {
                if self.links[link].timer.take_if(|timer| *timer == now).is_some() {
                    self.poll(link);
                }
            }
            event => self.drive_rival(event),
        }
    }

    fn drive_rival(&mut self, event: Event) {
        let Some(mut rival) = self.rival.take() else { return };
        let now = self.now;
        match event {
            Event::Acknowledged(packet) => {
                rival.acknowledge(now, packet);
                self.counts.rival_packets += 1;
            }
            Event::Lost(packet) => rival.lose(now, packet),
            _ => {}
        }
        let Shape { round_trip_ms, queue_ms, .. } = self.scene.line;
        while rival.has_room() && rival.due <= now {
            let packet = rival.send(now);
            match self.line.cross(now, 1500) {
                Some(at) => self.schedule(at + millis(round_trip_ms), Event::Acknowledged(packet)),
                None => self.schedule(now + millis(round_trip_ms + queue_ms), Event::Lost(packet)),
            }
        }
        if rival.due > self.rival_timer {
            self.rival_timer = rival.due;
            self.schedule(rival.due, Event::RivalTimer);
        }
        self.rival = Some(rival);
    }

    fn poll(&mut self, link: usize) {
        let now = self.now;
        let Link { exchange, session, timer, .. } = &mut self.links[link];
        let next = session.poll(&mut Surroundings { now, exchange, pace: &mut self.pace });
        self.is_starved |=
            session.is_starved(&mut Surroundings { now, exchange, pace: &mut self.pace });
        if self.may_end && next.is_err() {
            self.ended.get_or_insert(now);
            return;
        }
        let next =
            next.unwrap_or_else(|ending| panic!("{ending:?} at {now:?} in {:?}", self.scene));
        let mut sent = Vec::new();
        let echo = session.outbox.flush(now, |datagram| sent.push(datagram.to_vec()));
        let next = echo.map_or(next, |echo| echo.min(next));
        let step = self.scene.line.timer_micros * 1000;
        let wake = Time::from_nanos((next.as_nanos() / step + 1) * step);
        if timer.is_none_or(|timer| wake < timer) {
            *timer = Some(wake);
            self.schedule(wake, Event::Timer(link));
        }
        for datagram in sent {
            self.counts.datagrams += 1;
            if let Some(arrival) = self.line.cross_back(now) {
                self.schedule(arrival, Event::Request(link, datagram));
            }
        }
    }

    /// Checks what has come, and asks for more.
    fn read(&mut self) {
        self.pages.retain(|&id| self.links[0].exchange.outcome(id).is_none());
        if !self.pages.is_empty() {
            return;
        }
        let mut readings = std::mem::take(&mut self.readings);
        let reached = readings.front().map(|first| first.offset);
        readings.iter_mut().for_each(|reading| self.take_parts(reading));
        if readings.front().map(|first| first.offset) > reached {
            let stall = self.now - std::mem::replace(&mut self.progressed, self.now);
            self.longest_stall = self.longest_stall.max(stall);
        }
        let mut is_in_order = true;
        readings.retain(|reading| {
            let exchange = &mut self.links[reading.link].exchange;
            let is_done = exchange.outcome(reading.id).map(Result::unwrap).is_some();
            is_in_order = is_done && (is_in_order || self.scene.small_files.is_some());
            if is_in_order {
                assert!(
                    reading.offset % RUN_BYTES == 0
                        || Some(reading.offset as u64) == self.scene.small_files
                );
                exchange.forget(reading.id);
                self.counts.files += 1;
            }
            !is_in_order
        });
        let Shape { megabits, round_trip_ms, .. } = self.scene.line;
        let ahead = 2 + (megabits / 8.0 * (0.5 + 0.006 * round_trip_ms as f64)) as usize;
        let wanted =
            if self.scene.small_files.is_some() { 64 } else { ahead.max(self.links.len() + 1) };
        while readings.len() < wanted {
            readings.push_back(self.ask());
        }
        self.readings = readings;
    }

    fn ask(&mut self) -> Reading {
        let link = self.runs as usize % self.links.len();
        let run = if self.scene.small_files.is_some() { 0 } else { self.runs };
        let mut name = NAME;
        name.0[4..8].copy_from_slice(&(self.runs - run).to_be_bytes());
        self.runs += 1;
        let exchange = &mut self.links[link].exchange;
        let id =
            exchange.ask(Ask::Run { name, span: Span::starting(run * RUN_SEGMENTS..u32::MAX) });
        let mut binding = None;
        match self.scene.small_files {
            Some(_) => {
                binding = Some(exchange.ask(Ask::Entry { name, catalogue_size: 1, page: 0 }))
            }
            None => exchange.set_file_length(id, self.scene.file_length()),
        }
        self.poll(link);
        Reading { link, id, binding, offset: run as usize * RUN_BYTES, is_proved: false }
    }

    fn take_parts(&mut self, reading: &mut Reading) {
        let exchange = &mut self.links[reading.link].exchange;
        if let Some(binding) = reading.binding.take_if(|id| exchange.outcome(*id).is_some()) {
            assert_eq!(exchange.peek_part(binding).unwrap(), RECORD[..]);
            exchange.forget(binding);
            exchange.set_file_length(reading.id, self.scene.file_length());
            self.poll(reading.link);
        }
        let exchange = &mut self.links[reading.link].exchange;
        while let Poll::Ready(Ok(part)) = exchange.poll_part(reading.id, Waker::noop()) {
            if std::mem::replace(&mut reading.is_proved, true) {
                assert!(part == content(reading.offset..reading.offset + part.len()));
                reading.offset += part.len();
                self.counts.bytes += part.len();
            } else {
                assert_eq!(part, RECORD[..]);
            }
        }
    }
}
