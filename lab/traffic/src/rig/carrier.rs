//! One thread's lines: it holds what the server has sent, and delivers each packet when it is due.
//!
//! Once it has grown to its load it allocates nothing. The players share this process, and their
//! changes to its memory would otherwise hold the lines up.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io::IoSlice;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use tun_rs::SyncDevice;

use super::segments::Send;
use super::{Carried, Lines, player_number};
use crate::line::Line;

/// How often it looks at its device. The server never has to wake it. Each sleep costs up to 30 µs
/// in a virtual machine, and a packet is half of this late on average.
const TICK: Duration = Duration::from_micros(400);

/// Sends that are read, or parts that are delivered, before the other direction has a turn.
const BATCH: usize = 64;

/// Packets that reach a player together, and so share an acknowledgement: every second one gets
/// its own, as RFC 5681 asks.
const PACKETS_JOINED: usize = 2;

/// Room for the largest send, with the device's header.
const SEND_BYTES_MAX: usize = 65 << 10;

const BLOCK_BYTES: usize = 1 << 20;

pub(super) struct Carrier {
    kinds: Lines,
    players: usize,
    device: SyncDevice,
    random: fastrand::Rng,
    /// By address, each with its round trip. There are at most a million addresses.
    lines: HashMap<u32, (Line, Duration)>,
    /// The lines' queues bound how many there are, and so how many blocks.
    on_the_way: BinaryHeap<Reverse<Part>>,
    blocks: Vec<Block>,
    /// The block that is being filled.
    open: usize,
    parts_made: u64,
}

/// Sends, one after another.
struct Block {
    bytes: Box<[u8]>,
    filled: usize,
    /// The parts of them that are still on the way.
    parts: usize,
}

/// Packets of one send that arrive together. Parts sort by when they are due, and then in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    due: Time,
    number: u64,
    block: usize,
    send_start: usize,
    send_end: usize,
    first_packet: usize,
    packets: usize,
}

impl Part {
    fn packets(&self) -> Range<usize> {
        self.first_packet..self.first_packet + self.packets
    }
}

impl Block {
    fn new() -> Self {
        Self { bytes: vec![0; BLOCK_BYTES].into(), filled: 0, parts: 0 }
    }
}

impl Carrier {
    /// Players whose numbers are `players` apart get lines that are alike.
    pub fn new(kinds: Lines, players: usize, device: SyncDevice) -> Self {
        Self {
            kinds,
            players,
            device,
            random: fastrand::Rng::new(),
            lines: HashMap::new(),
            on_the_way: BinaryHeap::new(),
            blocks: vec![Block::new()],
            open: 0,
            parts_made: 0,
        }
    }

    pub fn run(mut self, carried: &Mutex<Carried>, stop: &AtomicBool) {
        let mut headers = Vec::new();
        while !stop.load(Ordering::Relaxed) {
            let mut carried = carried.lock();
            let read = (0..BATCH).take_while(|_| self.read(&mut carried)).count();
            let delivered =
                (0..BATCH).take_while(|_| self.deliver(&mut headers, &mut carried)).count();
            drop(carried);
            if read.max(delivered) < BATCH {
                thread::sleep(TICK);
            }
        }
    }

    /// Puts the next send on its line, if there is one.
    fn read(&mut self, carried: &mut Carried) -> bool {
        self.make_room();
        let block = &mut self.blocks[self.open];
        let send_start = block.filled;
        let Ok(length) = self.device.recv(&mut block.bytes[send_start..]) else { return false };
        let send_end = send_start + length;
        let Some(send) = Send::parse(&block.bytes[send_start..send_end]) else { return true };
        block.filled = send_end;
        carried.sends += 1;
        let (line, round_trip) = self.lines.entry(send.destination()).or_insert_with(|| {
            let player = player_number(send.destination()) % self.players;
            (self.kinds.line(player), self.kinds.round_trip(player))
        });
        let now = Time::now();
        let mut latest: Option<Part> = None;
        for packet in 0..send.packets() {
            let bytes = send.packet_bytes(packet);
            let Some(crossed) = line.cross(now, bytes, &mut self.random, &mut carried.tally) else {
                continue;
            };
            let due = crossed + *round_trip;
            match &mut latest {
                Some(part) if part.packets().end == packet && part.packets < PACKETS_JOINED => {
                    part.packets += 1;
                    part.due = due;
                }
                _ => {
                    self.parts_made += 1;
                    block.parts += 1;
                    let next = Part {
                        due,
                        number: self.parts_made,
                        block: self.open,
                        send_start,
                        send_end,
                        first_packet: packet,
                        packets: 1,
                    };
                    self.on_the_way.extend(latest.replace(next).map(Reverse));
                }
            }
        }
        self.on_the_way.extend(latest.map(Reverse));
        true
    }

    /// Opens another block if the open one might not hold a send.
    fn make_room(&mut self) {
        if self.blocks[self.open].filled + SEND_BYTES_MAX <= BLOCK_BYTES {
            return;
        }
        let unused = self.blocks.iter().position(|block| block.parts == 0);
        self.open = unused.unwrap_or(self.blocks.len());
        if unused.is_none() {
            self.blocks.push(Block::new());
        }
        self.blocks[self.open].filled = 0;
    }

    /// Hands over the next part, if it is due.
    fn deliver(&mut self, headers: &mut Vec<u8>, carried: &mut Carried) -> bool {
        let now = Time::now();
        let Some(&Reverse(part)) = self.on_the_way.peek().filter(|next| next.0.due <= now) else {
            return false;
        };
        self.on_the_way.pop();
        let block = &mut self.blocks[part.block];
        block.parts -= 1;
        let send = Send::parse(&block.bytes[part.send_start..part.send_end]);
        let rest = send.expect("it was parsed before").cut(part.packets(), headers);
        // A packet that the kernel will not take is one more loss.
        let _ = self.device.send_vectored(&[IoSlice::new(headers), IoSlice::new(rest)]);
        carried.lateness += now - part.due;
        carried.parts += 1;
        true
    }
}
