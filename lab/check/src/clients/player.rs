//! Players: plain HTTP, and the client library.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Method, StatusCode};
use ridgeline_client::Client;
use ridgeline_config::Edge;
use ridgeline_proof::{Hash, Name};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::history::{Failure, Mark, Micros, Player, Read, Recorder, What};
use crate::limits::READ_PATIENCE;
use crate::scene::Scene;
use crate::wire::http;

/// How fast a player takes its bytes.
#[derive(Clone)]
pub enum Pace {
    Full,
    /// It waits this long after each piece, until the token lets it take the rest at once.
    Slow(Duration, CancellationToken),
}

/// One player. Clones share its connections and what it has verified.
#[derive(Clone)]
pub struct Reader {
    scene: Arc<Scene>,
    player: Player,
    via: Via,
}

#[derive(Clone)]
enum Via {
    Http(SocketAddr),
    Library(Client),
}

impl Reader {
    pub fn http(scene: &Arc<Scene>, edge: &Edge) -> Self {
        Self {
            scene: scene.clone(),
            player: Player::Http(edge.id.clone()),
            via: Via::Http(edge.http),
        }
    }

    /// A library player that knows only `edges`. An exposed one is kept to the data port, since a
    /// dishonest edge lies only there.
    pub fn library(scene: &Arc<Scene>, player: Player, edges: &[Edge]) -> Result<Self> {
        let via = (player == Player::Exposed).then_some(ridgeline_client::Via::Direct);
        Self::library_via(scene, player, edges, via)
    }

    /// A library player on a network that blocks the data port.
    pub fn fallback(scene: &Arc<Scene>, edge: &Edge) -> Result<Self> {
        let (player, via) = (Player::Library(edge.id.clone()), ridgeline_client::Via::Http);
        Self::library_via(scene, player, std::slice::from_ref(edge), Some(via))
    }

    /// A library player of one honest edge, that takes its content from a cache.
    pub fn behind_cache(scene: &Arc<Scene>, edge: &Edge, cache: SocketAddr) -> Result<Self> {
        let mut config = ridgeline_client::Config::new(scene.config.anchor, vec![edge.clone()]);
        config.timeout = READ_PATIENCE;
        config.caches = vec![cache.to_string().parse().map_err(anyhow::Error::msg)?];
        Ok(Self::of(scene, Player::Library(edge.id.clone()), Client::new(config)?))
    }

    /// A library player that knows only `edges`, and may be kept to one transport.
    pub fn library_via(
        scene: &Arc<Scene>,
        player: Player,
        edges: &[Edge],
        via: Option<ridgeline_client::Via>,
    ) -> Result<Self> {
        let mut config = ridgeline_client::Config::new(scene.config.anchor, edges.to_vec());
        config.timeout = READ_PATIENCE;
        config.via = via;
        Ok(Self::of(scene, player, Client::new(config)?))
    }

    /// A library player whose client the caller has set up.
    pub fn of(scene: &Arc<Scene>, player: Player, client: Client) -> Self {
        Self { scene: scene.clone(), player, via: Via::Library(client) }
    }

    /// Whether the download ended well. `range` is an offset and a length.
    pub async fn read(&self, name: &Name, range: Option<(u64, u64)>, pace: Pace) -> bool {
        let (start, read) = (self.scene.recorder.now(), self.download(name, range, pace).await);
        let succeeded = read.ending.is_ok();
        self.scene.recorder.record(start, What::Read(read));
        succeeded
    }

    /// The same for a whole file that the judge knows nothing of.
    pub async fn fetch_off_the_record(&self, name: &Name) -> bool {
        self.download(name, None, Pace::Full).await.ending.is_ok()
    }

    async fn download(&self, name: &Name, range: Option<(u64, u64)>, pace: Pace) -> Read {
        let (recorder, hasher) = (&self.scene.recorder, blake3::Hasher::new());
        let mut sink = Sink { recorder, pace, hasher, flow: Vec::new(), meter: None };
        let ending = match &self.via {
            Via::Http(edge) => read_http(*edge, name, range, &mut sink).await,
            Via::Library(client) => read_library(client, name, range, &mut sink).await,
        };
        sink.mark();
        let (name, player) = (name.clone(), self.player.clone());
        let (digest, flow) = (Hash(sink.hasher.finalize().into()), sink.flow);
        Read { name, player, range, digest, flow, ending }
    }

    /// Whether the channel was found.
    pub async fn resolve(&self, channel: &Name) -> bool {
        let start = self.scene.recorder.now();
        let found = match &self.via {
            Via::Http(edge) => resolve_http(*edge, channel).await,
            Via::Library(client) => client.channel(channel).await.map_err(failure),
        };
        self.resolved(start, channel, found)
    }

    /// Over plain HTTP, reads a `file` of the channel's release that holds the release's name.
    pub async fn resolve_through(&self, channel: &Name, file: &str) {
        let (Via::Http(edge), start) = (&self.via, self.scene.recorder.now()) else { return };
        let body = fetch(*edge, &format!("{channel}/{file}")).await;
        let found = body.map(|body| name_in(channel, str::from_utf8(&body).ok()));
        self.resolved(start, channel, found);
    }

    fn resolved(&self, start: Micros, channel: &Name, found: Result<Name, Failure>) -> bool {
        let (channel, player, is_found) = (channel.clone(), self.player.clone(), found.is_ok());
        self.scene.recorder.record(start, What::Resolve { channel, player, found });
        is_found
    }

    pub fn player(&self) -> &Player {
        &self.player
    }
}

/// Takes a download's bytes.
struct Sink<'a> {
    recorder: &'a Recorder,
    pace: Pace,
    hasher: blake3::Hasher,
    flow: Vec<Mark>,
    meter: Option<http::Meter>,
}

impl Sink<'_> {
    async fn take(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        if let Pace::Slow(pause, hurry) = &self.pace {
            hurry.run_until_cancelled(sleep(*pause)).await;
            self.mark();
        }
    }

    fn mark(&mut self) {
        let (at, taken) = (self.recorder.now(), self.hasher.count());
        let given = self.meter.as_ref().map_or(taken, http::Meter::arrived);
        self.flow.push(Mark { at, taken, given });
    }
}

async fn read_http(
    edge: SocketAddr,
    name: &Name,
    range: Option<(u64, u64)>,
    sink: &mut Sink<'_>,
) -> Result<(), Failure> {
    let (mut body, meter) = get(edge, name.as_str(), range).await?;
    sink.meter = Some(meter);
    while let Some(frame) = patiently(async { body.frame().await.transpose() }).await? {
        sink.take(&frame.into_data().unwrap_or_default()).await;
    }
    Ok(())
}

async fn resolve_http(edge: SocketAddr, channel: &Name) -> Result<Name, Failure> {
    let json = fetch(edge, &format!("/.ridgeline/channels{channel}")).await?;
    let json: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
    Ok(name_in(channel, json["release"].as_str()))
}

/// A garbled answer counts as the channel's own name, to which it never points.
fn name_in(channel: &Name, answer: Option<&str>) -> Name {
    answer.and_then(|text| text.parse().ok()).unwrap_or_else(|| channel.clone())
}

async fn fetch(edge: SocketAddr, path: &str) -> Result<Bytes, Failure> {
    let (body, _) = get(edge, path, None).await?;
    Ok(patiently(body.collect()).await?.to_bytes())
}

async fn get(
    edge: SocketAddr,
    path: &str,
    range: Option<(u64, u64)>,
) -> Result<(Incoming, http::Meter), Failure> {
    let (response, meter) = patiently(http::request(edge, Method::GET, path, range)).await?;
    match response.status() {
        StatusCode::OK | StatusCode::PARTIAL_CONTENT => Ok((response.into_body(), meter)),
        StatusCode::NOT_FOUND => Err(Failure::NotFound),
        StatusCode::GONE => Err(Failure::Revoked),
        _ => Err(Failure::Unavailable),
    }
}

async fn patiently<T, E>(step: impl Future<Output = Result<T, E>>) -> Result<T, Failure> {
    timeout(READ_PATIENCE, step).await.ok().and_then(Result::ok).ok_or(Failure::Unavailable)
}

async fn read_library(
    client: &Client,
    name: &Name,
    range: Option<(u64, u64)>,
    sink: &mut Sink<'_>,
) -> Result<(), Failure> {
    let mut reader = match range {
        None => client.get(name).await,
        Some((offset, count)) => {
            let file = client.open(name).await.map_err(failure)?;
            file.read(offset..file.len().min(offset + count))
        }
    }
    .map_err(failure)?;
    while let Some(chunk) = reader.next().await.map_err(failure)? {
        sink.take(&chunk.bytes).await;
    }
    Ok(())
}

fn failure(error: ridgeline_client::Error) -> Failure {
    tracing::debug!("a player's call has failed: {error}");
    match error {
        ridgeline_client::Error::NotFound(_) => Failure::NotFound,
        ridgeline_client::Error::Revoked(_) => Failure::Revoked,
        _ => Failure::Unavailable,
    }
}
