//! Asks as ordinary HTTP requests, for networks that pass no upgrade and no tunnel. To the rest of a
//! link it is a connection like any other: requests are written to it, and frames are read.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::{BodyExt, LengthLimitError};
use hyper::header::{HeaderMap, HeaderValue};
use parking_lot::Mutex;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_ticket::Held;
use ridgeline_wire::frame::{
    ALIVE_EVERY, HEADER_BYTES, Header, Kind, LEVEL, Request, decode_hello,
};
use ridgeline_wire::{
    Ask, PROOF_HEADER, Refusal, SEAL_HEADER, Span, Splitter, TICKET_HEADER, level_query,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, timeout};

use super::dial::{self, Dialled, Dialler};
use super::pieces::PieceSize;
use super::proxy::Proxy;
use super::requests::Server;
use crate::error::Fault;
use crate::limits::{
    BLOCK_BYTES, CONNECT_WITHIN, PLAIN_GREETING_AFTER, PLAIN_RECORDS_MAX, PLAIN_RUNS_MAX,
    PLAIN_SILENCE,
};

struct Plain {
    server: Server,
    /// How long the first greeting took, with any scanner's delay.
    round_trip: Duration,
    piece_size: Mutex<PieceSize>,
    ticket_headers: Mutex<HeaderMap>,
    held: Arc<Held>,
}

/// Where one request stands among those that answer an ask for a run.
#[derive(Clone, Copy)]
struct Piece {
    segments: u32,
    is_first: bool,
    is_last: bool,
}

/// Greets the edge, which shows that such requests reach it and how far away it is.
pub(super) async fn open(
    dialler: Dialler,
    target: &str,
    proxy: Option<&Proxy>,
    held: Arc<Held>,
) -> io::Result<Dialled<DuplexStream>> {
    let mut plain = Plain {
        server: Server::new(dialler, target.to_owned(), proxy.cloned()),
        round_trip: Duration::ZERO,
        piece_size: Mutex::default(),
        ticket_headers: Mutex::default(),
        held,
    };
    // The longer wait for a greeting is for scanners. A handshake may be from an address that is gone.
    let unanswered = |_| io::Error::new(io::ErrorKind::TimedOut, Fault::Silent);
    let mut connection =
        timeout(CONNECT_WITHIN, plain.server.connect()).await.map_err(unanswered)??;
    let began = Instant::now();
    let (path, headers) = plain.wording(Request::Level(LEVEL));
    let body = plain.server.get_on(&mut connection, &path, &headers).await?.into_body();
    let body = http_body_util::Limited::new(body, HEADER_BYTES).collect().await;
    let too_long = |error: Box<dyn std::error::Error + Send + Sync>| {
        if error.is::<LengthLimitError>() { dial::not_an_edge() } else { io::Error::other(error) }
    };
    let input = body.map_err(too_long)?.to_bytes().into();
    plain.server.keep(connection);
    plain.round_trip = began.elapsed();
    let plain = Arc::new(plain);
    let (stream, ours) = duplex(BLOCK_BYTES);
    // It ends when the link drops its end.
    tokio::spawn(
        async move { plain.serve(ours).await.inspect_err(|why| tracing::debug!("{why}")) },
    );
    Ok(Dialled { stream, round_trip: began.elapsed(), input })
}

impl Piece {
    /// The frame as a part of the whole ask's answer, if it is one.
    fn join(self, header: Header, frame: Bytes, goes_on: bool) -> Option<Bytes> {
        let header = match header.kind {
            // One proof covers the whole run.
            Kind::Proof if !self.is_first => return None,
            // The file ended with the piece before.
            Kind::Refused(Refusal::PastEnd) if !self.is_first => {
                Header { kind: Kind::Data, length: 0, last: true, ..header }
            }
            Kind::Data if goes_on => Header { last: false, ..header },
            _ => return Some(frame),
        };
        Some([&header.encode()[..], &frame[HEADER_BYTES..]].concat().into())
    }
}

impl Plain {
    async fn serve(self: Arc<Self>, mut link: DuplexStream) -> io::Result<()> {
        let (mut input, mut has_hello) = (BytesMut::new(), false);
        let mut ticket = None;
        let (frames, mut unwritten) = mpsc::channel::<Bytes>(1);
        // The asks that wait for a connection, and those that have one.
        let (mut waiting, mut open) = (VecDeque::new(), Vec::<(u32, Ask, AbortHandle)>::new());
        let (mut answers, mut alive) = (FuturesUnordered::new(), interval(ALIVE_EVERY));
        // An edge that holds such a request sends no sign of life, so it is asked for a greeting.
        let (mut heard, mut greetings) = (Instant::now(), FuturesUnordered::new());
        loop {
            let was_idle = open.is_empty();
            tokio::select! {
                read = link.read_buf(&mut input) => if read? == 0 { return Ok(()) },
                Some(frame) = unwritten.recv() => {
                    link.write_all(&frame).await?;
                    heard = Instant::now();
                }
                _ = alive.tick(), if !was_idle => {
                    if heard.elapsed() >= PLAIN_GREETING_AFTER && greetings.is_empty() {
                        greetings.push(self.answer(Request::Level(LEVEL), &frames));
                    }
                    if heard.elapsed() < PLAIN_SILENCE + self.round_trip {
                        link.write_all(&Header::ALIVE.encode()).await?;
                    }
                }
                Some(greeted) = greetings.next() => greeted?,
                Some((id, outcome)) = answers.next() => {
                    open.retain(|(other, ..)| *other != id);
                    Result::unwrap_or(outcome, Ok(()))?;
                }
            }
            if was_idle && greetings.is_empty() {
                heard = Instant::now();
            }
            if !has_hello && let Some(shown) = decode_hello(&mut input).map_err(io::Error::other)? {
                has_hello = true;
                ticket = HeaderValue::from_maybe_shared(shown).ok();
            }
            while has_hello
                && let Some(request) = Request::decode(&mut input).map_err(io::Error::other)?
            {
                self.note_proof(ticket.as_ref(), request);
                match request {
                    Request::Ask(id, ask) => waiting.push_back((id, ask)),
                    Request::Cancel(id) => {
                        waiting.retain(|(other, _)| *other != id);
                        open.iter().filter(|it| it.0 == id).for_each(|(.., answer)| answer.abort());
                    }
                    Request::Level(_) | Request::Unknown(_) => {}
                }
            }
            waiting.retain(|&(id, ask)| {
                let is_run = |ask: &Ask| matches!(ask, Ask::Run { .. });
                let alike = open.iter().filter(|(_, other, _)| is_run(other) == is_run(&ask));
                let must_wait =
                    alike.count() >= if is_run(&ask) { PLAIN_RUNS_MAX } else { PLAIN_RECORDS_MAX };
                if !must_wait {
                    let (answer, handle) = abortable(self.answer(Request::Ask(id, ask), &frames));
                    answers.push(answer.map(move |outcome| (id, outcome)));
                    open.push((id, ask, handle));
                }
                must_wait
            });
        }
    }

    /// Requests have no session, so each repeats a ticket that is being proved, and its proof.
    fn note_proof(&self, ticket: Option<&HeaderValue>, request: Request) {
        let (name, value) = match request {
            Request::Ask(_, Ask::StrictChallenge) => (TICKET_HEADER, ticket.cloned()),
            Request::Ask(_, Ask::Prove(_)) => (PROOF_HEADER, request.to_path().parse().ok()),
            _ => return,
        };
        if let Some(value) = value {
            self.ticket_headers.lock().insert(name, value);
        }
    }

    /// Passes on the answer's frames. A run may take several requests, which the link sees as one.
    async fn answer(&self, request: Request, frames: &mpsc::Sender<Bytes>) -> io::Result<()> {
        let Request::Ask(id, Ask::Run { name, span }) = request else {
            return self.pass_on(request, None, frames).await.map(drop);
        };
        let mut rest = span.indexes();
        loop {
            let segments = self.piece_size.lock().segments().min(rest.len() as u32);
            let end = rest.start + segments;
            let is_first = rest.start == span.indexes().start;
            let piece = Piece { segments, is_first, is_last: end == rest.end };
            let ask = Ask::Run { name, span: Span::starting(rest.start..end) };
            if !self.pass_on(Request::Ask(id, ask), Some(piece), frames).await? {
                return Ok(());
            }
            rest.start = end;
        }
    }

    /// Makes one request, and says whether the next piece is due. Data goes by whole segments, so
    /// that others can pass between.
    async fn pass_on(
        &self,
        request: Request,
        piece: Option<Piece>,
        frames: &mpsc::Sender<Bytes>,
    ) -> io::Result<bool> {
        let began = Instant::now();
        let (path, headers) = self.wording(request);
        let (connection, response) = self.server.get(&path, &headers).await?;
        let mut body = response.into_body();
        let mut input = BytesMut::new();
        let mut splitter = Splitter::default();
        let mut received = 0;
        let mut first_data = None;
        let mut goes_on = false;
        while let Some(part) = body.frame().await {
            input.extend_from_slice(
                &part.map_err(io::Error::other)?.into_data().unwrap_or_default(),
            );
            while let Some(mut frame) = splitter.next_frame(&mut input).map_err(io::Error::other)? {
                if let Some(piece) = piece {
                    let first = *frame.first_chunk().expect("a frame has a header");
                    let header = Header::decode(first).map_err(io::Error::other)?;
                    if header.kind == Kind::Data {
                        received += header.length;
                        first_data.get_or_insert_with(|| began.elapsed());
                    }
                    let is_full = received == piece.segments as usize * SEGMENT_BYTES;
                    goes_on |=
                        header.kind == Kind::Data && header.last && is_full && !piece.is_last;
                    let Some(joined) = piece.join(header, frame, goes_on) else { continue };
                    frame = joined;
                }
                frames.send(frame).await.map_err(io::Error::other)?;
            }
        }
        self.server.keep(connection);
        if let (Some(waited), Some(piece)) = (first_data, piece) {
            let segments = received.div_ceil(SEGMENT_BYTES).min(piece.segments as usize) as u32;
            self.piece_size.lock().note(segments, waited.saturating_sub(self.round_trip));
        }
        Ok(goes_on)
    }

    /// A request's path and headers.
    fn wording(&self, request: Request) -> (String, HeaderMap) {
        let (path, mut headers) = (request.to_path(), self.ticket_headers.lock().clone());
        let proof = headers.get(PROOF_HEADER).map(|it| it.to_str().unwrap_or_default());
        let seal = proof.and_then(|proof| self.held.seal(proof, &path));
        if let Some(seal) = seal.and_then(|seal| HeaderValue::try_from(seal).ok()) {
            headers.insert(SEAL_HEADER, seal);
        }
        (path + &level_query(LEVEL), headers)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;
    use crate::limits::TICK;

    #[tokio::test(start_paused = true)]
    async fn an_unanswered_handshake_is_not_awaited_as_long_as_a_scanner() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        // It fills the queue, and Linux then drops further handshakes.
        let _first = std::net::TcpStream::connect(address).unwrap();
        let dialler = Dialler { source: None, round_trip: None, is_narrow: false };
        let target = address.to_string();
        let opened = timeout(CONNECT_WITHIN + TICK, open(dialler, &target, None, Arc::default()));
        let error = opened.await.expect("it still waits").err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
