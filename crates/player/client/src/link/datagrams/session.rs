//! One session with an edge: the link's asks go out as requests, and frames come back as their parts.
//!
//! Its driver gives each datagram to [`Session::receive`], and then calls [`Session::poll`]. It calls
//! that again when the link has new asks, and at the time that it returned.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::{AgreedKey, Time};
use ridgeline_wire::datagram::{
    Datagram, Frame, FramesAsk, Header, Intent, Kind, Label, Notice, PROOF_FRAMES, Pacing,
    RecordAsk, Request, RunLayout, SEGMENT_FRAMES,
};
use ridgeline_wire::frame::{self, IN_LINE_FOR};
use ridgeline_wire::{Ask, Refusal, Voucher};

use super::flight::{Flight, Sent, State};
use super::limits::{
    FETCHING_FOR, FLOOD_PATIENCE, FLOOD_PATIENCE_FOR, IDLE_MAX, KEEP_ALIVE_EVERY, NEAR_ROUND_TRIP,
    NEXT_TURN_WITHIN, OUTGROWN_BYTES, REPEATS_MAX, REQUESTS_OPEN_MAX, SESSION_SILENCE,
    WHOLE_LOSS_FRAMES_MIN,
};
use super::outbox::Outbox;
use super::pace::{BURST_MAX, Pace, Share, Turn};
use super::wanted::{Wanted, secret_label};
use crate::error::Fault;
use crate::link::exchange::Exchange;
use crate::link::trickle::Awaiting;

/// Why a session is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::link) enum Ending {
    /// The edge no longer knows it, or the player's address has changed. A new one should work.
    Forgotten,
    /// Nothing comes any more.
    Silent,
    /// The same while a flood was displacing requests, which a connection would bear worse.
    Flooded,
    /// The path is one on which a connection does better.
    Outgrown,
    /// Hardly anything comes, and the edge gives no reason.
    Starved,
    /// The link is over too.
    Failed(Fault),
}

impl From<Fault> for Ending {
    fn from(fault: Fault) -> Self {
        Self::Failed(fault)
    }
}

/// What a session works on, for one call.
pub(super) struct Surroundings<'a> {
    pub now: Time,
    pub exchange: &'a mut Exchange,
    pub pace: &'a mut Pace,
}

#[derive(Debug)]
pub(super) struct Session {
    pub outbox: Outbox,
    /// For how long after the last poll nobody waits for the frames that come.
    pub may_doze: Option<Duration>,
    /// By the ids of their asks, and so the most urgent first unless one is hurried.
    wanted: BTreeMap<u32, Wanted>,
    flight: Flight,
    share: Share,
    last_number: u32,
    /// The asks that this poll has requested frames of, and the segment that each has reached.
    requested: Vec<(u32, u32)>,
    voucher_key: Option<AgreedKey>,
    /// Whether it only finishes the segments that it has begun.
    is_leaving: bool,
    /// From when on the edge's silence counts.
    silent_from: Time,
}

impl Session {
    /// The exchange must have been [restarted](Exchange::restart).
    pub fn new(at: &mut Surroundings<'_>, outbox: Outbox, hello_time: Duration) -> Self {
        // The outbox has the credential.
        let _ = frame::decode_hello(&mut at.exchange.output);
        let flight = Flight::new(hello_time, at.exchange.traffic.handshake);
        Self {
            outbox,
            may_doze: None,
            wanted: BTreeMap::new(),
            share: at.pace.join(flight.least),
            flight,
            last_number: 0,
            requested: Vec::new(),
            voucher_key: None,
            is_leaving: false,
            silent_from: at.now,
        }
    }

    /// Gives up its share of the line, and tells the edge.
    pub fn close(&mut self, pace: &mut Pace) {
        pace.leave(&mut self.share);
        self.outbox.push(&Request::Close);
    }

    /// Begins to leave a download to TCP: for a trial, or if it is large and the edge is on the player's
    /// own network or the line is faster than `rate_max` bytes a second. The system's TCP then costs both
    /// ends less. It stays while the edge is flooded or has a line, since TCP does worse there, but
    /// a line holds back no urgent trial.
    pub fn leave_if_outgrown(&mut self, at: &Surroundings<'_>, rate_max: f64) {
        let is_near = self.flight.least < NEAR_ROUND_TRIP && !at.pace.is_limited();
        let is_outgrown = (is_near || at.pace.bytes_per_second() > rate_max)
            && !at.exchange.has_tried_connection
            && at.exchange.has_to_bring(OUTGROWN_BYTES);
        let is_on_trial =
            at.exchange.trial.is_some_and(|trial| trial.is_urgent || !at.pace.is_crowded(at.now));
        let copies = &self.outbox.copies;
        self.is_leaving |=
            (is_outgrown && !copies.have_proved_needed()) || (is_on_trial && !copies.are_needed());
    }

    /// Whether the path passes so little that a connection should be tried. Call it at least each tick.
    pub fn is_starved(&self, at: &mut Surroundings<'_>) -> bool {
        let is_explained = at.pace.is_crowded(at.now)
            || at.pace.is_limited_to_a_trickle()
            || self.flight.requests.iter().any(Sent::is_held);
        let awaiting = match self.wanted.iter().find(|(_, wanted)| !wanted.awaits_length()) {
            None => Awaiting::Nothing,
            Some(_) if is_explained => Awaiting::Explained,
            Some((&id, _)) => Awaiting::Frames(id),
        };
        at.exchange.trickle.look(awaiting, at.pace.flow(at.now), self.flight.least)
    }

    /// Whether it is only the pace that keeps its asks waiting, and not the edge.
    pub fn is_held_back(&self) -> bool {
        self.flight.requests.is_empty() && self.next_wanted().is_some()
    }

    /// Does not count this time as the edge's silence.
    pub fn excuse(&mut self, now: Time, time: Duration) {
        self.silent_from = self.silent_from.max(now.min(self.silent_from + time));
    }

    pub fn receive(&mut self, at: &mut Surroundings<'_>, datagram: &[u8]) -> Result<(), Ending> {
        match Datagram::decode(datagram) {
            Ok(Datagram::Frame(frame)) => self.receive_frame(at, frame),
            Ok(Datagram::Message(header, body)) if header.session == self.outbox.header.session => {
                self.receive_message(at, header, body)
            }
            _ => Ok(()),
        }
    }

    fn receive_frame(&mut self, at: &mut Surroundings<'_>, frame: Frame<'_>) -> Result<(), Ending> {
        let Some(arrival) = self.flight.receive(at.now, frame.label, frame.index) else {
            if self.wanted.values().any(|wanted| wanted.label == frame.label) {
                self.flight.note_reordering();
            }
            if frame.index >= PROOF_FRAMES {
                at.exchange.count_discarded(frame.payload.len());
            }
            return Ok(());
        };
        if arrival.is_record {
            self.note_short_datagram(at.now);
        } else {
            self.silent_from = self.silent_from.max(at.now);
        }
        at.exchange.note_datagram();
        at.pace.count_frame(at.now, arrival.after);
        if arrival.needed_repeat && self.flight.is_prompt() {
            self.outbox.copies.note_loss();
        } else if arrival.is_first {
            self.outbox.copies.note_answer();
        }
        if let Some(stamp) = arrival.stamp {
            self.share.least = self.flight.least;
            at.pace.note_burst(at.now, &self.share, stamp, arrival.round_trip);
        }
        let Some(wanted) = self.wanted.get_mut(&arrival.ask) else { return Ok(()) };
        wanted.put(frame.index, frame.payload);
        if wanted.awaits_length() && (arrival.is_first || frame.index < PROOF_FRAMES) {
            at.exchange.await_length(arrival.ask, wanted.preview());
        }
        self.hand_on(at, arrival.ask)
    }

    /// A path may pass these and drop full frames. So they break no silence while content is due.
    fn note_short_datagram(&mut self, now: Time) {
        if !self.flight.requests.iter().any(Sent::awaits_content) {
            self.silent_from = self.silent_from.max(now);
        }
    }

    /// Gives the exchange those parts of an ask that are whole and next in order.
    fn hand_on(&mut self, at: &mut Surroundings<'_>, id: u32) -> Result<(), Ending> {
        let Some(wanted) = self.wanted.get_mut(&id) else { return Ok(()) };
        while let Some((kind, bytes)) = wanted.take_part().map_err(Fault::Lied)? {
            let last = wanted.is_complete();
            at.exchange
                .handle_frame(frame::Header { id, kind, length: bytes.len(), last }, bytes)?;
            if last {
                self.wanted.remove(&id);
                self.flight.requests.retain(|sent| sent.ask != id);
                break;
            }
        }
        Ok(())
    }

    fn receive_message(
        &mut self,
        at: &mut Surroundings<'_>,
        header: Header,
        body: &[u8],
    ) -> Result<(), Ending> {
        match header.kind {
            Kind::Welcome => {
                // The path works, so the edge is only slow, and a new session would add to its load.
                self.silent_from = self.silent_from.max(at.now);
                self.outbox.take_token(header.token);
            }
            Kind::Notices => {
                self.outbox.header = Header { kind: Kind::Requests, ..header };
                at.exchange.note_datagram();
                for notice in Notice::decode_all(body) {
                    self.receive_notice(at, notice.map_err(Fault::Lied)?)?;
                }
                self.note_short_datagram(at.now);
            }
            Kind::Hello | Kind::Requests => {}
        }
        Ok(())
    }

    fn receive_notice(&mut self, at: &mut Surroundings<'_>, notice: Notice) -> Result<(), Ending> {
        match notice {
            Notice::Refused(number, why) => {
                let Some(sent) = self.flight.find(number) else { return Ok(()) };
                let id = sent.ask;
                let awaits_length = self.wanted.get(&id).is_some_and(Wanted::awaits_length);
                if why == Refusal::PastEnd && awaits_length {
                    sent.state = State::AwaitsLength;
                } else {
                    self.flight.requests.retain(|sent| sent.number != number);
                    self.cancel(id);
                    at.exchange.handle_frame(frame::Header::refused(id, why), Bytes::new())?;
                }
            }
            Notice::Fetching(number) => {
                let Some(sent) = self.flight.find(number) else { return Ok(()) };
                sent.fetched_until = at.now + FETCHING_FOR;
                sent.hold(State::Fetching(sent.fetched_until));
                if !sent.is_record {
                    self.silent_from = at.now;
                }
            }
            Notice::InLine { first, last } => {
                self.silent_from = at.now;
                at.pace.note_crowd(at.now + IN_LINE_FOR);
                at.exchange.handle_frame(frame::Header::IN_LINE, Bytes::new())?;
                let requests = self.flight.requests.iter_mut();
                for sent in requests.filter(|sent| (first..=last).contains(&sent.number)) {
                    sent.in_line_until = at.now + NEXT_TURN_WITHIN;
                    if !matches!(sent.state, State::Fetching(_)) {
                        sent.hold(State::InLine(at.now + IN_LINE_FOR));
                    }
                    // Its turn has ended. Each such notice puts its deadline off, so none would show the gaps.
                    if !sent.is_record && sent.lacks_its_end() {
                        let wanted = self
                            .wanted
                            .get_mut(&sent.ask)
                            .expect("its requests go when an ask does");
                        wanted.note_lost(sent.take_passed_frames().into_iter());
                    }
                }
            }
            Notice::Unconfirmed => self.outbox.confirm(),
            Notice::Advice(advice) => at.exchange.traffic.advice = advice,
            Notice::Closed => return Err(Ending::Forgotten),
            Notice::TurnedAway(why) => return Err(Fault::TurnedAway(why).into()),
        }
        Ok(())
    }

    /// Fills the outbox, and says when to call again.
    pub fn poll(&mut self, at: &mut Surroundings<'_>) -> Result<Time, Ending> {
        if self.is_in_line()
            || self.flight.requests.iter().all(|sent| sent.state == State::AwaitsLength)
        {
            self.silent_from = at.now;
        }
        self.voucher_key.clone_from(&at.exchange.voucher_key);
        self.take_asks(at)?;
        self.review(at);
        if self.is_in_line() {
            at.exchange.note_line();
            self.request_repairs(at.now);
        }
        let is_urgent = at.exchange.trial.is_some_and(|trial| trial.is_urgent);
        if self.is_leaving && (is_urgent || self.has_finished_segments()) {
            return Err(Ending::Outgrown);
        }
        let turn = self.request_bursts(at);
        let probe = self.probe_the_line(at.now);
        for (id, end) in self.requested.drain(..) {
            at.exchange.note_requested(id, end);
        }
        let is_routine = turn.is_some() && self.flight.requests.iter().all(|sent| !sent.is_record);
        self.may_doze = if is_routine { at.pace.doze() } else { None };
        let deadlines = self.flight.requests.iter().filter_map(|sent| self.flight.deadline(sent));
        let next = deadlines.chain(turn).chain(probe).min();
        if self.wanted.is_empty() {
            let idle_until = self.outbox.last_sent + IDLE_MAX;
            return if at.now < idle_until { Ok(idle_until) } else { Err(Fault::Closed.into()) };
        }
        let silent_until = self.silent_from + SESSION_SILENCE + self.flight.slow_round_trip() * 2;
        if at.now >= silent_until {
            if self.outbox.copies.are_needed() {
                return Err(Ending::Flooded);
            }
            at.pace.note_silence(self.silent_from);
            return Err(Ending::Silent);
        }
        if at.now >= self.outbox.last_sent + KEEP_ALIVE_EVERY {
            self.outbox.confirm();
        }
        Ok(next.map_or(silent_until, |next| next.min(silent_until)))
    }

    fn is_in_line(&self) -> bool {
        self.flight.requests.iter().any(|sent| matches!(sent.state, State::InLine(_)))
    }

    /// Whether it can end without any frame having been sent in vain.
    fn has_finished_segments(&self) -> bool {
        !self.flight.requests.iter().any(Sent::awaits_content)
            && !self.wanted.values().any(Wanted::has_part_of_a_segment)
    }

    /// How often a request may be repeated under its own number.
    fn repeats_max(&self, now: Time, sent: &Sent) -> u8 {
        let can_wait = sent.is_record || now - sent.first_sent < FLOOD_PATIENCE_FOR;
        let is_patient = can_wait && self.outbox.copies.are_needed();
        if is_patient { REPEATS_MAX * FLOOD_PATIENCE } else { REPEATS_MAX }
    }

    /// Takes what the link's users have asked, cancelled and learned since the last call.
    fn take_asks(&mut self, at: &mut Surroundings<'_>) -> Result<(), Ending> {
        while !at.exchange.output.is_empty()
            && let Ok(Some(request)) = frame::Request::decode(&mut at.exchange.output)
        {
            match request {
                frame::Request::Ask(id, ask) if at.exchange.is_open(id) => self.open(at, id, ask),
                frame::Request::Cancel(id) => self.cancel(id),
                _ => {}
            }
        }
        for (id, end) in at.exchange.cuts.drain(..) {
            self.wanted.get_mut(&id).into_iter().for_each(|wanted| wanted.cut(end));
        }
        for id in at.exchange.hurried.drain(..) {
            self.wanted.get_mut(&id).into_iter().for_each(|wanted| wanted.is_hurried = true);
        }
        if !std::mem::take(&mut at.exchange.has_new_lengths) {
            return Ok(());
        }
        let waiting = self.wanted.iter().filter(|(_, wanted)| wanted.awaits_length());
        for id in Vec::from_iter(waiting.map(|(&id, _)| id)) {
            if let Some(layout) = self.take_length(at, id) {
                at.pace.note_file(layout.frames().end);
                self.hand_on(at, id)?;
            }
        }
        Ok(())
    }

    fn open(&mut self, at: &mut Surroundings<'_>, id: u32, ask: Ask) {
        let Some((name, span, _)) = ask.as_run() else {
            self.wanted.insert(id, Wanted::record(ask));
            return self.request_if_unpaced(at.now, id);
        };
        let is_common = at.exchange.allow_common_label(id);
        let label = if is_common { Label::common(name, span.run()) } else { secret_label() };
        let mut wanted = Wanted::run(ask, span, label, at.pace.usual_file_frames());
        if !at.exchange.needs_proof(id) {
            wanted.skip_proof();
        }
        self.wanted.insert(id, wanted);
        self.take_length(at, id);
    }

    fn take_length(&mut self, at: &Surroundings<'_>, id: u32) -> Option<RunLayout> {
        let wanted = self.wanted.get_mut(&id)?;
        let (name, span, _) = wanted.ask.as_run()?;
        let layout = RunLayout::new(at.exchange.file_length(id)?, span.run())?;
        wanted.set_length(layout);
        self.flight.trim(at.now, id, &layout.frames());
        // An edge that lacks the segments fetches them all now, and not a burst at a time.
        if wanted.frames_unrequested() > BURST_MAX as usize && !self.is_leaving {
            self.last_number += 1;
            wanted.intent = Some(self.last_number);
            self.outbox.push(&Request::Intent(Intent { number: self.last_number, name, span }));
        }
        Some(layout)
    }

    fn cancel(&mut self, id: u32) {
        let Some(wanted) = self.wanted.remove(&id) else { return };
        if let Some(number) = wanted.intent {
            self.outbox.push(&Request::Cancel(number));
        }
        self.flight.requests.retain(|sent| {
            if sent.ask == id && !sent.is_answered() {
                self.outbox.push(&Request::Cancel(sent.number));
            }
            sent.ask != id
        });
    }

    /// Deals with the requests whose time is up.
    fn review(&mut self, at: &mut Surroundings<'_>) {
        let mut place = 0;
        while let Some(sent) = self.flight.requests.get(place) {
            if self.flight.deadline(sent).is_some_and(|deadline| deadline <= at.now) {
                self.give_up(at, place);
            } else {
                place += 1;
            }
        }
    }

    /// Removes an overdue request, or sets it aside.
    fn give_up(&mut self, at: &mut Surroundings<'_>, place: usize) {
        let repeats_max = self.repeats_max(at.now, &self.flight.requests[place]);
        let is_line_to_blame = at.pace.is_overflowing() && !self.outbox.copies.are_needed();
        let sent = &mut self.flight.requests[place];
        let wanted = self.wanted.get_mut(&sent.ask).expect("its requests go when an ask does");
        if wanted.awaits_length() && (sent.is_answered() || sent.stretch.frames.start > 0) {
            sent.state = State::AwaitsLength;
            return;
        }
        if let Some(state) = sent.reason_for_pause(at.now) {
            wanted.note_lost(sent.take_passed_frames().into_iter());
            return sent.hold(state);
        }
        let is_unheard = !sent.is_answered() && !sent.is_held();
        // A request for a bulletin gets a notice at once, and a new one would wait for another round.
        let was_request_lost = match sent.is_record {
            true => !wanted.is_constant(),
            false => sent.missing() >= WHOLE_LOSS_FRAMES_MIN && !is_line_to_blame,
        };
        // Under a new number, a download would be counted twice.
        let must_repeat = matches!(wanted.ask, Ask::Downloaded { .. });
        // A repeat has many copies. If it is passed over, the edge has served the original.
        let was_served =
            sent.repeats > 0 && matches!(sent.state, State::Passed(_)) && !sent.is_record;
        let should_repeat =
            is_unheard && was_request_lost && !was_served && sent.repeats < repeats_max;
        if is_unheard {
            self.outbox.copies.note_silence();
            if self.flight.note_time_out(at.now, place) && self.flight.is_backing_off() {
                self.outbox.greet_again();
            }
        }
        let sent = &mut self.flight.requests[place];
        if must_repeat || (should_repeat && sent.is_record) {
            sent.repeat(at.now, self.last_number);
            return self.outbox.push_again(&request(sent, wanted.ask, self.voucher_key.as_ref()));
        }
        if should_repeat {
            if std::mem::replace(&mut sent.state, State::Unanswered) == State::OnTheWay {
                at.pace.note_lost_request(at.now);
            }
            return;
        }
        if sent.is_held() {
            self.outbox.push(&Request::Cancel(sent.number));
        } else if !sent.is_record {
            sent.losses(self.flight.least).for_each(|loss| at.pace.note_loss(loss));
        }
        let id = sent.ask;
        wanted.note_lost(sent.gaps().into_iter());
        self.flight.requests.remove(place);
        self.request_if_unpaced(at.now, id);
    }

    /// A short record is asked for at once, since all else may be waiting for it.
    fn request_if_unpaced(&mut self, now: Time, id: u32) {
        if !self.wanted[&id].is_paced()
            && let Some(sent) = self.request(now, id, 0, Pacing::default())
        {
            sent.expected = 0;
        }
    }

    /// Repeats what had no answer, and keeps a segment's worth of repairs requested, whatever the window.
    /// Requests that are in line can fill that for several turns.
    fn request_repairs(&mut self, now: Time) {
        for sent in self.flight.requests.iter_mut().filter(|sent| sent.state == State::Unanswered) {
            sent.repeat(now, self.last_number);
            let ask = self.wanted[&sent.ask].ask;
            self.outbox.push_again(&request(sent, ask, self.voucher_key.as_ref()));
        }
        let repairs = self.flight.requests.iter().filter(|sent| sent.stretch.is_repair);
        let mut room = u32::from(SEGMENT_FRAMES).saturating_sub(repairs.map(Sent::missing).sum());
        // Or each frame that came would make room for a request of one.
        while room >= u32::from(SEGMENT_FRAMES / 2)
            && let Some(id) = self.next_wanted()
            && self.wanted[&id].next_repair().is_some()
            && let Some(sent) = self.request(now, id, room, Pacing::default())
        {
            room = room.saturating_sub(sent.expected);
        }
    }

    /// Requests one more frame, whatever the window, if a probe is due. Otherwise says when one is.
    fn probe_the_line(&mut self, now: Time) -> Option<Time> {
        let due = self.flight.probe_due()?;
        if now < due {
            return Some(due);
        }
        self.flight.note_probe();
        self.request(now, self.next_wanted()?, 1, Pacing::default());
        None
    }

    /// Requests up to `most` frames of one ask.
    fn request(&mut self, now: Time, id: u32, most: u32, pacing: Pacing) -> Option<&mut Sent> {
        if self.flight.requests.len() >= REQUESTS_OPEN_MAX {
            return None;
        }
        let wanted = self.wanted.get_mut(&id)?;
        let most = if self.is_leaving {
            wanted.frames_to_tidy_end().min(most as u16)
        } else {
            most as u16
        };
        let (stretch, expected) = wanted.take_request(most)?;
        self.requested.extend(wanted.end_of(&stretch.frames).map(|end| (id, end)));
        self.last_number += 1;
        let mut sent = Sent::new(now, self.last_number, id, wanted.label, stretch);
        // Frames that may not exist make no burst of their own.
        let burst = if u16::from(pacing.burst) < expected { pacing.burst } else { 0 };
        sent.pacing = Pacing { burst, ..pacing };
        sent.is_record = wanted.ask.as_run().is_none();
        sent.expected = expected.into();
        self.outbox.push(&request(&sent, wanted.ask, self.voucher_key.as_ref()));
        self.flight.requests.push_back(sent);
        self.flight.requests.back_mut()
    }

    /// Requests as many bursts as the line has room for. Says when the next is due, if one waits.
    fn request_bursts(&mut self, at: &mut Surroundings<'_>) -> Option<Time> {
        loop {
            let (on_the_line, in_line) = self.flight.load();
            at.pace.set_load(&mut self.share, on_the_line);
            if self.next_unanswered().is_none() && self.next_wanted().is_none() {
                at.pace.note_nothing_to_ask(&self.share);
                self.outbox.is_urgent = true;
                return None;
            }
            match at.pace.turn(at.now, &self.share, in_line) {
                Turn::Now(frames) => self.request_burst(at, frames),
                Turn::At(time) => return Some(time),
                Turn::AfterArrivals => return None,
            }
        }
    }

    fn next_unanswered(&self) -> Option<usize> {
        let place = self.flight.requests.iter().position(|sent| sent.state == State::Unanswered)?;
        let Sent { ask, stretch, .. } = &self.flight.requests[place];
        let repair = self.next_wanted().and_then(|id| Some((id, self.wanted[&id].next_repair()?)));
        // The reader waits for the earlier of the two.
        repair.is_none_or(|repair| repair > (*ask, stretch.frames.start)).then_some(place)
    }

    fn next_wanted(&self) -> Option<u32> {
        // While the edge is fetching for an ask, further requests would only pile up there.
        let is_fetched = |id: u32| {
            let mut requests = self.flight.requests.iter();
            requests.any(|sent| sent.ask == id && matches!(sent.state, State::Fetching(_)))
        };
        let hurried = self.wanted.iter().filter(|(_, wanted)| wanted.is_hurried);
        let (&id, _) = hurried.chain(&self.wanted).find(|&(&id, wanted)| {
            wanted.has_request()
                && (!self.is_leaving || wanted.must_go_on())
                && (wanted.next_repair().is_some() || !is_fetched(id))
        })?;
        Some(id).filter(|_| self.flight.requests.len() < REQUESTS_OPEN_MAX)
    }

    fn request_burst(&mut self, at: &mut Surroundings<'_>, most: u32) {
        let pacing = at.pace.pacing(most);
        let mut stamp = Some(at.pace.stamp(at.now));
        let mut frames = 0;
        let mut has_record = false;
        // Among several bursts, a repair does not make the last a short one.
        let step = if most > pacing.burst.into() { pacing.burst.into() } else { 1 };
        while frames < most {
            let left = (most - frames).next_multiple_of(step);
            let sent = if let Some(place) = self.next_unanswered() {
                let sent = &mut self.flight.requests[place];
                if frames > 0 && frames + sent.expected > most {
                    break;
                }
                sent.repeat(at.now, self.last_number);
                let ask = self.wanted[&sent.ask].ask;
                self.outbox.push_again(&request(sent, ask, self.voucher_key.as_ref()));
                Some(sent)
            } else {
                self.next_wanted().and_then(|id| self.request(at.now, id, left, pacing))
            };
            let Some(sent) = sent else { break };
            sent.stamp = stamp.take();
            frames += sent.expected;
            has_record |= sent.is_record;
        }
        if has_record {
            at.pace.note_slack(frames);
        }
        at.pace.note_request(at.now, frames);
    }
}

fn request(sent: &Sent, ask: Ask, voucher_key: Option<&AgreedKey>) -> Request<'static> {
    let Sent { number, label, pacing, .. } = *sent;
    let frames = sent.stretch.frames.clone();
    let is_repair = sent.stretch.is_repair;
    match ask.as_run() {
        Some((name, span, _)) => {
            let run = span.run();
            let voucher = voucher_key.map(|key| Voucher::for_frames(key, name, run, &frames));
            Request::Frames(FramesAsk {
                number,
                label,
                frames,
                name,
                run,
                pacing,
                is_repair,
                voucher,
            })
        }
        None => Request::Record(RecordAsk { number, label, frames, ask: Some(ask) }),
    }
}
