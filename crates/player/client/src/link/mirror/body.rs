//! The body of one response from a mirror, read by its places in the whole that the address stands for.

use std::io;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use hyper::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_RANGE, HeaderMap, HeaderValue, RANGE,
};

use crate::link::requests::{Connection, Server};

pub(super) struct Body {
    connection: Connection,
    incoming: Incoming,
    /// The place of the first byte that has not been taken, and of the end.
    place: usize,
    end: usize,
    /// The bytes from there on: a unit's start that came with an earlier piece, and then the latest piece.
    gathered: BytesMut,
    piece: Bytes,
    ignores_range: bool,
}

fn unfit(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

impl Body {
    /// Requests these `bytes` of a whole that has `length`. The mirror may send the whole instead.
    pub async fn open(
        server: &Server,
        path: &str,
        bytes: Range<usize>,
        length: usize,
    ) -> io::Result<Self> {
        let mut headers = HeaderMap::new();
        headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        // An empty file's segment has no bytes, and no range can say so.
        let is_part = bytes.len() < length && !bytes.is_empty();
        let range = is_part.then(|| format!("{}-{}", bytes.start, bytes.end - 1));
        if let Some(range) = &range {
            headers.insert(RANGE, format!("bytes={range}").parse().expect("it is ASCII"));
        }
        let (connection, response) = server.get(path, &headers).await?;
        let header = |name| response.headers().get(name).map(HeaderValue::as_bytes);
        if header(CONTENT_ENCODING).is_some_and(|it| !it.eq_ignore_ascii_case(b"identity")) {
            return Err(unfit("it compresses"));
        }
        let is_whole = response.status() == StatusCode::OK;
        let expected = range.map(|range| format!("bytes {range}/{length}"));
        if !is_whole && expected.is_none_or(|it| header(CONTENT_RANGE) != Some(it.as_bytes())) {
            return Err(unfit("it sends another range"));
        }
        let sent = if is_whole { 0..length } else { bytes };
        let incoming = response.into_body();
        if incoming.size_hint().exact().is_some_and(|size| size != sent.len() as u64) {
            return Err(unfit("it sends a body of another length, such as an error page"));
        }
        Ok(Self {
            connection,
            incoming,
            place: sent.start,
            end: sent.end,
            gathered: BytesMut::new(),
            piece: Bytes::new(),
            ignores_range: is_part && is_whole,
        })
    }

    pub fn ignores_range(&self) -> bool {
        self.ignores_range
    }

    /// The start of `bytes`, in whole `units` unless it is all of them. `None` if more must come first. What
    /// lies before them is dropped.
    pub fn take(&mut self, bytes: Range<usize>, unit: usize) -> Option<Bytes> {
        let skipped = (bytes.start - self.place).min(self.piece.len());
        self.piece.advance(skipped);
        self.place += skipped;
        if self.place < bytes.start {
            return None;
        }
        let least = unit.min(bytes.len());
        let taken = if self.gathered.is_empty() && self.piece.len() >= least {
            let whole = self.piece.len() - self.piece.len() % unit;
            self.piece.split_to(if self.piece.len() >= bytes.len() { bytes.len() } else { whole })
        } else {
            let lacking = least - self.gathered.len();
            self.gathered.reserve(lacking);
            self.gathered.extend_from_slice(&self.piece.split_to(lacking.min(self.piece.len())));
            (self.gathered.len() == least).then(|| self.gathered.split().freeze())?
        };
        self.place += taken.len();
        Some(taken)
    }

    /// Waits for the next piece, once [`Self::take`] has used up the last, and gives its length.
    pub async fn fill(&mut self) -> io::Result<usize> {
        let frame = self.incoming.frame().await.ok_or_else(|| unfit("its body ends too soon"))?;
        self.piece = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
        Ok(self.piece.len())
    }

    /// Keeps the connection if nothing more is on its way.
    pub async fn finish(mut self, server: &Server) {
        if self.place == self.end && self.incoming.frame().await.is_none() {
            server.keep(self.connection);
        }
    }
}
