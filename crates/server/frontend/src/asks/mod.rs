//! Ridgeline's own protocol on one connection: a hello, then asks and their answers.

mod chasers;
pub(crate) mod dishonest;
mod output;
mod runs;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{BoundFile, NameId, Time, payload_bytes};
use ridgeline_relay::{Lag, Listed, Lookup};
use ridgeline_wire::frame::{
    ALIVE_EVERY, ASKS_OPEN_MAX, CONNECTION, HEARTBEAT_EVERY, Header, IN_LINE_FOR, Kind, Request,
    decode_hello,
};
use ridgeline_wire::{Ask, BindingTag, Refusal, Span, Voucher};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep, timeout};

use self::chasers::Chasers;
use self::output::Output;
use crate::connection::Connection;
use crate::experience::Transport;
use crate::limits::{INPUT_BYTES, LAP_TIME, LOOKUPS_OPEN_MAX, ROUND_WAIT_MAX};
use crate::metrics::Cut;
use crate::readings::{Readings, is_short};
use crate::served::AskedFiles;

/// Serves until the asker closes. `input` is what has been read already.
pub(crate) async fn serve(
    connection: &Rc<Connection>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut input: BytesMut,
) -> Result<(), Cut> {
    let credential = loop {
        input.reserve(INPUT_BYTES);
        match decode_hello(&mut input).or(Err(Cut::Malformed))? {
            Some(credential) => break credential,
            None if stream.read_buf(&mut input).await.or(Err(Cut::Broken))? == 0 => return Ok(()),
            None => {}
        }
    };
    let mut output = Output::default();
    if let Err(why) = connection.greet(Time::now(), &credential) {
        if why == Refusal::Unavailable {
            connection.note_heard();
        }
        refuse(connection, &mut output, CONNECTION, why);
        return poll_fn(|cx| output.poll_flush(cx, stream)).await.or(Err(Cut::Broken));
    }
    output.signal(Header::ALIVE);
    connection.meter.set_sends_notices(true);
    let sending = connection.asker.is_member().then(|| connection.sender.sending()).flatten();
    let mut exchange = Exchange {
        connection,
        input,
        output,
        records: Vec::new(),
        files: Vec::new(),
        short: Readings::default(),
        long: Readings::default(),
        asked: AskedFiles::default(),
        quiet_max: ALIVE_EVERY,
        keep_open: connection.asker.is_member().then(|| every(HEARTBEAT_EVERY)),
        chasers: sending.map(|sending| Box::new(Chasers::new(&sending))),
        level: 0,
        has_begun: false,
        is_stalling: false,
    };
    let mut alive = pin!(sleep(ALIVE_EVERY));
    poll_fn(|cx| exchange.poll(cx, stream, alive.as_mut())).await
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval_at(Instant::now() + period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

fn refuse(to: &Connection, output: &mut Output, id: u32, why: Refusal) {
    to.note_refusal(why);
    if let Some(advice) = to.advice_before(why) {
        output.advise(advice);
    }
    output.signal(Header::refused(id, why));
}

/// What an ask for a run wants of the file that it names.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub span: Span,
    /// The binding that the asker has, if it says.
    pub binding: Option<BindingTag>,
    pub voucher: Option<Voucher>,
}

impl Wanted {
    /// The segments to send, if the asker could verify those of `file`.
    pub fn span_of(self, file: &BoundFile) -> Result<Span, Refusal> {
        if self.binding.is_some_and(|tag| tag != BindingTag::of(file, self.span.run())) {
            return Err(Refusal::Stale);
        }
        self.span.within(file.segments()).ok_or(Refusal::PastEnd)
    }
}

type Finding<'a> = LocalBoxFuture<'a, Result<Listed, Refusal>>;

/// The asks that are open on a connection.
struct Exchange<'a> {
    connection: &'a Rc<Connection>,
    input: BytesMut,
    output: Output,
    /// Asks for records that were not at hand.
    records: Vec<(u32, Lookup<Bytes>)>,
    /// Asks for runs whose binding was not.
    files: Vec<(u32, Wanted, Finding<'a>)>,
    /// A player's asks for a few segments, which go ahead of its others.
    short: Readings,
    long: Readings,
    asked: AskedFiles,
    /// How long the asker expects to hear nothing.
    quiet_max: Duration,
    /// When an idle child is next sent a sign of life.
    keep_open: Option<Interval>,
    /// Only a child has them.
    chasers: Option<Box<Chasers>>,
    /// The level of the protocol that the asker has stated.
    level: u8,
    /// It has been given content, and so is not turned away under overload.
    has_begun: bool,
    is_stalling: bool,
}

impl<'a> Exchange<'a> {
    fn poll(
        &mut self,
        cx: &mut Context,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        mut alive: Pin<&mut Sleep>,
    ) -> Poll<Result<(), Cut>> {
        let mut may_write = self.output.bytes() > 0;
        loop {
            if may_write
                && self.output.poll_flush(cx, stream).map_err(|_| Cut::Broken)?.is_pending()
            {
                // What waits in the socket does as well as a chaser.
                if self.is_chaser_due(cx, Time::now()) {
                    self.connection.sender.push();
                }
                return Poll::Pending;
            }
            let now = Time::now();
            if self.connection.local.is_closing.get() {
                return Poll::Ready(Ok(()));
            }
            let mut has_read = false;
            if self.input.len() < INPUT_BYTES {
                self.input.reserve(INPUT_BYTES);
                match pin!(stream.read_buf(&mut self.input)).poll(cx) {
                    Poll::Ready(Ok(0)) => return Poll::Ready(Ok(())),
                    Poll::Ready(read) => has_read = read.or(Err(Cut::Broken)).map(|_| true)?,
                    Poll::Pending => {}
                }
            }
            self.poll_lookups(cx, now);
            self.take_requests(cx, now)?;
            self.gather(cx, now);
            // Until the asker has made room, it needs no sign of life.
            let awaits_peer = self.short.awaits_peer() || self.long.awaits_peer();
            let has_runs = self.short.len() + self.long.len() > 0 && !awaits_peer;
            self.connection.activity.kept_waiting.set(has_runs && self.output.bytes() == 0);
            if self.output.bytes() == 0 && self.is_chaser_due(cx, now) {
                self.output.signal(Header::ALIVE);
            }
            if self.output.bytes() == 0 && !has_read {
                if awaits_peer {
                    return Poll::Pending;
                }
                ready!(self.poll_alive(cx, now, alive.as_mut()));
            }
            may_write = self.output.bytes() > 0;
            if may_write {
                self.announce_wait();
            }
        }
    }

    fn open_asks(&self) -> usize {
        self.records.len() + self.files.len() + self.short.len() + self.long.len()
    }

    fn take_requests(&mut self, cx: &mut Context, now: Time) -> Result<(), Cut> {
        let lookups_max =
            if self.connection.asker.is_member() { ASKS_OPEN_MAX } else { LOOKUPS_OPEN_MAX };
        let asks_max =
            if self.connection.is_established() { ASKS_OPEN_MAX } else { LOOKUPS_OPEN_MAX };
        while !self.input.is_empty()
            // One more than an asker may have open, so that a request to cancel is always read.
            && self.open_asks() <= asks_max
            && self.records.len() + self.files.len() <= lookups_max
            && self.output.bytes() < self.connection.sender.write_bytes()
            && self.connection.asker.may_ask(cx, now)
            && let Some(request) = Request::decode(&mut self.input).or(Err(Cut::Malformed))?
        {
            self.connection.note_request();
            match request {
                Request::Ask(id, ask) => self.take_ask(cx, now, id, ask),
                Request::Level(level) => self.take_level(level),
                Request::Unknown(id) => {
                    self.output.signal(Header::refused(id, self.connection.refuse_unknown_ask()));
                }
                Request::Cancel(id) => {
                    self.files.retain(|(open, ..)| *open != id);
                    self.asked.cancel(id);
                    [&mut self.short, &mut self.long].into_iter().for_each(|runs| runs.cancel(id));
                }
            }
        }
        Ok(())
    }

    fn take_level(&mut self, level: u8) {
        if std::mem::replace(&mut self.level, level) == 0 {
            self.output.signal(Header::greeting());
        }
    }

    fn take_ask(&mut self, cx: &mut Context, now: Time, id: u32, ask: Ask) {
        let (connection, directory) = (self.connection, self.connection.directory());
        connection.shared().metrics.serve.asks.inc();
        let Some((name, span, binding)) = ask.as_run() else {
            let mut record = connection.record(now, ask);
            match record.poll_unpin(cx) {
                Poll::Ready(record) => self.answer(id, record),
                Poll::Pending => self.records.push((id, record)),
            }
            return;
        };
        let wanted = Wanted { span, binding, voucher: ask.voucher() };
        match directory.file_for(now, name, connection.peer) {
            _ if dishonest::stalls() => self.is_stalling = true,
            _ if dishonest::denies() => self.queue(now, id, wanted, Err(Refusal::NotFound)),
            Lookup::Ready(Some(found)) if found.is_ok() || !connection.asker.is_member() => {
                self.queue(now, id, wanted, found);
            }
            lookup => {
                let mut file = find(connection, name, lookup).boxed_local();
                match file.poll_unpin(cx) {
                    Poll::Ready(found) => self.queue(now, id, wanted, found),
                    Poll::Pending => self.files.push((id, wanted, file)),
                }
            }
        }
    }

    fn poll_lookups(&mut self, cx: &mut Context, now: Time) {
        let (mut records, mut files) =
            (std::mem::take(&mut self.records), std::mem::take(&mut self.files));
        records.retain_mut(|(id, record)| {
            record.poll_unpin(cx).map(|record| self.answer(*id, record)).is_pending()
        });
        files.retain_mut(|(id, wanted, file)| {
            file.poll_unpin(cx).map(|found| self.queue(now, *id, *wanted, found)).is_pending()
        });
        (self.records, self.files) = (records, files);
    }

    fn answer(&mut self, id: u32, record: Result<Bytes, Refusal>) {
        match record {
            Ok(record) => {
                self.connection.asker.note_found();
                self.connection.asker.spend(record.len());
                self.output.frame(id, Kind::Record, &record, true);
            }
            Err(why) => refuse(self.connection, &mut self.output, id, why),
        }
    }

    fn queue(&mut self, now: Time, id: u32, wanted: Wanted, found: Result<Listed, Refusal>) {
        let connection = self.connection;
        let admitted = found.and_then(|listed| {
            let span = wanted.span_of(&listed.file).inspect_err(|why| {
                // It may be this node that is behind.
                if *why == Refusal::Stale && connection.asker.is_member() {
                    connection.directory().note_disputed(listed.file.name_id());
                }
            })?;
            connection.check_voucher(&listed.file, wanted.voucher, |key| {
                Voucher::for_span(key, listed.file.name_id(), wanted.span)
            })?;
            connection.may_have(now, &listed.file)?;
            if !self.has_begun {
                connection.may_begin(&listed, span, connection.recourse())?;
            }
            Ok((listed, span))
        });
        let (listed, span) = match admitted {
            Ok(admitted) => admitted,
            Err(why) => return refuse(connection, &mut self.output, id, why),
        };
        self.has_begun = true;
        connection.note_ask(now, Transport::Tcp);
        connection.asker.note_found();
        self.asked.open(id, listed.file.clone());
        let indexes = span.indexes();
        let offset = u64::from(indexes.start) * SEGMENT_BYTES as u64;
        let length = payload_bytes(listed.file.length, indexes.start, indexes.len() as u32);
        connection.log_asks(&listed.file, offset..offset + length as u64);
        // A child's asks keep their order, since it races them to find a stalled parent.
        let is_short = is_short(&span.indexes()) && !connection.asker.is_member();
        if is_short { &mut self.short } else { &mut self.long }.push(
            id,
            listed,
            span.indexes(),
            true,
        );
    }

    fn gather(&mut self, cx: &mut Context, now: Time) {
        let sender = &self.connection.sender;
        let mut chase = self.chasers.as_mut().map(|chasers| &mut chasers.chase);
        if self.short.len() + self.long.len() > 0
            && let room @ 1.. =
                chase.as_mut().map_or(usize::MAX, |it| it.room(now, || sender.sending()))
            && let Poll::Ready(credit) = self.connection.poll_credit(cx, now)
        {
            let bytes_max = credit.min(sender.write_bytes()).min(room);
            for runs in [&mut self.short, &mut self.long] {
                runs::gather(
                    (runs, &mut self.asked),
                    cx,
                    (now, self.connection),
                    &mut self.output,
                    bytes_max,
                );
            }
        }
        if let Some(chase) = chase.filter(|_| self.output.bytes() > 0) {
            chase.note_content(now, sender.written() + self.output.bytes() as u64);
        }
    }

    fn is_chaser_due(&mut self, cx: &mut Context, now: Time) -> bool {
        let sender = &self.connection.sender;
        let at = (now, sender.written());
        self.chasers.as_mut().is_some_and(|chasers| chasers.poll(cx, at, || sender.sending()))
    }

    /// Ready once it has added a sign of life, for an asker who would otherwise hear nothing.
    fn poll_alive(&mut self, cx: &mut Context, now: Time, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        if self.open_asks() == 0
            && self.input.len() < Request::ENCODED_BYTES_MAX
            && !self.is_stalling
        {
            // This shows a child that its parent is not frozen, and keeps their connection open.
            ready!(
                self.keep_open
                    .as_mut()
                    .map_or(Poll::Pending, |ticks| ticks.poll_tick(cx).map(drop))
            );
            self.output.signal(Header::ALIVE);
            return Poll::Ready(());
        }
        let left = self.connection.sender.last_write() + self.quiet_max - now;
        if left.is_zero() {
            self.output.signal(Header::ALIVE);
            return Poll::Ready(());
        }
        timer.as_mut().reset(Instant::now() + left);
        timer.poll(cx)
    }

    /// Ends a write by saying if the edge has filled, or the next is far off. To tell each of a crowd five times a second
    /// that it still waits would take the time that its turns need.
    fn announce_wait(&mut self) {
        self.quiet_max = ALIVE_EVERY;
        if let advice = self.connection.advice()
            && advice.is_news(self.output.advice())
        {
            self.output.advise(advice);
        }
        if self.connection.has_long_wait() {
            self.output.signal(Header::IN_LINE);
            self.quiet_max = IN_LINE_FOR;
        }
    }
}

/// A child asks only for catalogued names, so if one is unknown here, it is a round ahead of us.
async fn find(
    connection: &Connection,
    name: NameId,
    lookup: Lookup<Listed>,
) -> Result<Listed, Refusal> {
    match lookup.await {
        Err(why @ (Refusal::NotFound | Refusal::Busy | Refusal::Revoked))
            if connection.asker.is_member() =>
        {
            // A child asks again after a dispute over keys, and the binding may be borrowed by then.
            let (wait, late) = match why {
                Refusal::Revoked => (LAP_TIME, Refusal::Stale),
                _ => (ROUND_WAIT_MAX, Refusal::Unavailable),
            };
            // Waiting would only keep the child from a parent that has the name.
            if matches!(connection.shared().relay.watch_lag(Time::now()), Lag::Stuck | Lag::Hung) {
                return Err(late);
            }
            let round = timeout(wait, connection.directory().catch_up());
            round.await.or(Err(late))?;
            connection.directory().file(Time::now(), name).await
        }
        found => found,
    }
}
