//! A link to a mirror. Each ask for segments is a request for bytes at their run's address, and to a
//! reader the answer is like an edge's. Nothing else is sent there, and no ticket.

mod body;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use http_body_util::{BodyExt, Limited};
use hyper::header::HeaderMap;
use parking_lot::Mutex;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, MirrorUrl, Time, payload_bytes, proof_bytes};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Kind};
use ridgeline_wire::mirror::{CHECK_PATH, RunAddress};
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval};

use self::body::Body;
use super::exchange::Exchange;
use super::requests::Server;
use super::{Dialler, EdgeLink, Ending, Proxies, Tally, Throttle, Transport};
use crate::Config;
use crate::limits::{MIRROR_REQUESTS_MAX, POISONED_RUNS_MAX, RESPONSE_BYTES_MAX, TICK};

/// One mirror, for as long as one link to it lasts.
#[derive(Debug)]
pub(crate) struct Site {
    server: Server,
    /// What comes before each address.
    folder: String,
    pace: Arc<Throttle>,
    /// The asks that the link's task has yet to see.
    orders: Mutex<Vec<Order>>,
    requests: Semaphore,
    /// The address to use for each run whose first has given a bad answer, the latest first.
    detours: Mutex<VecDeque<RunAddress>>,
    ignores_ranges: AtomicBool,
}

#[derive(Debug)]
struct Order {
    id: u32,
    file: Arc<BoundFile>,
    /// All are in one run.
    segments: Range<u32>,
}

impl Site {
    pub fn new(
        config: &Config,
        (place, url): (usize, &MirrorUrl),
        proxies: &Proxies,
        throttle: Option<Arc<Throttle>>,
    ) -> Self {
        let target = match url.host() {
            host if host.contains(':') => format!("[{host}]:{}", url.port()),
            host => format!("{host}:{}", url.port()),
        };
        let proxy = proxies.find_for_mirror(place, &target, url.is_tls());
        let dialler = Dialler { source: config.source, round_trip: None, is_narrow: false };
        let server = Server::new(dialler, target, proxy).named(url.authority(), url.is_tls());
        let pace = Arc::<Throttle>::default();
        Self {
            server: server.held_to(throttle.into_iter().chain([pace.clone()]).collect()),
            folder: url.path().to_owned(),
            pace,
            orders: Mutex::default(),
            requests: Semaphore::new(MIRROR_REQUESTS_MAX),
            detours: Mutex::default(),
            ignores_ranges: AtomicBool::new(false),
        }
    }

    /// What an edge behind it says of itself.
    pub async fn check(&self) -> io::Result<Bytes> {
        let path = format!("{}{CHECK_PATH}", self.folder);
        let (_connection, response) = self.server.get(&path, &HeaderMap::new()).await?;
        let body = Limited::new(response.into_body(), RESPONSE_BYTES_MAX).collect().await;
        Ok(body.map_err(io::Error::other)?.to_bytes())
    }

    /// Has it read at so many bytes a second, or as fast as it sends.
    pub fn set_pace(&self, rate: Option<f64>) {
        self.pace.set_rate(rate.and_then(|rate| NonZeroU64::new(rate as u64)));
    }

    /// Whether it has sent a whole run for an ask for a part.
    pub fn ignores_ranges(&self) -> bool {
        self.ignores_ranges.load(Ordering::Relaxed)
    }

    /// Takes note of false bytes in this run, and says whether it has another address to try.
    pub fn note_poison(&self, file: &BoundFile, run: u32) -> bool {
        self.pass_over(&self.address(file, run)).is_some()
    }

    /// Has the link's task answer an ask that has just been made.
    pub(super) fn order(&self, id: u32, file: &Arc<BoundFile>, segments: Range<u32>) {
        self.orders.lock().push(Order { id, file: file.clone(), segments });
    }

    fn address(&self, file: &BoundFile, run: u32) -> RunAddress {
        let first = RunAddress::of(file, run);
        let detours = self.detours.lock();
        detours.iter().find(|it| is_same_run(it, &first)).cloned().unwrap_or(first)
    }

    fn pass_over(&self, bad: &RunAddress) -> Option<RunAddress> {
        let next = bad.next_copy()?;
        let mut detours = self.detours.lock();
        detours.retain(|known| !is_same_run(known, bad));
        detours.truncate(POISONED_RUNS_MAX - 1);
        detours.push_front(next.clone());
        Some(next)
    }

    /// Answers asks until the link is dropped.
    async fn serve(&self, exchange: &Mutex<Exchange>) {
        let mut answers = FuturesUnordered::new();
        let mut open = Vec::<(u32, AbortHandle)>::new();
        let mut tick = interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let news = poll_fn(|context| {
                let exchange = &mut *exchange.lock();
                exchange.writer = Some(context.waker().clone());
                if exchange.output.split().is_empty() { Poll::Pending } else { Poll::Ready(()) }
            });
            tokio::select! {
                () = news => {}
                Some(_) = answers.next() => {}
                _ = tick.tick(), if !open.is_empty() => drop(exchange.lock().handle_tick(Time::now())),
            }
            let exchange_now = exchange.lock();
            for order in self.orders.lock().drain(..) {
                let id = order.id;
                let (answer, handle) = abortable(self.answer(order, exchange));
                answers.push(answer);
                open.push((id, handle));
            }
            for (_, answer) in open.extract_if(.., |(id, _)| !exchange_now.is_open(*id)) {
                answer.abort();
            }
        }
    }

    /// A cache keeps a lying edge's error page as it keeps false bytes, so any failure leads to the run's
    /// next address.
    async fn answer(&self, order: Order, exchange: &Mutex<Exchange>) {
        let _turn = self.requests.acquire().await;
        let mut address = self.address(&order.file, order.segments.start / RUN_SEGMENTS);
        while let Err(error) = self.fetch(&order, &address, exchange).await {
            tracing::debug!("the mirror has failed at {}: {error}", address.to_path());
            let Some(next) = self.pass_over(&address) else {
                return exchange.lock().close(order.id, Err(error.into()));
            };
            address = next;
        }
    }

    /// Brings what the ask still lacks.
    async fn fetch(
        &self,
        Order { id, file, segments }: &Order,
        address: &RunAddress,
        exchange: &Mutex<Exchange>,
    ) -> io::Result<()> {
        let Some((needs_proof, brought)) = exchange.lock().progress(*id) else { return Ok(()) };
        let Layout { proof, payloads, length } =
            Layout::of(file, address.run, segments.start + brought..segments.end);
        let path = format!("{}{}", self.folder, address.to_path());
        let open = async |bytes: Range<usize>| {
            let body = Body::open(&self.server, &path, bytes, length).await?;
            self.ignores_ranges.fetch_or(body.ignores_range(), Ordering::Relaxed);
            Ok::<_, io::Error>(body)
        };
        let hand_over = |kind, body: Bytes, last| {
            let exchange = &mut *exchange.lock();
            let header = Header { id: *id, kind, length: body.len(), last };
            exchange.handle_frame(header, body).map_err(io::Error::other)
        };
        let is_adjacent = payloads.start == proof.end + HEADER_BYTES;
        let mut rest = None;
        if needs_proof {
            let joins = is_adjacent || self.ignores_ranges();
            let mut body = open(0..if joins { payloads.end } else { proof.end }).await?;
            let bytes = self.read(&mut body, proof.clone(), proof.len(), exchange).await?;
            hand_over(Kind::Proof, bytes, false)?;
            if joins || body.ignores_range() {
                rest = Some(body);
            } else {
                body.finish(&self.server).await;
            }
        }
        let mut body = match rest {
            Some(body) => body,
            None => open(payloads.clone()).await?,
        };
        let mut left = payloads;
        loop {
            let bytes = self.read(&mut body, left.clone(), SEGMENT_BYTES, exchange).await?;
            left.start += bytes.len();
            if left.is_empty() {
                body.finish(&self.server).await;
                return hand_over(Kind::Data, bytes, true);
            }
            hand_over(Kind::Data, bytes, false)?;
        }
    }

    /// The start of `bytes`, in whole `units` unless it is all of them.
    async fn read(
        &self,
        body: &mut Body,
        bytes: Range<usize>,
        unit: usize,
        exchange: &Mutex<Exchange>,
    ) -> io::Result<Bytes> {
        loop {
            if let Some(taken) = body.take(bytes.clone(), unit) {
                return Ok(taken);
            }
            let arrived = body.fill().await?;
            exchange.lock().count_wire_bytes(arrived);
        }
    }
}

fn is_same_run(one: &RunAddress, other: &RunAddress) -> bool {
    (one.binding, one.run, &one.name) == (other.binding, other.run, &other.name)
}

/// Where some segments and their proof are in the body at their run's address.
struct Layout {
    proof: Range<usize>,
    payloads: Range<usize>,
    length: usize,
}

impl Layout {
    fn of(file: &BoundFile, run: u32, segments: Range<u32>) -> Self {
        let proof = HEADER_BYTES..HEADER_BYTES + proof_bytes(file, run);
        let all = file.run_indexes(run);
        let place = |index| {
            proof.end + HEADER_BYTES + payload_bytes(file.length, all.start, index - all.start)
        };
        Self { payloads: place(segments.start)..place(segments.end), length: place(all.end), proof }
    }
}

impl EdgeLink {
    /// A link to the mirror that has this `place` among a client's.
    pub fn to_mirror(config: &Config, place: usize, site: Site, tally: Arc<Tally>) -> Self {
        let mut exchange = Exchange::new(&[], config.timeout, tally);
        exchange.begin(Transport::Mirror);
        exchange.traffic.is_greeted = true;
        let (exchange, site) = (Arc::new(Mutex::new(exchange)), Arc::new(site));
        let (ending, served) = (Ending(exchange.clone(), Arc::default()), site.clone());
        let task = tokio::spawn(async move {
            let Ending(exchange, _) = &ending;
            served.serve(exchange).await;
        });
        Self {
            edge: place,
            mirror: Some(site),
            ticket: Arc::default(),
            dialled: Time::now(),
            exchange,
            obstacle: Arc::new(OnceLock::new()),
            task: task.abort_handle(),
            blamed: AtomicBool::new(false),
        }
    }
}
