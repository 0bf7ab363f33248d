//! One player that asks by datagram: its requests, the notices that it is sent, and its account.

use std::hash::BuildHasher;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use ridgeline_filter::Tokens;
use ridgeline_proof::Time;
use ridgeline_wire::datagram::{
    HEADER_BYTES, Header, Kind, MESSAGE_BYTES_MAX, Notice, Request, SESSION_IDLE_MAX,
};
use ridgeline_wire::{Advice, Refusal};

use super::Output;
use super::asks::{Answering, Numbered, OpenAsks, Pause};
use super::challenges::Challenges;
use super::numbers::SeenNumbers;
use super::prefetch::prefetch;
use super::socket::Route;
use crate::eviction::{Claim, Holder, Loss};
use crate::limits::{
    DATAGRAM_BYTES, DATAGRAM_COST, FIRST_TURN_BYTES, IN_LINE_AFTER, LAP_TIME, LOOKUPS_OPEN_MAX,
    OVERDRAFT_BYTES_MAX, QUIET_MAX, SPARE_TURN_BYTES, UNCHARGED_TIME_MAX,
};
use crate::local::Local;
use crate::metrics::Cut;
use crate::scheduler::Progress;
use crate::session::Session;

const NOTICES_PER_DATAGRAM: usize = (MESSAGE_BYTES_MAX - HEADER_BYTES) / Notice::ENCODED_BYTES_MAX;

/// What a player's datagram calls for.
pub(super) enum Next {
    Serve,
    /// It asks for more than it may. What was not taken is as if lost.
    Mute,
    /// The same, and nothing was taken.
    Ignore,
    /// The session ends, for this reason unless the player asked.
    End(Option<Cut>),
}

pub(super) struct Player {
    /// The secret that the player drew for this session.
    pub id: u64,
    pub route: Route,
    pub challenges: Challenges,
    pub heard_at: Time,
    session: Session,
    seen: SeenNumbers,
    asks: OpenAsks,
    pause: Pause,
    /// When it is next told that it waits for its turn.
    in_line_notice_at: Option<Time>,
    /// Whether a datagram of its has come since it was last sent notices.
    is_owed_notices: bool,
    /// Whether that had only a welcome's token, which the filter rations.
    lacks_token: bool,
    /// Whether it has been told of a refusal or a fetch since the last sweep, or was in debt then.
    has_had_news: bool,
    /// What it was last told of the edge's load. Any datagram may be lost, so all notices repeat it.
    advice: Option<Advice>,
    /// When it was last sent content, or began.
    sent_content_at: Time,
    /// The bytes that had been sent before its oldest content that is not known to have arrived.
    unconfirmed_from: Option<u64>,
    /// The bytes sent up to the end of its newest content.
    content_end: u64,
    reported_at: Time,
    /// The time and the bytes that its payer has yet to be charged for.
    uncharged: (Duration, u64),
}

impl Player {
    /// Opens a session for the requests in `body`, which begin with the credential if there is one.
    pub fn open(
        local: Rc<Local>,
        now: Time,
        (route, id): (Route, u64),
        body: &[u8],
    ) -> Result<Self, Refusal> {
        let session = Session::new(local, now, route.peer.ip().to_canonical());
        let credential = match Request::decode_all(body).next() {
            Some(Ok(Request::Credential(credential))) => credential,
            _ => &[],
        };
        session.greet(now, credential)?;
        Ok(Self {
            id,
            route,
            challenges: Challenges::default(),
            heard_at: now,
            session,
            seen: SeenNumbers::default(),
            asks: OpenAsks::default(),
            pause: Pause::Done,
            in_line_notice_at: None,
            is_owed_notices: true,
            lacks_token: true,
            has_had_news: false,
            advice: None,
            sent_content_at: now,
            unconfirmed_from: None,
            content_end: 0,
            reported_at: now,
            uncharged: Default::default(),
        })
    }

    /// Prefetches what it points to, and a request needs.
    pub fn prefetch_parts(&self) {
        prefetch(self.session.asker.credit());
        prefetch(Rc::as_ptr(&self.session.reader));
        self.asks.prefetch_parts();
    }

    pub fn open_asks(&self) -> usize {
        self.asks.len()
    }

    /// Takes a datagram, and of its asks as many as leave `asks_max` open.
    pub fn take(
        &mut self,
        cx: &Context,
        now: Time,
        (header, body): (Header, &[u8]),
        asks_max: usize,
    ) -> Next {
        self.heard_at = now;
        self.uncharged.0 += DATAGRAM_COST;
        let asker = &self.session.asker;
        asker.spend(DATAGRAM_BYTES);
        if !asker.may_ask(cx, now) && asker.credit().overdraft() > OVERDRAFT_BYTES_MAX {
            return Next::Ignore;
        }
        let is_debtor = asker.is_debtor();
        self.is_owed_notices = true;
        self.lacks_token = !Tokens::is_for_session(header.token);
        let is_proved = self.challenges.take(header.challenge);
        // A player needs only a few records before its first content.
        let has_only_wasted = is_debtor && self.session.asker.content() == 0;
        let asks_max = if has_only_wasted { LOOKUPS_OPEN_MAX } else { asks_max };
        let mut cancelled = Vec::new();
        let mut next = Next::Serve;
        for request in Request::decode_all(body) {
            let numbered = match request {
                Ok(Request::Frames(ask)) => Numbered::Frames(ask),
                Ok(Request::Intent(intent)) => Numbered::Intent(intent),
                Ok(Request::Record(ask)) => Numbered::Record(ask),
                Ok(Request::Cancel(number)) => {
                    cancelled.push(number);
                    continue;
                }
                // Whoever could end a session without receiving would get a new window with the next.
                Ok(Request::Close) if is_proved => return Next::End(None),
                Err(_) if is_proved => return Next::End(Some(Cut::Malformed)),
                Ok(Request::Credential(_) | Request::Close) | Err(_) => continue,
            };
            if self.asks.len() >= asks_max {
                next = Next::Mute;
            } else if self.seen.insert(numbered.number()) {
                self.asks.push(numbered);
                self.in_line_notice_at = self.in_line_notice_at.min(Some(now + IN_LINE_AFTER));
            }
        }
        if !cancelled.is_empty() {
            cancelled.sort_unstable();
            self.asks.cancel(&cancelled);
        }
        next
    }

    /// Whether it will be woken for its turn, and can do nothing before.
    pub fn is_in_line(&self) -> bool {
        self.pause == Pause::InLine
    }

    /// Sends what it can, and charges for the time since `began`. Gives when to call it again, unless it is
    /// woken before.
    pub fn serve(&mut self, cx: &mut Context, began: Time, output: &mut Output) -> Option<Time> {
        let now = began;
        let sent = self.challenges.sent();
        let content = self.session.asker.content();
        let pause = self.answer(cx, now, output);
        let has_stopped = std::mem::replace(&mut self.pause, pause) != pause;
        let due = self.in_line_notice_at.take().unwrap_or(now + IN_LINE_AFTER);
        match pause {
            Pause::InLine if due <= now => {
                self.asks.notices.extend(self.asks.in_line());
                self.send_notices(now, output);
                let Self { session, route, challenges, asks, .. } = self;
                let outbox = &mut output.outbox;
                asks.put_repairs_first(
                    cx,
                    &mut Answering { now, session, route: *route, outbox, challenges },
                );
                let repeats = if self.session.asker.is_debtor() { 1 } else { 2 };
                self.in_line_notice_at = Some(now + LAP_TIME / repeats);
            }
            Pause::InLine => self.in_line_notice_at = Some(due),
            Pause::Unconfirmed if has_stopped || self.is_owed_notices => {
                self.asks.notices.push(Notice::Unconfirmed);
            }
            _ => {}
        }
        if self.session.asker.content() > content {
            self.sent_content_at = now;
            self.unconfirmed_from.get_or_insert(sent);
            self.content_end = self.challenges.sent();
        }
        let is_active = self.is_owed_notices || self.challenges.sent() > sent;
        let has_advice = self.session.advice().is_news(self.advice.unwrap_or_default());
        let needs_header =
            self.lacks_token || (is_active && (has_advice || self.challenges.is_due(now)));
        if needs_header || !self.asks.notices.is_empty() {
            self.send_notices(now, output);
        }
        output.clock = Time::now();
        self.uncharged.0 += output.outbox.cost_of(output.clock - began);
        self.uncharged.1 += self.challenges.sent() - sent;
        if !self.just_downloads()
            || self.uncharged.0 >= UNCHARGED_TIME_MAX
            || self.session.local.turns.is_uplink_full(now)
        {
            self.charge(output.clock);
        }
        match pause {
            Pause::Until(time) => Some(time),
            _ => self.in_line_notice_at,
        }
    }

    /// While nobody waits, it does not go through the line, which costs as much as a send.
    fn answer(&mut self, cx: &mut Context, now: Time, output: &mut Output) -> Pause {
        let Self { session, route, challenges, .. } = self;
        let credit = session.asker.credit();
        let wanted = if !session.asker.is_debtor() && session.local.turns.is_line_empty(now) {
            SPARE_TURN_BYTES
        } else if session.asker.may_start_out_of_turn(now) {
            credit.overdraft() + FIRST_TURN_BYTES
        } else {
            0
        };
        let lent = output.spare_bytes.min(wanted);
        if lent > 0 {
            credit.lend(lent);
        }
        let outbox = &mut output.outbox;
        let mut answering = Answering { now, session, route: *route, outbox, challenges };
        let pause = self.asks.answer(cx, &mut answering);
        output.spare_bytes -= credit.take_back(lent);
        pause
    }

    /// Whether its account can be kept less closely, which saves much of what a request costs.
    fn just_downloads(&self) -> bool {
        self.challenges.is_established() && !self.has_had_news && !self.asks.has_fetched_ahead()
    }

    fn charge(&mut self, now: Time) {
        let (time, bytes) = std::mem::take(&mut self.uncharged);
        self.session.charge(now, time, bytes);
    }

    fn send_notices(&mut self, now: Time, output: &mut Output) {
        self.is_owed_notices = false;
        self.lacks_token = false;
        // Closer accounts would give a full worker more to do.
        let is_news = |notice: &Notice| !matches!(notice, Notice::InLine { .. });
        self.has_had_news |= self.asks.notices.iter().any(is_news);
        let advice = self.session.advice();
        if advice.is_full || self.advice.is_some() {
            self.advice = Some(advice);
            self.asks.notices.insert(0, Notice::Advice(advice));
        }
        let draw = || output.secret.hash_one((self.id, self.route.peer, now)) as u32;
        let challenge = self.challenges.current(now, draw);
        let token = output.tokens.make_for_session(self.route.peer);
        let header = Header { kind: Kind::Notices, challenge, session: self.id, token };
        let mut parts = self.asks.notices.chunks(NOTICES_PER_DATAGRAM);
        let first = parts.next().unwrap_or_default();
        for notices in std::iter::once(first).chain(parts) {
            self.challenges.note_sent(output.send_notices(self.route, header, notices));
        }
        self.asks.notices.clear();
    }

    /// Settles its account, and repeats the notices that it may have lost. The error ends the session.
    pub fn sweep(&mut self, now: Time, output: &mut Output) -> Result<(), Option<Cut>> {
        if now - self.heard_at > SESSION_IDLE_MAX {
            return Err(None);
        }
        let is_lap_over = now - self.reported_at >= LAP_TIME;
        if !is_lap_over && self.just_downloads() {
            return Ok(());
        }
        let is_kept_waiting = self.asks.len() > 0 && self.pause != Pause::Unconfirmed;
        self.has_had_news = self.session.asker.is_debtor();
        if !self.uncharged.0.is_zero() {
            self.charge(now);
        }
        if is_lap_over {
            self.reported_at = now;
            self.asks.report(&self.session);
        }
        if self.challenges.has_room() {
            let fetching = Vec::from_iter(self.asks.fetching().map(Notice::Fetching));
            self.asks.notices.extend(fetching);
        } else if self.asks.len() > 0 && (is_lap_over || !self.session.asker.is_debtor()) {
            self.asks.notices.push(Notice::Unconfirmed);
        }
        if !self.asks.notices.is_empty() {
            self.send_notices(now, output);
        }
        if !self.session.asker.is_settled(now) {
            let progress = self.progress(now, is_kept_waiting);
            self.session.asker.sweep(now, progress);
        }
        let is_stalled = self.pause == Pause::Unconfirmed && now - self.sent_content_at > QUIET_MAX;
        if is_stalled { Err(Some(Cut::TimedOut)) } else { Ok(()) }
    }

    /// What has become of its content since the last call. A challenge that comes back is the only sign
    /// that any was taken, and that needs a lap and a round trip, or else the end of its asks.
    fn progress(&mut self, now: Time, is_kept_waiting: bool) -> Progress {
        let confirmed = self.challenges.confirmed();
        match self.unconfirmed_from {
            Some(from) if confirmed > from => {
                self.unconfirmed_from = Some(confirmed).filter(|_| confirmed < self.content_end);
                Progress::Taken
            }
            _ if is_kept_waiting => Progress::UnderWay,
            Some(_) if now - self.sent_content_at < LAP_TIME => Progress::UnderWay,
            Some(_) if self.has_had_all() => {
                self.unconfirmed_from = None;
                Progress::Taken
            }
            _ if self.challenges.is_established() => Progress::Paused,
            _ => {
                if self.pause == Pause::Unconfirmed {
                    self.session.asker.suspect(|suspicion| suspicion.note_unread(now));
                }
                Progress::Stalled
            }
        }
    }

    /// Whether content that no challenge has followed counts as taken. A short download ends before one could.
    fn has_had_all(&self) -> bool {
        self.challenges.has_returned_one() && self.pause != Pause::Unconfirmed
    }

    /// What it has to show for its place in a full table.
    pub fn claim(&self, now: Time) -> Claim {
        let asker = &self.session.asker;
        let payer = asker.payer();
        let quiet_for = now - self.sent_content_at;
        let is_kept_waiting = self.asks.len() > 0 && self.pause != Pause::Unconfirmed;
        let has_taken = asker.content() > 0 && quiet_for < 2 * LAP_TIME;
        let is_downloading = !asker.is_debtor() && (is_kept_waiting || has_taken);
        Claim {
            holder: Holder { payer, places: self.session.local.turns.scheduler().places(payer) },
            is_debtor: asker.is_debtor(),
            is_downloading,
            loss: if is_downloading { Loss::Time } else { Loss::Nothing },
            content: asker.content(),
            quiet_for,
        }
    }

    /// Settles what is left, as its session ends.
    pub fn finish(mut self, now: Time, cut: Option<Cut>) {
        self.charge(now);
        self.asks.report(&self.session);
        let asker = &self.session.asker;
        if cut == Some(Cut::Malformed) {
            return asker.settle(now, Progress::Forfeited);
        }
        if self.unconfirmed_from.is_some() && self.has_had_all() {
            asker.settle(now, Progress::Taken);
        }
        asker.settle(now, Progress::Stalled);
    }
}
