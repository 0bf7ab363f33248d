//! One thread's lines: it holds what the server has sent, and delivers each packet when it is due.
//!
//! It has its blocks before the first packet. The first touch of a page would otherwise hold the lines
//! up, and so would the players' changes to the memory of this process, which they share.

use std::collections::HashMap;
use std::io::IoSlice;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use memmap2::MmapMut;
use parking_lot::Mutex;
use ridgeline_proof::Time;
use tun_rs::SyncDevice;

use super::calendar::Calendar;
use super::lean::{Crowd, Door};
use super::segments::Send;
use super::tap::Tap;
use super::{Carried, Lines, player_number};
use crate::limits::WHOLE_CLIENT_EVERY;
use crate::line::Line;
use crate::reserve::touched;

/// How often it looks at its device. The server never has to wake it. Each sleep costs up to 30 µs
/// in a virtual machine, and a packet is half of this late on average.
const TICK_MIN: Duration = Duration::from_micros(400);

/// The same if every line takes at least twice as long over one packet.
const TICK_MAX: Duration = Duration::from_micros(800);

/// Sends that are read before the other direction has a turn.
const BATCH: usize = 64;

/// Packets that reach a player together, and so share an acknowledgement: every second one gets
/// its own, as RFC 5681 asks.
pub(super) const PACKETS_JOINED: usize = 2;

/// Room for the largest send, with the device's header.
const SEND_BYTES_MAX: usize = 65 << 10;

/// One huge page.
const BLOCK_BYTES: usize = 2 << 20;

/// The most blocks that a thread begins with. It cannot carry more than fills these.
const FIRST_BLOCKS_MAX: usize = 128;

pub(super) struct Carrier {
    kinds: Lines,
    players: usize,
    device: SyncDevice,
    tap: Tap,
    random: fastrand::Rng,
    /// By address, each with its round trip. There are at most a million addresses.
    lines: HashMap<u32, (Line, Duration)>,
    /// The lines' queues bound how many there are, and so how many blocks.
    on_the_way: Calendar<Part>,
    blocks: Vec<Block>,
    /// The block that is being filled.
    open: usize,
    /// The lean players, whose lines hold no content.
    crowd: Option<Crowd>,
}

#[derive(Clone, Copy)]
enum Source {
    Tap,
    Device,
}

/// Sends, one after another.
struct Block {
    bytes: MmapMut,
    filled: usize,
    /// The parts of them that are still on the way.
    parts: usize,
}

/// Packets of one send that arrive together.
#[derive(Clone, Copy)]
struct Part {
    due: Time,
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
        let bytes = touched(BLOCK_BYTES).expect("the lines need memory");
        Self { bytes, filled: 0, parts: 0 }
    }

    /// The oldest and the newest are only partly in use.
    fn enough_for(bytes: usize) -> Vec<Self> {
        let blocks = (bytes / BLOCK_BYTES + 2).min(FIRST_BLOCKS_MAX);
        std::iter::repeat_with(Self::new).take(blocks).collect()
    }
}

impl Carrier {
    /// Players whose numbers are `players` apart get lines that are alike. So many `threads` share them.
    pub fn new(
        kinds: Lines,
        players: usize,
        threads: usize,
        device: SyncDevice,
        tap: Tap,
        door: Option<Door>,
    ) -> Self {
        let tick = (kinds.shortest_packet_time() / 2).clamp(TICK_MIN, TICK_MAX);
        let now = Time::now();
        let mut held = kinds.bytes_on_the_way(players) / threads;
        if door.is_some() {
            // A thread's few whole clients may have faster lines than most.
            held /= WHOLE_CLIENT_EVERY / 4;
        }
        Self {
            kinds,
            players,
            device,
            tap,
            random: fastrand::Rng::new(),
            lines: HashMap::new(),
            on_the_way: Calendar::new(now, tick),
            blocks: Block::enough_for(held),
            open: 0,
            crowd: door.map(|door| Crowd::new(door, kinds, players, Calendar::new(now, tick))),
        }
    }

    pub fn run(mut self, carried: &Mutex<Carried>, stop: &AtomicBool) {
        let mut headers = Vec::new();
        while !stop.load(Ordering::Relaxed) {
            let mut carried = carried.lock();
            let read = [Source::Tap, Source::Device]
                .map(|source| (0..BATCH).take_while(|_| self.read(source, &mut carried)).count());
            self.deliver(&mut headers, &mut carried);
            if let Some(crowd) = &mut self.crowd {
                crowd.run(&mut carried);
            }
            drop(carried);
            if !read.contains(&BATCH) {
                thread::sleep(self.on_the_way.next() - Time::now());
            }
        }
    }

    /// Puts the next send on its line, if there is one.
    fn read(&mut self, source: Source, carried: &mut Carried) -> bool {
        self.make_room();
        let block = &mut self.blocks[self.open];
        let send_start = block.filled;
        let room = &mut block.bytes[send_start..];
        let mut is_for_line = |bytes: &[u8]| {
            let Some(send) = Send::parse(bytes) else { return false };
            carried.sends += 1;
            !self.crowd.as_mut().is_some_and(|crowd| crowd.take(&send, carried))
        };
        let length = match source {
            Source::Tap => self.tap.next(|bytes| {
                is_for_line(bytes).then(|| {
                    room[..bytes.len()].copy_from_slice(bytes);
                    bytes.len()
                })
            }),
            Source::Device => {
                let length = self.device.recv(room).ok();
                length.map(|length| is_for_line(&room[..length]).then_some(length))
            }
        };
        let Some(length) = length else { return false };
        let Some(length) = length else { return true };
        let send_end = send_start + length;
        let send = Send::parse(&block.bytes[send_start..send_end]).expect("it was parsed before");
        block.filled = send_end;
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
                    block.parts += 1;
                    let next = Part {
                        due,
                        block: self.open,
                        send_start,
                        send_end,
                        first_packet: packet,
                        packets: 1,
                    };
                    if let Some(part) = latest.replace(next) {
                        self.on_the_way.add(part.due, part);
                    }
                }
            }
        }
        if let Some(part) = latest {
            self.on_the_way.add(part.due, part);
        }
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

    /// Hands over the parts of one tick, if that is over.
    fn deliver(&mut self, headers: &mut Vec<u8>, carried: &mut Carried) {
        for part in self.on_the_way.take(Time::now()).into_iter().flatten() {
            let block = &mut self.blocks[part.block];
            block.parts -= 1;
            let send = Send::parse(&block.bytes[part.send_start..part.send_end]);
            let rest = send.expect("it was parsed before").cut(part.packets(), headers);
            carried.note_delivery(Time::now() - part.due);
            // A packet that the kernel will not take is one more loss.
            let _ = self.device.send_vectored(&[IoSlice::new(headers), IoSlice::new(rest)]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This thread's minor page faults, which are the tenth field.
    fn faults() -> usize {
        let text = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        text.rsplit_once(')').unwrap().1.split_whitespace().nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn filling_the_first_blocks_touches_no_new_page() {
        let mut blocks = Block::enough_for(200 << 20);
        let before = faults();
        blocks.iter_mut().for_each(|block| block.bytes.fill(2));
        // An untouched block takes one at least.
        let taken = faults() - before;
        assert!(blocks.len() >= 100 && taken < blocks.len(), "{taken} faults");
    }
}
