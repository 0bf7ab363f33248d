//! One TCP connection: who is at its other end, and what it may still do.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use ridgeline_proof::{Role, Time};
use ridgeline_relay::{Directory, Filling, Listed, Payload, Reading};
use ridgeline_wire::frame::ALIVE_EVERY;
use ridgeline_wire::{Refusal, Span};
use tokio::net::TcpStream;

use crate::class::{Asker, Class};
use crate::frontend::{Protocol, Shared};
use crate::limits::{
    BLOCKED_FOR, ESTABLISHED_AFTER_BYTES, EVICTION_CREDIT_BYTES, EVICTION_CREDIT_TIME,
    FIRST_ANSWER_WITHIN, TURN_BYTES_MIN, TURN_WAIT_MAX,
};
use crate::metrics::{Cut, PortMetrics};
use crate::newcomers::Newcomers;
use crate::sender::Sender;
use crate::turns::Share;
use crate::worker::Local;

pub(crate) struct Connection {
    pub local: Rc<Local>,
    pub peer: IpAddr,
    pub port: Protocol,
    pub asker: Asker,
    /// It has asked for something, and the relay has yet to get it.
    pub kept_waiting: Cell<bool>,
    pub sender: Sender,
    share: Rc<Share>,
    metrics: PortMetrics,
    opened: Time,
    /// The tokens that it has from [`Local::newcomers_runs`].
    runs_on_trust: Cell<u32>,
    cut: Cell<Option<Cut>>,
}

impl Connection {
    pub fn new(
        local: Rc<Local>,
        stream: TcpStream,
        peer: IpAddr,
        protocol: &Protocol,
        now: Time,
    ) -> Self {
        let metrics = local.shared.metrics.port(protocol).clone();
        metrics.accepted.inc();
        metrics.connections.inc();
        Self {
            peer,
            port: protocol.clone(),
            runs_on_trust: Cell::new(0),
            asker: Asker::new(local.shared.addresses.of(peer)),
            kept_waiting: false.into(),
            sender: Sender::new(local.clone(), stream, protocol, now),
            share: Rc::default(),
            metrics,
            opened: now,
            cut: Cell::new(None),
            local,
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.local.shared
    }

    pub fn directory(&self) -> &dyn Directory {
        self.local.shared.relay.directory()
    }

    pub fn newcomers(&self) -> &Newcomers {
        self.local.newcomers(&self.port)
    }

    pub fn written(&self) -> u64 {
        self.sender.written()
    }

    pub fn last_write(&self) -> Time {
        self.sender.last_write()
    }

    pub fn limit_unsent(&self, bytes: u32) -> io::Result<()> {
        self.sender.limit_unsent(bytes)
    }

    /// Whether the peer has shown that it reads what it asks for, or is a child relay.
    pub fn is_established(&self) -> bool {
        self.written() >= ESTABLISHED_AFTER_BYTES || self.asker.is_member()
    }

    /// Bytes sent for each second open.
    pub fn usefulness(&self, now: Time) -> u64 {
        let bytes = self.written() + EVICTION_CREDIT_BYTES;
        (bytes as f64 / (now - self.opened + EVICTION_CREDIT_TIME).as_secs_f64()) as u64
    }

    /// The bytes that it may send before others get a turn.
    pub fn poll_credit(&self, cx: &Context, now: Time) -> Poll<usize> {
        self.local.turns.poll_credit(cx, now, &self.share, || self.place())
    }

    fn place(&self) -> (Class, u64) {
        (self.asker.class(), self.asker.group())
    }

    /// Whether it is a player whose turn is over, in a line that moves slowly.
    pub fn has_long_wait(&self, now: Time) -> bool {
        self.share.is_spent()
            && !self.asker.is_member()
            && self.local.turns.wait(now, self.place()) >= ALIVE_EVERY / 2
    }

    pub fn spend(&self, now: Time, bytes: usize) {
        self.local.turns.spend(now, &self.share, self.asker.class(), bytes);
    }

    /// Whether a download that starts with `span` can begin. Past capacity it is refused at once, so
    /// that those under way finish.
    pub fn may_begin(&self, now: Time, listed: &Listed, span: Span) -> Result<(), Refusal> {
        let Local { reader, turns, shared, .. } = &*self.local;
        let must_wait = turns.wait(now, self.place()) > TURN_WAIT_MAX
            || (reader.is_overloaded() && !reader.has(&listed.file, span));
        if must_wait && !self.asker.is_member() {
            shared.metrics.serve.turned_away.inc();
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// Starts reading part of a file for the peer.
    pub fn read(&self, now: Time, listed: &Listed, span: Span) -> Result<Reading, Refusal> {
        // Bots that never read must not fill the memory that the players' misses need.
        let is_at_risk = !self.is_established() && listed.file.length > TURN_BYTES_MIN as u64;
        let runs = &self.local.newcomers_runs;
        let is_whole = !is_at_risk || runs.borrow().wait(now).is_zero();
        let filling = if is_whole { Filling::Whole } else { Filling::ByThePiece };
        let reading = self.local.reader.read(now, listed, span, filling)?;
        if is_at_risk && !reading.was_hit() && runs.borrow_mut().take(now) {
            self.runs_on_trust.update(|runs| runs + 1);
        }
        let place = (listed.file.file_id(), span.indexes().start);
        self.shared().addresses.note(now, &self.asker.address, place, reading.bytes_left());
        self.asker.note_content();
        Ok(reading)
    }

    /// Records that `bytes` of `payload` are about to be handed to this connection.
    pub fn hold(&self, now: Time, payload: &Payload, bytes: usize) {
        self.spend(now, bytes);
        self.shared().metrics.serve.content_bytes.inc_by(bytes as u64);
        self.sender.hold(payload, bytes);
    }

    /// Whether the connection holds nothing that is barred, and has sent something lately.
    pub fn may_stay(&self, now: Time, quiet_max: Duration) -> Result<(), Cut> {
        self.sender.sweep(now)?;
        let limit = if self.written() == 0 { FIRST_ANSWER_WITHIN } else { Duration::MAX };
        let alive =
            now - self.sender.last_write() <= limit.min(quiet_max) || self.kept_waiting.get();
        alive.then_some(()).ok_or(Cut::TimedOut)
    }

    /// Records why the connection ends. The first reason stands.
    pub fn cut(&self, reason: Cut) {
        self.cut.set(self.cut.get().or(Some(reason)));
    }

    /// Counts `bytes` that the sender has just written.
    pub fn wrote(&self, now: Time, bytes: usize) -> io::Result<()> {
        let before = self.written() - bytes as u64;
        self.metrics.sent_bytes.inc_by(bytes as u64);
        self.local.turns.uplink.note_sent(now, bytes);
        if before < ESTABLISHED_AFTER_BYTES && self.written() >= ESTABLISHED_AFTER_BYTES {
            self.asker.address.downloads.fetch_add(1, Relaxed);
            self.local.newcomers_runs.borrow_mut().give_back(self.runs_on_trust.take());
            self.sender.establish(self.asker.is_member())?;
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let (address, shared) = (&self.asker.address, self.shared());
        let has_downloaded = self.written() >= ESTABLISHED_AFTER_BYTES;
        if has_downloaded {
            address.downloads.fetch_sub(1, Relaxed);
        }
        // Only members reach other nodes, and several may share an address.
        let is_edge = shared.relay.member().role == Role::Edge;
        if self.cut.get() == Some(Cut::Malformed) && is_edge && address.note_offence(has_downloaded)
        {
            shared.filter.block(self.peer, BLOCKED_FOR);
        }
        let cut = self.cut.get();
        self.metrics.connections.dec();
        if let Some(reason) = cut {
            self.metrics.cut(reason);
        }
        if matches!(cut, None | Some(Cut::TimedOut)) {
            self.sender.close_in_order();
        }
    }
}
