//! What one worker is about to send. The bursts of many sessions leave in one system call.
//!
//! The kernel or the card cuts a burst into datagrams. Ready frames are sent from where they lie.

use std::io::IoSlice;
use std::net::{IpAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg,
};
use ridgeline_proof::{KeyId, Time};
use ridgeline_relay::FramedRun;
use ridgeline_wire::datagram::FRAME_BYTES;

use super::burst::{Burst, Source};
use super::socket::{Route, batch_headers, set_option};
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
}

/// What all sends of one system call have in common.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Manner {
    own_address: Option<IpAddr>,
    is_zero_copy: bool,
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
        let is_zero_copy = matches!(burst.source, Source::Ready(_)) && self.has_zero_copy(to);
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
        let is_zero_copy = matches!(source, Source::Ready(_)) && self.has_zero_copy(to);
        self.make_room(Manner { own_address: to.own, is_zero_copy });
        match source {
            Source::Ready(run) => {
                if let Some(run) = run.upgrade().filter(|run| may_use(self, run.key())) {
                    self.push(to, Content::Ready(run, frames));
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
        self.socket.has_zero_copy && !to.peer.ip().to_canonical().is_loopback()
    }

    /// Sends all of it. What the kernel does not take is lost, and the players ask again.
    pub fn flush(&mut self) {
        if self.contents.is_empty() {
            return;
        }
        let began = Time::now();
        let bursts = Vec::from_iter(self.contents.iter().map(|content| match content {
            Content::Copied(bytes) => [IoSlice::new(&self.copied[bytes.clone()])],
            Content::Ready(run, frames) => [IoSlice::new(run.frames(frames.clone()))],
        }));
        let outcome = self.socket.send_all(&bursts, &self.peers, self.manner);
        let bytes: usize = bursts.iter().map(|[burst]| burst.len()).sum();
        let frames: usize = bursts.iter().map(|[burst]| burst.len().div_ceil(FRAME_BYTES)).sum();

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

/// Counts of the bursts of one batch.
#[derive(Default)]
struct Outcome {
    zero_copy: u64,
    failed: u64,
}

struct SendingSocket {
    socket: Rc<UdpSocket>,
    headers: MultiHeaders<SockaddrStorage>,
    completions: MultiHeaders<()>,
    has_zero_copy: bool,
    has_segmentation: bool,
    /// Sends without a copy since the kernel's reports of them were last read.
    unreported: usize,
}

impl SendingSocket {
    fn new(socket: Rc<UdpSocket>) -> Self {
        let set = |level, name, value| set_option(&*socket, level, name, value).is_ok();
        Self {
            headers: batch_headers(&socket),
            completions: MultiHeaders::preallocate(BATCH, None),
            has_zero_copy: set(libc::SOL_SOCKET, libc::SO_ZEROCOPY, 1),
            has_segmentation: set(libc::SOL_UDP, libc::UDP_SEGMENT, FRAME_BYTES as i32),
            unreported: 0,
            socket,
        }
    }

    fn send_all(
        &mut self,
        bursts: &[[IoSlice; 1]],
        peers: &[Option<SockaddrStorage>],
        mut manner: Manner,
    ) -> Outcome {
        let mut outcome = Outcome::default();
        let mut next = 0;
        while next < bursts.len() {
            let sent = match self.has_segmentation {
                true => self.send(&bursts[next..], &peers[next..], manner),
                false => self.send_one_by_one(&bursts[next][0], peers[next], manner),
            };
            match sent {
                Ok(count) if manner.is_zero_copy => {
                    outcome.zero_copy += count as u64;
                    self.unreported += count;
                    next += count;
                }
                Ok(count) => next += count,
                Err(Errno::ENOBUFS) if self.unreported > 0 => self.discard_completions(),
                // The process may lock no more pages, or the burst lies in too many.
                Err(Errno::ENOBUFS | Errno::EMSGSIZE) if manner.is_zero_copy => {
                    manner.is_zero_copy = false;
                }
                // Older kernels cut no burst for a card that computes no checksums.
                Err(Errno::EIO) if self.has_segmentation => {
                    tracing::warn!("the kernel cannot cut UDP bursts, so each frame costs a send");
                    self.has_segmentation = false;
                    self.has_zero_copy = false;
                    let _ = set_option(&*self.socket, libc::SOL_UDP, libc::UDP_SEGMENT, 0);
                }
                Err(_) => {
                    outcome.failed += 1;
                    next += 1;
                }
            }
        }
        if self.unreported >= BATCH {
            self.discard_completions();
        }
        outcome
    }

    fn send_one_by_one(
        &mut self,
        burst: &[u8],
        peer: Option<SockaddrStorage>,
        manner: Manner,
    ) -> nix::Result<usize> {
        let frames = Vec::from_iter(burst.chunks(FRAME_BYTES).map(|frame| [IoSlice::new(frame)]));
        self.send(&frames, &vec![peer; frames.len()], manner).map(|_| 1)
    }

    fn send(
        &mut self,
        bursts: &[[IoSlice; 1]],
        peers: &[Option<SockaddrStorage>],
        manner: Manner,
    ) -> nix::Result<usize> {
        let flags = if manner.is_zero_copy { libc::MSG_ZEROCOPY } else { 0 };
        let flags = MsgFlags::from_bits_retain(flags);
        let mut send_with = |control: &[ControlMessage]| {
            sendmmsg(self.socket.as_raw_fd(), &mut self.headers, bursts, peers, control, flags)
                .map(Iterator::count)
        };
        match manner.own_address {
            None => send_with(&[]),
            Some(IpAddr::V4(own)) => {
                let own = libc::in_addr { s_addr: u32::from_ne_bytes(own.octets()) };
                let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: own, ipi_addr: own };
                send_with(&[ControlMessage::Ipv4PacketInfo(&info)])
            }
            Some(IpAddr::V6(own)) => {
                let ipi6_addr = libc::in6_addr { s6_addr: own.octets() };
                let info = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr };
                send_with(&[ControlMessage::Ipv6PacketInfo(&info)])
            }
        }
    }

    /// Ready frames are never written again, so it does not matter when the kernel is done with them.
    /// But its reports take the room that further sends need.
    fn discard_completions(&mut self) {
        self.unreported = 0;
        loop {
            let mut nowhere: [[std::io::IoSliceMut; 0]; BATCH] = [const { [] }; BATCH];
            let socket = self.socket.as_raw_fd();
            let flags = MsgFlags::MSG_ERRQUEUE;
            let read = recvmmsg(socket, &mut self.completions, &mut nowhere, flags, None);
            if read.map_or(0, Iterator::count) < BATCH {
                return;
            }
        }
    }
}
