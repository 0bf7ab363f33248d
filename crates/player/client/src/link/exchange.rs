//! The open asks of one connection, and what its frames mean for them. No socket and no clock:
//! waits are counted in ticks, so a pause of this process is never held against the edge.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Invalid, Time};
use ridgeline_wire::frame::{
    CONNECTION, HEADER_BYTES, Header, IN_LINE_FOR, Kind, LEVEL, NOTES, Request, encode_hello,
};
use ridgeline_wire::{Ask, Span};

use super::Health;
use super::pace::Pace;
use crate::error::Fault;
use crate::limits::{
    BYTES_BEFORE_RECORD_MAX, FAST_ENOUGH, NUDGE_AFTER, SILENCE, SILENCE_ROUND_TRIPS, STALL, TICK,
};

const MALFORMED: Fault = Fault::Lied(Invalid::Malformed);

#[derive(Debug)]
pub(super) struct Exchange {
    /// Requests that have not been taken for writing.
    pub output: BytesMut,
    /// Wakes the task that writes them.
    pub writer: Option<Waker>,
    pub pace: Pace,
    /// The last tick before which data had come.
    pub flowed: Time,
    /// Whether the edge has admitted us.
    pub greeted: bool,
    /// Why the connection is over.
    pub ended: Option<Fault>,
    /// By id, which is also the order of asking.
    answers: BTreeMap<u32, Answer>,
    next_id: u32,
    /// The frame whose body is arriving, with the length that is still to come.
    frame: Option<Header>,
    silent_for: Duration,
    /// Whether the edge's last frame said that the next would be a while.
    is_in_line: bool,
    /// The payload bytes that open asks have received, in all.
    received: u64,
    /// The same, at the last tick.
    received_by_tick: u64,
    /// What is added to each wait, for TCP to repair losses in.
    pub slack: Duration,
    /// How long the edge may withhold an ask that is first in line.
    timeout: Duration,
}

/// What has come for one ask. Its parts are a record, or a proof and then whole segments.
#[derive(Debug)]
struct Answer {
    ask: Ask,
    parts: VecDeque<Bytes>,
    /// The kind of frame that may come next, and how much data.
    expected: Kind,
    allowance: usize,
    end: Option<Result<(), Fault>>,
    /// How long it has been first in line with nothing arriving.
    waited: Duration,
    /// [`Exchange::received`] when it was asked.
    asked_at: u64,
    reader: Option<Waker>,
}

impl Exchange {
    pub fn new(ticket: &[u8], round_trip: Duration, timeout: Duration) -> Self {
        let mut output = BytesMut::new();
        encode_hello(ticket, &mut output);
        Request::Level(LEVEL).encode(&mut output);
        Self {
            output,
            writer: None,
            pace: Pace::new(round_trip),
            flowed: Time::ZERO,
            greeted: false,
            ended: None,
            answers: BTreeMap::new(),
            // A forger who guesses TCP's sequence number must guess this too to refuse an ask.
            next_id: 1 + u32::from_le_bytes(ridgeline_proof::random_bytes()) / 2,
            frame: None,
            silent_for: Duration::ZERO,
            is_in_line: false,
            received: 0,
            received_by_tick: 0,
            slack: SILENCE_ROUND_TRIPS * round_trip,
            timeout,
        }
    }

    pub fn ask(&mut self, ask: Ask) -> u32 {
        let id = self.next_id;
        self.next_id = id.wrapping_add(1);
        if id == NOTES - 1 {
            self.end(Fault::Closed);
        }
        let (expected, allowance) = match ask {
            Ask::Run { span, .. } => (Kind::Proof, span.indexes().len() * SEGMENT_BYTES),
            _ => (Kind::Record, 0),
        };
        let (parts, end, waited) = (VecDeque::new(), self.ended.map(Err), Duration::ZERO);
        self.answers.insert(
            id,
            Answer {
                ask,
                parts,
                expected,
                allowance,
                end,
                waited,
                asked_at: self.received,
                reader: None,
            },
        );
        self.send(Request::Ask(id, ask));
        id
    }

    /// Drops what has come for an ask, and cancels it if it is still open.
    pub fn fail(&mut self, id: u32, fault: Fault) {
        let Some(answer) = self.answers.get_mut(&id) else { return };
        answer.parts.clear();
        if answer.end.replace(Err(fault)).is_none_or(|end| end == Err(Fault::Withheld)) {
            self.send(Request::Cancel(id));
        }
    }

    pub fn forget(&mut self, id: u32) {
        self.fail(id, Fault::Left);
        self.answers.remove(&id);
    }

    fn send(&mut self, request: Request) {
        request.encode(&mut self.output);
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    /// Takes the answer's next part. Asking for more than the edge sent is the edge's fault.
    pub fn poll_part(&mut self, id: u32, waker: &Waker) -> Poll<Result<Bytes, Fault>> {
        let answer = self.answers.get_mut(&id).expect("kept until it is forgotten");
        match (answer.parts.pop_front(), answer.end) {
            (Some(part), _) => Poll::Ready(Ok(part)),
            (None, Some(end)) => Poll::Ready(Err(end.err().unwrap_or(MALFORMED))),
            (None, None) => {
                answer.reader = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    pub fn peek_part(&self, id: u32) -> Option<Bytes> {
        self.answers[&id].parts.front().cloned()
    }

    /// How the ask ended, if it has.
    pub fn outcome(&self, id: u32) -> Option<Result<(), Fault>> {
        self.answers[&id].end
    }

    /// Fails every open ask. What has arrived can still be taken.
    pub fn end(&mut self, fault: Fault) {
        let fault = *self.ended.get_or_insert(fault);
        self.answers.values_mut().for_each(|answer| answer.close(Err(fault)));
    }

    /// How much to read into `room` bytes, so that no segment straddles the end of a block.
    pub fn read_limit(&self, held: usize, room: usize) -> usize {
        match self.frame {
            Some(frame) if frame.length > held + room => room - (held + room) % SEGMENT_BYTES,
            _ => room,
        }
    }

    /// Takes all whole records, proofs and segments off `input`, which has just grown.
    pub fn handle_input(&mut self, input: &mut BytesMut) -> Result<(), Fault> {
        self.silent_for = Duration::ZERO;
        loop {
            let mut frame = match (self.frame.take(), input.first_chunk()) {
                (Some(frame), _) => frame,
                (None, Some(&header)) => {
                    input.advance(HEADER_BYTES);
                    Header::decode(header)?
                }
                (None, None) => return Ok(()),
            };
            if input.len() >= frame.length {
                self.handle_frame(frame, input.split_to(frame.length).freeze())?;
                continue;
            }
            let whole = input.len() - input.len() % SEGMENT_BYTES;
            if frame.kind == Kind::Data && whole > 0 {
                self.handle_frame(Header { last: false, ..frame }, input.split_to(whole).freeze())?;
                frame.length -= whole;
            }
            self.frame = Some(frame);
            return Ok(());
        }
    }

    fn handle_frame(&mut self, frame: Header, body: Bytes) -> Result<(), Fault> {
        self.is_in_line = frame.kind == Kind::InLine;
        match (frame.id, frame.kind) {
            (CONNECTION, Kind::Refused(why)) => return Err(Fault::TurnedAway(why)),
            (_, Kind::Alive | Kind::InLine) => {
                self.greeted = true;
                return Ok(());
            }
            (id, _) if id == CONNECTION || id >= self.next_id => return Err(MALFORMED),
            _ => {}
        }
        // Frames of a cancelled ask may have been on their way.
        let answer = self.answers.get_mut(&frame.id).filter(|answer| answer.end.is_none());
        let Some(answer) = answer else { return Ok(()) };
        match frame.kind {
            Kind::Refused(why) => answer.close(Err(Fault::Refused(why))),
            kind if kind != answer.expected => return Err(MALFORMED),
            Kind::Data if body.is_empty() => {}
            Kind::Data => {
                let segments = body.len().next_multiple_of(SEGMENT_BYTES);
                answer.allowance = answer.allowance.checked_sub(segments).ok_or(MALFORMED)?;
                self.received += body.len() as u64;
                self.pace.count(body.len());
                answer.push(body);
            }
            _ => {
                answer.expected = Kind::Data;
                answer.push(body);
            }
        }
        if frame.last || frame.kind == Kind::Record {
            answer.close(Ok(()));
        }
        Ok(())
    }

    /// Lets one [`TICK`] pass. `None` if no ask is open, and then no more ticks are needed.
    ///
    /// The edge answers records in order and runs in order, so only the oldest ask of each sort is
    /// timed. The others are queued, however long that takes.
    pub fn handle_tick(&mut self, now: Time) -> Option<Health> {
        let flowing = std::mem::replace(&mut self.received_by_tick, self.received) < self.received;
        if flowing {
            self.flowed = now;
        }
        let mut longest = None;
        for runs in [false, true] {
            let first = |answer: &&mut Answer| {
                answer.end.is_none() && matches!(answer.ask, Ask::Run { .. }) == runs
            };
            let Some(answer) = self.answers.values_mut().find(first) else { continue };
            let queued = !runs
                && flowing
                && self.received - answer.asked_at < BYTES_BEFORE_RECORD_MAX as u64;
            answer.waited = if queued { Duration::ZERO } else { answer.waited + TICK };
            longest = longest.max(Some(answer.waited));
            if answer.waited > self.timeout {
                answer.close(Err(Fault::Withheld));
            }
        }
        self.silent_for = if longest.is_some() { self.silent_for + TICK } else { Duration::ZERO };
        if self.silent_for == NUDGE_AFTER && !self.is_in_line {
            self.send(Request::Cancel(CONNECTION));
        }
        self.pace.handle_tick(self.first_run().is_some());
        let (longest, slack) = (longest?, self.slack);
        let announced = if self.is_in_line { IN_LINE_FOR } else { Duration::ZERO };
        Some(if self.silent_for >= announced + SILENCE + slack {
            Health::Silent
        } else if longest > STALL + slack {
            Health::Stalled
        } else if self.pace.rate().is_some_and(|rate| rate < FAST_ENOUGH) {
            Health::Slow
        } else {
            Health::Fine
        })
    }

    /// The ask that has been first in line for longest, less the segments that have come.
    pub fn longest_waiting(&self) -> Option<Ask> {
        let open = self.answers.values().rev().filter(|answer| answer.end.is_none());
        let Answer { ask, allowance, .. } = open.max_by_key(|answer| answer.waited)?;
        let Ask::Run { name, span } = *ask else { return Some(*ask) };
        let end = span.indexes().end;
        Some(Ask::Run { name, span: Span::starting(end - (allowance / SEGMENT_BYTES) as u32..end) })
    }

    fn first_run(&self) -> Option<Ask> {
        let open = self.answers.values().filter(|answer| answer.end.is_none());
        open.map(|answer| answer.ask).find(|ask| matches!(ask, Ask::Run { .. }))
    }

    pub fn progress(&self) -> Option<(f64, Ask)> {
        self.pace.rate().zip(self.first_run())
    }
}

impl Answer {
    fn push(&mut self, part: Bytes) {
        self.parts.push_back(part);
        self.waited = Duration::ZERO;
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn close(&mut self, end: Result<(), Fault>) {
        self.end.get_or_insert(end);
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Name;

    use super::*;

    /// An exchange with one open ask, whose requests have all been written.
    fn waiting() -> Exchange {
        let mut exchange = Exchange::new(&[], Duration::ZERO, Duration::MAX);
        let name = "/studio/patch".parse::<Name>().unwrap().id();
        exchange.ask(Ask::Run { name, span: Span::starting(0..64) });
        exchange.output.clear();
        exchange
    }

    fn time_until_silent(exchange: &mut Exchange) -> Duration {
        let is_silent = |_: &u32| exchange.handle_tick(Time::ZERO) == Some(Health::Silent);
        TICK * (1..100).find(is_silent).unwrap()
    }

    #[test]
    fn an_edge_that_says_the_line_is_long_may_be_silent_for_longer_until_its_next_frame() {
        let hear = |exchange: &mut Exchange, header: Header| {
            exchange.handle_input(&mut header.encode()[..].into()).unwrap();
        };
        let mut exchange = waiting();
        hear(&mut exchange, Header::IN_LINE);
        assert_eq!(time_until_silent(&mut exchange), IN_LINE_FOR + SILENCE);
        assert!(exchange.output.is_empty());
        hear(&mut exchange, Header::ALIVE);
        assert_eq!(time_until_silent(&mut exchange), SILENCE);
    }

    #[test]
    fn a_link_that_falls_silent_sends_one_request_that_does_nothing() {
        let mut exchange = waiting();
        time_until_silent(&mut exchange);
        assert_eq!(Request::decode(&mut exchange.output), Ok(Some(Request::Cancel(CONNECTION))));
        assert!(exchange.output.is_empty());
    }
}
