//! One TCP connection: who is at its other end, and what it may still do.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_relay::{Directory, Listed, Payload};
use ridgeline_wire::frame::{ALIVE_EVERY, IN_LINE_FOR};
use ridgeline_wire::{Refusal, Span};
use tokio::net::TcpStream;

use crate::asker::Asker;
use crate::frontend::{Protocol, Shared};
use crate::limits::{
    ESTABLISHED_AFTER_BYTES, FIRST_ANSWER_WITHIN, LAP_TIME, PATIENCE, QUIET_MAX, REQUEST_BYTES,
};
use crate::metrics::{Cut, PortMetrics};
use crate::readings::Intake;
use crate::scheduler::{Cost, Progress};
use crate::sender::Sender;
use crate::served::Meter;
use crate::worker::Local;

pub(crate) struct Connection {
    pub local: Rc<Local>,
    pub peer: IpAddr,
    pub asker: Asker,
    pub sender: Sender,
    pub intake: Intake,
    pub meter: Meter,
    /// It has asked for content, and waits for a turn or for the relay to get it.
    pub kept_waiting: Cell<bool>,
    /// An HTTP response has more of its file to take.
    pub is_responding: Cell<bool>,
    /// It speaks plain HTTP, whose clients cannot resume elsewhere.
    pub is_http: Cell<bool>,
    /// When it opened, until it has made a valid request or been counted as silent.
    silent_since: Cell<Option<Time>>,
    metrics: PortMetrics,
    /// The content that the peer is known to have taken.
    taken: Cell<u64>,
    /// The bytes that it had acknowledged at the last sweep, until it is established.
    acknowledged: Cell<u64>,
    /// When it last took content or waited for some.
    downloading_at: Cell<Option<Time>>,
    has_had_turn: Cell<bool>,
    seemed_idle: Cell<bool>,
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
            asker: Asker::new(local.clone(), now, peer),
            sender: Sender::new(local.clone(), stream, protocol, now),
            intake: Intake::new(local.reader.clone()),
            meter: Meter::default(),
            kept_waiting: false.into(),
            is_responding: false.into(),
            seemed_idle: false.into(),
            is_http: (!matches!(protocol, Protocol::Asks)).into(),
            silent_since: Some(now).into(),
            metrics,
            taken: Cell::new(0),
            acknowledged: Cell::new(0),
            downloading_at: Cell::new(None),
            has_had_turn: false.into(),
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

    pub fn written(&self) -> u64 {
        self.sender.written()
    }

    /// Whether the peer has shown that it reads what it asks for, or is a child relay.
    pub fn is_established(&self) -> bool {
        self.written() >= ESTABLISHED_AFTER_BYTES || self.asker.is_member()
    }

    /// Polls the connection's `session`, and charges for it. Nothing is read before its first turn,
    /// so no handshake is made, and a debtor does nothing at all between turns.
    pub fn poll_charged(
        &self,
        cx: &mut Context,
        session: impl FnOnce(&mut Context) -> Poll<()>,
    ) -> Poll<()> {
        let (started, written) = (Time::now(), self.written());
        if self.asker.is_debtor() || !self.has_had_turn.get() {
            ready!(self.poll_credit(cx, started));
            self.has_had_turn.set(true);
        }
        let polled = session(cx);
        if self.asker.is_debtor() {
            self.asker.spend(REQUEST_BYTES);
        }
        let (now, sent_bytes) = (Time::now(), self.written() - written);
        let fetched_bytes = self.intake.take_missed_bytes();
        self.asker.charge(now, Cost { time: now - started, sent_bytes, fetched_bytes });
        polled
    }

    /// Says whether it speaks plain HTTP from now on.
    pub fn set_http(&self, is_http: bool) {
        self.is_http.set(is_http);
        // Some libraries give up on a response that stalls for half of that time.
        self.asker.set_patience(if is_http { PATIENCE / 4 } else { IN_LINE_FOR });
    }

    /// Notes that it has sent something valid.
    pub fn note_heard(&self) {
        self.silent_since.set(None);
    }

    /// Notes an ask or an HTTP request.
    pub fn note_request(&self) {
        self.note_heard();
        self.asker.note_request();
    }

    /// The bytes that it may send before others get a turn.
    pub fn poll_credit(&self, cx: &Context, now: Time) -> Poll<usize> {
        self.asker.poll_credit(cx, now)
    }

    /// Whether it is a player whose turn is over, in a line that moves slowly.
    pub fn has_long_wait(&self) -> bool {
        !self.asker.is_member() && self.asker.may_wait_over(ALIVE_EVERY / 2)
    }

    /// Whether a download that starts with `span` can begin. One that would wait for longer than its
    /// client does is refused at once, so that those under way finish and it can try another edge.
    pub fn may_begin(&self, _: Time, listed: &Listed, span: Span) -> Result<(), Refusal> {
        let Local { reader, shared, .. } = &*self.local;
        let (patience, is_miss_too_slow) = match self.is_http.get() {
            true => (PATIENCE, reader.backlog() > PATIENCE),
            false => (IN_LINE_FOR, reader.is_overloaded()),
        };
        let must_wait = self.asker.expected_wait() > patience
            || (is_miss_too_slow && !reader.has(&listed.file, span));
        if must_wait && !self.asker.is_member() {
            shared.metrics.serve.turned_away.inc_by((!self.asker.is_debtor()).into());
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// Records that `bytes` of `payload` are about to be handed to this connection.
    pub fn hold(&self, now: Time, payload: &Payload, bytes: usize) {
        self.asker.note_content(bytes);
        self.meter.add(now, bytes, self.written());
        self.shared().metrics.serve.content_bytes.inc_by(bytes as u64);
        self.sender.hold(payload, bytes);
    }

    /// Counts `bytes` that the sender has just written.
    pub fn wrote(&self, now: Time, bytes: usize) -> io::Result<()> {
        let before = self.written() - bytes as u64;
        self.metrics.sent_bytes.inc_by(bytes as u64);
        self.local.turns.uplink.note_sent(now, bytes);
        if before < ESTABLISHED_AFTER_BYTES && self.written() >= ESTABLISHED_AFTER_BYTES {
            self.sender.establish(self.asker.is_member())?;
        }
        Ok(())
    }

    /// Settles its account. Says whether it holds nothing that is barred, and has sent something lately.
    pub fn sweep(&self, now: Time) -> Result<(), Cut> {
        self.sender.sweep(now)?;
        if self.meter.is_due(now) {
            self.count_served(now);
        }
        if self.asker.is_settled(now) {
            return Ok(());
        }
        if self.silent_since.get().is_some_and(|since| now - since >= LAP_TIME) {
            self.silent_since.set(None);
            self.metrics.silent.inc();
        }
        let progress = self.progress();
        if progress != Progress::Stalled {
            self.downloading_at.set(Some(now));
        }
        // An established reader that pauses has earned what was fetched ahead of it.
        let has_paused = progress == Progress::Stalled && self.is_established();
        self.asker.settle(now, if has_paused { Progress::Paused } else { progress });
        let limit = if self.written() == 0 { FIRST_ANSWER_WITHIN } else { QUIET_MAX };
        let alive = now - self.sender.last_write() <= limit || self.kept_waiting.get();
        alive.then_some(()).ok_or(Cut::TimedOut)
    }

    /// Adds the content that its peer has acknowledged to the worker's counts.
    pub fn count_served(&self, now: Time) {
        self.meter.count(now, || self.sender.acknowledged(), &self.local.served);
    }

    /// Whether it has taken content, or been kept waiting for some, within `time`.
    pub fn has_downloaded_within(&self, now: Time, time: Duration) -> bool {
        self.downloading_at.get().is_some_and(|at| now - at <= time)
            || (self.asker.content() > self.taken.get() && self.is_established())
    }

    /// Whether nothing that it has asked for is still on its way, and it has been so for `time`.
    /// It must seem so at two calls in a row, since its task may be about to write the last bytes.
    pub fn is_idle_for(&self, now: Time, time: Duration) -> bool {
        let is_busy = self.kept_waiting.get() || self.is_responding.get();
        let is_idle = now - self.sender.last_write() > time && !is_busy && self.sender.delivered();
        self.seemed_idle.replace(is_idle) && is_idle
    }

    /// Records why the connection ends. The first reason stands.
    pub fn cut(&self, reason: Cut) {
        self.cut.set(self.cut.get().or(Some(reason)));
    }

    /// What has become of its content since the last call. The kernel takes the first bytes whether
    /// or not the peer reads, so until it is established only acknowledgements count.
    fn progress(&self) -> Progress {
        if self.asker.content() > self.taken.get() {
            let acknowledged =
                if self.is_established() { self.written() } else { self.sender.acknowledged() };
            let before = self.acknowledged.replace(acknowledged);
            if acknowledged == self.written() {
                self.taken.set(self.asker.content());
                return Progress::Taken;
            } else if acknowledged > before {
                return Progress::UnderWay;
            }
        } else if self.kept_waiting.get() {
            return Progress::UnderWay;
        }
        Progress::Stalled
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let (now, cut) = (Time::now(), self.cut.get());
        if cut == Some(Cut::Malformed) {
            self.asker.settle(now, Progress::Forfeited);
        } else {
            self.asker.settle(now, self.progress());
            self.asker.settle(now, Progress::Stalled);
        }
        self.count_served(now);
        self.metrics.connections.dec();
        self.metrics.silent.inc_by(self.silent_since.get().is_some().into());
        if let Some(reason) = cut {
            self.metrics.cut(reason);
        }
        if matches!(cut, None | Some(Cut::TimedOut)) {
            self.sender.close_in_order();
        }
    }
}
