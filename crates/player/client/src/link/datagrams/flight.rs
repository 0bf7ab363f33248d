//! A session's open requests: which frames are on their way, and when those count as lost.
//!
//! A frame does not name its request, so it is taken for the oldest that lacks it. An edge answers
//! requests for content in order, so one that a later one has passed is lost, or reordered. Only
//! repairs pass the requests that it has said are in line.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_wire::datagram::{Label, Pacing};

use super::limits::{
    BACKOFFS_MAX, HELLO_LATENESS_MAX, JOINED_WITHIN, LATENESS_MIN, PROBE_AFTER, PROBE_AFTER_WAITS,
    PROBES_MAX, REORDERING_FIRST,
};
use super::pace::{Loss, Stamp};
use super::wanted::{Stretch, overlap};

/// A request that was sent.
#[derive(Debug)]
pub(super) struct Sent {
    pub number: u32,
    /// The id of the ask that it serves.
    pub ask: u32,
    pub label: Label,
    pub stretch: Stretch,
    pub pacing: Pacing,
    pub is_record: bool,
    pub state: State,
    /// How often it has been sent again under this number.
    pub repeats: u8,
    /// The frames that the line is taken to hold for it, unless it is set aside.
    pub expected: u32,
    /// Set on the first request of a burst, until that is answered.
    pub stamp: Option<Stamp>,
    /// Until when the edge's last word explains a pause in its frames: that it is in line, or is fetched.
    pub in_line_until: Time,
    pub fetched_until: Time,
    /// A bit for each frame that has yet to come.
    missing: u128,
    pub first_sent: Time,
    /// When it was last sent, and the highest number by then.
    at: Time,
    order: u32,
    /// When its latest frame came, and which that was.
    heard: Option<Time>,
    latest_index: u16,
    /// Whether any frame of that burst has come apart from its first.
    is_spread: bool,
    /// That of its first frame, unless it was repeated or the edge held it.
    round_trip: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    OnTheWay,
    /// A later request was answered at this time.
    Passed(Time),
    /// The edge waits for its parent, and says more by this time.
    Fetching(Time),
    /// The edge is overloaded, and says more by this time.
    InLine(Time),
    /// Nothing came, and it waits for its turn to be repeated.
    Unanswered,
    /// What has not come may be past the file's end.
    AwaitsLength,
}

impl Sent {
    pub fn new(now: Time, number: u32, ask: u32, label: Label, stretch: Stretch) -> Self {
        Self {
            number,
            ask,
            label,
            missing: bits(0..stretch.frames.len() as u16),
            stretch,
            pacing: Pacing::default(),
            is_record: false,
            state: State::OnTheWay,
            repeats: 0,
            expected: 0,
            stamp: None,
            in_line_until: Time::ZERO,
            fetched_until: Time::ZERO,
            first_sent: now,
            at: now,
            order: number,
            heard: None,
            latest_index: 0,
            is_spread: false,
            round_trip: None,
        }
    }

    /// `order` is the highest number that has been used.
    pub fn repeat(&mut self, now: Time, order: u32) {
        self.state = State::OnTheWay;
        self.repeats = self.repeats.saturating_add(1);
        self.at = now;
        self.order = order;
    }

    /// Sets it aside while the edge holds it. Its next frame then counts as a first.
    pub fn hold(&mut self, state: State) {
        self.state = state;
        self.heard = None;
    }

    /// Why the edge may still have the rest of it. A turn or a fetched piece can end within a request.
    pub fn reason_for_pause(&self, now: Time) -> Option<State> {
        match self.state {
            _ if self.is_record || !self.lacks_its_end() => None,
            State::OnTheWay | State::Passed(_)
                if now < self.fetched_until && self.pacing.burst > 0 =>
            {
                Some(State::Fetching(self.fetched_until))
            }
            State::OnTheWay | State::Fetching(_) if now < self.in_line_until => {
                Some(State::InLine(self.in_line_until))
            }
            _ => None,
        }
    }

    pub fn lacks_its_end(&self) -> bool {
        self.lacks(self.stretch.frames.end - 1)
    }

    /// Stops waiting for the frames that later ones have passed, and gives them.
    pub fn take_passed_frames(&mut self) -> Vec<Range<u16>> {
        let Range { start, end } = self.stretch.frames;
        let mut gaps = self.gaps();
        gaps.pop_if(|gap| gap.end == end);
        for gap in &gaps {
            self.missing &= !bits(gap.start - start..gap.end - start);
        }
        self.expected = self.expected.min(self.missing());
        gaps
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Fetching(_) | State::InLine(_))
    }

    /// Whether it is for content that nothing is known to hold up.
    pub fn awaits_content(&self) -> bool {
        !self.is_record && !self.is_held() && self.state != State::AwaitsLength
    }

    pub fn is_answered(&self) -> bool {
        self.heard.is_some()
    }

    pub fn missing(&self) -> u32 {
        self.missing.count_ones()
    }

    /// The frames that the edge sends at once.
    fn burst(&self) -> u16 {
        if self.pacing.burst == 0 {
            self.stretch.frames.len() as u16
        } else {
            self.pacing.burst.into()
        }
    }

    /// How long the edge pauses before the last burst, from the latest frame on.
    fn pauses_left(&self) -> Duration {
        let Range { start, end } = self.stretch.frames;
        let bursts = (end - 1 - start) / self.burst()
            - self.latest_index.saturating_sub(start) / self.burst();
        self.pacing.pause_after((bursts * self.burst()).into())
    }

    /// What each of its bursts has lost, on a path whose shortest round trip is `least`.
    pub fn losses(&self, least: Duration) -> impl Iterator<Item = Loss> {
        let length = self.stretch.frames.len() as u16;
        let wait = self.round_trip.map(|round_trip| round_trip.saturating_sub(least));
        let is_passed = matches!(self.state, State::Passed(_));
        (0..length).step_by(self.burst().into()).map(move |start| {
            let frames = u32::from(self.burst().min(length - start));
            let missing = self.missing >> start << (u128::BITS - frames);
            // An end that nothing has passed may only be late.
            let is_sure =
                is_passed || self.latest_index >= self.stretch.frames.start + start + self.burst();
            let at_end = if is_sure { missing.leading_ones() } else { 0 };
            let within = missing.count_ones() - missing.leading_ones();
            Loss { frames: within + at_end, at_end, before_end: frames - at_end, wait }
        })
    }

    /// The missing frames, in order.
    pub fn gaps(&self) -> Vec<Range<u16>> {
        let mut gaps = Vec::<Range<u16>>::new();
        for index in self.stretch.frames.clone().filter(|&index| self.lacks(index)) {
            match gaps.last_mut() {
                Some(gap) if gap.end == index => gap.end += 1,
                _ => gaps.push(index..index + 1),
            }
        }
        gaps
    }

    fn lacks(&self, index: u16) -> bool {
        let frames = &self.stretch.frames;
        frames.contains(&index) && self.missing & 1 << (index - frames.start) != 0
    }
}

fn bits(places: Range<u16>) -> u128 {
    (1 << places.end) - (1 << places.start)
}

/// What a frame showed.
#[derive(Debug, Default)]
pub(super) struct Arrival {
    pub ask: u32,
    pub is_record: bool,
    /// Whether it is the first frame of its request.
    pub is_first: bool,
    /// Whether it shows that its request was lost, since only the repeat was answered.
    pub needed_repeat: bool,
    /// The time since the frame before it in its request, if that came last.
    pub after: Option<Duration>,
    /// Set for the first frame of a burst.
    pub stamp: Option<Stamp>,
    /// Set for a first frame, unless the request was repeated or the edge held it.
    pub round_trip: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct Flight {
    /// In the order of their numbers.
    pub requests: VecDeque<Sent>,
    /// The shortest round trip, the smoothed one, and its variation (RFC 6298).
    pub least: Duration,
    pub usual: Duration,
    pub variation: Duration,
    /// What the hello took beyond `usual`, until a round trip is measured.
    hello_wait: Duration,
    reordering: Duration,
    /// When the request that is being answered should have its last burst, and the longest recent pause
    /// between two frames of one burst.
    flowed: Time,
    pause: Duration,
    /// Time-outs since a round trip was last measured, and when the latest was.
    backoffs: u32,
    timed_out: Time,
    /// The longest recent wait for frames that were in line, and the probes since frames last came.
    line_wait: Duration,
    probes: u32,
}

impl Flight {
    /// `handshake` is the link's first round trip. A hello that took far longer may have waited at an edge
    /// that stood still, which says nothing of how soon a request is lost.
    pub fn new(hello_time: Duration, handshake: Option<Duration>) -> Self {
        let likely_max = handshake.map_or(hello_time, |it| 2 * it + HELLO_LATENESS_MAX);
        let round_trip = hello_time.min(likely_max);
        Self {
            requests: VecDeque::new(),
            // Later round trips lower this, and nothing raises it.
            least: hello_time,
            usual: round_trip,
            variation: round_trip / 4,
            hello_wait: hello_time - round_trip,
            reordering: REORDERING_FIRST,
            flowed: Time::ZERO,
            pause: round_trip / 2,
            backoffs: 0,
            timed_out: Time::ZERO,
            line_wait: Duration::ZERO,
            probes: 0,
        }
    }

    /// How long an answer may well take. The hello may also have waited in a queue that still stands.
    pub fn slow_round_trip(&self) -> Duration {
        self.usual + self.variation + self.hello_wait
    }

    /// The frames that are on the line, and those that wait at an overloaded edge.
    pub fn load(&self) -> (u32, u32) {
        let mut load = (0, 0);
        for sent in &self.requests {
            match sent.state {
                State::OnTheWay => load.0 += sent.expected,
                State::InLine(_) => load.1 += sent.expected,
                _ => {}
            }
        }
        load
    }

    pub fn find(&mut self, number: u32) -> Option<&mut Sent> {
        let place = self.requests.binary_search_by_key(&number, |sent| sent.number).ok()?;
        self.requests.get_mut(place)
    }

    /// Takes note of a frame. `None` if no request lacks it.
    pub fn receive(&mut self, now: Time, label: Label, index: u16) -> Option<Arrival> {
        let place =
            self.requests.iter().position(|sent| sent.label == label && sent.lacks(index))?;
        let sent = &mut self.requests[place];
        sent.missing &= !(1 << (index - sent.stretch.frames.start));
        sent.expected = sent.expected.saturating_sub(1);
        let taken = now - sent.at;
        let is_late_original = sent.stretch.is_repair && taken < self.least * 7 / 8;
        let mut arrival =
            Arrival { ask: sent.ask, is_record: sent.is_record, ..Arrival::default() };
        let burst_of = |index: u16| index.saturating_sub(sent.stretch.frames.start) / sent.burst();
        let is_same_burst = burst_of(index) == burst_of(sent.latest_index);
        let is_next = index == sent.latest_index + 1;
        let is_in_first_burst = burst_of(index) == 0;
        sent.latest_index = sent.latest_index.max(index);
        if is_late_original {
            self.note_reordering();
        } else if let Some(before) = sent.heard.replace(now) {
            // Frames that were joined to the first crossed the line before it was seen.
            sent.is_spread = is_same_burst && (sent.is_spread || now - before > JOINED_WITHIN);
            if sent.is_spread {
                self.pause = (self.pause - self.pause / 64).max(now - before);
                arrival.after = Some(now - before).filter(|_| is_next);
            }
        } else {
            arrival.is_first = true;
            arrival.stamp = sent.stamp.take();
            if sent.repeats == 0 && !sent.is_held() && is_in_first_burst {
                sent.round_trip = Some(taken);
                arrival.round_trip = Some(taken);
            }
            arrival.needed_repeat = sent.repeats > 0 && taken >= self.least;
            if matches!(sent.state, State::InLine(_)) {
                let wait = now - sent.at.max(self.flowed);
                self.line_wait = wait.max(self.line_wait * 7 / 8);
            }
            if !matches!(sent.state, State::Passed(_)) {
                sent.state = State::OnTheWay;
            }
            self.note_answer(now, place, arrival.round_trip);
        }
        if !self.requests[place].is_record {
            self.flowed = now + self.requests[place].pauses_left();
            self.probes = 0;
        }
        if self.requests[place].missing == 0 {
            self.requests.remove(place);
        }
        Some(arrival)
    }

    fn note_answer(&mut self, now: Time, place: usize, round_trip: Option<Duration>) {
        let Sent { number, is_record, ref stretch, .. } = self.requests[place];
        if let Some(round_trip) = round_trip {
            if !stretch.is_repair {
                self.least = self.least.min(round_trip);
            }
            self.variation = (self.variation * 3 + self.usual.abs_diff(round_trip)) / 4;
            self.usual = (self.usual * 7 + round_trip) / 8;
            self.backoffs = 0;
            self.hello_wait = Duration::ZERO;
        }
        let is_repair = stretch.is_repair;
        for earlier in self.requests.range_mut(..place) {
            let gave_way = is_repair && !earlier.stretch.is_repair && now < earlier.in_line_until;
            let is_passed =
                earlier.order < number && (earlier.is_record || !is_record) && !gave_way;
            if is_passed && matches!(earlier.state, State::OnTheWay | State::InLine(_)) {
                earlier.state = State::Passed(now);
            }
        }
    }

    /// A frame has come after it was given up.
    pub fn note_reordering(&mut self) {
        self.reordering = (self.reordering + self.least / 8).min(self.usual + LATENESS_MIN);
    }

    /// Stops waiting for the frames of an ask that its run does not have.
    pub fn trim(&mut self, now: Time, ask: u32, existing: &Range<u16>) {
        self.requests.retain_mut(|sent| {
            if sent.ask != ask {
                return true;
            }
            let kept = overlap(&sent.stretch.frames, existing);
            if kept.is_empty() {
                return false;
            }
            let start = sent.stretch.frames.start;
            sent.missing &= bits(kept.start - start..kept.end - start);
            sent.expected = sent.missing();
            if sent.state == State::AwaitsLength {
                sent.state = State::Passed(now);
            }
            sent.missing != 0
        });
    }

    /// When a request counts as lost, if nothing more is heard.
    pub fn deadline(&self, sent: &Sent) -> Option<Time> {
        let lateness = (self.variation * 4).max(self.usual / 8).max(LATENESS_MIN);
        // The first time-outs do not back off, since a flood loses requests at random.
        let answer_due = sent.at + (self.usual + lateness) * (1 << self.backoffs.saturating_sub(1));
        let heard = sent.heard.unwrap_or(Time::ZERO);
        let end_due = if sent.is_answered() { heard + sent.pauses_left() } else { heard };
        match sent.state {
            State::OnTheWay => {
                Some(answer_due.max(self.flowed.max(end_due) + self.pause * 2 + lateness))
            }
            State::Passed(at) if sent.is_record => Some(answer_due.max(at.max(heard) + lateness)),
            State::Passed(at) => Some(at.max(heard) + self.reordering),
            State::Fetching(until) | State::InLine(until) => Some(until + lateness),
            State::Unanswered | State::AwaitsLength => None,
        }
    }

    /// When to send a probe, if all content that is awaited is said to be in line. The edge does not say
    /// when they have left it, so only a later answer can show that theirs was lost.
    pub fn probe_due(&self) -> Option<Time> {
        let mut latest = None;
        for sent in self.requests.iter().filter(|sent| !sent.is_record) {
            match sent.state {
                State::InLine(_) => latest = latest.max(Some(sent.at)),
                State::Unanswered | State::AwaitsLength => {}
                State::OnTheWay | State::Passed(_) | State::Fetching(_) => return None,
            }
        }
        let wait = (PROBE_AFTER + self.least).max(self.line_wait * PROBE_AFTER_WAITS);
        Some(latest?.max(self.flowed) + wait).filter(|_| self.probes < PROBES_MAX)
    }

    pub fn note_probe(&mut self) {
        self.probes += 1;
    }

    /// Takes note that a request had no answer in time. Says whether that is news: one that was sent
    /// before the last such time-out is likely to share its cause.
    pub fn note_time_out(&mut self, now: Time, place: usize) -> bool {
        let sent = &self.requests[place];
        let is_news = sent.state == State::OnTheWay && sent.at >= self.timed_out;
        if is_news {
            self.timed_out = now;
            self.backoffs = BACKOFFS_MAX.min(self.backoffs + 1);
        }
        is_news
    }

    /// Whether answers come without much delay. Otherwise one that seems lost may be held up.
    pub fn is_prompt(&self) -> bool {
        self.usual + self.variation < self.least * 3 / 2 + LATENESS_MIN * 3
    }

    /// Whether requests have timed out twice in a row.
    pub fn is_backing_off(&self) -> bool {
        self.backoffs > 1
    }
}
