//! What is being brought into memory for one session: for its asks that have missed, and ahead of it
//! for its intents, as far as its allowance goes.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time};
use ridgeline_relay::{Listed, Reading};
use ridgeline_wire::{Refusal, Span};

use super::job::Job;
use crate::limits::MISS_SEGMENTS_MIN;
use crate::session::Session;

const MISS_BYTES_MIN: usize = MISS_SEGMENTS_MIN as usize * SEGMENT_BYTES;

struct Fetch {
    reading: Reading,
    run: u32,
    /// What it counts for against the allowance. A small file has a cost beside its bytes.
    weight: usize,
}

impl Fetch {
    fn is_of(&self, file: &Arc<BoundFile>, run: u32) -> bool {
        self.run == run && Arc::ptr_eq(self.reading.file(), file)
    }
}

/// Segments of one run that the player has said it will ask for, and that have yet to be looked at.
struct Intended {
    number: u32,
    listed: Rc<Listed>,
    indexes: Range<u32>,
}

#[derive(Default)]
pub(super) struct Misses {
    /// Asks whose next frame is not in memory, oldest first.
    waiting: VecDeque<Job>,
    intents: VecDeque<Intended>,
    fetches: Vec<Fetch>,
    /// Bytes fetched for the session, less those that it has been sent since.
    ahead: usize,
}

impl Misses {
    /// The asks and intents that it holds.
    pub fn len(&self) -> usize {
        self.waiting.len() + self.intents.len()
    }

    /// Whether bytes have been fetched that the session has yet to be sent.
    pub fn is_ahead(&self) -> bool {
        self.ahead > 0
    }

    pub fn waiting_numbers(&self) -> impl Iterator<Item = u32> {
        self.waiting.iter().map(|job| job.number)
    }

    pub fn wait_for(&mut self, job: Job) {
        self.waiting.push_back(job);
    }

    pub fn intend(&mut self, number: u32, listed: Rc<Listed>, span: Span) {
        self.intents.push_back(Intended { number, listed, indexes: span.indexes() });
    }

    /// Keeps the asks and intents whose numbers are to stay.
    pub fn retain(&mut self, stays: impl Fn(u32) -> bool) {
        self.waiting.retain(|job| stays(job.number));
        self.intents.retain(|intended| stays(intended.number));
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.ahead = self.ahead.saturating_sub(bytes);
    }

    /// Moves the fetches on, and starts further ones. `done` gets each ask that can go on, or never will.
    pub fn poll(
        &mut self,
        cx: &Context,
        (now, session): (Time, &Session),
        mut done: impl FnMut(Job, Result<(), Refusal>),
    ) {
        while self.len() + self.fetches.len() > 0 {
            let mut failed = Vec::new();
            self.fetches.retain_mut(|fetch| match fetch.reading.poll_arrived(cx, now) {
                Poll::Pending => true,
                Poll::Ready(outcome) => {
                    let file = fetch.reading.file();
                    failed.extend(outcome.err().map(|why| (file.clone(), fetch.run, why)));
                    false
                }
            });
            let polled = self.fetches.len();
            for _ in 0..self.waiting.len() {
                let job = self.waiting.pop_front().expect("there are so many");
                let failure = failed.iter().find_map(|(file, run, why)| {
                    (*run == job.run && Arc::ptr_eq(file, &job.listed.file)).then_some(*why)
                });
                match failure.map_or_else(|| self.fetch_for(now, session, &job), Err) {
                    Ok(()) if !is_here(session, &job) => self.waiting.push_back(job),
                    outcome => done(job, outcome),
                }
            }
            self.fetch_intended(now, session);
            // A new fetch must be polled before it can wake the session.
            if self.fetches.len() == polled {
                return;
            }
        }
    }

    /// Starts on what `job` lacks, unless the session has enough under way.
    fn fetch_for(&mut self, now: Time, session: &Session, job: &Job) -> Result<(), Refusal> {
        let file = &job.listed.file;
        let mut wanted = job.span().indexes();
        while self.may_fetch_more(now, session) {
            let first = match self.first_unfetched(session, file, wanted.clone()) {
                Some(first) => first,
                None if is_here(session, job) => break,
                None if self.fetches.iter().any(|fetch| fetch.is_of(file, job.run)) => break,
                // The cache keeps a proof only beside some of its run.
                None => job.span().indexes().start,
            };
            let end = wanted.end.max(first + 1);
            let is_intended = |intended: &&Intended| {
                Arc::ptr_eq(&intended.listed.file, file) && intended.indexes.contains(&first)
            };
            let end = match self.intents.iter().find(is_intended) {
                Some(intended) => intended.indexes.end.max(end),
                None => end.next_multiple_of(MISS_SEGMENTS_MIN),
            };
            wanted.start = self.begin(now, session, &job.listed, first..end)?;
        }
        Ok(())
    }

    /// A run's worth of asks is fetched whatever the player's rate.
    fn may_fetch_more(&self, now: Time, session: &Session) -> bool {
        let open: usize = self.fetches.iter().map(|fetch| fetch.weight).sum();
        let least = if session.asker.is_debtor() { 1 } else { RUN_BYTES };
        open < least || open < session.allowance(now).ahead
    }

    fn fetch_intended(&mut self, now: Time, session: &Session) {
        while let Some(Intended { listed, indexes, .. }) = self.intents.front() {
            let is_far_ahead =
                self.ahead >= MISS_BYTES_MIN && self.ahead >= session.allowance(now).ahead;
            if is_far_ahead || session.asker.is_debtor() || !self.may_fetch_more(now, session) {
                return;
            }
            let listed = listed.clone();
            let end = indexes.end;
            let is_framed = session.reader.has_framed(&listed.file, indexes.start / RUN_SEGMENTS);
            let next = match self.first_unfetched(session, &listed.file, indexes.clone()) {
                // If it cannot be fetched, the ask that follows is told why.
                Some(first) if !is_framed => {
                    self.begin(now, session, &listed, first..end).unwrap_or(end)
                }
                _ => end,
            };
            self.intents[0].indexes.start = next;
            self.intents.pop_front_if(|intended| intended.indexes.is_empty());
        }
    }

    /// The first of `indexes` that is neither in memory nor being fetched for this session.
    fn first_unfetched(
        &self,
        session: &Session,
        file: &Arc<BoundFile>,
        mut indexes: Range<u32>,
    ) -> Option<u32> {
        loop {
            let first = session.reader.first_missing(file, indexes.clone())?;
            let has_it = |fetch: &&Fetch| {
                fetch.is_of(file, first / RUN_SEGMENTS) && fetch.reading.rest().contains(&first)
            };
            match self.fetches.iter().find(has_it) {
                Some(fetch) => indexes.start = fetch.reading.end(),
                None => return Some(first),
            }
        }
    }

    /// Starts on a piece at the front of `indexes`, and gives its end.
    fn begin(
        &mut self,
        now: Time,
        session: &Session,
        listed: &Listed,
        indexes: Range<u32>,
    ) -> Result<u32, Refusal> {
        let allowance = session.allowance(now);
        let piece = allowance.piece.max(MISS_BYTES_MIN);
        let span = Span::starting(indexes);
        let reading = session.reader.fetch(now, listed, span, piece)?;
        let end = reading.end();
        if allowance.is_on_trust {
            session.reader.note_trusted(now, reading.bytes_left());
        }
        self.ahead += reading.bytes_left();
        let weight = reading.bytes_left().max(SEGMENT_BYTES);
        self.fetches.push(Fetch { reading, run: span.run(), weight });
        Ok(end)
    }
}

/// Whether memory has the job's next frame.
fn is_here(session: &Session, job: &Job) -> bool {
    let first = job.span().indexes().start;
    match job.wants_proof() {
        true => session.reader.proof(&job.listed.file, job.run).is_some(),
        false => session.reader.first_missing(&job.listed.file, first..first + 1).is_none(),
    }
}
