//! Response bodies: fixed text, and ranges of a file sliced from verified payloads without a copy.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Either, LocalBoxFuture, select};
use hyper::body::{Frame, SizeHint};
use ridgeline_proof::Time;
use ridgeline_proof::limits::{LEASE, SEGMENT_BYTES};
use ridgeline_relay::{Directory, Fate, Listed, Payload};
use ridgeline_wire::{Refusal, Span};
use tokio::time::{sleep, timeout};

use super::log_line::LogLine;
use crate::connection::Connection;
use crate::limits::{LAP_TIME, QUIET_MAX, ROUND_WAIT_MAX, SWEEP_EVERY};
use crate::metrics::Cut;
use crate::readings::{Part, Pass, Readings};

/// A stretch of a body.
pub(crate) enum Piece {
    Text(Bytes),
    File(Range<u64>),
}

impl Piece {
    pub fn len(&self) -> u64 {
        match self {
            Self::Text(text) => text.len() as u64,
            Self::File(range) => range.end - range.start,
        }
    }
}

#[derive(Default)]
pub(crate) struct Body {
    pieces: VecDeque<Piece>,
    runs: Option<Runs>,
    log_line: Option<Box<LogLine>>,
}

impl Drop for Body {
    fn drop(&mut self) {
        if let Some(line) = self.log_line.take() {
            line.write(self.pieces.iter().map(Piece::len).sum());
        }
    }
}

impl From<Bytes> for Body {
    fn from(text: Bytes) -> Self {
        Self { pieces: [Piece::Text(text)].into(), runs: None, log_line: None }
    }
}

impl Body {
    /// A body of `pieces`, once the first bytes of the file that they need have arrived.
    pub async fn open(
        connection: Rc<Connection>,
        listed: Listed,
        pieces: Vec<Piece>,
    ) -> Result<Self, Refusal> {
        let mut runs = Runs::new(connection.clone(), listed);
        let first = pieces.iter().find_map(|piece| match piece {
            Piece::File(range) if !range.is_empty() => Some(indexes(range)),
            _ => None,
        });
        if let Some(indexes) = first {
            let span = Span::starting(indexes.clone());
            connection.may_begin(&runs.listed, span, connection.recourse())?;
            let first = poll_fn(|cx| runs.poll_take(cx, indexes.clone(), Stage::Opening));
            let given_up = pin!(timeout(QUIET_MAX, has_left(&connection)));
            let Either::Left((first, _)) = select(first, given_up).await else {
                return Err(Refusal::Unavailable);
            };
            runs.first = Some(first?);
        }
        Ok(Self::of(pieces, runs))
    }

    /// A body of the pieces that `around` makes of the proof of `span`. Their part of the file must
    /// be that span.
    pub async fn proving(
        connection: Rc<Connection>,
        listed: Listed,
        span: Span,
        around: impl FnOnce(Bytes) -> Vec<Piece>,
    ) -> Result<Self, Refusal> {
        connection.may_begin(&listed, span, connection.recourse())?;
        let mut runs = Runs::new(connection, listed.clone());
        runs.readings.push(0, listed, span.indexes(), true);
        match poll_fn(|cx| runs.poll_part(cx, Time::now())).await? {
            Part::Proof(proof) => Ok(Self::of(around(proof), runs)),
            Part::Payload(_) => unreachable!("the proof comes first"),
        }
    }

    fn of(mut pieces: Vec<Piece>, runs: Runs) -> Self {
        pieces.retain(|piece| piece.len() > 0);
        Self { pieces: pieces.into(), runs: Some(runs), log_line: None }
    }

    /// The bytes of the file that it has yet to give.
    pub fn file_bytes(&self) -> u64 {
        self.pieces.iter().filter(|piece| matches!(piece, Piece::File(_))).map(Piece::len).sum()
    }

    pub(super) fn log_at_end(&mut self, line: LogLine) {
        self.log_line = Some(line.into());
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Refusal;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Refusal>>> {
        let Self { pieces, runs, .. } = self.get_mut();
        let Some(piece) = pieces.front_mut() else { return Poll::Ready(None) };
        let bytes = match piece {
            Piece::Text(text) => std::mem::take(text),
            Piece::File(range) => {
                ready!(runs.as_mut().expect("set with file pieces").poll_slice(cx, range))?
            }
        };
        pieces.pop_front_if(|piece| piece.len() == 0);
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.pieces.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.pieces.iter().map(Piece::len).sum())
    }
}

/// Ends once a client that is kept waiting has closed its end. Some close after their request and still
/// read, so each has the time in which everyone gets a turn.
async fn has_left(connection: &Connection) {
    loop {
        sleep(LAP_TIME).await;
        if connection.sender.peer_has_closed() {
            return;
        }
    }
}

/// The segments that a range touches. It must not be empty.
fn indexes(range: &Range<u64>) -> Range<u32> {
    let size = SEGMENT_BYTES as u64;
    (range.start / size) as u32..range.end.div_ceil(size) as u32
}

/// Waits a little after a read has failed with `why`, and gives the binding to try next. An error is
/// final.
async fn find_again(
    connection: Rc<Connection>,
    begun: Listed,
    why: Refusal,
) -> Result<Listed, Refusal> {
    let directory = connection.directory();
    let was_revoked = directory.may_use(Time::now(), begun.file.key) == Err(Refusal::Revoked);
    let has_caught_up = is_about_keys(why) && {
        let news = select(directory.catch_up(), signed_again(directory, &begun).boxed_local());
        matches!(timeout(ROUND_WAIT_MAX, news).await, Ok(Either::Left(_)))
    };
    let found = directory.binding(Time::now(), begun.file.name_id()).await;
    match (Fate::of(&begun.file, &found), found) {
        (Fate::Withdrawn, _) => return Err(Refusal::NotFound),
        (_, Ok(listed)) if listed.position != begun.position => return Ok(listed),
        (_, Ok(_)) if was_revoked && has_caught_up => return Err(Refusal::Revoked),
        _ => {}
    }
    if directory.may_use(Time::now(), begun.file.key) == Err(Refusal::Unavailable) {
        return Err(Refusal::Unavailable);
    }
    sleep(SWEEP_EVERY).await;
    Ok(begun)
}

/// Ends once the name has another binding. An edge that is behind finds that before it has caught up.
async fn signed_again(directory: &dyn Directory, begun: &Listed) {
    loop {
        directory.note_disputed(begun.file.name_id());
        sleep(SWEEP_EVERY).await;
        let found = directory.file(Time::now(), begun.file.name_id()).await;
        if found.is_ok_and(|listed| listed.position != begun.position) {
            return;
        }
    }
}

/// Whether the name may just have been signed again, and this node or a parent has yet to hear.
fn is_about_keys(why: Refusal) -> bool {
    matches!(why, Refusal::Stale | Refusal::Revoked)
}

/// How far a response has got, which decides the failures that it outlasts.
#[derive(Clone, Copy)]
enum Stage {
    /// It can still get a status, so it waits only for a change of key.
    Opening,
    /// For [`QUIET_MAX`], it also outlasts the loss of every parent and a lag of the catalogue.
    Begun,
}

/// Reads one file's runs in order.
struct Runs {
    connection: Rc<Connection>,
    listed: Listed,
    /// The rest of the current range.
    readings: Readings,
    /// What the status waited for.
    first: Option<Payload>,
    /// Since when no read has delivered.
    failing_since: Option<Time>,
    /// What comes before the next try.
    finding: Option<LocalBoxFuture<'static, Result<Listed, Refusal>>>,
}

impl Runs {
    fn new(connection: Rc<Connection>, listed: Listed) -> Self {
        connection.activity.is_responding.set(true);
        connection.meter.turn_to(&listed.file, &connection.local.served);
        let (readings, first, failing_since, finding) = Default::default();
        Self { connection, listed, readings, first, failing_since, finding }
    }

    /// Takes the front of `range`.
    fn poll_slice(
        &mut self,
        cx: &mut Context,
        range: &mut Range<u64>,
    ) -> Poll<Result<Bytes, Refusal>> {
        let payload = match self.first.take() {
            Some(first) => first,
            None => ready!(self.poll_take(cx, indexes(range), Stage::Begun))?,
        };
        let skip = (range.start % SEGMENT_BYTES as u64) as usize;
        let length = (range.end - range.start).min((payload.len() - skip) as u64);
        self.connection.hand(Time::now(), &payload, length as usize, self.readings.edition());
        range.start += length;
        Poll::Ready(Ok(Bytes::from_owner(payload).slice(skip..skip + length as usize)))
    }

    /// Takes the first of `wanted`, and as many more as have arrived and the connection's turn allows.
    fn poll_take(
        &mut self,
        cx: &mut Context,
        wanted: Range<u32>,
        stage: Stage,
    ) -> Poll<Result<Payload, Refusal>> {
        let (why, cut) = loop {
            if let Some(finding) = &mut self.finding {
                self.connection.activity.kept_waiting.set(true);
                let found = ready!(finding.poll_unpin(cx));
                self.finding = None;
                match found {
                    Ok(listed) => self.listed = listed,
                    Err(why) => break (why, Cut::barred(why)),
                }
            }
            if self.readings.len() == 0 {
                self.readings.push(0, self.listed.clone(), wanted.clone(), false);
            }
            let now = Time::now();
            let why = match ready!(self.poll_part(cx, now)) {
                Ok(Part::Payload(payload)) => {
                    self.failing_since = None;
                    return Poll::Ready(Ok(payload));
                }
                Ok(Part::Proof(_)) => unreachable!("none is left to come"),
                Err(why) => why,
            };
            let failing_for = now - *self.failing_since.get_or_insert(now);
            match stage {
                _ if why == Refusal::NotEntitled => break (why, Cut::NotEntitled),
                Stage::Opening if is_about_keys(why) && failing_for < LEASE => {}
                Stage::Begun if failing_for <= QUIET_MAX => {}
                _ => break (why, Cut::NoContent),
            }
            let finding = find_again(self.connection.clone(), self.listed.clone(), why);
            self.finding = Some(finding.boxed_local());
        };
        if matches!(stage, Stage::Begun) {
            self.connection.cut(cut);
        }
        Poll::Ready(Err(why))
    }

    fn poll_part(&mut self, cx: &mut Context, now: Time) -> Poll<Result<Part, Refusal>> {
        let connection = &*self.connection;
        connection.activity.kept_waiting.set(true);
        let credit = ready!(connection.poll_credit(cx, now));
        let next = self.readings.poll_next(cx, (now, connection), &mut Pass::default(), credit);
        connection.activity.kept_waiting.set(next.is_pending() && !self.readings.awaits_peer());
        next.map(|(_, next)| next.map(|(part, _)| part))
    }
}

impl Drop for Runs {
    fn drop(&mut self) {
        self.connection.activity.kept_waiting.set(false);
        self.connection.activity.is_responding.set(false);
    }
}
