//! Response bodies: fixed text, and ranges of a file sliced from verified payloads without a copy.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use hyper::body::{Frame, SizeHint};
use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_relay::{Listed, Payload, Reading};
use ridgeline_wire::{Refusal, Span};
use tokio::time::{Sleep, sleep, timeout};

use crate::connection::Connection;
use crate::limits::{CONTENT_WAIT_MAX, RETRY_PAUSE};
use crate::metrics::Cut;
use crate::read_ahead::ReadAhead;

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
}

impl From<Bytes> for Body {
    fn from(text: Bytes) -> Self {
        Self { pieces: [Piece::Text(text)].into(), runs: None }
    }
}

impl Body {
    /// A body of `pieces`, once the first bytes of the file that they need have arrived.
    pub async fn open(
        connection: Rc<Connection>,
        listed: Listed,
        mut pieces: Vec<Piece>,
    ) -> Result<Self, Refusal> {
        pieces.retain(|piece| piece.len() > 0);
        let mut runs = Runs {
            connection,
            listed,
            open: VecDeque::new(),
            next_index: 0,
            read_ahead: ReadAhead::default(),
            first: None,
            failing: None,
        };
        let first = pieces.iter().find_map(|piece| match piece {
            Piece::File(range) => Some(indexes(range)),
            Piece::Text(_) => None,
        });
        if let Some(indexes) = first {
            runs.connection.may_begin(
                Time::now(),
                &runs.listed,
                Span::starting(indexes.clone()),
            )?;
            let first = poll_fn(|cx| runs.poll_take(cx, Time::now(), indexes.clone()));
            runs.first =
                Some(timeout(CONTENT_WAIT_MAX, first).await.or(Err(Refusal::Unavailable))??);
        }
        Ok(Self { pieces: pieces.into(), runs: Some(runs) })
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Refusal;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Refusal>>> {
        let Self { pieces, runs } = self.get_mut();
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

/// The segments that a range touches. It must not be empty.
fn indexes(range: &Range<u64>) -> Range<u32> {
    let size = SEGMENT_BYTES as u64;
    (range.start / size) as u32..range.end.div_ceil(size) as u32
}

/// Reads one file's runs in order.
struct Runs {
    connection: Rc<Connection>,
    listed: Listed,
    /// The next runs of the current range, as far as they have been opened.
    open: VecDeque<Reading>,
    /// The segment after those.
    next_index: u32,
    read_ahead: ReadAhead,
    /// What the status waited for.
    first: Option<Payload>,
    /// Since when no parent has delivered, and the pause before the next try.
    failing: Option<(Time, Pin<Box<Sleep>>)>,
}

impl Runs {
    /// Takes the front of `range`. A response that has begun outlasts the loss of every parent.
    fn poll_slice(
        &mut self,
        cx: &mut Context,
        range: &mut Range<u64>,
    ) -> Poll<Result<Bytes, Refusal>> {
        let now = Time::now();
        let payload = loop {
            if let Some(first) = self.first.take() {
                break first;
            }
            if let Some((_, pause)) = &mut self.failing {
                ready!(pause.poll_unpin(cx));
            }
            let since = self.failing.as_ref().map_or(now, |(since, _)| *since);
            let Err(why) = ready!(self.poll_take(cx, now, indexes(range)))
                .map(|taken| self.first = Some(taken))
            else {
                continue;
            };
            let allowed = self.connection.directory().may_use(now, self.listed.file.key);
            if allowed.is_err() || now - since > CONTENT_WAIT_MAX {
                self.connection.cut(allowed.map_or_else(Cut::barred, |()| Cut::NoContent));
                return Poll::Ready(Err(why));
            }
            self.open.clear();
            self.failing = Some((since, Box::pin(sleep(RETRY_PAUSE))));
        };
        self.failing = None;
        let skip = (range.start % SEGMENT_BYTES as u64) as usize;
        let length = (range.end - range.start).min((payload.len() - skip) as u64);
        self.connection.hold(now, &payload, length as usize);
        range.start += length;
        Poll::Ready(Ok(Bytes::from_owner(payload).slice(skip..skip + length as usize)))
    }

    /// Takes the first of `wanted`, and as many more as have arrived and the connection's turn allows.
    fn poll_take(
        &mut self,
        cx: &mut Context,
        now: Time,
        wanted: Range<u32>,
    ) -> Poll<Result<Payload, Refusal>> {
        let connection = &*self.connection;
        connection.kept_waiting.set(true);
        let credit = ready!(connection.poll_credit(cx, now));
        if self.open.is_empty() {
            self.next_index = wanted.start;
        }
        self.read_ahead.measure(connection, self.open.iter());
        for span in Span::cover(self.next_index..wanted.end) {
            if !self.read_ahead.wants_more() {
                break;
            }
            let reading = connection.read(now, &self.listed, span)?;
            self.read_ahead.note_opened(&reading);
            self.open.push_back(reading);
            self.next_index = span.indexes().end;
        }
        let reading = self.open.front_mut().expect("one is always opened");
        let payload = ready!(reading.poll_payload(cx, now, credit));
        self.open.pop_front_if(|reading| reading.is_done());
        connection.kept_waiting.set(false);
        Poll::Ready(payload)
    }
}

impl Drop for Runs {
    fn drop(&mut self) {
        self.connection.kept_waiting.set(false);
    }
}
