//! The one cursor: an asker's place in a run, from memory or as it arrives.
//!
//! A stream takes its segments in order, and waits for them. A sender of datagrams comes back to a run
//! dozens of times and in any order, so it only looks at what is here: see `frames`.

mod frames;

use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time, payload_bytes};
use ridgeline_wire::{Refusal, Span};

use crate::id::RunId;
use crate::limits::{LARGE_BYTES_MIN, PASSING_SEGMENTS_MAX, PIECE_SEGMENTS_MIN};
use crate::memory::Standing;
use crate::memory_line::Place;
use crate::{Form, FramedRun, Listed, Payload, Reader, Run, Speed, Wait, Worker};

/// One asker's place in a run. Dropping it withdraws the wish, and ends a fetch that nobody else
/// waits for. It must always be polled by the same task.
pub struct Reading {
    worker: Rc<Worker>,
    /// Who pays for it. A guess must not keep its reader alive.
    reader: std::rc::Weak<Reader>,
    file: Arc<BoundFile>,
    number: u32,
    rest: Range<u32>,
    /// Weak, so that a reader who stalls keeps no memory. It looks the run up again if need be.
    run: Weak<Run>,
    /// A run that is in no cache.
    own: Option<Arc<Run>>,
    /// The run's count of changes when the task's waker was listed with it.
    listed: Option<u64>,
    queued: Option<Rc<Place>>,
    framed: Weak<FramedRun>,
    /// The calls that are to pass before ready frames are looked for again.
    next_look: u8,
    /// Segments that were fetched for it, and have yet to be counted.
    misses: u32,
    was_hit: bool,
    need: Need,
    is_first: bool,
}

/// When a reader will send what it misses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// As soon as it is here, since the socket has room. A short piece may then pass by the cache.
    Now,
    /// In its own time. The piece waits in the cache.
    Later,
}

impl Reader {
    /// Starts reading the front of `span`, if that is in memory or on its way there. The reading
    /// ends where that piece does.
    pub fn read_here(
        self: &Rc<Self>,
        now: Time,
        file: &Arc<BoundFile>,
        span: Span,
    ) -> Option<Reading> {
        let Range { start, end } = span.indexes();
        let run = self.worker.relay.cache.get(file, start).filter(|_| start < end)?;
        let span = Span::starting(start..end.min(run.room().end));
        let mut reading = Reading::new(&self.worker, Rc::downgrade(self), file, span);
        reading.enter(now, &run);
        if !reading.was_hit {
            self.fetch_opening(now, file, &reading.rest);
        }
        Some(reading)
    }

    /// Starts reading about `bytes` at the front of `span`, from the disk or a parent. Pieces end at
    /// multiples of their size, so that different readers' pieces line up.
    pub(crate) fn read(
        self: &Rc<Self>,
        now: Time,
        listed: &Listed,
        span: Span,
        (bytes, need): (usize, Need),
    ) -> Result<Reading, Refusal> {
        let Range { start, end } = span.indexes();
        let most = (bytes / SEGMENT_BYTES).clamp(PIECE_SEGMENTS_MIN, RUN_SEGMENTS as usize);
        let piece = 1 << most.ilog2();
        let end = if end - start > piece { (start + 1).next_multiple_of(piece) } else { end };
        let span = Span::starting(start..end);
        let need = if piece > PASSING_SEGMENTS_MAX { Need::Later } else { need };
        let mut reading =
            self.worker.begin(now, Rc::downgrade(self), &listed.file, (span, need))?;
        if let Some(run) = reading.run.upgrade().filter(|_| !reading.is_done()) {
            reading.rest.end = reading.rest.end.min(run.room().end);
        }
        if !reading.was_hit && !reading.is_done() {
            self.fetch_opening(now, &listed.file, &reading.rest);
            self.fetch_neighbours(listed);
        }
        Ok(reading)
    }
}

impl Worker {
    /// Starts reading the front of `span`, at the cost of `reader` if there is one. It does not count
    /// as a use of the content.
    pub(crate) fn begin(
        self: &Rc<Self>,
        now: Time,
        reader: std::rc::Weak<Reader>,
        file: &Arc<BoundFile>,
        (span, need): (Span, Need),
    ) -> Result<Reading, Refusal> {
        let span = span.within(file.segments()).ok_or(Refusal::PastEnd)?;
        let mut reading = Reading { need, ..Reading::new(self, reader, file, span) };
        match reading.open(now) {
            // It waits for memory once it is polled.
            Ok(_) | Err(Refusal::Busy) => Ok(reading),
            Err(refusal) => Err(refusal),
        }
    }

    /// Whether the start of `span` can be read without adding to an overload.
    pub fn has(&self, file: &BoundFile, span: Span) -> bool {
        let in_memory = self.relay.cache.get(file, span.indexes().start).is_some();
        let on_disk = || self.relay.disk.as_ref().is_some_and(|disk| disk.has(file, span));
        in_memory || (!self.is_short_of_memory() && on_disk())
    }
}

impl Reading {
    fn new(
        worker: &Rc<Worker>,
        reader: std::rc::Weak<Reader>,
        file: &Arc<BoundFile>,
        span: Span,
    ) -> Self {
        Self {
            worker: worker.clone(),
            reader,
            file: file.clone(),
            number: span.run(),
            rest: span.indexes(),
            run: Weak::new(),
            own: None,
            listed: None,
            queued: None,
            framed: Weak::new(),
            next_look: 0,
            misses: 0,
            was_hit: true,
            need: Need::Later,
            is_first: false,
        }
    }

    /// Counts it as a use of its piece, which is how content becomes popular.
    pub fn note_use(&self, listed: &Listed) {
        if let Some(run) = self.run.upgrade() {
            self.note_use_of(&run, &self.rest, listed);
        }
    }

    /// Says whether the segments had been used before.
    fn note_use_of(&self, run: &Run, indexes: &Range<u32>, listed: &Listed) -> bool {
        let again = run.note_read(indexes);
        if let Some(reader) = self.reader.upgrade().filter(|_| !again && !indexes.is_empty()) {
            reader.fetch_neighbours(listed);
        }
        again
    }

    /// Says that its reader has nothing open before it. Only such a one leaves the cache of its own
    /// accord, so that a reader who stalls keeps little outside it.
    pub fn note_first(&mut self) {
        self.is_first = true;
    }

    /// The binding that it reads under.
    pub fn file(&self) -> &Arc<BoundFile> {
        &self.file
    }

    /// The segments that have yet to be taken.
    pub fn rest(&self) -> Range<u32> {
        self.rest.clone()
    }

    /// The segment after its last.
    pub fn end(&self) -> u32 {
        self.rest.end
    }

    /// Whether all of it was in memory when it began.
    pub fn was_hit(&self) -> bool {
        self.was_hit
    }

    /// Whether every payload has been taken.
    pub fn is_done(&self) -> bool {
        self.rest.is_empty()
    }

    /// The length of the payloads that have yet to be taken.
    pub fn bytes_left(&self) -> usize {
        payload_bytes(self.file.length, self.rest.start, self.rest.len() as u32)
    }

    /// Whether all that is left is in memory.
    pub fn has_arrived(&self) -> bool {
        self.run.upgrade().is_some_and(|run| run.verified(&self.rest) == self.rest)
    }

    /// The run's encoded proof.
    pub fn poll_proof(&mut self, cx: &Context, now: Time) -> Poll<Result<Bytes, Refusal>> {
        let none = self.rest.start..self.rest.start;
        self.poll(cx, now, none, |run, _| Some(run.proof()?.encoded().clone()))
    }

    /// The next verified segments: as many as have arrived and fit `bytes_max`, but at least one.
    /// There must be some left.
    pub fn poll_payload(
        &mut self,
        cx: &Context,
        now: Time,
        (bytes_max, speed): (usize, Speed),
    ) -> Poll<Result<Payload, Refusal>> {
        assert!(!self.is_done());
        let take = |run: &Run, rest: &mut Range<u32>| {
            let first = rest.start;
            let payload = run.take(rest, bytes_max, speed)?;
            Some((payload, rest.start - first, run.note_taken(&(first..rest.start))))
        };
        let taken = self.poll(cx, now, self.rest.clone(), take);
        taken.map_ok(|(payload, segments, fetched)| {
            if let Some((reader, run)) = self.reader.upgrade().zip(self.own.as_ref()) {
                let id = RunId::of(&self.file, self.number);
                reader.proof.set(run.proof().map(|proof| (id, proof.clone())));
            }
            if let Some(piece) = self.run.upgrade() {
                self.worker.relay.cache.note_streamed(now, &piece);
            }
            self.misses += fetched;
            self.count_sent(segments);
            payload
        })
    }

    /// Counts so many of the segments that it has found as hits or misses.
    pub fn count_sent(&mut self, segments: u32) {
        let metrics = &self.worker.relay.metrics;
        let misses = std::mem::take(&mut self.misses);
        metrics.hits.inc_by(segments.saturating_sub(misses).into());
        if misses > 0 {
            metrics.misses.inc_by(misses.into());
        }
    }

    fn poll<T>(
        &mut self,
        cx: &Context,
        now: Time,
        awaited: Range<u32>,
        take: impl Fn(&Run, &mut Range<u32>) -> Option<T>,
    ) -> Poll<Result<T, Refusal>> {
        loop {
            let run = match self.current(now).map_or_else(|| self.open(now), Ok) {
                Err(Refusal::Busy) if self.need == Need::Later && self.may_pass(now) => {
                    self.need = Need::Now;
                    continue;
                }
                Err(Refusal::Busy) => {
                    let standing = self.standing();
                    let place = self.queued.get_or_insert_default();
                    self.worker.wait_for_memory(standing, place, cx.waker());
                    return Poll::Pending;
                }
                run => run?,
            };
            if self.listed == Some(run.changes()) {
                return Poll::Pending;
            }
            if let Some(taken) = take(&run, &mut self.rest) {
                self.listed = None;
                return Poll::Ready(Ok(taken));
            }
            match run.wait(&awaited, cx.waker()) {
                Wait::Listed(changes) => {
                    self.listed = Some(changes);
                    return Poll::Pending;
                }
                Wait::Failed(refusal) => {
                    if refusal == Refusal::Stale {
                        self.worker.relay.directory.note_disputed(self.file.name_id());
                    }
                    return Poll::Ready(Err(refusal));
                }
                Wait::Retry => self.claim(now, &run),
            }
        }
    }

    fn standing(&self) -> Standing {
        match self.reader.upgrade() {
            Some(reader) if reader.is_rationed.get() => Standing::Rationed,
            _ => Standing::Good,
        }
    }

    /// The form of a piece that is made for it. What is fetched stays plain, for the disk's writer.
    fn form(&self) -> Form {
        let wanted = self.reader.upgrade().map_or(Form::Plain, |reader| reader.form.get());
        let span = Span::starting(self.rest.clone());
        let is_stored =
            || self.worker.relay.disk.as_ref().is_some_and(|it| it.has(&self.file, span));
        if wanted == Form::Framed && is_stored() { wanted } else { Form::Plain }
    }

    /// Whether it had better read a short piece into memory of its own than wait for the cache.
    fn may_pass(&self, now: Time) -> bool {
        let is_slow = |reader: Rc<Reader>| reader.appetite(now).1 == Speed::Slow;
        self.is_first && self.reader.upgrade().is_some_and(is_slow)
    }

    /// The piece that it was reading, if that is still here and has its next segment.
    fn current(&mut self, now: Time) -> Option<Arc<Run>> {
        let run = self.run.upgrade();
        if run.is_none() && !self.run.ptr_eq(&Weak::new()) && self.may_pass(now) {
            // It did not take this before it was evicted, and would not again.
            self.need = Need::Now;
        }
        let has_next = |run: &Run| self.is_done() || run.room().contains(&self.rest.start);
        run.filter(|run| !run.is_discarded() && has_next(run))
    }

    /// Finds the piece with its next segment, or makes room for one, and starts filling it.
    fn open(&mut self, now: Time) -> Result<Arc<Run>, Refusal> {
        let (cache, Range { start, end }) = (&self.worker.relay.cache, self.rest.clone());
        let standing = self.standing();
        let run = if self.rest.is_empty() {
            let own = || self.own.insert(Run::for_proof(self.file.clone(), self.number)).clone();
            cache.proven(&self.file, self.number).unwrap_or_else(own)
        } else if self.need == Need::Now && self.file.length > LARGE_BYTES_MIN as u64 {
            let piece = start..end.min((start + 1).next_multiple_of(PASSING_SEGMENTS_MAX));
            let proof = self.reader.upgrade().and_then(|reader| reader.proof.take());
            let proof = proof.filter(|(id, _)| *id == RunId::of(&self.file, self.number));
            let proof = proof.map(|(_, proof)| proof);
            let run = cache.get_or_pass(now, (&self.file, piece), standing, proof)?;
            self.own = run.is_passing().then(|| run.clone());
            run
        } else {
            cache.get_or_add_for(now, (&self.file, start..end), standing, self.form()).inspect_err(
                |_| {
                    self.was_hit = false;
                    let is_news = self.queued.is_none() && standing == Standing::Good;
                    self.worker.relay.metrics.memory_waits.inc_by(is_news.into());
                },
            )?
        };
        if self.queued.take().is_some() {
            self.worker.memory_line(standing).wake(1);
        }
        self.enter(now, &run);
        Ok(run)
    }

    fn enter(&mut self, now: Time, run: &Arc<Run>) {
        (self.run, self.listed) = (Arc::downgrade(run), None);
        if run.proof().is_none() || run.verified(&self.rest) != self.rest {
            self.was_hit = false;
            self.claim(now, run);
        }
    }

    fn claim(&self, now: Time, run: &Arc<Run>) {
        // All are taken first, so that one that fails at once is not taken again.
        let claims: smallvec::SmallVec<[_; 1]> =
            std::iter::from_fn(|| run.claim(&self.rest)).collect();
        for claim in claims {
            if let Some(reader) = self.reader.upgrade().filter(|_| !claim.is_shared()) {
                reader.missed_bytes.update(|bytes| bytes + claim.bytes_left() as u64);
                if !reader.is_rationed.get() {
                    run.note_owed();
                }
            }
            self.worker.fill(now, claim);
        }
    }

    /// Waits until all of it is in memory.
    pub(crate) async fn arrived(mut self) -> Result<(), Refusal> {
        std::future::poll_fn(|cx| self.poll_arrived(cx, Time::now())).await
    }

    /// Waits for its next segment, and takes nothing.
    pub fn poll_next_segment(&mut self, cx: &Context, now: Time) -> Poll<Result<(), Refusal>> {
        let has_it =
            |run: &Run, rest: &mut Range<u32>| (!run.verified(rest).is_empty()).then_some(());
        self.poll(cx, now, self.rest.clone(), has_it)
    }

    /// Passes over the segments that have arrived, and is ready once all have.
    pub fn poll_arrived(&mut self, cx: &Context, now: Time) -> Poll<Result<(), Refusal>> {
        while !self.is_done() {
            let (rest, skip) = (self.rest.clone(), |run: &Run, rest: &mut Range<u32>| {
                let verified = run.verified(rest);
                rest.start = verified.end;
                (!verified.is_empty()).then_some(())
            });
            ready!(self.poll(cx, now, rest, skip))?;
        }
        Poll::Ready(Ok(()))
    }
}
