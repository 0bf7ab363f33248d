//! A session's open asks, from their arrival until their frames are in the outbox.
//!
//! An ask is first *unread*. Once its payer may ask, its file or record is looked up. An ask for frames
//! then waits in the queue for its pace, the payer's turn and room in the session's window. If its
//! frames are not in memory, it steps aside among the [`Misses`] until they are.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use ridgeline_proof::{NameId, Time};
use ridgeline_relay::{FramedRun, Listed, Lookup, Reading};
use ridgeline_wire::datagram::{
    FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES, FramesAsk, Intent, Notice, PROOF_FRAMES, RecordAsk,
    encode_counted, encode_frames,
};
use ridgeline_wire::{Refusal, Voucher};

use super::challenges::Challenges;
use super::job::Job;
use super::misses::Misses;
use super::outbox::Outbox;
use super::prefetch::prefetch;
use super::socket::Route;
use super::usage::Usage;
use crate::asks::dishonest;
use crate::limits::{
    BURST_BYTES_MAX, LOOKUPS_OPEN_MAX, PACING_SLACK, REPAIRS_OUT_OF_TURN, TIMETABLE_FRAMES_MAX,
    TIMETABLE_REACH, turn_bytes,
};
use crate::session::{Recourse, Session};

/// A request that has a number.
pub(super) enum Numbered {
    Frames(FramesAsk),
    Intent(Intent),
    Record(RecordAsk),
}

impl Numbered {
    pub fn number(&self) -> u32 {
        match self {
            Self::Frames(ask) => ask.number,
            Self::Intent(intent) => intent.number,
            Self::Record(ask) => ask.number,
        }
    }
}

/// What answering takes, for one moment.
pub(super) struct Answering<'a> {
    pub now: Time,
    pub session: &'a Session,
    pub route: Route,
    pub outbox: &'a mut Outbox,
    pub challenges: &'a mut Challenges,
}

/// Why a session sends nothing more for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pause {
    /// Its asks are answered, or wait for something that will wake it.
    Done,
    /// The player's pacing.
    Until(Time),
    InLine,
    Unconfirmed,
}

#[derive(Default)]
pub(super) struct OpenAsks {
    unread: VecDeque<Numbered>,
    records: Vec<(RecordAsk, Lookup<Bytes>)>,
    files: Vec<(Numbered, Lookup<Listed>)>,
    queue: VecDeque<Job>,
    misses: Misses,
    /// The file of its latest ask, which the next is likely to name too.
    last_file: Option<Rc<Listed>>,
    cursor: Option<Reading>,
    /// When its pacing allows the next burst, by the timetable's clock.
    next_burst_at: Duration,
    /// It has been given content, and so is not turned away under overload.
    has_begun: bool,
    /// The frames and the requests that it has had repaired since its last turn.
    repaired: (usize, usize),
    usage: Usage,
    /// What the player has yet to be told.
    pub notices: Vec<Notice>,
}

impl OpenAsks {
    pub fn len(&self) -> usize {
        let looked_up = self.records.len() + self.files.len();
        self.unread.len() + looked_up + self.queue.len() + self.misses.len()
    }

    pub fn prefetch_parts(&self) {
        prefetch(self.unread.as_slices().0.as_ptr());
        prefetch(self.queue.as_slices().0.as_ptr());
        if let Some(listed) = &self.last_file {
            prefetch(Rc::as_ptr(listed));
        }
        if let Some(cursor) = &self.cursor {
            prefetch(cursor.framed_address());
        }
        self.usage.prefetch_parts();
    }

    pub fn push(&mut self, request: Numbered) {
        self.unread.push_back(request);
    }

    /// Drops the asks with these numbers, which are in order.
    pub fn cancel(&mut self, numbers: &[u32]) {
        let stays = |number| numbers.binary_search(&number).is_err();
        self.unread.retain(|request| stays(request.number()));
        self.files.retain(|(request, _)| stays(request.number()));
        self.queue.retain(|job| stays(job.number));
        self.misses.retain(stays);
    }

    /// The numbers of the asks that wait for a parent, the disk or a round.
    pub fn fetching(&self) -> impl Iterator<Item = u32> {
        let records = self.records.iter().map(|(ask, _)| ask.number);
        let files = self.files.iter().map(|(request, _)| request.number());
        records.chain(files).chain(self.misses.waiting_numbers())
    }

    pub fn has_fetched_ahead(&self) -> bool {
        self.misses.is_ahead()
    }

    /// The notice for those that wait for their turn.
    pub fn in_line(&self) -> Option<Notice> {
        let numbers = self.queue.iter().map(|job| job.number);
        let numbers = numbers.chain(self.unread.iter().map(Numbered::number));
        Some(Notice::InLine { first: numbers.clone().min()?, last: numbers.max()? })
    }

    /// Lets repairs pass the other asks, whose frames are of no use to the player without them, and sends a
    /// few at once. It takes asks that are passed for lost, unless it was told that they are [in line](Self::in_line).
    pub fn put_repairs_first(&mut self, cx: &mut Context, to: &mut Answering) {
        let (frames_max, requests_max) = REPAIRS_OUT_OF_TURN;
        let may_repair =
            !to.session.asker.is_debtor() && self.has_begun && to.challenges.has_room();
        let is_repair = |it: &Numbered| matches!(it, Numbered::Frames(ask) if ask.is_repair);
        while may_repair
            && self.repaired.1 < requests_max
            && self.records.len() + self.files.len() < LOOKUPS_OPEN_MAX
            && let Some(place) = self.unread.iter().position(is_repair)
        {
            self.repaired.1 += 1;
            let request = self.unread.remove(place).expect("it was just found");
            self.read_counted(cx, to, request);
        }
        // The player waits for the earliest frames, so a repair of later ones keeps its place. And an ask
        // that came only when it was repeated takes the place that its number gives it.
        let place = |job: &Job| (job.listed.file.name_id(), (job.run, job.frames.start));
        let first =
            self.queue.iter().filter(|job| !job.is_repair).min_by_key(|job| job.number).map(place);
        let is_urgent = |job: &Job| {
            let (name, start) = place(job);
            job.is_repair && first.is_none_or(|first| name != first.0 || start < first.1)
        };
        self.queue.make_contiguous().sort_by_key(|job| (!is_urgent(job), job.number));
        while may_repair
            && self.repaired.0 < frames_max
            && let Some(job) = self.queue.front().filter(|job| job.is_repair)
        {
            let most = job.frames.len().min(frames_max - self.repaired.0);
            if self.send_next(to, || Poll::Ready(most * FRAME_PAYLOAD_BYTES)).is_err() {
                return;
            }
            self.repaired.0 += most.max(frames_max / requests_max);
        }
    }

    /// Reports what has been sent, and forgets the file, whose name may be signed again.
    pub fn report(&mut self, session: &Session) {
        self.usage.report(session);
        self.last_file = None;
        self.unread.shrink_to(LOOKUPS_OPEN_MAX);
        self.queue.shrink_to(LOOKUPS_OPEN_MAX);
    }

    /// Answers as much as can be now.
    pub fn answer(&mut self, cx: &mut Context, to: &mut Answering) -> Pause {
        if !to.challenges.has_room() {
            return if self.len() == 0 { Pause::Done } else { Pause::Unconfirmed };
        }
        self.poll_lookups(cx, to);
        let reading = self.read_requests(cx, to);
        loop {
            self.poll_misses(cx, to);
            let missed = self.misses.len();
            let sent = to.challenges.sent();
            let sending = self.send_queue(cx, to);
            // What it has been sent makes room to fetch further ahead.
            let may_fetch = missed > 0 && to.challenges.sent() > sent;
            if self.misses.len() == missed && !may_fetch {
                return if sending == Pause::Done { reading } else { sending };
            }
        }
    }

    fn read_requests(&mut self, cx: &mut Context, to: &mut Answering) -> Pause {
        while !self.unread.is_empty() && self.records.len() + self.files.len() < LOOKUPS_OPEN_MAX {
            if !to.challenges.has_room() {
                return Pause::Unconfirmed;
            }
            if !to.session.asker.may_ask(cx, to.now) {
                return Pause::InLine;
            }
            let request = self.unread.pop_front().expect("there is one");
            self.read_counted(cx, to, request);
        }
        if self.unread.is_empty() { Pause::Done } else { Pause::InLine }
    }

    fn read_counted(&mut self, cx: &mut Context, to: &mut Answering, request: Numbered) {
        let number = request.number();
        to.session.asker.note_request();
        to.session.shared().metrics.serve.asks.inc();
        if self.read(cx, to, request).is_pending() {
            self.notices.push(Notice::Fetching(number));
        }
    }

    fn read(&mut self, cx: &mut Context, to: &mut Answering, request: Numbered) -> Poll<()> {
        let name = match request {
            Numbered::Record(record) => {
                let Some(ask) = record.ask else {
                    let why = to.session.refuse_unknown_ask();
                    self.notices.push(Notice::Refused(record.number, why));
                    return Poll::Ready(());
                };
                return self.poll_record(cx, to, record, to.session.record(to.now, ask));
            }
            Numbered::Frames(_) if dishonest::stalls() => return Poll::Pending,
            Numbered::Frames(ref ask) => {
                // A proof must be that of the latest binding. The content is the same under each.
                self.last_file.take_if(|_| ask.frames.start < PROOF_FRAMES);
                ask.name
            }
            Numbered::Intent(intent) => intent.name,
        };
        match self.known_file(name) {
            _ if dishonest::denies() => self.admit(to, request, Err(Refusal::NotFound)),
            Some(listed) => self.admit(to, request, Ok(listed)),
            None => {
                return self.poll_file(cx, to, request, to.session.directory().file(to.now, name));
            }
        }
        Poll::Ready(())
    }

    fn known_file(&self, name: NameId) -> Option<Rc<Listed>> {
        self.last_file.clone().filter(|listed| listed.file.name_id() == name)
    }

    fn poll_lookups(&mut self, cx: &mut Context, to: &mut Answering) {
        for (ask, lookup) in std::mem::take(&mut self.records) {
            let _ = self.poll_record(cx, to, ask, lookup);
        }
        for (request, lookup) in std::mem::take(&mut self.files) {
            let _ = self.poll_file(cx, to, request, lookup);
        }
    }

    fn poll_record(
        &mut self,
        cx: &mut Context,
        to: &mut Answering,
        ask: RecordAsk,
        mut lookup: Lookup<Bytes>,
    ) -> Poll<()> {
        match lookup.poll_unpin(cx) {
            Poll::Pending => {
                self.records.push((ask, lookup));
                return Poll::Pending;
            }
            Poll::Ready(Err(why)) => self.refuse(to.session, ask.number, why),
            Poll::Ready(Ok(record)) => {
                let counted = encode_counted(&record);
                if usize::from(ask.frames.start) * FRAME_PAYLOAD_BYTES >= counted.len() {
                    self.refuse(to.session, ask.number, Refusal::PastEnd);
                    return Poll::Ready(());
                }
                let bytes = to.outbox.add(to.route, |buffer| {
                    let start = buffer.len();
                    encode_frames(ask.label, (0, &counted), &ask.frames, (buffer, start));
                });
                to.challenges.note_sent(bytes);
                to.session.asker.note_found();
                to.session.asker.spend(bytes);
            }
        }
        Poll::Ready(())
    }

    fn poll_file(
        &mut self,
        cx: &mut Context,
        to: &Answering,
        request: Numbered,
        mut lookup: Lookup<Listed>,
    ) -> Poll<()> {
        let Poll::Ready(found) = lookup.poll_unpin(cx) else {
            self.files.push((request, lookup));
            return Poll::Pending;
        };
        let found = found
            .and_then(|listed| to.session.may_have(to.now, &listed.file).map(|()| Rc::new(listed)));
        self.last_file = found.clone().ok();
        self.admit(to, request, found);
        Poll::Ready(())
    }

    fn admit(&mut self, to: &Answering, request: Numbered, found: Result<Rc<Listed>, Refusal>) {
        let may_begin = |listed: &Listed, span| match self.has_begun {
            true => Ok(()),
            false => to.session.may_begin(listed, span, Recourse::OtherEdge),
        };
        match request {
            Numbered::Frames(ask) => {
                let job = found.and_then(|listed| {
                    to.session.check_voucher(&listed.file, ask.voucher, |key| {
                        Voucher::for_frames(key, ask.name, ask.run, &ask.frames)
                    })?;
                    Job::new(&ask, listed)
                });
                match job.and_then(|job| may_begin(&job.listed, job.span()).map(|()| job)) {
                    Ok(job) => {
                        self.has_begun = true;
                        to.session.note_ask(to.now, crate::experience::Transport::Udp);
                        to.session.asker.note_found();
                        to.session.reader.note_stated_rate(job.bytes_per_second());
                        self.queue.push_back(job);
                    }
                    Err(why) => self.refuse(to.session, ask.number, why),
                }
            }
            Numbered::Intent(Intent { number, span, .. }) => {
                let admitted = found.and_then(|listed| {
                    let span = span.within(listed.file.segments()).ok_or(Refusal::PastEnd)?;
                    may_begin(&listed, span).map(|()| (listed, span))
                });
                match admitted {
                    Ok((listed, span)) => self.misses.intend(number, listed, span),
                    Err(why) => to.session.note_refusal(why),
                }
            }
            Numbered::Record(_) => unreachable!("an ask for a record names no file"),
        }
    }

    /// Asks whose frames have come go to the front of the queue, in their order.
    fn poll_misses(&mut self, cx: &Context, to: &Answering) {
        let mut refused = Vec::new();
        let mut place = 0;
        self.misses.poll(cx, (to.now, to.session), |job, outcome| match outcome {
            Ok(()) => {
                self.queue.insert(place, job);
                place += 1;
            }
            // Only a relay has a use for the news that a parent has the name under another key.
            Err(Refusal::Stale) => refused.push((job.number, Refusal::Unavailable)),
            Err(why) => refused.push((job.number, why)),
        });
        for (number, why) in refused {
            self.refuse(to.session, number, why);
        }
    }

    fn send_queue(&mut self, cx: &Context, to: &mut Answering) -> Pause {
        let Answering { now, session, .. } = *to;
        while !self.queue.is_empty() {
            let rest = session.asker.credit().rest_of_segment();
            let credit = || rest.map_or_else(|| session.poll_credit(cx, now), Poll::Ready);
            match self.send_next(to, credit) {
                // A turn of short or copied bursts must take the worker no longer than any other.
                Ok(further_cost) => session.asker.spend(further_cost),
                Err(pause) => return pause,
            }
            self.repaired = (0, 0);
        }
        Pause::Done
    }

    /// Sends a burst of the queue's first ask, of up to `credit` bytes, or says why it cannot. Gives the part of
    /// a turn that it has cost beyond its content.
    fn send_next(
        &mut self,
        to: &mut Answering,
        credit: impl FnOnce() -> Poll<usize>,
    ) -> Result<usize, Pause> {
        let job = self.queue.front().expect("the caller has looked");
        self.cursor.take_if(|cursor| !cursor.is_at(&job.listed.file, job.run));
        let new = || to.session.reader.look_at(&job.listed.file, job.run);
        let ready = job.ready_frames(self.cursor.get_or_insert_with(new));
        if let Some(wait) = self.pacing_wait(to, job, ready.is_some()) {
            return Err(Pause::Until(to.now + wait));
        }
        if !to.challenges.has_room() {
            return Err(Pause::Unconfirmed);
        }
        let Poll::Ready(credit) = credit() else { return Err(Pause::InLine) };
        let mut job = self.queue.pop_front().expect("there is one");
        match job.check(to.now, to.session) {
            Ok(()) => Ok(self.send_burst(to, job, ready, credit.div_ceil(FRAME_PAYLOAD_BYTES))),
            Err(why) => {
                self.last_file = None;
                self.refuse(to.session, job.number, why);
                Ok(0)
            }
        }
    }

    /// How long its next burst must wait for its pace, unless it can wait in the timetable.
    fn pacing_wait(&self, to: &Answering, job: &Job, is_ready: bool) -> Option<Duration> {
        let timetable = to.outbox.timetable();
        if timetable.is_due(self.next_burst_at) {
            return None;
        }
        let wait = self.next_burst_at - timetable.clock();
        let reach = job.pacing.pause_after(TIMETABLE_FRAMES_MAX).min(TIMETABLE_REACH);
        if wait > reach {
            return Some(wait - reach / 4);
        }
        let will_stay = is_ready || !to.session.reader.is_memory_short(to.now);
        if will_stay && timetable.has_room(self.next_burst_at) { None } else { Some(wait) }
    }

    fn send_burst(
        &mut self,
        to: &mut Answering,
        mut job: Job,
        ready: Option<Arc<FramedRun>>,
        most: usize,
    ) -> usize {
        let Answering { now, session, .. } = *to;
        let cursor = self.cursor.as_mut().expect("it has been moved to the job's run");
        let earliest = to.outbox.timetable().clock().saturating_sub(PACING_SLACK);
        let leaves_at = self.next_burst_at.max(earliest);
        let Some(burst) = job.next_burst(ready, cursor, most) else {
            self.notices.push(Notice::Fetching(job.number));
            self.misses.wait_for(job);
            return 0;
        };
        let frames = burst.frames.clone();
        let cost = to.outbox.add_at(leaves_at, to.route, burst);
        let sent = job.file_bytes(frames.clone());
        let content = (sent.end - sent.start) as usize;
        let proof_frames = (frames.start..frames.end.min(PROOF_FRAMES)).len();
        let framing = frames.len() * FRAME_HEADER_BYTES + proof_frames * FRAME_PAYLOAD_BYTES;
        to.challenges.note_sent(content + framing);
        session.note_content(content);
        session.reader.note_taken(now, content);
        self.misses.note_sent(&job, &sent);
        self.next_burst_at = leaves_at + job.pacing.pause_after(frames.len());
        self.usage.note_sent(session, &job, frames);
        if !job.frames.is_empty() {
            self.queue.push_front(job);
        }
        turn_bytes(cost).min(BURST_BYTES_MAX).saturating_sub(content)
    }

    fn refuse(&mut self, session: &Session, number: u32, why: Refusal) {
        session.note_refusal(why);
        self.notices.extend(session.advice_before(why).map(Notice::Advice));
        self.notices.push(Notice::Refused(number, why));
    }
}
