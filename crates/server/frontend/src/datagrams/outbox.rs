//! What one worker is about to send. The bursts of many sessions leave in one system call.
//!
//! The kernel or the card cuts a burst into datagrams. Ready frames are sent from where they lie.

use std::net::UdpSocket;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::sys::socket::SockaddrStorage;
use ridgeline_proof::{KeyId, Time};
use ridgeline_relay::{FramedRun, Run};
use ridgeline_wire::datagram::FRAME_BYTES;

use super::burst::{Burst, Source};
use super::sending::{Manner, Parts, SendingSocket};
use super::socket::Route;
use super::timetable::Timetable;
use crate::limits::{BATCH, UPLINK_PAYLOAD_PERCENT, WIRE_OVERHEAD_BYTES};
use crate::local::Local;

/// Copied bytes are sent once there are this many, while the processor's cache still has them.
const COPIED_BYTES_MAX: usize = 128 << 10;

/// A send costs the kernel as much as this many of its frames do.
const SEND_COST_FRAMES: usize = 16;

enum Content {
    Copied(Range<usize>),
    Ready(Arc<FramedRun>, Range<u16>),
    Pieces(Arc<Run>, Option<Arc<Run>>, Range<u16>),
}

pub(super) struct Outbox {
    local: Rc<Local>,
    socket: SendingSocket,
    timetable: Timetable,
    /// Empty between calls.
    due: Vec<(Route, Burst)>,
    manner: Manner,
    peers: Vec<Option<SockaddrStorage>>,
    contents: Vec<Content>,
    copied: Vec<u8>,
    /// What the kernel has lately taken for a frame, with a copy and without.
    frame_times: [Duration; 2],
    /// What it is expected to take for all that was added since [`Outbox::cost_of`].
    cost: Duration,
    /// What it has taken meanwhile, for earlier sessions too.
    flush_time: Duration,
}

impl Outbox {
    pub fn new(local: Rc<Local>, socket: Rc<UdpSocket>) -> Self {
        Self {
            local,
            socket: SendingSocket::new(socket),
            timetable: Timetable::new(Time::now()),
            due: Vec::new(),
            manner: Manner::default(),
            peers: Vec::new(),
            contents: Vec::new(),
            copied: Vec::new(),
            frame_times: Default::default(),
            cost: Duration::ZERO,
            flush_time: Duration::ZERO,
        }
    }

    /// Adds what `write` appends to a buffer, and gives its length. Past a frame's length it is a burst.
    pub fn add(&mut self, to: Route, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let bytes = self.add_copy(to, write);
        self.add_cost(bytes.div_ceil(FRAME_BYTES), false);
        bytes
    }

    pub fn timetable(&self) -> &Timetable {
        &self.timetable
    }

    /// Takes a burst that is to leave at `time` of the pacing clock, and gives what sending it costs.
    /// The caller has just checked its key.
    pub fn add_at(&mut self, time: Duration, to: Route, burst: Burst) -> Duration {
        let is_zero_copy = burst.source.is_framed() && self.has_zero_copy(to);
        let cost = self.add_cost(burst.frames.len(), is_zero_copy);
        if self.timetable.is_due(time) {
            self.add_burst(to, burst, |_, _| true);
        } else {
            self.timetable.add(time, (to, burst), cost);
        }
        cost
    }

    /// Moves the pacing clock on, and adds the bursts that are due and may still be sent.
    pub fn add_due(&mut self, now: Time) {
        let mut due = std::mem::take(&mut self.due);
        self.timetable.advance(now, |burst| due.push(burst));
        let mut allowed = None;
        for (to, burst) in due.drain(..) {
            self.add_burst(to, burst, |outbox, key| {
                // A key is checked once for each system call.
                if allowed != Some(key) || outbox.contents.is_empty() {
                    let directory = outbox.local.shared.relay.directory();
                    allowed = directory.may_use(Time::now(), key).ok().map(|()| key);
                }
                allowed.is_some()
            });
        }
        self.due = due;
    }

    fn add_burst(&mut self, to: Route, burst: Burst, may_use: impl FnOnce(&Self, KeyId) -> bool) {
        let Burst { frames, source } = burst;
        let is_zero_copy = source.is_framed() && self.has_zero_copy(to);
        self.make_room(Manner { own_address: to.own, is_zero_copy });
        match source {
            Source::Ready(run) => {
                if let Some(run) = run.upgrade().filter(|run| may_use(self, run.key())) {
                    self.push(to, Content::Ready(run, frames));
                }
            }
            Source::Pieces(first, second) => {
                let find = |piece: Weak<Run>| piece.upgrade().filter(|piece| !piece.is_discarded());
                if let Some(first) = find(first).filter(|piece| may_use(self, piece.file().key)) {
                    self.push(to, Content::Pieces(first, second.and_then(find), frames));
                }
            }
            Source::Unframed(content) if may_use(self, content.key) => {
                self.add_copy(to, |buffer| content.encode(&frames, buffer));
            }
            Source::Unframed(_) => {}
        }
    }

    fn add_copy(&mut self, to: Route, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.make_room(Manner { own_address: to.own, is_zero_copy: false });
        let start = self.copied.len();
        write(&mut self.copied);
        let end = self.copied.len();
        if end > start {
            self.push(to, Content::Copied(start..end));
        }
        end - start
    }

    /// What the work since the last call has cost, if it took `elapsed`. It pays for sending what it
    /// added, and not for the batches that it happened to end.
    pub fn cost_of(&mut self, elapsed: Duration) -> Duration {
        elapsed.saturating_sub(std::mem::take(&mut self.flush_time))
            + std::mem::take(&mut self.cost)
    }

    fn make_room(&mut self, manner: Manner) {
        let is_full = self.contents.len() == BATCH || self.copied.len() >= COPIED_BYTES_MAX;
        if is_full || manner != self.manner {
            self.flush();
            self.manner = manner;
        }
    }

    fn push(&mut self, to: Route, content: Content) {
        self.peers.push(Some(to.peer.into()));
        self.contents.push(content);
    }

    fn add_cost(&mut self, frames: usize, is_zero_copy: bool) -> Duration {
        let cost = self.frame_times[usize::from(is_zero_copy)] * (frames + SEND_COST_FRAMES) as u32;
        self.cost += cost;
        cost
    }

    /// For a receiver on this host the kernel would copy after all, at a higher cost.
    fn has_zero_copy(&self, to: Route) -> bool {
        self.socket.has_zero_copy() && !to.peer.ip().to_canonical().is_loopback()
    }

    /// Sends all of it. What the kernel does not take is lost, and the players ask again.
    pub fn flush(&mut self) {
        self.socket.release_finished();
        if self.contents.is_empty() {
            return;
        }
        let began = Time::now();
        let bursts = Vec::from_iter(self.contents.iter().map(|content| match content {
            Content::Copied(bytes) => Parts::one(&self.copied[bytes.clone()]),
            Content::Ready(run, frames) => Parts::one(run.frames(frames.clone())),
            Content::Pieces(first, second, frames) => {
                Parts::of_pieces(first, second.as_ref(), frames)
            }
        }));
        let outcome = self.socket.send_all(&bursts, &self.peers, self.manner);
        let bytes: usize = bursts.iter().map(Parts::len).sum();
        let frames: usize = bursts.iter().map(|burst| burst.len().div_ceil(FRAME_BYTES)).sum();

        let now = Time::now();
        let frame_time = &mut self.frame_times[usize::from(self.manner.is_zero_copy)];
        // Time is read off the wall, so one reading may be another thread's.
        let reading = ((now - began) / (frames + bursts.len() * SEND_COST_FRAMES) as u32)
            .min(*frame_time * 2 + Duration::from_micros(1));
        *frame_time = (*frame_time * 7 + reading) / 8;
        self.flush_time += now - began;
        // The uplink counts in TCP's payload.
        let on_the_wire = bytes + frames * WIRE_OVERHEAD_BYTES;
        self.local
            .turns
            .uplink
            .note_sent(now, on_the_wire * usize::from(UPLINK_PAYLOAD_PERCENT) / 100);
        let metrics = &self.local.shared.metrics;
        metrics.data_port.sent_bytes.inc_by(bytes as u64);
        metrics.datagrams.sends.inc_by(bursts.len() as u64);
        metrics.datagrams.sent_bytes.inc_by(bytes as u64);
        metrics.datagrams.zero_copy_sends.inc_by(outcome.zero_copy);
        metrics.datagrams.failed_sends.inc_by(outcome.failed);
        self.peers.clear();
        self.contents.clear();
        self.copied.clear();
    }
}
