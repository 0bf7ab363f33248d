//! One TCP connection: it ties a [`Session`] to what its sender does.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use ridgeline_proof::Time;
use ridgeline_relay::Payload;
use ridgeline_wire::frame::{ALIVE_EVERY, IN_LINE_FOR};
use tokio::net::TcpStream;

use crate::activity::{Activity, Handed};
use crate::eviction::Loss;
use crate::limits::{
    DEBTORS_PAUSE_MAX, ESTABLISHED_AFTER_BYTES, FIRST_ANSWER_WITHIN, LAP_TIME, PATIENCE, QUIET_MAX,
    REQUEST_BYTES, WASTE_ALLOWED,
};
use crate::local::Local;
use crate::metrics::{Cut, PortMetrics};
use crate::protocol::Protocol;
use crate::readings::Intake;
use crate::scheduler::Progress;
use crate::sender::Sender;
use crate::served::Meter;
use crate::session::{Recourse, Session};
use crate::suspicion::Suspicion;
use crate::trickle::Trickle;
use crate::usual_time::UsualTime;

pub(crate) struct Connection {
    session: Session,
    pub sender: Sender,
    pub intake: Intake,
    pub meter: Meter,
    pub activity: Activity,
    /// It speaks plain HTTP, whose clients cannot resume elsewhere.
    pub is_http: Cell<bool>,
    trickle: Cell<Trickle>,
    opened_at: Time,
    /// When it was last found to have the right to all that it holds.
    entitled_at: Cell<Time>,
    /// It has made a request.
    has_asked: Cell<bool>,
    /// When it opened, until it has made a valid request or been counted as silent.
    silent_since: Cell<Option<Time>>,
    /// Whether its task may run without a turn.
    may_start: Cell<bool>,
    usual_time: UsualTime,
    /// It comes after `sender`, so that a cut is counted only once the socket is closed.
    tally: Tally,
}

impl Deref for Connection {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

struct Tally {
    port: PortMetrics,
    cut: Cell<Option<Cut>>,
}

impl Drop for Tally {
    fn drop(&mut self) {
        if let Some(reason) = self.cut.get() {
            self.port.cut(reason);
        }
    }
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
            session: Session::new(local.clone(), now, peer),
            sender: Sender::new(local, stream, protocol, now),
            intake: Intake::default(),
            meter: Meter::default(),
            activity: Activity::default(),
            is_http: (!matches!(protocol, Protocol::Asks)).into(),
            trickle: Trickle::new(now).into(),
            opened_at: now,
            entitled_at: now.into(),
            has_asked: false.into(),
            silent_since: Some(now).into(),
            may_start: matches!(protocol, Protocol::Asks).into(),
            usual_time: UsualTime::default(),
            tally: Tally { port: metrics, cut: Cell::new(None) },
        }
    }

    pub fn written(&self) -> u64 {
        self.sender.written()
    }

    /// Whether the peer has shown that it reads what it asks for, or is a child relay.
    pub fn is_established(&self) -> bool {
        self.written() >= ESTABLISHED_AFTER_BYTES || self.asker.is_member()
    }

    /// Polls the connection's `task`, and charges for it. No HTTP is read before its first turn,
    /// so no handshake is made, and a debtor does nothing at all between turns. A hello costs less
    /// than the connection did, and a player that is not greeted would only open another.
    pub fn poll_charged(
        &self,
        cx: &mut Context,
        task: impl FnOnce(&mut Context) -> Poll<()>,
    ) -> Poll<()> {
        let (started, written) = (Time::now(), self.written());
        if self.asker.is_debtor() || !self.may_start.get() {
            ready!(self.poll_credit(cx, started));
            self.may_start.set(true);
        }
        let read = self.sender.read();
        let polled = task(cx);
        if self.asker.is_debtor() {
            self.asker.spend(REQUEST_BYTES);
        }
        let now = Time::now();
        let only_downloads =
            self.is_established() && !self.asker.is_debtor() && self.sender.read() == read;
        let time =
            if only_downloads { self.usual_time.temper(now - started) } else { now - started };
        if time < now - started {
            self.local
                .turns
                .scheduler_mut()
                .note_overhead((now - started - time).min(WASTE_ALLOWED / 2));
        }
        self.charge(now, time, self.written() - written);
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
        self.has_asked.set(true);
        self.asker.note_request();
    }

    /// Whether it is a player whose turn is over, in a line that moves slowly.
    pub fn has_long_wait(&self) -> bool {
        !self.asker.is_member() && self.asker.may_wait_over(ALIVE_EVERY / 2)
    }

    /// What its peer can do if a download is refused.
    pub fn recourse(&self) -> Recourse {
        if self.is_http.get() { Recourse::None } else { Recourse::OtherEdge }
    }

    /// Records that `bytes` of `payload` are about to be handed to this connection. Its name was live in
    /// the directory's `edition`.
    pub fn hand(&self, now: Time, payload: &Payload, bytes: usize, edition: u64) {
        self.note_content(bytes);
        self.meter.add(now, bytes, self.written());
        self.sender.note_payload(payload, bytes, edition, self.showing());
    }

    /// Counts `bytes` that the sender has just written.
    pub fn wrote(&self, now: Time, bytes: usize) -> io::Result<()> {
        let before = self.written() - bytes as u64;
        self.tally.port.sent_bytes.inc_by(bytes as u64);
        self.local.turns.uplink.note_sent(now, bytes);
        if before < ESTABLISHED_AFTER_BYTES && self.written() >= ESTABLISHED_AFTER_BYTES {
            self.sender.establish(self.asker.is_member())?;
        }
        Ok(())
    }

    /// Settles its account. Says whether it holds nothing that is barred, and has sent something lately.
    pub fn sweep(&self, now: Time) -> Result<(), Cut> {
        self.sender.sweep(now)?;
        self.check_still_entitled(now)?;
        if self.meter.is_due(now) {
            self.count_served(now);
        }
        if self.asker.is_settled(now) {
            return Ok(());
        }
        if self.is_unread() {
            self.asker.settle(now, Progress::UnderWay);
            return Ok(());
        }
        if self.silent_since.get().is_some_and(|since| now - since >= LAP_TIME) {
            self.silent_since.set(None);
            self.tally.port.silent.inc();
        }
        if self.is_http.get() {
            let acknowledged = || self.sender.acknowledged();
            self.trickle.update(|trickle| trickle.sampled(now, self.written(), acknowledged));
        }
        let progress = self.progress(now);
        if progress == Progress::Stalled && self.activity.has_unread(self.handed()) {
            self.asker.suspect(|suspicion| suspicion.note_unread(now));
        }
        // An established reader that pauses has earned what was fetched ahead of it.
        let has_paused = progress == Progress::Stalled && self.is_established();
        self.asker.sweep(now, if has_paused { Progress::Paused } else { progress });
        let limit = if self.written() == 0 { FIRST_ANSWER_WITHIN } else { QUIET_MAX };
        let is_kept_waiting = self.activity.kept_waiting.get() || self.sender.is_held();
        let alive = self.sender.still_for(now) <= limit || is_kept_waiting;
        alive.then_some(()).ok_or(Cut::TimedOut)
    }

    /// What has become of its content since the last call. A kernel takes one short turn for a peer that
    /// never reads, so that proves nothing while the rest of an answer waits for the next.
    fn progress(&self, now: Time) -> Progress {
        let Activity { kept_waiting, is_responding, .. } = &self.activity;
        let is_unproven = self.asker.content() < ESTABLISHED_AFTER_BYTES
            && self.asker.credit().is_spent()
            && (kept_waiting.get() || is_responding.get());
        match self.activity.progress(now, self.handed()) {
            Progress::Taken if is_unproven => Progress::UnderWay,
            progress => progress,
        }
    }

    /// Bytes can wait in buffers for minutes, while their folder is sold or gets other ticket keys.
    fn check_still_entitled(&self, now: Time) -> Result<(), Cut> {
        if now - self.entitled_at.get() < LAP_TIME {
            return Ok(());
        }
        self.entitled_at.set(now);
        if self.sender.holds_any(|file, showing| self.is_barred(now, file, showing)) {
            return Err(Cut::NotEntitled);
        }
        Ok(())
    }

    /// Whether its first request waits for a turn. That is neither silence nor waste.
    fn is_unread(&self) -> bool {
        !self.may_start.get() && self.sender.has_input()
    }

    /// Whether it has lately taken content, or has been handed its first and has had no time to.
    pub fn is_downloading(&self, now: Time) -> bool {
        if self.asker.is_debtor() {
            let has_begun = self.activity.is_responding.get() && self.asker.content() > 0;
            return has_begun && now - self.sender.last_write() < DEBTORS_PAUSE_MAX;
        }
        let is_trusted = self.is_established() || now - self.opened_at < 2 * LAP_TIME;
        self.activity.has_downloaded_within(now, PATIENCE)
            || (is_trusted && self.activity.has_more(self.handed()))
            // What it was handed while it was fast can last a reader for minutes.
            || (self.is_established() && self.loss() == Loss::Response)
    }

    /// What closing it would cost its player.
    pub fn loss(&self) -> Loss {
        match self.is_http.get() {
            true if self.activity.is_answered(&self.sender) => Loss::Nothing,
            true if self.trickle.get().is_too_slow(|| self.sender.acknowledged()) => Loss::Trickle,
            true => Loss::Response,
            false => Loss::Time,
        }
    }

    /// Whether a worker that drains may close it. An HTTP client does not send its first request
    /// again, so that one has its usual time, unless no other process serves meanwhile.
    pub fn is_idle(&self, now: Time) -> bool {
        let is_new = self.is_http.get() && !self.has_asked.get();
        let may_wait = is_new && self.shared().has_successor.load(Relaxed);
        let time = if may_wait { FIRST_ANSWER_WITHIN } else { LAP_TIME };
        self.activity.is_idle_for(now, time, &self.sender) && !self.is_unread()
    }

    /// Adds the content that its peer has acknowledged to the worker's counts.
    pub fn count_served(&self, now: Time) {
        self.meter.count(now, || self.sender.acknowledged(), &self.local.served);
    }

    fn handed(&self) -> Handed<'_> {
        let (content, is_established) = (self.asker.content(), self.is_established());
        Handed { content, sender: &self.sender, is_established }
    }

    /// Records why the connection ends. The first reason stands.
    pub fn cut(&self, reason: Cut) {
        self.tally.cut.update(|first| first.or(Some(reason)));
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let (now, cut) = (Time::now(), self.tally.cut.get());
        if cut == Some(Cut::Malformed) {
            self.asker.settle(now, Progress::Forfeited);
        } else {
            self.asker.settle(now, self.progress(now));
            self.asker.settle(now, Progress::Stalled);
            if self.activity.has_read_nothing(self.handed()) {
                self.asker.suspect(Suspicion::confirm);
            }
        }
        self.count_served(now);
        self.tally.port.connections.dec();
        self.tally.port.silent.inc_by(self.silent_since.get().is_some().into());
        if matches!(cut, None | Some(Cut::TimedOut)) {
            self.sender.close_in_order();
        }
    }
}
