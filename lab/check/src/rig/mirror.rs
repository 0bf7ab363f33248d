//! An HTTP cache in front of the edges, which records what launchers ask of it and what edges give it.
//!
//! It keeps whatever it gets until it is purged, and goes on serving that after its removal.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use fastrand::Rng;
use futures_util::stream::{self, BoxStream, StreamExt};
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, HOST, RANGE};
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use ridgeline_config::Edge;
use ridgeline_proof::{Label, MirrorUrl, Name};
use ridgeline_wire::mirror::{RunAddress, SECRET_HEADER};
use strum::IntoEnumIterator;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{interval, timeout};

use super::disk;
use crate::content::FORGED;
use crate::history::{Micros, What};
use crate::scene::Scene;

/// How often a mirror notes that it is listening.
const PULSE: Duration = Duration::from_millis(50);

/// One way to answer falsely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Trick {
    /// The payloads end in other bytes.
    WrongBytes,
    WrongProof,
    /// It sends what it has at another address.
    OtherRun,
    /// With the status 200.
    ErrorPage,
    NotFound,
    /// The status for a revoked key.
    Gone,
    IgnoreRange,
    /// It sends the start of the run, and calls that the range.
    WrongRange,
    Compress,
    /// It closes the connection halfway.
    BreakOff,
    /// It stops halfway, and keeps the connection open.
    Stall,
    /// It sends no head either.
    Silence,
}

/// How a mirror answers.
#[derive(Clone, Copy, Debug)]
pub enum Conduct {
    Truthful,
    Always(Trick),
    /// A third of its answers are tricks.
    Fickle,
}

type Response = hyper::Response<StreamBody<BoxStream<'static, std::io::Result<Frame<Bytes>>>>>;

pub struct Mirror {
    pub id: Label,
    pub url: MirrorUrl,
    scene: Arc<Scene>,
    edges: Vec<SocketAddr>,
    state: Mutex<State>,
}

struct State {
    conduct: Conduct,
    /// What edges know it by.
    secret: Option<String>,
    runs: HashMap<String, Bytes>,
    /// All that it was ever given: names, and the seeds of content that lay open in them.
    names: BTreeSet<Name>,
    seeds: BTreeSet<u64>,
    tricks: u64,
    /// Its last two pulses. A request that is read now had not come by the earlier one.
    pulses: [Micros; 2],
    random: Rng,
}

impl Mirror {
    /// It serves on loopback until `tasks` is dropped.
    pub async fn start(
        scene: &Arc<Scene>,
        id: &str,
        random: Rng,
        tasks: &mut JoinSet<()>,
    ) -> Result<Arc<Self>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let mirror = Arc::new(Self {
            id: id.parse()?,
            url: format!("http://{}", listener.local_addr()?).parse()?,
            scene: scene.clone(),
            edges: scene.config.members()?.iter().filter_map(Edge::of).map(|it| it.http).collect(),
            state: Mutex::new(State {
                conduct: Conduct::Truthful,
                secret: None,
                runs: HashMap::new(),
                names: BTreeSet::new(),
                seeds: BTreeSet::new(),
                tricks: 0,
                pulses: [0; 2],
                random,
            }),
        });
        tasks.spawn(mirror.clone().serve(listener));
        Ok(mirror)
    }

    pub fn behave(&self, conduct: Conduct) {
        self.state.lock().conduct = conduct;
    }

    pub fn set_secret(&self, secret: &str) {
        self.state.lock().secret = Some(secret.to_owned());
    }

    pub fn purge(&self) {
        self.state.lock().runs.clear();
    }

    /// How many false answers it has given.
    pub fn tricks(&self) -> u64 {
        self.state.lock().tricks
    }

    /// Every name that it has been given, and the seeds of the content that it could read.
    pub fn ever_given(&self) -> (BTreeSet<Name>, BTreeSet<u64>) {
        let state = self.state.lock();
        (state.names.clone(), state.seeds.clone())
    }

    /// Asks every edge for a name that may not be for it: by its run's address and as a player would.
    pub async fn reach_for(&self, address: &RunAddress, ticket: Option<&str>) {
        for edge in &self.edges {
            for path in [address.to_path(), address.name.to_string()] {
                _ = self.fetch(*edge, (&path, &address.name), ticket).await;
            }
        }
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) {
        let (mut connections, mut pulse) = (JoinSet::new(), interval(PULSE));
        pulse.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Ok((stream, _)) = listener.accept() => {
                    let mirror = self.clone();
                    let service = service_fn(move |request| mirror.clone().respond(request));
                    let http = hyper::server::conn::http1::Builder::new();
                    _ = stream.set_nodelay(true);
                    connections.spawn(http.serve_connection(TokioIo::new(stream), service));
                }
                Some(_) = connections.join_next() => {}
                _ = pulse.tick() => {
                    let pulses = &mut self.state.lock().pulses;
                    *pulses = [pulses[1], self.scene.recorder.now()];
                }
            }
        }
    }

    async fn respond(self: Arc<Self>, request: Request<Incoming>) -> Result<Response, Infallible> {
        let Some(address) = RunAddress::from_path(request.uri().path()) else {
            return Ok(page(StatusCode::NOT_FOUND));
        };
        let (path, name) = (address.to_path(), address.name);
        let (start, kept) = {
            let state = self.state.lock();
            (state.pulses[0], state.runs.get(&path).cloned())
        };
        let asked =
            What::MirrorAsked { mirror: self.id.clone(), name: name.clone(), had: kept.is_some() };
        self.scene.recorder.record(start, asked);
        let run = match kept {
            Some(run) => Some(run),
            // As at a CDN, a fill outlasts the request that began it.
            None => tokio::spawn(self.clone().fill(path, name)).await.ok().flatten(),
        };
        let Some(run) = run else { return Ok(page(StatusCode::BAD_GATEWAY)) };
        let range = request.headers().get(RANGE).and_then(|range| {
            let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
            let range = first.parse().ok()?..last.parse::<usize>().ok()? + 1;
            run.get(range.clone()).map(|_| range)
        });
        let trick = self.state.lock().draw_trick();
        Ok(self.answer(run, range, trick).await)
    }

    async fn answer(
        &self,
        run: Bytes,
        mut range: Option<Range<usize>>,
        trick: Option<Trick>,
    ) -> Response {
        range.take_if(|_| trick == Some(Trick::IgnoreRange));
        let (length, part) = (run.len(), range.clone().unwrap_or(0..run.len()));
        let mut body = run[part.clone()].to_vec();
        let mut response = hyper::Response::builder();
        match trick {
            None | Some(Trick::IgnoreRange | Trick::BreakOff | Trick::Stall) => {}
            Some(Trick::WrongBytes) => {
                body.iter_mut().rev().zip(FORGED.iter().rev()).for_each(|(byte, to)| *byte = *to);
            }
            Some(Trick::WrongProof) => body.iter_mut().take(100).for_each(|byte| *byte ^= 1),
            Some(Trick::OtherRun) => {
                let State { runs, random, .. } = &mut *self.state.lock();
                let other = random.choice(Vec::from_iter(runs.values().filter(|it| **it != run)));
                let bytes = other.into_iter().flat_map(|other| other.iter().skip(part.start));
                body = bytes.copied().chain(std::iter::repeat(0)).take(part.len()).collect();
            }
            Some(Trick::ErrorPage) => return page(StatusCode::OK),
            Some(Trick::NotFound) => return page(StatusCode::NOT_FOUND),
            Some(Trick::Gone) => return page(StatusCode::GONE),
            Some(Trick::WrongRange) => body = run[..part.len()].to_vec(),
            Some(Trick::Compress) => {
                body = zstd::encode_all(&body[..], 1).expect("it is in memory");
                response = response.header(CONTENT_ENCODING, "zstd");
            }
            Some(Trick::Silence) => std::future::pending().await,
        }
        if let Some(Range { start, end }) = range {
            response = response.status(StatusCode::PARTIAL_CONTENT);
            response =
                response.header(CONTENT_RANGE, format!("bytes {start}-{}/{length}", end - 1));
        }
        response = response.header(CONTENT_LENGTH, body.len());
        if matches!(trick, Some(Trick::BreakOff | Trick::Stall)) {
            body.truncate(body.len() / 2);
        }
        let sent = stream::iter([Ok(Frame::data(body.into()))]);
        let sent = match trick {
            Some(Trick::Stall) => sent.chain(stream::pending()).boxed(),
            _ => sent.boxed(),
        };
        response.body(StreamBody::new(sent)).expect("its headers are plain")
    }

    /// Tries each edge, beginning with any.
    async fn fill(self: Arc<Self>, path: String, name: Name) -> Option<Bytes> {
        let mut edges = self.edges.clone();
        self.state.lock().random.shuffle(&mut edges);
        for edge in edges {
            if let Ok(run) = self.fetch(edge, (&path, &name), None).await {
                self.state.lock().runs.insert(path, run.clone());
                return Some(run);
            }
        }
        None
    }

    async fn fetch(
        &self,
        edge: SocketAddr,
        (path, name): (&str, &Name),
        ticket: Option<&str>,
    ) -> Result<Bytes> {
        let secret = self.state.lock().secret.clone().unwrap_or_default();
        let mut request =
            Request::get(path).header(HOST, self.url.authority()).header(SECRET_HEADER, secret);
        if let Some(ticket) = ticket {
            request = request.header(AUTHORIZATION, format!("Bearer {ticket}"));
        }
        let start = self.scene.recorder.now();
        let fetch = async {
            let stream = TokioIo::new(TcpStream::connect(edge).await?);
            let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
            tokio::spawn(connection);
            let response = sender.send_request(request.body(Empty::<Bytes>::new())?).await?;
            ensure!(response.status().is_success(), "the edge refuses");
            let given = What::MirrorGiven { mirror: self.id.clone(), name: name.clone() };
            self.scene.recorder.record(start, given);
            Ok(response.into_body().collect().await?.to_bytes())
        };
        let run = timeout(self.scene.launcher_patience, fetch).await??;
        let state = &mut *self.state.lock();
        state.names.insert(name.clone());
        state.seeds.extend(disk::seeds_in(&run));
        Ok(run)
    }
}

impl State {
    fn draw_trick(&mut self) -> Option<Trick> {
        let trick = match self.conduct {
            Conduct::Always(trick) => Some(trick),
            Conduct::Fickle if self.random.u8(..3) == 0 => self.random.choice(Trick::iter()),
            Conduct::Fickle | Conduct::Truthful => None,
        };
        self.tricks += u64::from(trick.is_some());
        trick
    }
}

fn page(status: StatusCode) -> Response {
    let text = Bytes::from_static(b"<html><h1>Something went wrong</h1></html>");
    let response = hyper::Response::builder().status(status).header(CONTENT_LENGTH, text.len());
    let body = StreamBody::new(stream::iter([Ok(Frame::data(text))]).boxed());
    response.body(body).expect("its headers are plain")
}
