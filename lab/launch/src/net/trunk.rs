//! Carries packets between machines in large datagrams, and keeps their clocks together.
//!
//! A packet leaves at once, with the time at which it is due. So the real network's delay is part of
//! the emulated one, and shows as lateness only if it is longer. That time is by the first
//! machine's clock, which every other asks for all the while.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use foldhash::HashMap;
use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_traffic::rig::LargeSend;
use serde::{Deserialize, Serialize};

use crate::record::{ByPath, Carrying, Path};

/// The most that a datagram carries, with [`PARCEL_HEADER_BYTES`] for each parcel.
const DATAGRAM_BYTES_MAX: usize = 56_000;
const PARCEL_HEADER_BYTES: usize = 32;

/// A send of more packets is cut, so that it fits.
const PARCEL_PACKETS_MAX: usize = 32;

/// How long a parcel waits for others to the same machine. Each datagram costs both ends.
const GATHER_FOR: Duration = Duration::from_millis(2);

const SOCKET_BUFFER_BYTES: usize = 32 << 20;

/// The datagrams that are read in one go.
const READS_MAX: usize = 1024;

const ASK_THE_TIME_EVERY: Duration = Duration::from_millis(250);

/// The clock is set by the quickest of so many last answers, and counts as set after a tenth.
const ANSWERS_KEPT: usize = 60;

/// A send on its way.
#[derive(Clone, Debug)]
pub struct Parcel {
    /// These two are places in the cast.
    pub from: usize,
    pub to: usize,
    pub path: Path,
    pub due: Time,
    pub bytes: Bytes,
}

/// The same in a datagram.
#[derive(Serialize, Deserialize)]
struct Packed {
    from: usize,
    to: usize,
    path: Path,
    due: i64,
    bytes: Bytes,
    /// How many this lane has sent this machine on that path, so that a gap shows a loss.
    packets_before: u64,
}

#[derive(Serialize, Deserialize)]
struct Datagram {
    /// It tells this launch from the last one on the same port.
    launch: u64,
    body: Body,
}

#[derive(Serialize, Deserialize)]
enum Body {
    Parcels { lane: usize, parcels: Vec<Packed> },
    WhatTime { asked: u64 },
    Time { asked: u64, answered: u64 },
}

pub struct Trunk {
    socket: UdpSocket,
    machines: Vec<SocketAddr>,
    me: usize,
    launch: u64,
    /// The first machine's clock less this one's, in nanoseconds.
    offset: AtomicI64,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// For each lane of each machine, the packets that it is known to have sent.
    packets: HashMap<(SocketAddr, usize), ByPath<u64>>,
    asked_at: Time,
    /// Each one's round trip and offset.
    answers: VecDeque<(u64, i64)>,
}

impl Trunk {
    /// It takes datagrams only from `machines`, and sends to no others.
    pub fn open(machines: Vec<SocketAddr>, me: usize, launch: u64) -> Result<Self> {
        let address = machines[me];
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        socket.set_nonblocking(true)?;
        // Only root may. With less, datagrams may be lost, and that is counted.
        let _ = setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BUFFER_BYTES);
        let _ = setsockopt(&socket, sockopt::SndBufForce, &SOCKET_BUFFER_BYTES);
        Ok(Self { socket, machines, me, launch, offset: 0.into(), heard: Mutex::default() })
    }

    /// Whether the first machine has told this one the time.
    pub fn knows_the_time(&self) -> bool {
        self.me == 0 || self.heard.lock().answers.len() >= ANSWERS_KEPT / 10
    }

    /// This machine's time for one of the first machine's, in nanoseconds.
    pub fn own_time(&self, shared: i64) -> Time {
        Time::from_nanos(shared.saturating_sub(self.offset.load(Ordering::Relaxed)).max(0) as u64)
    }

    fn shared_time(&self, own: Time) -> i64 {
        own.as_nanos() as i64 + self.offset.load(Ordering::Relaxed)
    }

    /// Hands over what has come, and counts the packets that are missing before it.
    pub fn receive(
        &self,
        buffer: &mut [u8],
        counts: &mut ByPath<Carrying>,
        mut take: impl FnMut(Parcel),
    ) {
        let heard = &mut *self.heard.lock();
        if self.me != 0 && Time::now() - heard.asked_at >= ASK_THE_TIME_EVERY {
            heard.asked_at = Time::now();
            self.send(self.machines[0], Body::WhatTime { asked: heard.asked_at.as_nanos() });
        }
        for _ in 0..READS_MAX {
            let Ok((length, sender)) = self.socket.recv_from(buffer) else { break };
            let Ok(Datagram { launch, body }) = postcard::from_bytes(&buffer[..length]) else {
                continue;
            };
            if launch != self.launch || !self.machines.contains(&sender) {
                continue;
            }
            let now = Time::now().as_nanos();
            match body {
                Body::WhatTime { asked } => self.send(sender, Body::Time { asked, answered: now }),
                Body::Time { asked, answered } => {
                    self.offset.store(heard.set_clock(asked, answered, now), Ordering::Relaxed);
                }
                Body::Parcels { lane, parcels } => {
                    let sent = heard.packets.entry((sender, lane)).or_default();
                    for Packed { from, to, path, due, bytes, packets_before } in parcels {
                        let packets = packets_before..packets_before + packets_in(&bytes);
                        count_gap(sent.on(path), packets, &mut counts.on(path).lost);
                        take(Parcel { from, to, path, due: self.own_time(due), bytes });
                    }
                }
            }
        }
    }

    /// The receiver counts a datagram that could not be sent as lost.
    fn send(&self, to: SocketAddr, body: Body) {
        if let Ok(bytes) = postcard::to_stdvec(&Datagram { launch: self.launch, body }) {
            let _ = self.socket.send_to(&bytes, to);
        }
    }
}

impl Heard {
    /// Takes an answer, and returns the best offset. A quick answer has waited in no queue.
    fn set_clock(&mut self, asked: u64, answered: u64, now: u64) -> i64 {
        if self.answers.len() == ANSWERS_KEPT {
            self.answers.pop_front();
        }
        let offset = answered as i64 - asked.midpoint(now) as i64;
        self.answers.push_back((now.saturating_sub(asked), offset));
        self.answers.iter().min().map_or(offset, |quickest| quickest.1)
    }
}

/// Packets that were overtaken were counted as lost, and are not.
fn count_gap(next: &mut u64, packets: Range<u64>, lost: &mut u64) {
    if packets.start >= *next {
        *lost += packets.start - *next;
        *next = packets.end;
    } else {
        *lost = lost.saturating_sub(packets.end - packets.start);
    }
}

fn packets_in(bytes: &[u8]) -> u64 {
    LargeSend::parse(bytes).map_or(0, |send| send.packets() as u64)
}

/// One lane's parcels for other machines.
pub struct Outbox {
    lane: usize,
    bags: HashMap<usize, Bag>,
}

#[derive(Default)]
struct Bag {
    parcels: Vec<Packed>,
    bytes: usize,
    opened: Time,
    packets_sent: ByPath<u64>,
}

impl Outbox {
    pub fn new(lane: usize) -> Self {
        Self { lane, bags: HashMap::default() }
    }

    pub fn add(&mut self, trunk: &Trunk, machine: usize, parcel: Parcel) {
        let bag = self.bags.entry(machine).or_default();
        for bytes in pieces(parcel.bytes) {
            let room = bytes.len() + PARCEL_HEADER_BYTES;
            if bag.bytes + room > DATAGRAM_BYTES_MAX {
                bag.send(trunk, machine, self.lane);
            }
            if bag.parcels.is_empty() {
                bag.opened = Time::now();
            }
            bag.bytes += room;
            let Parcel { from, to, path, .. } = parcel;
            let packets_before = *bag.packets_sent.on(path);
            *bag.packets_sent.on(path) += packets_in(&bytes);
            let due = trunk.shared_time(parcel.due);
            bag.parcels.push(Packed { from, to, path, due, bytes, packets_before });
        }
    }

    /// Sends what has waited long enough.
    pub fn flush(&mut self, trunk: &Trunk) {
        let now = Time::now();
        for (&machine, bag) in &mut self.bags {
            if !bag.parcels.is_empty() && now - bag.opened >= GATHER_FOR {
                bag.send(trunk, machine, self.lane);
            }
        }
    }
}

impl Bag {
    fn send(&mut self, trunk: &Trunk, machine: usize, lane: usize) {
        let parcels = std::mem::take(&mut self.parcels);
        self.bytes = 0;
        trunk.send(trunk.machines[machine], Body::Parcels { lane, parcels });
    }
}

/// A send as sends that each fit a datagram.
fn pieces(bytes: Bytes) -> Vec<Bytes> {
    let Some(send) = LargeSend::parse(&bytes).filter(|it| it.packets() > PARCEL_PACKETS_MAX) else {
        return vec![bytes];
    };
    let piece = |first: usize| {
        let mut piece = Vec::new();
        let rest = send.cut(first..send.packets().min(first + PARCEL_PACKETS_MAX), &mut piece);
        piece.extend_from_slice(rest);
        Bytes::from(piece)
    };
    (0..send.packets()).step_by(PARCEL_PACKETS_MAX).map(piece).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_a_loss_unless_its_packets_come_later() {
        let [mut next, mut lost] = [0; 2];
        let mut lost_after = |packets| {
            count_gap(&mut next, packets, &mut lost);
            lost
        };
        assert_eq!([0..3, 5..6, 10..12, 3..5, 12..13].map(&mut lost_after), [0, 2, 6, 4, 4]);
    }

    #[test]
    fn the_clock_follows_the_quickest_recent_answer() {
        let mut heard = Heard::default();
        assert_eq!(heard.set_clock(100, 5110, 120), 5000);
        // This one waited on the way back.
        assert_eq!(heard.set_clock(200, 5210, 900), 5000);
        // The clocks have drifted apart.
        let later = (1..=ANSWERS_KEPT as u64).map(|n| n * 1000);
        let offsets: Vec<_> = later.map(|at| heard.set_clock(at, at + 5030, at + 40)).collect();
        assert_eq!((offsets[0], offsets[ANSWERS_KEPT - 1]), (5000, 5010));
    }
}
