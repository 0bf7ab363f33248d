//! What attackers say, in the frames of the real protocol. Half of their packets are small, and half
//! have 600 to 1,400 bytes.

use std::ops::Range;

use fastrand::Rng;
use ridgeline_proof::limits::{FILE_BYTES_MAX, PROOF_HEADER_BYTES, RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{Hash, NameId};
use ridgeline_wire::datagram::{
    self, Frame, FramesAsk, Label, Pacing, RECORD_FRAMES_MAX, RUN_FRAMES_MAX, RecordAsk,
};
use ridgeline_wire::frame::{self, HEADER_BYTES, Header, Kind, Request};
use ridgeline_wire::{Ask, Span};

use super::scout::Intel;

const LARGE: Range<usize> = 600..1400;
const FILLER: [u8; LARGE.end] = [0x5a; LARGE.end];

/// The proof of a file of one segment, which is a tree of its own.
const PROOF_BYTES: usize = PROOF_HEADER_BYTES + size_of::<Hash>();

/// Writes packets, each at the end of the buffer that it is given.
pub(super) struct Forge<'a> {
    pub intel: &'a Intel,
    pub rng: Rng,
    /// The false names and nonces that it has made.
    pub junk_asks: u64,
    last_id: u32,
    /// How far the walk over every name has got, in runs.
    swept: u64,
}

impl<'a> Forge<'a> {
    pub fn new(intel: &'a Intel) -> Self {
        Self { intel, rng: Rng::new(), junk_asks: 0, last_id: 0, swept: fastrand::u32(..).into() }
    }

    /// A whole answer, the proof and data of a short file, under a root that has never been seen.
    pub fn fake_root(&mut self, packet: &mut Vec<u8>) {
        let data = &FILLER[..self.size().saturating_sub(2 * HEADER_BYTES + PROOF_BYTES)];
        let proof =
            Header { id: self.next_id(), kind: Kind::Proof, length: PROOF_BYTES, last: false };
        packet.extend(proof.encode());
        packet.extend(self.random::<PROOF_BYTES>());
        packet
            .extend(Header { kind: Kind::Data, length: data.len(), last: true, ..proof }.encode());
        packet.extend_from_slice(data);
    }

    /// The start of a real answer: as it was, with one bit changed, or cut short.
    pub fn replay(&mut self, packet: &mut Vec<u8>) {
        let (answer, start) = (&self.intel.answer, packet.len());
        packet.extend_from_slice(&answer[..answer.len().min(LARGE.end)]);
        let at = self.rng.usize(start + HEADER_BYTES..packet.len());
        match self.rng.u8(..4) {
            0 => {}
            1 => packet[at] ^= 1 << self.rng.u8(..8),
            _ => packet.truncate(start + 4 * HEADER_BYTES),
        }
    }

    /// A first contact. A large one carries a false ticket, and asks behind it.
    pub fn hello(&mut self, packet: &mut Vec<u8>) {
        match self.size() {
            0 => frame::encode_hello(&[], packet),
            size => {
                frame::encode_hello(self.intel.false_ticket.as_bytes(), packet);
                self.asks_up_to(size, packet, Self::false_name);
            }
        }
    }

    /// A hello by datagram. A large one is padded.
    pub fn hello_by_datagram(&mut self, packet: &mut Vec<u8>) {
        datagram::Header::hello(self.rng.u64(..)).encode(packet);
        packet.resize(self.size().max(packet.len()), 0);
    }

    /// Mostly asks under a guessed token, and otherwise a frame.
    pub fn false_datagram(&mut self, packet: &mut Vec<u8>) {
        if self.rng.u8(..8) == 0 {
            packet.extend(Frame::header(Label::new(self.rng.u64(..)), 2));
            packet.extend_from_slice(&FILLER[..self.size().min(datagram::FRAME_PAYLOAD_BYTES)]);
            return;
        }
        let hello = datagram::Header::hello(self.rng.u64(..));
        let token = self.rng.u64(..);
        datagram::Header { kind: datagram::Kind::Requests, token, ..hello }.encode(packet);
        self.false_names_by_datagram(packet);
    }

    /// One false name or many, as they follow a datagram's header.
    pub fn false_names_by_datagram(&mut self, packet: &mut Vec<u8>) {
        let most = datagram::MESSAGE_BYTES_MAX - datagram::Request::ENCODED_BYTES_MAX;
        let size = self.size().clamp(packet.len() + 1, most);
        while packet.len() < size {
            let ask = self.false_name();
            self.ask_by_datagram(packet, ask);
        }
    }

    /// One ask, as it follows a datagram's header. One for a run is for all of its frames.
    pub fn ask_by_datagram(&mut self, packet: &mut Vec<u8>, ask: Ask) {
        let number = self.next_id();
        let Some((name, span, _)) = ask.as_run() else {
            let label = Label::new(number.into());
            let ask = RecordAsk { number, label, frames: 0..RECORD_FRAMES_MAX, ask: Some(ask) };
            return datagram::Request::Record(ask).encode(packet);
        };
        let run = span.run().min((FILE_BYTES_MAX / RUN_BYTES as u64) as u32 - 1);
        let ask = FramesAsk {
            number,
            label: Label::common(name, run),
            frames: 0..RUN_FRAMES_MAX,
            name,
            run,
            pacing: Pacing::default(),
            is_repair: false,
            voucher: None,
        };
        datagram::Request::Frames(ask).encode(packet);
    }

    /// One ask or many, each made by `ask`.
    pub fn asks(&mut self, packet: &mut Vec<u8>, ask: fn(&mut Self) -> Ask) {
        let size = self.size();
        self.asks_up_to(size, packet, ask);
    }

    /// One ask.
    pub fn ask(&mut self, packet: &mut Vec<u8>, ask: Ask) {
        Request::Ask(self.next_id(), ask).encode(packet);
    }

    /// Mostly a name that never repeats; otherwise a run past the end, or an unserved name.
    pub fn false_name(&mut self) -> Ask {
        self.junk_asks += 1;
        let Intel { names, unserved, .. } = self.intel;
        match (self.rng.u8(..8), self.rng.choice(names), self.rng.choice(unserved)) {
            (0, Some(&name), _) => run(name, self.rng.u32(1 << 24..1 << 25), RUN_SEGMENTS),
            (1, _, Some(&name)) => run(name, 0, RUN_SEGMENTS),
            (2, _, Some(&name)) => Ask::Binding { name, catalogue_size: 1, page: 0 },
            _ => run(NameId(self.random()), 0, RUN_SEGMENTS),
        }
    }

    pub fn nonce(&mut self) -> Ask {
        self.junk_asks += 1;
        Ask::Bulletin { nonce: Hash(self.random()) }
    }

    /// Any run of the first name.
    pub fn hot_run(&mut self) -> Ask {
        run(self.intel.names[0], self.rng.u32(..self.intel.runs), RUN_SEGMENTS)
    }

    /// The next run of a walk over every name.
    pub fn cold_run(&mut self) -> Ask {
        self.start_of_cold_run(RUN_SEGMENTS)
    }

    /// The first segments of that run.
    pub fn start_of_cold_run(&mut self, segments: u32) -> Ask {
        self.swept += 1;
        let (names, runs) = (&self.intel.names, u64::from(self.intel.runs));
        run(names[(self.swept / runs) as usize % names.len()], (self.swept % runs) as u32, segments)
    }

    /// The first `segments` of the next name of a walk over every name.
    pub fn start_of_next_name(&mut self, segments: u32) -> Ask {
        self.swept += 1;
        run(self.intel.names[self.swept as usize % self.intel.names.len()], 0, segments)
    }

    fn asks_up_to(&mut self, size: usize, packet: &mut Vec<u8>, ask: fn(&mut Self) -> Ask) {
        loop {
            let ask = ask(self);
            self.ask(packet, ask);
            if packet.len() >= size.min(LARGE.end - 4 - Ask::ENCODED_BYTES_MAX) {
                return;
            }
        }
    }

    fn next_id(&mut self) -> u32 {
        self.last_id = self.last_id.checked_add(1).unwrap_or(1);
        self.last_id
    }

    /// Zero, for the smallest packet, or a large size.
    fn size(&mut self) -> usize {
        if self.rng.bool() { 0 } else { self.rng.usize(LARGE) }
    }

    fn random<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.rng.fill(&mut bytes);
        bytes
    }
}

/// Asks for the first `segments` of a run.
pub(super) fn run(name: NameId, number: u32, segments: u32) -> Ask {
    let first = number * RUN_SEGMENTS;
    Ask::Run { name, span: Span::starting(first..first + segments) }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::*;

    #[test]
    fn forgeries_are_well_formed_and_of_both_sizes() {
        let intel = Intel::default();
        let (mut forge, mut sizes) = (Forge::new(&intel), Vec::new());
        for _ in 0..100 {
            let [mut fake, mut asks, mut hello] = [const { Vec::new() }; 3];
            forge.fake_root(&mut fake);
            forge.asks(&mut asks, Forge::false_name);
            forge.hello(&mut hello);
            sizes.extend([fake.len(), asks.len(), hello.len()]);

            let [mut fake, asks, mut hello] =
                [fake, asks, hello].map(|bytes| BytesMut::from(&bytes[..]));
            let kinds = [(); 2].map(|()| frame::decode_frame(&mut fake).unwrap().unwrap().0.kind);
            assert_eq!((kinds, fake.len()), ([Kind::Proof, Kind::Data], 0));
            assert!(frame::decode_hello(&mut hello).unwrap().is_some());
            for mut asks in [asks, hello] {
                while !asks.is_empty() {
                    assert!(Request::decode(&mut asks).unwrap().is_some());
                }
            }
        }
        assert!(sizes.iter().all(|size| *size < 100 || LARGE.contains(size)));
        assert!(sizes.iter().any(|size| *size < 100) && sizes.iter().any(|size| *size >= 600));
    }
}
