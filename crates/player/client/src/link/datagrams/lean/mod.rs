//! A player for the lab's crowds. To an edge it is a client by datagrams, since it runs the same session,
//! pace and exchange. But it has no task, socket or buffer, and **it verifies nothing.**
//!
//! Its driver knows the content. It compares each frame of that, and passes on only the frame's header.
//! After giving it datagrams, and at the time that it names, the driver calls [`Lean::poll`].

mod link;
mod records;

use std::collections::VecDeque;
use std::ops::Range;
use std::task::{Poll, Waker};

use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{KeyId, NameId, Time};
use ridgeline_wire::{Ask, Span};

use self::link::Link;
use self::records::{Records, Setback};
use super::wanted::ZEROS;
use crate::choice::Capacity;
use crate::choice::line::{Line, Sample};
use crate::limits::PAUSE_MAX;

const SEGMENT: u64 = SEGMENT_BYTES as u64;

/// One such player, with one edge and one download at a time.
#[derive(Debug)]
pub struct Lean {
    link: Link,
    records: Records,
    key: KeyId,
    name: NameId,
    /// The bytes that have not been released, up to the file's end.
    wanted: Range<u64>,
    /// The asks for the first of those, in order.
    window: VecDeque<Pending>,
    /// The first segment that has not been asked for.
    unasked: u32,
    line: Line,
    /// When the line was last told what had come.
    counted: Time,
    paused_until: Time,
}

#[derive(Debug)]
struct Pending {
    id: u32,
    has_proof: bool,
}

/// What a call to [`Lean::poll`] came to.
#[derive(Clone, Copy, Debug)]
pub struct Polled {
    /// The bytes that a client would have released since the last call.
    pub bytes: u64,
    /// When to call again if nothing comes.
    pub next: Time,
}

/// Content came that its driver had not compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uncompared;

impl Lean {
    /// A player of files that `key` has signed.
    pub fn new(key: KeyId) -> Self {
        Self {
            link: Link::new(),
            records: Records::default(),
            key,
            name: NameId([0; 32]),
            wanted: 0..0,
            window: VecDeque::new(),
            unasked: 0,
            line: Line::new(Capacity::Unknown),
            counted: Time::ZERO,
            paused_until: Time::ZERO,
        }
    }

    /// Begins a download, in place of any other. The bytes must reach to the file's end.
    pub fn start(&mut self, name: NameId, bytes: Range<u64>) {
        self.name = name;
        self.wanted = bytes;
        self.start_over();
    }

    /// Whether all of the download has been released.
    pub fn is_finished(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Whether datagrams may wait for the next call to [`Lean::poll`].
    pub fn is_dozing(&self) -> bool {
        self.link.is_dozing
    }

    /// Counts its sessions from 0. A client has a new port for each.
    pub fn session(&self) -> u16 {
        self.link.sessions_ended
    }

    /// Takes a datagram that `came` earlier. A frame of content must have been cut down to its header.
    pub fn receive(&mut self, now: Time, came: Time, datagram: &[u8]) {
        self.link.receive(now, came, datagram);
    }

    /// Releases what has come in order, and gives `send` each datagram that is due.
    pub fn poll(&mut self, now: Time, send: impl FnMut(&[u8])) -> Result<Polled, Uncompared> {
        let before = self.wanted.start;
        if now >= self.paused_until && !self.is_finished() && self.read(now)?.is_err() {
            self.start_over();
            self.paused_until = now + PAUSE_MAX;
        }
        let mut next = self.link.poll(now, send);
        if now < self.paused_until {
            next = next.min(self.paused_until);
        }
        Ok(Polled { bytes: self.wanted.start - before, next })
    }

    /// Tells the edge that it has left.
    pub fn close(&mut self, now: Time, send: impl FnMut(&[u8])) {
        self.link.close(now, send);
    }

    fn start_over(&mut self) {
        self.records.close_file(&mut self.link.exchange);
        for pending in self.window.drain(..) {
            self.link.exchange.forget(pending.id);
        }
        self.unasked = (self.wanted.start / SEGMENT) as u32;
    }

    fn read(&mut self, now: Time) -> Result<Result<(), Setback>, Uncompared> {
        let exchange = &mut self.link.exchange;
        match self.records.poll(now, exchange, self.name, self.key) {
            Ok(true) => {}
            unleased => return Ok(unleased.map(drop)),
        }
        let since = std::mem::replace(&mut self.counted, now);
        let mut arrived = Sample { time: now - since, bytes: 0.0 };
        if self.window.is_empty() {
            arrived = Sample::default();
        }
        while let Some(Pending { id, has_proof }) = self.window.front_mut() {
            match exchange.poll_part(*id, Waker::noop()) {
                Poll::Pending => break,
                Poll::Ready(Ok(_)) if !*has_proof => *has_proof = true,
                Poll::Ready(Ok(segment)) if segment.as_ptr() == ZEROS.as_ptr() => {
                    let start = self.wanted.start / SEGMENT * SEGMENT;
                    self.wanted.start = start + segment.len() as u64;
                    arrived.bytes += segment.len() as f64;
                }
                Poll::Ready(Ok(_)) => return Err(Uncompared),
                Poll::Ready(Err(_)) if exchange.outcome(*id) == Some(Ok(())) => {
                    exchange.forget(*id);
                    self.window.pop_front();
                }
                Poll::Ready(Err(_)) => return Ok(Err(Setback)),
            }
        }
        self.line.round_trip = self.link.round_trip;
        self.line.count(arrived);
        self.ask_ahead();
        Ok(Ok(()))
    }

    fn ask_ahead(&mut self) {
        let ahead = (self.line.window(1) / SEGMENT_BYTES) as u32;
        let end = self.wanted.end.div_ceil(SEGMENT) as u32;
        while self.unasked < end.min((self.wanted.start / SEGMENT) as u32 + ahead) {
            let span = Span::starting(self.unasked..end.min(self.unasked + ahead));
            let id = self.link.exchange.ask(Ask::Run { name: self.name, span });
            self.link.exchange.set_file_length(id, self.wanted.end);
            self.window.push_back(Pending { id, has_proof: false });
            self.unasked = span.indexes().end;
        }
    }
}
