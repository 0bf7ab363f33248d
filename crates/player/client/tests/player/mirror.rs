//! An HTTP cache whose conduct a test chooses.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use ridgeline_proof::Mirror;
use ridgeline_wire::frame::{Header, Kind};
use ridgeline_wire::mirror::{ASK_ID, RunAddress};
use ridgeline_wire::{Ask, Span};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, sleep_until};

use crate::edge::acceptor;
use crate::overlay::{Answer, Overlay, SEGMENT};

/// What it does with a request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Conduct {
    #[default]
    Honest,
    /// These two send true bytes.
    IgnoresRanges,
    Chunks,
    /// It changes a byte of the proof, or of each segment from this one of a run on.
    FalseProof,
    FalseFrom(usize),
    /// It has the first run at every address.
    Stale,
    ErrorPage(u16),
    Compresses,
    Redirects,
    WrongRange,
    /// It closes the connection in mid-body.
    Truncates,
    /// It sends nothing, or nothing after half of the body.
    Mute,
    Stalls,
    /// It sends `100 Continue` a hundred times, and nothing else.
    Continues,
}

pub struct State {
    pub conduct: Box<dyn Fn(&RunAddress) -> Conduct + Send>,
    /// The pause before each segment's worth of bytes.
    pub pause: Duration,
    /// How long it takes to fetch a run that nobody has asked it for, and when it has each.
    pub miss: Duration,
    kept: HashMap<RunAddress, Instant>,
    /// Each request's address and head.
    pub requests: Vec<(RunAddress, String)>,
}

#[derive(Clone)]
pub struct TestMirror {
    pub url: String,
    overlay: Overlay,
    state: Arc<Mutex<State>>,
}

impl TestMirror {
    /// It serves whatever `overlay` has ever bound, as a cache that nobody purges would.
    pub async fn start(overlay: &Overlay, scheme: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{scheme}://{}/cdn", listener.local_addr().unwrap());
        let conduct = Box::new(|_: &RunAddress| Conduct::Honest);
        let (pause, miss, kept, requests) = Default::default();
        let state = State { conduct, pause, miss, kept, requests };
        let mirror = Self { url, overlay: overlay.clone(), state: Arc::new(Mutex::new(state)) };
        let (served, tls) = (mirror.clone(), (scheme == "https").then(acceptor));
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (served, tls) = (served.clone(), tls.clone());
                tokio::spawn(async move {
                    stream.set_nodelay(true)?;
                    match tls {
                        Some(tls) => served.serve(tls.accept(stream).await?).await,
                        None => served.serve(stream).await,
                    }
                });
            }
        });
        mirror
    }

    /// Its row in the operator's list.
    pub fn listed(&self, folder: &str, share: u8) -> Mirror {
        ridgeline_proof::testing::mirror(&self.url, folder, share)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn behave(&self, conduct: impl Fn(&RunAddress) -> Conduct + Send + 'static) {
        self.state().conduct = Box::new(conduct);
    }

    /// How many requests it has had since the last call.
    pub fn take_requests(&self) -> usize {
        std::mem::take(&mut self.state().requests).len()
    }

    /// The whole body at an address, and where its payloads start.
    fn body(&self, address: &RunAddress, run: u32) -> (Vec<u8>, usize) {
        let span = Span::starting(run * 64..u32::MAX);
        let answer = self.overlay.answer(&Ask::Run { name: address.name.id(), span }, false);
        let Ok(Answer::Run { proof, payloads, .. }) = answer else { panic!("{address:?}") };
        let header = |kind, length, last| Header { id: ASK_ID, kind, length, last }.encode();
        let [first, second] =
            [header(Kind::Proof, proof.len(), false), header(Kind::Data, payloads.len(), true)];
        let body = [&first[..], &proof, &second, &payloads].concat();
        let start = body.len() - payloads.len();
        (body, start)
    }

    async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        loop {
            let mut head = String::new();
            while stream.read_line(&mut head).await? > 2 {}
            let Some(path) = head.split(' ').nth(1) else { return Ok(()) };
            let address = RunAddress::from_path(path.strip_prefix("/cdn").unwrap()).unwrap();
            let conduct = (self.state().conduct)(&address);
            let (head_of_response, body) = self.respond(&address, range_in(&head), conduct);
            let fetched = Instant::now() + self.state().miss;
            let kept = *self.state().kept.entry(address.clone()).or_insert(fetched);
            self.state().requests.push((address, head));
            sleep_until(kept).await;
            if conduct == Conduct::Continues {
                stream.write_all("HTTP/1.1 100 Continue\r\n\r\n".repeat(100).as_bytes()).await?;
            }
            if matches!(conduct, Conduct::Mute | Conduct::Continues) {
                return std::future::pending().await;
            }
            stream.write_all(format!("HTTP/1.1 {head_of_response}\r\n\r\n").as_bytes()).await?;
            let is_cut = matches!(conduct, Conduct::Truncates | Conduct::Stalls);
            for piece in body[..body.len() >> u8::from(is_cut)].chunks(SEGMENT) {
                let pause = self.state().pause;
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                stream.write_all(piece).await?;
            }
            stream.flush().await?;
            match conduct {
                Conduct::Truncates => return Ok(()),
                Conduct::Stalls => return std::future::pending().await,
                _ => {}
            }
        }
    }

    fn respond(
        &self,
        address: &RunAddress,
        range: Option<Range<usize>>,
        conduct: Conduct,
    ) -> (String, Vec<u8>) {
        let page = |start: &str| (format!("{start}\r\ncontent-length: 6"), b"<html>".to_vec());
        let (mut body, start) = self.body(address, address.run);
        let mut range =
            range.filter(|_| !matches!(conduct, Conduct::IgnoresRanges | Conduct::Chunks));
        match conduct {
            Conduct::ErrorPage(status) => return page(&format!("{status} Sorry")),
            Conduct::Redirects => {
                return page(&format!("302 Found\r\nlocation: {}/moved", self.url));
            }
            Conduct::Compresses => return page("200 OK\r\ncontent-encoding: gzip"),
            Conduct::FalseProof => body[start - 20] ^= 1,
            Conduct::FalseFrom(first) => body
                .iter_mut()
                .skip(start + first * SEGMENT)
                .step_by(SEGMENT)
                .for_each(|it| *it ^= 1),
            Conduct::Stale => {
                let (other, length) = (self.body(address, 0).0, body.len());
                body = other.into_iter().cycle().take(length).collect();
            }
            Conduct::WrongRange => range = Some(1..100),
            Conduct::Chunks => {
                let chunk =
                    |it: &[u8]| [format!("{:x}\r\n", it.len()).as_bytes(), it, b"\r\n"].concat();
                let chunks = body.chunks(10_000).chain([&[][..]]).flat_map(chunk);
                return ("200 OK\r\ntransfer-encoding: chunked".into(), chunks.collect());
            }
            _ => {}
        }
        let Some(range) = range else {
            return (format!("200 OK\r\ncontent-length: {}", body.len()), body);
        };
        let place = format!("bytes {}-{}/{}", range.start, range.end - 1, body.len());
        let head = format!("206 Part\r\ncontent-range: {place}\r\ncontent-length: {}", range.len());
        (head, body[range].to_vec())
    }
}

fn range_in(head: &str) -> Option<Range<usize>> {
    let (first, last) =
        head.lines().find_map(|it| it.strip_prefix("range: bytes="))?.split_once('-')?;
    Some(first.parse().unwrap()..last.parse::<usize>().unwrap() + 1)
}
