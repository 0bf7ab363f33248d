//! The open asks of one link, and what its frames mean for them. No socket and no clock:
//! waits are counted in ticks, so a pause of this process is never held against the edge.

mod sessions;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{AgreedKey, Invalid, Time};
use ridgeline_ticket::Challenge;
use ridgeline_wire::frame::{
    CONNECTION, HEADER_BYTES, Header, IN_LINE_FOR, Kind, LEVEL, NOTES, Request, encode_hello,
};
use ridgeline_wire::{Ask, Voucher};
use tokio::sync::watch;

use super::doubt::Trial;
use super::trickle::Trickle;
use super::{Tally, Transport};
use crate::choice::Traffic;
use crate::error::Fault;
use crate::limits::{BYTES_BEFORE_RECORD_MAX, NUDGE_AFTER, SLOWNESS_MAX, TICK};

const MALFORMED: Fault = Fault::Lied(Invalid::Malformed);

#[derive(Debug)]
pub(super) struct Exchange {
    /// Requests that have not been taken for writing.
    pub output: BytesMut,
    /// Wakes the task that writes them.
    pub writer: Option<Waker>,
    pub traffic: Traffic,
    pub ticket: Bytes,
    /// The same with its key, which seals ordinary requests.
    pub held: Arc<ridgeline_ticket::Held>,
    /// With this, the present session vouches for its asks.
    pub voucher_key: Option<AgreedKey>,
    /// The way that got through last, and how many have.
    pub transport: Option<Transport>,
    pub sessions: watch::Sender<u32>,
    /// Since when it hangs on one TCP connection, which cannot mend itself if its path changes.
    pub connected_at: Option<Time>,
    /// The HTTP requests of its opening that await a response. Each has a time limit of its own.
    pub requests_open: u32,
    /// Whether [`Self::set_file_length`] has news for a session of datagrams.
    pub has_new_lengths: bool,
    /// The asks that [`Self::cut`] has shortened since it last looked, and the segment at which each ends.
    pub cuts: Vec<(u32, u32)>,
    /// The asks that have been [hurried](Self::hurry) since it last looked.
    pub hurried: Vec<u32>,
    /// Whether frames that anyone could have sent have turned out false.
    pub suspects_forgery: bool,
    /// Set while datagrams are to make way for a connection.
    pub trial: Option<Trial>,
    /// Whether they have done so in vain.
    pub has_tried_connection: bool,
    pub trickle: Trickle,
    tally: Arc<Tally>,
    /// The last tick before which data had come.
    pub flowed: Time,
    /// Why the connection is over.
    pub ended: Option<Fault>,
    /// Whether that was a loss. An edge may close a link that is idle.
    pub was_needed: bool,
    /// How long a scanner on the way may hold an answer, which is then not counted as a stall.
    pub held_for: Duration,
    /// By id, which is also the order of asking.
    answers: BTreeMap<u32, Answer>,
    next_id: u32,
    /// The frame whose body is arriving, with the length that is still to come.
    frame: Option<Header>,
    /// How long asks have been open since any part of a frame was last taken.
    frameless_for: Duration,
    silent_for: Duration,
    /// Whether the edge's last frame said that the next would be a while.
    is_in_line: bool,
    /// The level that the edge's greeting gave.
    level: u32,
    /// The payload bytes that open asks have received, in all.
    received: u64,
    /// The same, at the last tick.
    received_by_tick: u64,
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
    /// How many segments have come, and of how many a session of datagrams has requested any frame.
    segments: u32,
    requested: u32,
    /// Whether the edge may not know that it ends sooner than was asked.
    is_cut: bool,
    /// Whether it goes before older asks.
    is_hurried: bool,
    end: Option<Result<(), Fault>>,
    /// How long it has been first in line with nothing arriving.
    waited: Duration,
    /// [`Exchange::received`] when it was asked.
    asked_at: u64,
    reader: Option<Waker>,
    /// Datagrams do not say where a file ends.
    file_length: Option<u64>,
    /// Whether it is only that length that holds it up, and what seems to be its proof meanwhile.
    awaits_length: bool,
    preview: Option<Bytes>,
    /// Whether it took frames that anyone could have sent.
    may_be_forged: bool,
    /// Whether its reader has the proof already. A connection brings it all the same.
    skips_proof: bool,
}

impl super::EdgeLink {
    /// The edge's level, once it has answered anything.
    pub fn level(&self) -> u32 {
        self.exchange.lock().level
    }

    /// How long a scanner on the way may hold each answer.
    pub fn held_for(&self) -> Duration {
        self.exchange.lock().held_for
    }

    /// Counts the connections and sessions that have carried it. The edge takes each for a new player.
    pub fn sessions(&self) -> watch::Receiver<u32> {
        self.exchange.lock().sessions.subscribe()
    }
}

/// What a connection starts with.
fn opening_words(ticket: &[u8]) -> BytesMut {
    let mut output = BytesMut::new();
    encode_hello(ticket, &mut output);
    Request::Level(LEVEL).encode(&mut output);
    output
}

impl Exchange {
    pub fn new(ticket: &[u8], timeout: Duration, tally: Arc<Tally>) -> Self {
        Self {
            output: opening_words(ticket),
            ticket: Bytes::copy_from_slice(ticket),
            held: Arc::default(),
            voucher_key: None,
            transport: None,
            sessions: watch::Sender::new(0),
            connected_at: None,
            requests_open: 0,
            has_new_lengths: false,
            cuts: Vec::new(),
            hurried: Vec::new(),
            suspects_forgery: false,
            trial: None,
            has_tried_connection: false,
            trickle: Trickle::default(),
            writer: None,
            traffic: Traffic::default(),
            tally,
            flowed: Time::ZERO,
            was_needed: false,
            held_for: Duration::ZERO,
            ended: None,
            answers: BTreeMap::new(),
            // A forger who guesses TCP's sequence number must guess this too to refuse an ask.
            next_id: 1 + u32::from_le_bytes(ridgeline_proof::random_bytes()) / 2,
            frame: None,
            frameless_for: Duration::ZERO,
            silent_for: Duration::ZERO,
            is_in_line: false,
            level: 0,
            received: 0,
            received_by_tick: 0,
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
                segments: 0,
                requested: 0,
                is_cut: false,
                is_hurried: false,
                end,
                waited,
                asked_at: self.received,
                reader: None,
                file_length: None,
                awaits_length: false,
                preview: None,
                may_be_forged: false,
                skips_proof: false,
            },
        );
        if end.is_none() {
            self.traffic.asks += 1;
            self.traffic.queued += allowance as u64;
        }
        self.send(Request::Ask(id, self.vouched(ask)));
        id
    }

    fn vouched(&self, ask: Ask) -> Ask {
        let (Ask::Run { name, span }, Some(key)) = (ask, &self.voucher_key) else { return ask };
        Ask::VouchedRun { name, span, voucher: Voucher::for_span(key, name, span) }
    }

    /// Cancels what is left of an ask. What has come can still be taken.
    pub fn cancel(&mut self, id: u32) {
        if self.answers.get(&id).is_some_and(|answer| answer.end.is_none()) {
            self.close(id, Err(Fault::Left));
            self.send(Request::Cancel(id));
        }
    }

    /// Also drops what has come.
    pub fn fail(&mut self, id: u32, fault: Fault) {
        self.cancel(id);
        let Some(answer) = self.answers.get_mut(&id) else { return };
        answer.parts.clear();
        (answer.end, answer.segments, answer.requested) = (Some(Err(fault)), 0, 0);
    }

    pub fn close(&mut self, id: u32, end: Result<(), Fault>) {
        let answer = self.answers.get_mut(&id).filter(|answer| answer.end.is_none());
        let Some(answer) = answer else { return };
        answer.end = Some(end);
        answer.reader.take().into_iter().for_each(Waker::wake);
        self.traffic.asks -= 1;
        self.traffic.queued -= answer.allowance as u64;
        if self.traffic.queued == 0 && answer.expected != Kind::Record {
            self.traffic.drains = self.traffic.drains.wrapping_add(1);
        }
        if answer.waited >= self.traffic.stalled {
            self.traffic.stalled = Duration::ZERO;
        }
    }

    pub fn forget(&mut self, id: u32) {
        self.cancel(id);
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
        let answer = &self.answers[&id];
        answer.parts.front().or(answer.preview.as_ref()).cloned()
    }

    /// How the ask ended, if it has.
    pub fn outcome(&self, id: u32) -> Option<Result<(), Fault>> {
        self.answers[&id].end
    }

    /// How many of its segments have come.
    pub fn segments(&self, id: u32) -> u32 {
        self.answers[&id].segments
    }

    /// Fails every open ask. What has arrived can still be taken.
    pub fn end(&mut self, fault: Fault) {
        let fault = *self.ended.get_or_insert(fault);
        self.was_needed |= self.traffic.asks > 0 || !self.traffic.is_greeted;
        for id in Vec::from_iter(self.answers.keys().copied()) {
            self.close(id, Err(fault));
        }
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
        (self.silent_for, self.traffic.silent) = (Duration::ZERO, Duration::ZERO);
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

    pub fn handle_frame(&mut self, frame: Header, body: Bytes) -> Result<(), Fault> {
        self.is_in_line = frame.kind == Kind::InLine;
        self.frameless_for = Duration::ZERO;
        match (frame.id, frame.kind) {
            (CONNECTION, Kind::Refused(why)) => return Err(Fault::TurnedAway(why)),
            (_, Kind::Advice(advice)) => {
                self.traffic.advice = advice;
                return Ok(());
            }
            (_, Kind::Alive | Kind::InLine) => {
                self.traffic.is_greeted = true;
                self.level = self.level.max(frame.id);
                return Ok(());
            }
            (id, _) if id == CONNECTION || id >= self.next_id => return Err(MALFORMED),
            _ => {}
        }
        if frame.kind == Kind::Data {
            self.tally.count_payload(self.transport.unwrap_or(Transport::Direct), body.len());
        }
        // Frames of a cancelled ask may have been on their way.
        let answer = self.answers.get_mut(&frame.id).filter(|answer| answer.end.is_none());
        let Some(answer) = answer else {
            self.traffic.discarded += body.len() as u64;
            return Ok(());
        };
        self.traffic.received += body.len() as u64;
        if !body.is_empty() && answer.waited >= self.traffic.stalled {
            self.traffic.stalled = Duration::ZERO;
        }
        match frame.kind {
            Kind::Refused(why) => self.close(frame.id, Err(Fault::Refused(why))),
            Kind::Proof if answer.skips_proof => answer.skips_proof = false,
            kind if kind != answer.expected => return Err(MALFORMED),
            Kind::Data if body.is_empty() => {}
            Kind::Data => {
                let segments = body.len().next_multiple_of(SEGMENT_BYTES);
                answer.allowance = answer.allowance.checked_sub(segments).ok_or(MALFORMED)?;
                // Only a file's last segment is short.
                if frame.last || segments == body.len() {
                    self.received += body.len() as u64;
                }
                self.traffic.queued -= segments as u64;
                self.traffic.segments += (segments / SEGMENT_BYTES) as u64;
                answer.segments += (segments / SEGMENT_BYTES) as u32;
                answer.push(body);
            }
            kind => {
                if kind == Kind::Proof {
                    answer.expected = Kind::Data;
                }
                // Ordinary requests have seals instead.
                if answer.ask == Ask::StrictChallenge && self.transport != Some(Transport::Plain) {
                    self.voucher_key =
                        Challenge::decode(&body).and_then(|it| self.held.voucher_key(it));
                }
                answer.push(body);
            }
        }
        if frame.last || frame.kind == Kind::Record {
            self.close(frame.id, Ok(()));
        } else if self.answers.get(&frame.id).is_some_and(|it| it.is_cut && it.allowance == 0) {
            self.cancel(frame.id);
        }
        Ok(())
    }

    /// Lets one [`TICK`] pass. Says whether any ask is open, and so more ticks are needed.
    ///
    /// The edge answers records in order and runs in order, so only the oldest ask of each sort is
    /// timed, or one that is hurried. The others are queued, however long that takes.
    pub fn handle_tick(&mut self, now: Time) -> bool {
        let flowing = std::mem::replace(&mut self.received_by_tick, self.received) < self.received;
        if flowing {
            self.flowed = now;
        }
        let mut longest = None;
        for runs in [false, true] {
            let first = |(_, answer): &(&u32, &mut Answer)| {
                answer.end.is_none()
                    && !answer.awaits_length
                    && matches!(answer.ask, Ask::Run { .. }) == runs
            };
            let open = self.answers.iter_mut().filter(first);
            let Some((&id, answer)) = open.min_by_key(|(_, it)| !it.is_hurried) else { continue };
            let queued = !runs
                && flowing
                && self.received - answer.asked_at < BYTES_BEFORE_RECORD_MAX as u64;
            answer.waited = if queued { Duration::ZERO } else { answer.waited + TICK };
            longest = longest.max(Some(answer.waited));
            if answer.waited > self.timeout {
                self.close(id, Err(Fault::Withheld));
                self.send(Request::Cancel(id));
            }
        }
        // One false header makes all later answers seem to be its body, and only a new connection ends that.
        if longest.is_some() && self.frame.is_some() {
            self.frameless_for += TICK;
            if self.frameless_for > self.timeout.max(2 * SLOWNESS_MAX) {
                self.end(Fault::Silent);
            }
        }
        self.silent_for = if longest.is_some() { self.silent_for + TICK } else { Duration::ZERO };
        if self.silent_for == NUDGE_AFTER && !self.is_in_line {
            self.send(Request::Cancel(CONNECTION));
            self.traffic.nudges = self.traffic.nudges.wrapping_add(1);
        }
        let announced = if self.is_in_line { IN_LINE_FOR } else { Duration::ZERO };
        self.traffic.silent = self.silent_for.saturating_sub(announced);
        self.traffic.stalled =
            longest.unwrap_or_default().saturating_sub(announced + self.held_for);
        longest.is_some()
    }
}

impl Answer {
    fn push(&mut self, part: Bytes) {
        self.parts.push_back(part);
        self.waited = Duration::ZERO;
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Name;

    use ridgeline_wire::Span;

    use super::*;
    use crate::limits::SILENCE;

    /// An exchange with one open ask, whose requests have all been written.
    fn waiting() -> Exchange {
        let mut exchange = Exchange::new(&[], Duration::MAX, Arc::default());
        let name = "/studio/patch".parse::<Name>().unwrap().id();
        exchange.ask(Ask::Run { name, span: Span::starting(0..64) });
        exchange.output.clear();
        exchange
    }

    fn time_until_silent(exchange: &mut Exchange) -> Duration {
        let is_silent =
            |_: &u32| exchange.handle_tick(Time::ZERO) && exchange.traffic.silent >= SILENCE;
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

    /// Gives a frame of so many bytes to the ask of [`waiting`].
    fn answer(exchange: &mut Exchange, kind: Kind, length: usize) {
        let header = Header { id: exchange.next_id - 1, kind, length, last: false };
        let frame = [&header.encode()[..], &vec![0; length]].concat();
        exchange.handle_input(&mut frame[..].into()).unwrap();
    }

    #[test]
    fn an_empty_frame_does_not_end_a_stall_and_a_stray_byte_is_no_flow() {
        let mut exchange = waiting();
        answer(&mut exchange, Kind::Proof, 100);
        exchange.handle_tick(Time::ZERO);
        answer(&mut exchange, Kind::Data, 0);
        assert_eq!(exchange.traffic.stalled, TICK);
        for (length, flowed) in [(1, Time::ZERO), (SEGMENT_BYTES, Time::ZERO + TICK)] {
            answer(&mut exchange, Kind::Data, length);
            exchange.handle_tick(Time::ZERO + TICK);
            assert_eq!(exchange.flowed, flowed);
        }
    }

    #[test]
    fn a_frame_that_never_ends_ends_the_link_though_each_ask_is_given_up_sooner() {
        let mut exchange = Exchange::new(&[], Duration::from_secs(3), Arc::default());
        let ask = Ask::Demand { name: ridgeline_proof::NameId([0; 32]) };
        let id = exchange.ask(ask);
        let header = Header { id, kind: Kind::Data, length: 64 * SEGMENT_BYTES, last: false };
        let mut input = BytesMut::from(&header.encode()[..]);
        for _ in 0..5 {
            assert_eq!(exchange.ended, None);
            let id = exchange.ask(ask);
            for _ in 0..20 {
                input.extend_from_slice(&Header::ALIVE.encode());
                exchange.handle_input(&mut input).unwrap();
                exchange.handle_tick(Time::ZERO);
            }
            exchange.forget(id);
        }
        assert_eq!(exchange.ended, Some(Fault::Silent));
    }

    #[test]
    fn a_link_that_falls_silent_sends_one_request_that_does_nothing() {
        let mut exchange = waiting();
        time_until_silent(&mut exchange);
        assert_eq!(Request::decode(&mut exchange.output), Ok(Some(Request::Cancel(CONNECTION))));
        assert!(exchange.output.is_empty());
    }
}
