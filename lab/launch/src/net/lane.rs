//! One thread's share of a machine's hosts: it takes what they send, and brings what is theirs.
//!
//! A send is first due at its receiver's line, half a round trip after it left. The packets that the
//! line takes are then due at the host. Both times are worked out from the links alone, so a lane
//! that has fallen behind delays packets, but takes no rate from a line.

use std::io::IoSlice;
use std::ops::Range;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_traffic::cores;
use ridgeline_traffic::line::{Line, Tally, time_on_line};
use ridgeline_traffic::rig::{Calendar, LargeSend};
use tun_rs::SyncDevice;

use super::trunk::{Outbox, Parcel, Trunk};
use crate::cast::{Host, Kind, MIRROR_ADDRESS};
use crate::gauge;
use crate::record::{ByPath, Carrying, Path, Traffic};
use crate::shape::{MIRROR_ROUND_TRIP_MS, ROUND_TRIP_MS};

/// How often a lane looks at its devices, so that no host has to wake it. Packets that cross a line
/// within one tick reach their host together, as from a card that moderates its interrupts.
const TICK: Duration = Duration::from_millis(1);

/// A packet that comes later than this has taken twice a region's round trip.
const LATE_AFTER: Duration = Duration::from_millis(20);

/// A line's queue holds this much of its time, and some bytes more.
const LINE_QUEUE: Duration = Duration::from_millis(100);
const LINE_QUEUE_MORE_BYTES: usize = 16 << 10;

const ETHERNET_BYTES: usize = 14;

/// Room for the largest send, with the device's header.
const SEND_BYTES_MAX: usize = 65 << 10;

/// The sends that are read from one device in a tick.
const READS_MAX: usize = 256;

/// What the lanes of a machine share.
pub struct Switch {
    pub me: usize,
    /// For each host of the cast.
    pub routes: Vec<Route>,
    pub trunk: Option<Trunk>,
    /// These two have one for each lane.
    pub inboxes: Vec<Mutex<Vec<Parcel>>>,
    pub books: Vec<Mutex<Books>>,
    pub stop: AtomicBool,
}

#[derive(Clone, Copy)]
pub struct Route {
    pub machine: usize,
    /// It means something only for a host of this machine.
    pub lane: usize,
    pub region: usize,
    pub kind: Kind,
    /// The host that it reaches at the mirror's address.
    pub mirror: Option<usize>,
}

/// What a lane has counted.
#[derive(Default)]
pub struct Books {
    start: Option<Time>,
    pub traffic: HashMap<usize, Traffic>,
    pub carrying: ByPath<Carrying>,
}

impl Books {
    pub fn since(start: Time) -> Self {
        Self { start: Some(start), ..Self::default() }
    }

    /// A host's page and the launch's time, once the launch has begun.
    fn page(&mut self, host: usize, at: Time) -> Option<(&mut Traffic, f64)> {
        let start = self.start.filter(|&start| start <= at)?;
        Some((self.traffic.entry(host).or_default(), (at - start).as_secs_f64()))
    }
}

pub struct Lane {
    number: usize,
    /// By the host's place in the cast.
    ports: HashMap<usize, Port>,
    readable: Epoll,
    due: Calendar<Event>,
    /// For each lane of this machine, and for other machines.
    for_lanes: Vec<Vec<Parcel>>,
    outbox: Outbox,
    buffer: Vec<u8>,
    headers: Vec<u8>,
    /// A line asks for these two. No line loses packets at random.
    random: fastrand::Rng,
    tally: Tally,
}

struct Port {
    device: SyncDevice,
    line: Option<Line>,
}

enum Event {
    AtLine(Parcel),
    /// These packets of it have crossed.
    AtHost(Parcel, Range<usize>),
}

impl Lane {
    pub fn new(number: usize) -> Result<Self> {
        Ok(Self {
            number,
            ports: HashMap::default(),
            readable: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            due: Calendar::new(Time::now(), TICK),
            for_lanes: Vec::new(),
            outbox: Outbox::new(number),
            buffer: vec![0; SEND_BYTES_MAX],
            headers: Vec::new(),
            random: fastrand::Rng::new(),
            tally: Tally::default(),
        })
    }

    pub fn plug(&mut self, host: &Host, device: SyncDevice) -> Result<()> {
        self.readable.add(&device, EpollEvent::new(EpollFlags::EPOLLIN, host.index as u64))?;
        let queue = LINE_QUEUE + time_on_line(LINE_QUEUE_MORE_BYTES, host.mbit);
        let line = (host.kind == Kind::Player).then(|| Line::new(host.mbit, queue, 0.0));
        self.ports.insert(host.index, Port { device, line });
        Ok(())
    }

    pub fn run(mut self, switch: &Switch) {
        // A lane that is refused real time may be late, and its books then say so.
        let id = rustix::thread::gettid().as_raw_pid().to_string();
        let _ = Command::new("chrt").args(["--fifo", "-p", "1", &id]).output();
        self.for_lanes.resize_with(switch.inboxes.len(), Vec::new);
        let mut ready = vec![EpollEvent::empty(); self.ports.len().max(1)];
        while !switch.stop.load(Ordering::Relaxed) {
            let mut books = switch.books[self.number].lock();
            // Only a signal makes this fail.
            let count = self.readable.wait(&mut ready, EpollTimeout::ZERO).unwrap_or(0);
            for event in &ready[..count] {
                self.read(event.data() as usize, switch, &mut books);
            }
            self.exchange(switch, &mut books);
            let now = Time::now();
            let mut came_here = now;
            while let Some(events) = self.due.take(now).map(Vec::from_iter) {
                for event in events {
                    if Time::now() - came_here > LATE_AFTER {
                        step_aside();
                        came_here = Time::now();
                    }
                    match event {
                        Event::AtLine(parcel) => self.cross(parcel, switch, &mut books),
                        Event::AtHost(parcel, packets) => {
                            self.deliver(&parcel, packets, switch, &mut books)
                        }
                    }
                }
            }
            drop(books);
            thread::sleep(self.due.next() - Time::now());
        }
    }

    /// Sends on what a host has sent. What is for no host of the cast goes nowhere.
    fn read(&mut self, from: usize, switch: &Switch, books: &mut Books) {
        let now = Time::now();
        for _ in 0..READS_MAX {
            let Ok(length) = self.ports[&from].device.recv(&mut self.buffer) else { return };
            let bytes = &self.buffer[..length];
            let Some(send) = LargeSend::parse(bytes) else { continue };
            let to = match send.destination() {
                address if address == MIRROR_ADDRESS.to_bits() => switch.routes[from].mirror,
                address => Host::index_of(address),
            };
            let Some(to) = to else { continue };
            let Some(route) = switch.routes.get(to) else { continue };
            if let Some((traffic, at)) = books.page(from, now) {
                traffic.sent.add(at, frame_bytes(&send, 0..send.packets()));
                traffic.contacted.insert(to);
            }
            let kinds = [switch.routes[from].kind, route.kind];
            let has_player = kinds.contains(&Kind::Player);
            let round_trip = match has_player && kinds.contains(&Kind::Mirror) {
                true => MIRROR_ROUND_TRIP_MS,
                false => ROUND_TRIP_MS[switch.routes[from].region][route.region],
            };
            // It has waited half a tick for this read, and will wait as long at the other end.
            let due = now + (Duration::from_millis(round_trip) / 2 - TICK);
            let path = if has_player { Path::Players } else { Path::Backbone };
            let parcel = Parcel { from, to, path, due, bytes: Bytes::copy_from_slice(bytes) };
            match &switch.trunk {
                Some(trunk) if route.machine != switch.me => {
                    self.outbox.add(trunk, route.machine, parcel);
                }
                _ => self.for_lanes[route.lane].push(parcel),
            }
        }
    }

    /// Hands others what is theirs, and takes its own. The first lane also empties the trunk.
    fn exchange(&mut self, switch: &Switch, books: &mut Books) {
        if let Some(trunk) = &switch.trunk {
            self.outbox.flush(trunk);
            if self.number == 0 {
                trunk.receive(&mut self.buffer, &mut books.carrying, |parcel| {
                    let route = switch.routes.get(parcel.to).filter(|it| it.machine == switch.me);
                    if let Some(route) = route {
                        self.for_lanes[route.lane].push(parcel);
                    }
                });
            }
        }
        for (inbox, parcels) in switch.inboxes.iter().zip(&mut self.for_lanes) {
            inbox.lock().append(parcels);
        }
        for parcel in std::mem::take(&mut *switch.inboxes[self.number].lock()) {
            self.due.add(parcel.due, Event::AtLine(parcel));
        }
    }

    fn cross(&mut self, parcel: Parcel, switch: &Switch, books: &mut Books) {
        let Some(send) = LargeSend::parse(&parcel.bytes) else { return };
        let Some(line) = self.ports.get_mut(&parcel.to).and_then(|port| port.line.as_mut()) else {
            return self.deliver(&parcel, 0..send.packets(), switch, books);
        };
        let mut parts: Vec<(Time, Range<usize>)> = Vec::new();
        let mut overflowed = 0;
        let mut part_ends = Time::ZERO;
        for packet in 0..send.packets() {
            let bytes = frame_bytes(&send, packet..packet + 1);
            let crossed = line.cross(parcel.due, bytes, &mut self.random, &mut self.tally);
            match (crossed, parts.last_mut()) {
                (None, _) => overflowed += 1,
                (Some(at), Some(part)) if part.1.end == packet && at < part_ends => {
                    *part = (at, part.1.start..packet + 1);
                }
                (Some(at), _) => {
                    parts.push((at, packet..packet + 1));
                    part_ends = at + TICK;
                }
            }
        }
        if let Some((traffic, _)) = books.page(parcel.to, parcel.due) {
            traffic.offered += send.packets() as u64;
            traffic.overflowed += overflowed;
        }
        for (due, packets) in parts {
            self.due.add(due, Event::AtHost(Parcel { due, ..parcel.clone() }, packets));
        }
    }

    fn deliver(
        &mut self,
        parcel: &Parcel,
        packets: Range<usize>,
        switch: &Switch,
        books: &mut Books,
    ) {
        let Some(send) = LargeSend::parse(&parcel.bytes) else { return };
        let rest = send.cut(packets.clone(), &mut self.headers);
        let whole = [IoSlice::new(&self.headers), IoSlice::new(rest)];
        let is_taken = self.ports[&parcel.to].device.send_vectored(&whole).is_ok();
        let now = Time::now();
        let Some((traffic, at)) = books.page(parcel.to, now) else { return };
        let count = packets.len() as u64;
        if !is_taken {
            books.carrying.on(parcel.path).lost += count;
            return;
        }
        let bytes = frame_bytes(&send, packets);
        traffic.received.add(at, bytes);
        let kinds = [parcel.from, parcel.to].map(|host| switch.routes.get(host).map(|it| it.kind));
        if let [Some(Kind::Origin), Some(Kind::Core)]
        | [Some(Kind::Core), Some(Kind::Edge)]
        | [Some(Kind::Edge), Some(Kind::Shield)] = kinds
        {
            traffic.fetched.add(at, bytes);
        }
        *traffic.sources.entry(parcel.from).or_default() += bytes as u64;
        let lateness = now - parcel.due;
        books.carrying.on(parcel.path).absorb(Carrying {
            delivered: count,
            late: if lateness > LATE_AFTER { count } else { 0 },
            lost: 0,
            latest_seconds: lateness.as_secs_f64(),
        });
    }
}

/// Moves this thread to another processor. The kernel never moves a real-time thread that does not
/// sleep, and each write to a device first does the network's work that waits on that processor. So
/// another program's flood there would hold a lane for as long as it lasted.
fn step_aside() {
    let mut others = gauge::processors().unwrap_or_default();
    others.retain(|&processor| processor != rustix::thread::sched_getcpu());
    if let Some(other) = fastrand::choice(others) {
        // If it cannot, it stays.
        let _ = cores::on(&[other], || ());
    }
}

fn frame_bytes(send: &LargeSend, packets: Range<usize>) -> usize {
    packets.map(|packet| send.packet_bytes(packet) + ETHERNET_BYTES).sum()
}
