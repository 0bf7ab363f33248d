//! The measurements of `diagnose`. Each is bounded in time and in bytes.

use std::fs::File;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use ridgeline_client::{Client, Config, Error, Via};
use ridgeline_proof::{Label, MirrorUrl, Name};
use serde::Serialize;
use tokio::time::timeout;

use crate::commands::get::milliseconds;

/// How long a rate is measured for.
const MEASURE_FOR: Duration = Duration::from_secs(2);

/// How long a route may take to give anything.
const PATIENCE: Duration = Duration::from_secs(5);

const DOWNLOAD_BYTES_MAX: u64 = 64 << 20;

/// A shorter file would show only the round trip.
const SAMPLE_BYTES_MIN: u64 = 256 << 10;

const DISK_BYTES_MAX: usize = 256 << 20;

/// Whom a probe asks, and how.
pub(super) enum Route {
    /// Any edges and caches, as a launcher would.
    AsConfigured,
    Edge(Label, Option<Via>),
    /// This mirror first. Edges still give the records, and the content if it fails.
    Mirror(MirrorUrl),
}

impl Route {
    pub fn client(&self, config: &Config) -> Result<Client, Error> {
        let mut config = config.clone();
        config.timeout = config.timeout.min(PATIENCE);
        config.outage_wait = Duration::ZERO;
        match self {
            Self::AsConfigured => return Client::new(config),
            Self::Edge(id, via) => {
                config.edges.retain(|edge| edge.id == *id);
                config.via = *via;
                config.learn_edges = false;
                config.use_mirrors = false;
            }
            Self::Mirror(url) => {
                config.first_mirror = Some(url.clone());
                config.ticket.clear();
                config.ticket_file = None;
            }
        }
        config.find_caches = false;
        config.caches.clear();
        // What one route shows must not steer the launcher's later downloads.
        config.memory = Default::default();
        Client::new(config)
    }
}

/// What one route gave.
#[derive(Default, Serialize)]
pub(super) struct Probe {
    /// The launcher's own choice has neither this nor a mirror.
    pub edge: Option<Label>,
    pub mirror: Option<MirrorUrl>,
    pub via: &'static str,
    /// How most content came.
    pub transport: Option<&'static str>,
    /// Whether its start came by UDP. A download from a near edge then moves to TCP.
    pub began_by_udp: bool,
    /// Until the answer, or the first byte.
    pub wait_ms: Option<f64>,
    pub bytes_per_second: Option<f64>,
    /// Whether caches are configured, and none sent anything.
    pub missed_caches: bool,
    pub error: Option<String>,
}

impl Probe {
    fn new(config: &Config, route: &Route) -> Self {
        let (edge, via) = match route {
            Route::AsConfigured => (None, config.via),
            Route::Edge(id, via) => (Some(id.clone()), *via),
            Route::Mirror(url) => {
                return Self { mirror: Some(url.clone()), via: "mirror", ..Self::default() };
            }
        };
        let via = match via {
            None => "any",
            Some(Via::Direct) => "direct",
            Some(Via::Tcp) => "tcp",
            Some(Via::Http) => "http",
        };
        Self { edge, via, ..Self::default() }
    }

    pub fn source(&self) -> String {
        let mirror = || self.mirror.as_ref().map_or("any".into(), MirrorUrl::to_string);
        self.edge.as_ref().map_or_else(mirror, Label::to_string)
    }

    /// Times a connection and a first proven answer.
    pub async fn greet(config: &Config, route: Route) -> Self {
        let mut probe = Self::new(config, &route);
        let began = Instant::now();
        match async { route.client(config)?.members().await }.await {
            Ok(_) => probe.wait_ms = Some(milliseconds(began.elapsed())),
            Err(error) => probe.error = Some(error.to_string()),
        }
        probe
    }

    /// `None` for a mirror if the sample needs a ticket, since no mirror carries that.
    pub async fn download(config: &Config, route: Route, sample: &Name) -> Option<Self> {
        let mut probe = Self::new(config, &route);
        match async { probe.read(config, &route.client(config)?, sample).await }.await {
            Err(Error::NotEntitled { .. }) if probe.mirror.is_some() => return None,
            Err(error) => probe.error = Some(error.to_string()),
            Ok(()) => {}
        }
        Some(probe)
    }

    /// A short file is read again and again, as one stream.
    async fn read(&mut self, config: &Config, client: &Client, sample: &Name) -> Result<(), Error> {
        let file = client.open(sample).await?;
        let length = file.len().min(DOWNLOAD_BYTES_MAX);
        let is_long_enough = length >= SAMPLE_BYTES_MIN;
        let repeats = if is_long_enough { DOWNLOAD_BYTES_MAX / length } else { 1 };
        file.read(..length.min(1))?.next().await?;
        self.began_by_udp = client.report().edges.iter().any(|sender| sender.transport == "udp");
        let mut reader = file.read_ranges((0..repeats).map(|_| 0..length))?;
        reader.next().await?;
        self.wait_ms = client.report().first_byte.map(milliseconds);

        let wanted = reader.remaining();
        let began = Instant::now();
        let all = async {
            while reader.next().await?.is_some() {}
            Ok::<_, Error>(())
        };
        timeout(MEASURE_FOR, all).await.unwrap_or(Ok(()))?;
        let rate = (wanted - reader.remaining()) as f64 / began.elapsed().as_secs_f64();
        self.bytes_per_second = is_long_enough.then_some(rate);

        let senders = client.report().edges;
        self.transport = senders.iter().max_by_key(|it| it.bytes).map(|it| it.transport);
        let has_cache = senders.iter().any(|sender| sender.id.starts_with("cache "));
        let is_own_choice = self.edge.is_none() && self.mirror.is_none();
        self.missed_caches = is_own_choice && !config.caches.is_empty() && !has_cache;
        if let Some(url) = &self.mirror
            && senders.iter().all(|sender| sender.id != url.as_str())
        {
            self.bytes_per_second = None;
            self.error = Some("it sent nothing that verifies, so edges served this".into());
        }
        Ok(())
    }
}

/// The bytes a second that reach the disk. They are random, since some file systems compress.
pub(super) fn disk(mut scratch: File) -> io::Result<f64> {
    let pattern = Vec::from_iter((0..1024).flat_map(|_| ridgeline_proof::random_bytes::<1024>()));
    let block = pattern.repeat(16);
    let began = Instant::now();
    let mut written = 0;
    while written < DISK_BYTES_MAX && began.elapsed() < MEASURE_FOR {
        scratch.write_all(&block)?;
        scratch.sync_data()?;
        written += block.len();
    }
    Ok(written as f64 / began.elapsed().as_secs_f64())
}
