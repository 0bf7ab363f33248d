//! The one read-ahead: what an asker is going to be sent, and the rule for opening it piece by piece.
//!
//! A transport queues spans in the order in which it will send them, and gets a [`Reading`] for each
//! piece. A piece that is in memory opens at once. A miss opens only if one of these holds:
//!
//! | The miss | Its size |
//! |---|---|
//! | Is a short ask, and less than a run is open | All of it |
//! | Lies within the asker's [`Allowance`] | The allowance's piece |
//! | Is what the [`Outlet`] has room for | That room |
//! | Is needed for the very next send | The allowance's piece |

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, ready};

use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time};
use ridgeline_wire::{Refusal, Span};

use crate::{Allowance, Form, Listed, Need, Reader, Reading};

/// Where an asker's content goes.
pub trait Outlet {
    /// The form in which it sends.
    const FORM: Form;

    /// The asker.
    fn reader(&self) -> &Rc<Reader>;

    /// How much may be missed for it.
    fn allowance(&self, now: Time) -> Allowance;

    /// Whether it has wasted what it was given. All such askers share a small part of the memory.
    fn is_debtor(&self) -> bool;

    /// The bytes that it was handed and has yet to send.
    fn unsent(&self) -> usize;

    /// The miss that it could use with no allowance, behind `open` bytes.
    fn poll_room(&mut self, now: Time, open: usize) -> Poll<(usize, Need)>;
}

/// Segments that an asker will be sent, and that have yet to be opened.
pub struct Wanted {
    /// The transport's number for the ask.
    pub id: u32,
    /// The file, which has them all.
    pub listed: Rc<Listed>,
    /// The segments. With none, only the proof of their run is wanted.
    pub indexes: Range<u32>,
    /// Whether the proof of their run is to be sent first.
    pub needs_proof: bool,
    /// Whether the whole ask is so small that it is opened whatever the asker's rate.
    pub is_short: bool,
}

/// The front of a [`Wanted`].
pub struct Opened {
    /// Its number.
    pub id: u32,
    /// Its file.
    pub listed: Rc<Listed>,
    /// The piece.
    pub reading: Reading,
    /// Whether the proof goes before it.
    pub needs_proof: bool,
    /// Whether that was all of it.
    pub is_last: bool,
}

/// What one asker wants, in order.
#[derive(Default)]
pub struct ReadAhead(VecDeque<Wanted>);

impl ReadAhead {
    /// Adds to the end.
    pub fn push(&mut self, wanted: Wanted) {
        self.0.push_back(wanted);
    }

    /// Keeps the asks whose numbers are to stay.
    pub fn retain(&mut self, stays: impl Fn(u32) -> bool) {
        self.0.retain(|wanted| stays(wanted.id));
    }

    /// The asks that have something left to open.
    pub fn wanted(&self) -> &VecDeque<Wanted> {
        &self.0
    }

    /// Whether this segment has yet to be opened.
    pub fn has(&self, file: &Arc<BoundFile>, index: u32) -> bool {
        self.0.iter().any(|wanted| wanted.has(file, index))
    }

    /// Passes over what is ready at the front, for a transport that looks that up when it sends it.
    /// `skipped` is told each ask's part of that.
    pub fn skip_ready(
        &mut self,
        reader: &Reader,
        mut skipped: impl FnMut(u32, &Arc<BoundFile>, Range<u32>),
    ) {
        while let Some(Wanted { id, listed, indexes, .. }) = self.0.front_mut() {
            let end = reader.ready_until(&listed.file, indexes);
            skipped(*id, &listed.file, indexes.start..end);
            indexes.start = end;
            if self.0.pop_front_if(|wanted| wanted.indexes.is_empty()).is_none() {
                break;
            }
        }
    }

    /// Opens the next piece, unless nothing is wanted or the `open` bytes before it are all that the
    /// asker may have. An ask that is refused leaves the queue.
    pub fn poll_open(
        &mut self,
        now: Time,
        to: &mut impl Outlet,
        open: usize,
    ) -> Poll<Result<Opened, (u32, Refusal)>> {
        let Some(wanted) = self.0.front_mut() else { return Poll::Pending };
        let reading = ready!(wanted.poll_open(now, to, open));
        let (id, listed) = (wanted.id, wanted.listed.clone());
        let needs_proof = std::mem::take(&mut wanted.needs_proof);
        wanted.indexes.start = reading.as_ref().map_or(wanted.indexes.end, Reading::end);
        let is_last = self.0.pop_front_if(|wanted| wanted.indexes.is_empty()).is_some();
        Poll::Ready(match reading {
            Ok(reading) => Ok(Opened { id, listed, reading, needs_proof, is_last }),
            Err(why) => Err((id, why)),
        })
    }

    /// Opens a piece at the front of `indexes`, which the asker is waiting for and memory lacks. The piece
    /// may go on through what is queued there, or else to a multiple of `segments_min`.
    pub fn open_due(
        &mut self,
        now: Time,
        to: &impl Outlet,
        (listed, indexes): (&Listed, Range<u32>),
        segments_min: u32,
    ) -> Result<Reading, Refusal> {
        let queued = self.0.iter().position(|wanted| wanted.has(&listed.file, indexes.start));
        let end = match queued {
            Some(at) => self.0[at].indexes.end.max(indexes.end),
            None => indexes.end.next_multiple_of(segments_min),
        };
        let allowance = to.allowance(now);
        let span = Span::starting(indexes.start..end);
        let reading = miss(now, to, (listed, span), (allowance.piece, Need::Later), allowance)?;
        if let Some(at) = queued {
            self.0[at].indexes.start = reading.end();
            if self.0[at].indexes.is_empty() {
                self.0.remove(at);
            }
        }
        Ok(reading)
    }
}

impl Wanted {
    fn has(&self, file: &Arc<BoundFile>, index: u32) -> bool {
        Arc::ptr_eq(&self.listed.file, file) && self.indexes.contains(&index)
    }

    fn poll_open(
        &self,
        now: Time,
        to: &mut impl Outlet,
        open: usize,
    ) -> Poll<Result<Reading, Refusal>> {
        let (file, span) = (&self.listed.file, Span::starting(self.indexes.clone()));
        if open == 0
            && let Some(reading) = to.reader().read_here(now, file, span)
        {
            return Poll::Ready(Ok(reading));
        }
        let mut allowance = to.allowance(now);
        let short_max = if to.is_debtor() { SEGMENT_BYTES } else { RUN_BYTES };
        let size = if self.is_short && open < short_max {
            allowance.is_on_trust = false;
            (RUN_BYTES, Need::Later)
        } else if open + to.unsent() < allowance.ahead {
            (allowance.piece, Need::Later)
        } else if open > 0 && allowance.ahead > 0 {
            return Poll::Pending;
        } else {
            let (room, need) = ready!(to.poll_room(now, open));
            (allowance.piece.max(room), need)
        };
        if open > 0
            && let Some(reading) = to.reader().read_here(now, file, span)
        {
            return Poll::Ready(Ok(reading));
        }
        Poll::Ready(miss(now, to, (&self.listed, span), size, allowance))
    }
}

fn miss<To: Outlet>(
    now: Time,
    to: &To,
    (listed, span): (&Listed, Span),
    size: (usize, Need),
    allowance: Allowance,
) -> Result<Reading, Refusal> {
    let reader = to.reader();
    reader.is_rationed.set(to.is_debtor());
    reader.form.set(To::FORM);
    let reading = reader.read(now, listed, span, size)?;
    if allowance.is_on_trust {
        reader.note_trusted(now, reading.bytes_left());
    }
    Ok(reading)
}

impl Reader {
    /// Where the segments at the front of `indexes` end that are verified in memory, in either form.
    fn ready_until(&self, file: &BoundFile, indexes: &Range<u32>) -> u32 {
        let (cache, mut rest) = (&self.worker.relay.cache, indexes.clone());
        if cache.framed(file, rest.start / RUN_SEGMENTS).is_some() {
            return rest.end;
        }
        while !rest.is_empty()
            && let Some(piece) = cache.get(file, rest.start)
            && let verified = piece.verified(&rest)
            && !verified.is_empty()
        {
            rest.start = verified.end;
        }
        rest.start
    }
}
