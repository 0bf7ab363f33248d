//! An edge that answers one session's requests for a made-up file.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_wire::Refusal;
use ridgeline_wire::datagram::{
    Datagram, FRAME_BYTES, FRAME_PAYLOAD_BYTES, Frame, FramesAsk, Header, Kind, Notice,
    PROOF_FRAMES, Request, RunLayout, encode_counted,
};

pub const RECORD: [u8; 600] = [5; 600];

/// Every 256 bytes of the file have one value.
pub fn content(range: std::ops::Range<usize>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(range.len());
    for block in range.start / 256..range.end.div_ceil(256) {
        bytes.resize(range.end.min((block + 1) * 256) - range.start, (block % 251) as u8);
    }
    bytes
}

pub struct Edge {
    pub file_length: u64,
    /// How long it takes to get a run that is asked for the first time. Under 200 ms.
    pub fetch_time: Duration,
    /// How long it does nothing, about three times a second.
    stall: Duration,
    fetched: HashMap<u32, Time>,
    served: HashSet<u32>,
    paused_until: Time,
}

impl Edge {
    pub fn new(file_length: u64, fetch_time: Duration, stall: Duration) -> Self {
        Self {
            file_length,
            fetch_time,
            stall,
            fetched: HashMap::new(),
            served: HashSet::new(),
            paused_until: Time::ZERO,
        }
    }

    /// Takes a datagram of requests. Gives what leaves at once, and when each ask for frames is ready.
    pub fn receive(
        &mut self,
        now: Time,
        datagram: &[u8],
    ) -> (Vec<Vec<u8>>, Vec<(Time, FramesAsk)>) {
        let Ok(Datagram::Message(header, body)) = Datagram::decode(datagram) else { panic!() };
        let notice = |notice: Notice| {
            let mut bytes = Vec::new();
            Header { kind: Kind::Notices, challenge: 1, ..header }.encode(&mut bytes);
            notice.encode(&mut bytes);
            bytes
        };
        let mut replies = Vec::new();
        let mut asks = Vec::new();
        if header.kind == Kind::Hello {
            replies.push([&[Kind::Welcome as u8], &datagram[1..]].concat());
        }
        for request in Request::decode_all(if header.kind == Kind::Requests { body } else { &[] }) {
            match request.unwrap() {
                Request::Intent(intent) => drop(self.fetch(now, intent.span.run())),
                Request::Record(ask) if self.served.insert(ask.number) => {
                    replies.push(
                        [&Frame::header(ask.label, 0)[..], &encode_counted(&RECORD)].concat(),
                    );
                }
                Request::Frames(ask) if self.served.insert(ask.number) => {
                    let ready = self.fetch(now, ask.run).max(now);
                    if ask.frames.start >= self.layout(ask.run).frames().end {
                        replies.push(notice(Notice::Refused(ask.number, Refusal::PastEnd)));
                        continue;
                    }
                    if ready > now {
                        replies.push(notice(Notice::Fetching(ask.number)));
                    }
                    asks.push((ready, ask));
                }
                _ => {}
            }
        }
        (replies, asks)
    }

    fn fetch(&mut self, now: Time, run: u32) -> Time {
        *self.fetched.entry(run).or_insert(now + self.fetch_time)
    }

    fn layout(&self, run: u32) -> RunLayout {
        RunLayout::new(self.file_length, run).unwrap()
    }

    /// The bursts of an ask that is ready, each with the time when it leaves.
    pub fn serve(&mut self, now: Time, ask: &FramesAsk) -> Vec<(Time, Vec<Vec<u8>>)> {
        let layout = self.layout(ask.run);
        let proof = layout.counted_proof(&RECORD);
        let mut frames = Vec::<Vec<u8>>::new();
        for index in ask.frames.clone().filter(|index| layout.frames().contains(index)) {
            let payload = if index < PROOF_FRAMES {
                let place = index - layout.proof_frames().start;
                proof.chunks(FRAME_PAYLOAD_BYTES).nth(place.into()).unwrap().to_vec()
            } else {
                let within = layout.bytes_of(index..index + 1);
                let start = ask.run as usize * RUN_BYTES;
                content(start + within.start..start + within.end)
            };
            if let Some(before) = frames.last_mut() {
                before.resize(FRAME_BYTES, 0);
            }
            frames.push([&Frame::header(ask.label, index)[..], &payload].concat());
        }
        let length = if ask.pacing.burst == 0 { usize::MAX } else { ask.pacing.burst.into() };
        let mut bursts = Vec::new();
        for burst in frames.chunks(length) {
            let leaves = self.when_awake(now.max(self.paused_until));
            self.paused_until = leaves + ask.pacing.pause_after(burst.len());
            bursts.push((leaves, burst.to_vec()));
        }
        bursts
    }

    fn when_awake(&self, due: Time) -> Time {
        let into_period = Duration::from_nanos(due.as_nanos() % 370_000_000);
        due + self.stall.saturating_sub(into_period)
    }
}
