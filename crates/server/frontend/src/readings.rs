//! What a connection has asked for, read in order and piece by piece, for asks and HTTP alike.
//!
//! Hits are opened one at a time. After a miss the pieces behind it are opened too, so that their
//! round trips overlap, as far as the relay's [`ReadAhead`] allows. With no allowance, a piece is read
//! only when the socket has room for it, so it leaves memory as soon as it has come.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time};
use ridgeline_relay::{
    Allowance, Directory, Fate, Form, Listed, Need, Opened, Outlet, Payload, ReadAhead, Reader,
    Reading, Speed, Wanted,
};
use ridgeline_wire::Refusal;

use crate::connection::Connection;
use crate::limits::{HITS_TO_END_READ_AHEAD, TURN_BYTES_MAX, TURN_BYTES_MIN};

/// What a connection has been handed and has yet to write.
pub(crate) struct Intake {
    /// The connection's count of written bytes when it was last handed content, and how much.
    handed: Cell<(u64, usize)>,
}

impl Default for Intake {
    fn default() -> Self {
        Self { handed: (u64::MAX, 0).into() }
    }
}

impl Intake {
    /// Content counts as taken only when more is, since a socket takes its first bytes at any rate.
    fn note_handed(&self, now: Time, to: &Connection, bytes: usize) {
        let written = to.written();
        let (_, before) = self.handed.replace((written, self.unwritten(written) + bytes));
        if self.handed.get().1 == bytes {
            to.reader.note_taken(now, before);
        }
    }

    fn unwritten(&self, written: u64) -> usize {
        let (at, bytes) = self.handed.get();
        if at == written { bytes } else { 0 }
    }
}

/// The next part of an answer.
pub(crate) enum Part {
    Proof(Bytes),
    Payload(Payload),
}

/// The id of an ask, and its next part with whether that is its last. A refusal ends it too.
pub(crate) type Next = (u32, Result<(Part, bool), Refusal>);

struct Piece {
    id: u32,
    reading: Reading,
    needs_proof: bool,
    is_last: bool,
    /// It has given a payload, which took the room that there was.
    has_begun: bool,
}

#[derive(Default)]
pub(crate) struct Readings {
    queued: ReadAhead,
    open: VecDeque<Piece>,
    /// Asks that have yet to end.
    asks: usize,
    /// The hits in a row after which pieces are opened one at a time again.
    hits_to_go: u32,
    /// The next miss waits for the peer to take what it has been sent.
    awaits_room: bool,
    edition: u64,
}

/// How far one look at the open pieces has got. Those before it are waiting.
#[derive(Default)]
pub(crate) struct Pass(Option<usize>);

/// Whether an ask for these segments fits the shortest turn.
pub(crate) fn is_short(indexes: &Range<u32>) -> bool {
    indexes.len() * SEGMENT_BYTES <= TURN_BYTES_MIN
}

/// A small file has a cost beside its bytes.
fn weight(bytes: usize) -> usize {
    bytes.max(SEGMENT_BYTES)
}

impl Readings {
    pub fn len(&self) -> usize {
        self.asks
    }

    /// The directory's edition in which none of its names was withdrawn.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// Whether nothing is being waited for but the peer itself.
    pub fn awaits_peer(&self) -> bool {
        self.awaits_room && self.open.front().is_none_or(|piece| piece.has_begun) && self.asks > 0
    }

    /// Adds an ask for segments that the file has. If it `needs_proof` they are within one run.
    pub fn push(&mut self, id: u32, listed: Listed, indexes: Range<u32>, needs_proof: bool) {
        let is_short = is_short(&indexes);
        self.edition =
            if self.asks == 0 { listed.edition } else { self.edition.min(listed.edition) };
        self.queued.push(Wanted { id, listed: Rc::new(listed), indexes, needs_proof, is_short });
        self.asks += 1;
    }

    pub fn cancel(&mut self, id: u32) {
        self.queued.retain(|other| other != id);
        self.open.retain(|piece| piece.id != id);
        self.asks =
            self.queued.wanted().len() + self.open.iter().filter(|piece| piece.is_last).count();
    }

    /// The next part that has arrived of the oldest ask that has one. A payload is about `bytes_max`
    /// at most.
    pub fn poll_next(
        &mut self,
        cx: &mut Context,
        (now, to): (Time, &Connection),
        Pass(waiting): &mut Pass,
        bytes_max: usize,
    ) -> Poll<Next> {
        if let Err((id, why)) = self.check_names(now, to.directory()) {
            return Poll::Ready(self.refuse(id, why));
        }
        loop {
            let at = waiting.unwrap_or(0);
            if waiting.is_none() || at >= self.open.len() {
                if let Err((id, why)) = self.open_more(cx, now, to) {
                    return Poll::Ready(self.refuse(id, why));
                }
                if at >= self.open.len() {
                    return Poll::Pending;
                }
            }
            let is_behind = at > 0 && self.open[at - 1].id == self.open[at].id;
            let piece = &mut self.open[at];
            if at == 0 {
                piece.reading.note_first();
            }
            if piece.has_begun && to.sender.is_slow() && poll_room(cx, to, 0).is_pending() {
                self.awaits_room = true;
                return Poll::Pending;
            }
            let polled = if is_behind { Poll::Pending } else { piece.poll(cx, now, to, bytes_max) };
            *waiting = Some(at + usize::from(polled.is_pending()));
            let (id, is_done) = (piece.id, piece.reading.is_done());
            match polled {
                Poll::Pending => {}
                Poll::Ready(Ok(part)) => {
                    let is_last = is_done && self.open.remove(at).is_some_and(|it| it.is_last);
                    self.asks -= usize::from(is_last);
                    return Poll::Ready((id, Ok((part, is_last))));
                }
                Poll::Ready(Err(why)) => return Poll::Ready(self.refuse(id, why)),
            }
        }
    }

    /// Gives an ask that may not go on, since its name is withdrawn or may have been.
    fn check_names(&mut self, now: Time, directory: &dyn Directory) -> Result<(), (u32, Refusal)> {
        let open = self.open.iter().map(|it| (it.id, it.reading.file()));
        let mut asks =
            open.chain(self.queued.wanted().iter().map(|it| (it.id, &it.listed.file))).peekable();
        let Some(&(first, _)) = asks.peek() else { return Ok(()) };
        let edition = directory.edition(now).map_err(|why| (first, why))?;
        if edition == self.edition {
            return Ok(());
        }
        let (mut last, mut is_known) = (None::<&Arc<BoundFile>>, true);
        for (id, file) in asks {
            if last.replace(file).is_none_or(|last| !Arc::ptr_eq(last, file)) {
                match directory.fate(now, file) {
                    Fate::Bound(_) => {}
                    Fate::Withdrawn => return Err((id, Refusal::NotFound)),
                    Fate::Unknown => is_known = false,
                }
            }
        }
        if is_known {
            self.edition = edition;
        }
        Ok(())
    }

    fn refuse(&mut self, id: u32, why: Refusal) -> Next {
        self.cancel(id);
        (id, Err(why))
    }

    fn open_more(
        &mut self,
        cx: &mut Context,
        now: Time,
        to: &Connection,
    ) -> Result<(), (u32, Refusal)> {
        self.awaits_room = false;
        if self.queued.wanted().is_empty() || !self.may_open() || self.has_enough_ready() {
            return Ok(());
        }
        let mut open: usize = self.open.iter().map(|it| weight(it.reading.bytes_left())).sum();
        while let Some(wanted) = self.queued.wanted().front().filter(|_| self.may_open()) {
            // The ask may have waited here for some time.
            to.may_have(now, &wanted.listed.file).map_err(|why| (wanted.id, why))?;
            let is_full = open == 0 && to.sender.is_slow() && poll_room(cx, to, 0).is_pending();
            let opened = match is_full {
                true => Poll::Pending,
                false => self.queued.poll_open(now, &mut Socket { cx, to }, open)?,
            };
            let Poll::Ready(opened) = opened else {
                self.awaits_room = true;
                break;
            };
            open += weight(opened.reading.bytes_left());
            self.add(opened);
        }
        Ok(())
    }

    fn may_open(&self) -> bool {
        self.open.is_empty() || self.hits_to_go > 0
    }

    /// Whether more has arrived unsent than a turn can send, so that the peer is what is slow.
    fn has_enough_ready(&self) -> bool {
        let ready = self.open.iter().take_while(|piece| piece.reading.has_arrived());
        ready.map(|piece| weight(piece.reading.bytes_left())).sum::<usize>() >= TURN_BYTES_MAX
    }

    fn add(&mut self, Opened { id, listed, reading, needs_proof, is_last }: Opened) {
        reading.note_use(&listed);
        let is_here = reading.was_hit() || (!reading.is_done() && reading.has_arrived());
        self.hits_to_go =
            if is_here { self.hits_to_go.saturating_sub(1) } else { HITS_TO_END_READ_AHEAD };
        self.open.push_back(Piece { id, reading, needs_proof, is_last, has_begun: false });
    }
}

/// A connection, as the read-ahead sees it.
struct Socket<'a, 'b> {
    cx: &'a mut Context<'b>,
    to: &'a Connection,
}

impl Outlet for Socket<'_, '_> {
    const FORM: Form = Form::Plain;

    fn reader(&self) -> &Rc<Reader> {
        &self.to.reader
    }

    fn allowance(&self, now: Time) -> Allowance {
        self.to.allowance(now)
    }

    fn is_debtor(&self) -> bool {
        self.to.asker.is_debtor()
    }

    fn unsent(&self) -> usize {
        self.to.intake.unwritten(self.to.written())
    }

    fn poll_room(&mut self, _: Time, open: usize) -> Poll<(usize, Need)> {
        poll_room(self.cx, self.to, open).map(|room| (room, Need::Now))
    }
}

/// The bytes that the socket takes now, once that is more than it is owed: the `open` bytes, and
/// those that it was handed.
fn poll_room(cx: &mut Context, to: &Connection, open: usize) -> Poll<usize> {
    let owed = open + to.intake.unwritten(to.written());
    if owed < to.sender.room() {
        return to.sender.poll_room(cx).map(|()| to.sender.room());
    }
    if open == 0 {
        // What it was handed is written next, and then there may be room again.
        ready!(to.sender.poll_room(cx));
        cx.waker().wake_by_ref();
    }
    Poll::Pending
}

impl Piece {
    fn poll(
        &mut self,
        cx: &Context,
        now: Time,
        to: &Connection,
        bytes_max: usize,
    ) -> Poll<Result<Part, Refusal>> {
        if self.needs_proof {
            let proof = ready!(self.reading.poll_proof(cx, now))?;
            self.needs_proof = false;
            return Poll::Ready(Ok(Part::Proof(proof)));
        }
        // One whose socket keeps up is slow only because it waits for turns.
        let keeps_up = to.sender.write_bytes() == RUN_BYTES || to.asker.is_member();
        let (most, speed) = match self.reading.bytes_left() > SEGMENT_BYTES && !keeps_up {
            true => to.reader.appetite(now),
            false => (usize::MAX, Speed::Fast),
        };
        let most = if to.sender.is_slow() { to.sender.room() } else { most };
        let payload = ready!(self.reading.poll_payload(cx, now, (bytes_max.min(most), speed)))?;
        self.has_begun = true;
        to.intake.note_handed(now, to, weight(payload.len()));
        Poll::Ready(Ok(Part::Payload(payload)))
    }
}
