//! One session's asks that wait for memory, and its use of the relay's [`ReadAhead`] for its intents.
//!
//! Bursts are cut from whatever memory has at the time. So a reading is kept here only while it is
//! being filled, since a fetch ends once nobody waits for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll};

use ridgeline_proof::Time;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_relay::{Allowance, Form, Listed, Need, Outlet, ReadAhead, Reader, Reading, Wanted};
use ridgeline_wire::{Refusal, Span};

use super::job::Job;
use super::lead::Lead;
use crate::limits::MISS_SEGMENTS_MIN;
use crate::session::Session;

/// A session, as the read-ahead sees it.
struct Paced<'a>(&'a Session);

impl Outlet for Paced<'_> {
    const FORM: Form = Form::Framed;

    fn reader(&self) -> &Rc<Reader> {
        &self.0.reader
    }

    fn allowance(&self, now: Time) -> Allowance {
        let allowance = self.0.allowance(now);
        Allowance { piece: allowance.piece.max(self.0.reader.paced_least(now).piece), ..allowance }
    }

    fn is_debtor(&self) -> bool {
        self.0.asker.is_debtor()
    }

    fn unsent(&self) -> usize {
        0
    }

    fn poll_room(&mut self, now: Time, open: usize) -> Poll<(usize, Need)> {
        let least = self.0.reader.paced_least(now);
        if open < least.ahead { Poll::Ready((least.piece, Need::Later)) } else { Poll::Pending }
    }
}

/// An ask whose next frame is not in memory.
struct Waiting {
    job: Job,
    /// `None` while the session has too much under way.
    reading: Option<Reading>,
    /// What it has set under way, unless it has only joined a fetch.
    weight: usize,
}

/// A small file has a cost beside its bytes.
fn weight(reading: &Reading) -> usize {
    reading.bytes_left().max(SEGMENT_BYTES)
}

#[derive(Default)]
pub(super) struct Misses {
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    intents: ReadAhead,
    fetches: Vec<Reading>,
    /// Hits count too.
    lead: Lead,
    /// The bytes that were fetched, less those that were sent since.
    fetched_lead: usize,
}

impl Misses {
    /// The asks and intents that it holds.
    pub fn len(&self) -> usize {
        self.waiting.len() + self.intents.wanted().len()
    }

    /// Whether bytes have been fetched that the session has yet to be sent.
    pub fn is_ahead(&self) -> bool {
        self.fetched_lead > 0
    }

    pub fn waiting_numbers(&self) -> impl Iterator<Item = u32> {
        self.waiting.iter().map(|waiting| waiting.job.number)
    }

    pub fn wait_for(&mut self, job: Job) {
        self.waiting.push_back(Waiting { job, reading: None, weight: 0 });
    }

    pub fn intend(&mut self, id: u32, listed: Rc<Listed>, span: Span) {
        let indexes = span.indexes();
        self.intents.push(Wanted { id, listed, indexes, needs_proof: false, is_short: false });
    }

    /// Keeps the asks and intents whose numbers are to stay.
    pub fn retain(&mut self, stays: impl Fn(u32) -> bool) {
        for gone in std::mem::take(&mut self.waiting) {
            match stays(gone.job.number) {
                true => self.waiting.push_back(gone),
                false => drop(self.release(gone)),
            }
        }
        self.lead.retain(&stays);
        self.intents.retain(stays);
    }

    pub fn note_sent(&mut self, job: &Job, bytes: &Range<u64>) {
        self.lead.note_sent(&job.listed.file, bytes);
        self.fetched_lead = self.fetched_lead.saturating_sub((bytes.end - bytes.start) as usize);
    }

    /// Moves the fetches on, and starts further ones. `done` gets each ask that can go on, or never will.
    pub fn poll(
        &mut self,
        cx: &Context,
        (now, session): (Time, &Session),
        mut done: impl FnMut(Job, Result<(), Refusal>),
    ) {
        while self.len() + self.fetches.len() > 0 {
            // If a fetch fails, the ask that follows is told why.
            self.fetches.retain_mut(|reading| reading.poll_arrived(cx, now).is_pending());
            let polled = self.fetches.len();
            let mut under_way = self.under_way();
            for _ in 0..self.waiting.len() {
                let mut waiting = self.waiting.pop_front().expect("there are so many");
                let outcome = self.poll_waiting(cx, (now, session), &mut waiting, &mut under_way);
                let Poll::Ready(outcome) = outcome else {
                    self.waiting.push_back(waiting);
                    continue;
                };
                if outcome.is_err() || waiting.reading.as_ref().is_some_and(Reading::has_arrived) {
                    under_way -= std::mem::take(&mut waiting.weight);
                }
                done(self.release(waiting), outcome);
            }
            self.open_intended(now, session, under_way);
            // A new fetch must be polled before it can wake the session.
            if self.fetches.len() == polled {
                return;
            }
        }
    }

    fn under_way(&self) -> usize {
        let for_asks = self.waiting.iter().map(|waiting| waiting.weight);
        self.fetches.iter().map(weight).chain(for_asks).sum()
    }

    /// Gives an ask back. A piece that was begun for it is fetched to its end.
    fn release(&mut self, Waiting { job, reading, weight }: Waiting) -> Job {
        self.fetches.extend(reading.filter(|_| weight > 0));
        job
    }

    fn poll_waiting(
        &mut self,
        cx: &Context,
        (now, session): (Time, &Session),
        Waiting { job, reading, weight: own }: &mut Waiting,
        under_way: &mut usize,
    ) -> Poll<Result<(), Refusal>> {
        // The cache keeps a proof only beside some of its run.
        let mut indexes = job.span().indexes();
        let least = if job.is_repair || indexes.is_empty() { 1 } else { MISS_SEGMENTS_MIN };
        indexes.end = indexes.end.max(indexes.start + 1);
        if reading.is_none() {
            let span = Span::starting(indexes.clone());
            *reading = session.reader.read_here(now, &job.listed.file, span);
        }
        let reading = match reading {
            Some(reading) => reading,
            None if !may_miss(now, session, *under_way) => return Poll::Pending,
            None => {
                let has_fallen_behind = self.intents.has(&job.listed.file, indexes.start);
                let ask = (&*job.listed, indexes);
                let opened = self.intents.open_due(now, &Paced(session), ask, least)?;
                *own = weight(&opened);
                *under_way += *own;
                if has_fallen_behind {
                    // The player has passed over what was counted, or cancelled it.
                    self.lead.clear();
                    self.lead.add(job.number, &job.listed.file, opened.rest());
                }
                self.fetched_lead += opened.bytes_left();
                reading.insert(opened)
            }
        };
        match job.wants_proof() {
            true => reading.poll_proof(cx, now).map_ok(drop),
            false => reading.poll_next_segment(cx, now),
        }
    }

    /// Opens as much of the intents as the session may have.
    fn open_intended(&mut self, now: Time, session: &Session, mut under_way: usize) {
        while !self.intents.wanted().is_empty() && !session.asker.is_debtor() {
            self.intents.skip_ready(&session.reader, |number, file, ready| {
                self.lead.add(number, file, ready)
            });
            match self.intents.poll_open(now, &mut Paced(session), self.lead.bytes().max(under_way))
            {
                Poll::Pending => return,
                Poll::Ready(Err(_)) => {}
                Poll::Ready(Ok(opened)) => {
                    under_way += weight(&opened.reading);
                    self.lead.add(opened.id, &opened.listed.file, opened.reading.rest());
                    self.fetched_lead += opened.reading.bytes_left();
                    self.fetches.push(opened.reading);
                }
            }
        }
    }
}

/// A run's worth of asks is fetched whatever the player's rate.
fn may_miss(now: Time, session: &Session, under_way: usize) -> bool {
    let least = if session.asker.is_debtor() { 1 } else { RUN_BYTES };
    under_way < least || under_way < session.allowance(now).ahead
}
