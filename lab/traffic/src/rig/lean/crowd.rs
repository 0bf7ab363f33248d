//! One thread's lean players, each with its line.

use std::collections::{HashMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use ridgeline_client::lean::{Lean, Uncompared};
use ridgeline_proof::Time;
use ridgeline_wire::datagram::FRAME_HEADER_BYTES;

use super::expected::Found;
use super::uplink::Uplink;
use super::{Door, Download, News, Order};
use crate::limits::STALL_MAX;
use crate::line::Line;
use crate::load::WRONG_BYTES;
use crate::rig::calendar::Calendar;
use crate::rig::carrier::PACKETS_JOINED;
use crate::rig::segments::Send;
use crate::rig::{Carried, Lines, player_number};

/// Linux's own ports begin here.
const FIRST_PORT: u16 = 32_768;

pub(in crate::rig) struct Crowd {
    door: Door,
    kinds: Lines,
    players: usize,
    seats: HashMap<Ipv4Addr, Box<Seat>, foldhash::fast::RandomState>,
    /// An entry is stale unless its time is still its seat's alarm.
    alarms: Calendar<(Ipv4Addr, Time)>,
    due: Vec<(Ipv4Addr, Time)>,
    random: fastrand::Rng,
}

struct Seat {
    address: Ipv4Addr,
    first_port: u16,
    line: Line,
    round_trip: Duration,
    /// What is on the line, each with the time at which it arrives.
    on_the_way: VecDeque<(Time, Crossing)>,
    /// When the player is next polled.
    alarm: Time,
    download: Option<Download>,
    /// When that began, or last got a byte.
    moved: Time,
    has_begun: bool,
    /// When the edge's last datagram of any kind arrived.
    heard: Time,
    player: Lean,
}

enum Crossing {
    Compared([u8; FRAME_HEADER_BYTES]),
    Whole(Box<[u8]>),
}

impl Crowd {
    /// Players whose numbers are `players` apart get lines that are alike.
    pub fn new(
        door: Door,
        kinds: Lines,
        players: usize,
        alarms: Calendar<(Ipv4Addr, Time)>,
    ) -> Self {
        let random = fastrand::Rng::new();
        Self { door, kinds, players, seats: HashMap::default(), alarms, due: Vec::new(), random }
    }

    /// Puts a send on its line, and says so, if it is for a lean player.
    pub fn take(&mut self, send: &Send<'_>, carried: &mut Carried) -> bool {
        let Some(seat) = self.seats.get_mut(&send.destination().into()) else { return false };
        let now = Time::now();
        let is_heard = send.udp_port() == Some(seat.source().port());
        let mut joined = 0;
        for packet in 0..send.packets() {
            let bytes = send.packet_bytes(packet);
            let crossed = seat.line.cross(now, bytes, &mut self.random, &mut carried.tally);
            let Some(crossed) = crossed.filter(|_| is_heard) else {
                joined = 0;
                continue;
            };
            let datagram = send.datagram(packet);
            let crossing = match self.door.expected.compare(datagram) {
                Found::Right => Crossing::Compared(*datagram.first_chunk().expect("it is a frame")),
                Found::Other => Crossing::Whole(datagram.into()),
                Found::Wrong => {
                    carried.wrong_frames += 1;
                    continue;
                }
            };
            let due = crossed + seat.round_trip;
            for earlier in seat.on_the_way.iter_mut().rev().take(joined) {
                earlier.0 = due;
            }
            joined = (joined + 1) % PACKETS_JOINED;
            seat.on_the_way.push_back((due, crossing));
        }
        if let Some(due) = seat.next_wake().filter(|&due| due < seat.alarm) {
            seat.alarm = due;
            self.alarms.add(due, (seat.address, due));
        }
        true
    }

    /// Polls the players of one tick, if that is over.
    pub fn run(&mut self, carried: &mut Carried) {
        let Some(due) = self.alarms.take(Time::now()) else { return };
        self.due.extend(due);
        for order in self.door.orders.take() {
            self.obey(order);
        }
        for (address, alarm) in self.due.drain(..) {
            let seat = self.seats.get_mut(&address);
            let Some(seat) = seat.filter(|seat| seat.alarm == alarm) else { continue };
            let now = Time::now();
            carried.note_delivery(now - alarm);
            seat.alarm = seat.poll(now, &mut self.door.uplink).max(now);
            self.alarms.add(seat.alarm, (address, seat.alarm));
        }
    }

    fn obey(&mut self, order: Order) {
        let now = Time::now();
        match order {
            Order::Start(address, download) => {
                let number = player_number(address.to_bits()) % self.players;
                let seat = self.seats.entry(address).or_insert_with(|| {
                    Box::new(Seat {
                        address,
                        first_port: self.random.u16(..),
                        line: self.kinds.line(number),
                        round_trip: self.kinds.round_trip(number),
                        on_the_way: VecDeque::new(),
                        alarm: now,
                        download: None,
                        moved: now,
                        has_begun: false,
                        heard: now,
                        player: Lean::new(self.door.key),
                    })
                });
                seat.start(now, download);
                self.due.push((address, now));
            }
            Order::Leave(address) => {
                let Some(mut seat) = self.seats.remove(&address) else { return };
                let from = seat.source();
                seat.player.close(now, |datagram| self.door.uplink.send(from, datagram));
            }
        }
    }
}

impl Seat {
    fn source(&self) -> SocketAddrV4 {
        let port = FIRST_PORT | self.first_port.wrapping_add(self.player.session());
        SocketAddrV4::new(self.address, port)
    }

    /// When the next datagram would wake a client.
    fn next_wake(&self) -> Option<Time> {
        self.on_the_way.front().map(|&(due, _)| due).filter(|_| !self.player.is_dozing())
    }

    fn start(&mut self, now: Time, download: Download) {
        self.player.start(download.name, download.bytes.clone());
        self.download = Some(download);
        self.alarm = now;
        self.moved = now;
        self.has_begun = false;
    }

    /// Says when to call again.
    fn poll(&mut self, now: Time, uplink: &mut Uplink) -> Time {
        while let Some((came, crossing)) = self.on_the_way.pop_front_if(|(due, _)| *due <= now) {
            self.heard = came;
            match &crossing {
                Crossing::Compared(header) => self.player.receive(now, came, header),
                Crossing::Whole(datagram) => self.player.receive(now, came, datagram),
            }
        }
        let Some(download) = &self.download else { return now + STALL_MAX };
        let from = self.source();
        let polled = match self.player.poll(now, |datagram| uplink.send(from, datagram)) {
            Ok(polled) => polled,
            Err(Uncompared) => return self.end(now, News::Failed(WRONG_BYTES)),
        };
        if polled.bytes > 0 {
            download.counted.add(polled.bytes);
            self.moved = now;
            if !std::mem::replace(&mut self.has_begun, true) {
                // Its task may have stopped listening, and will then make it leave.
                let _ = download.news.send(News::Begun(Instant::now()));
            }
        }
        let given_up = self.moved + STALL_MAX;
        if self.player.is_finished() {
            return self.end(now, News::Finished);
        }
        if now >= given_up {
            return self.end(now, News::Failed(self.why_stalled()));
        }
        self.next_wake().map_or(polled.next, |wake| wake.min(polled.next)).min(given_up)
    }

    fn why_stalled(&self) -> &'static str {
        match (self.has_begun, self.heard > self.moved + STALL_MAX / 2) {
            (false, false) => "no first byte came in time, and the edge was silent",
            (false, true) => "no first byte came in time, though the edge answered",
            (true, false) => "it stalled, and the edge was silent",
            (true, true) => "it stalled, though the edge answered",
        }
    }

    fn end(&mut self, now: Time, news: News) -> Time {
        if let Some(download) = self.download.take() {
            let _ = download.news.send(news);
        }
        now + STALL_MAX
    }
}
