//! Frames on their way to an asker: headers, records and proofs in one buffer, and payloads where
//! they lie.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ridgeline_relay::Payload;
use ridgeline_wire::Advice;
use ridgeline_wire::frame::{Header, Kind};
use tokio::io::AsyncWrite;

/// Pieces of one write.
const SLICES_PER_WRITE: usize = 64;

#[derive(Default)]
pub(super) struct Output {
    text: Vec<u8>,
    text_sent: usize,
    /// Each with the length of the text that comes before it.
    payloads: VecDeque<(usize, Payload)>,
    payload_sent: usize,
    bytes: usize,
    has_copy: bool,
    advice: Advice,
}

impl Output {
    /// The bytes added since it was last flushed.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many more payload bytes it takes, if it is to have `bytes_max`. After one that had to be
    /// copied it takes none, so that askers who stall hold little.
    pub fn room(&self, bytes_max: usize) -> usize {
        if self.has_copy { 0 } else { bytes_max.saturating_sub(self.bytes) }
    }

    /// Adds a frame with no body.
    pub fn signal(&mut self, header: Header) {
        self.frame(header.id, header.kind, &[], header.last);
    }

    pub fn advise(&mut self, advice: Advice) {
        self.advice = advice;
        self.signal(Header::advice(advice));
    }

    /// The latest that it has given.
    pub fn advice(&self) -> Advice {
        self.advice
    }

    pub fn frame(&mut self, id: u32, kind: Kind, body: &[u8], last: bool) {
        let before = self.text.len();
        self.text.extend(Header { id, kind, length: body.len(), last }.encode());
        self.text.extend_from_slice(body);
        self.bytes += self.text.len() - before;
    }

    pub fn data(&mut self, id: u32, payload: Payload, last: bool) {
        let header = Header { id, kind: Kind::Data, length: payload.len(), last }.encode();
        self.text.extend(header);
        self.bytes += header.len() + payload.len();
        self.has_copy |= payload.is_copy();
        if !payload.is_empty() {
            self.payloads.push_back((self.text.len(), payload));
        }
    }

    pub fn poll_flush(
        &mut self,
        cx: &mut Context,
        to: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        while self.text_sent < self.text.len() || !self.payloads.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let count = slices
                .iter_mut()
                .zip(self.unsent())
                .map(|(to, from)| *to = IoSlice::new(from))
                .count();
            match ready!(Pin::new(&mut *to).poll_write_vectored(cx, &slices[..count]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.advance(written),
            }
        }
        ready!(Pin::new(to).poll_flush(cx))?;
        self.text.clear();
        (self.text_sent, self.bytes, self.has_copy) = (0, 0, false);
        Poll::Ready(Ok(()))
    }

    fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        let (mut text_from, mut skip) = (self.text_sent, self.payload_sent);
        let both = self.payloads.iter().flat_map(move |(text_end, payload)| {
            let text = &self.text[std::mem::replace(&mut text_from, *text_end)..*text_end];
            [text, &payload[std::mem::take(&mut skip)..]]
        });
        let tail = self.payloads.back().map_or(self.text_sent, |(text_end, _)| *text_end);
        both.chain([&self.text[tail..]]).filter(|slice| !slice.is_empty())
    }

    fn advance(&mut self, mut written: usize) {
        while let Some((text_end, payload)) = self.payloads.front() {
            let text = written.min(text_end - self.text_sent);
            let data = (written - text).min(payload.len() - self.payload_sent);
            (self.text_sent, self.payload_sent) = (self.text_sent + text, self.payload_sent + data);
            written -= text + data;
            if self.payload_sent < payload.len() {
                break;
            }
            self.payloads.pop_front();
            self.payload_sent = 0;
        }
        self.text_sent += written;
    }
}
