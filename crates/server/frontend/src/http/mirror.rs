//! The addresses that mirrors fetch and keep: a run with its proof. journal/mirror-addresses.md has the
//! reason for each header.
//!
//! Only a caller that the operator's order identifies is charged as a mirror. Any other has a player's terms.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::rc::Rc;

use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode};
use ridgeline_proof::{Hash, Mirror, Mirrors, Name, Time, lab};
use ridgeline_wire::Refusal;
use ridgeline_wire::mirror::{ASK_ID, CHECK_PATH, RunAddress, SECRET_HEADER, purge_prefix};
use tokio::time::timeout;

use super::ask;
use super::body::Body;
use super::routes::{Response, bare, set, small};
use crate::asks::Wanted;
use crate::connection::Connection;
use crate::door::fetches_from;
use crate::limits::{MIRROR_ANSWER_WITHIN, MIRROR_PATH_AND_KEYS_BYTES};

/// A day bounds how long a cache keeps what nobody purges, and costs one more copy a day.
const KEPT: &str = "public, max-age=86400, immutable, no-transform";

/// Fastly heeds only the first.
const NEVER_KEPT: &str = "private, no-store";

const SURROGATE_KEY: HeaderName = HeaderName::from_static("surrogate-key");

/// The mirrors that a request may come from.
pub(super) struct Caller<'a> {
    all: &'a Mirrors,
    /// Those that have its secret, or if it shows none, its address. Players may share that.
    known_as: Vec<&'a Mirror>,
    /// Such a request gets nothing but runs, since a CDN may keep whatever it is given.
    pub shows_secret: bool,
}

impl<'a> Caller<'a> {
    pub fn of<B>(all: &'a Mirrors, peer: IpAddr, request: &Request<B>) -> Self {
        let shown = request.headers().get(SECRET_HEADER).map(|secret| Hash::of(secret.as_bytes()));
        let fits = |mirror: &&Mirror| match shown {
            Some(_) => mirror.secret == shown,
            None => fetches_from(mirror, peer),
        };
        Self { all, known_as: all.iter().filter(fits).collect(), shows_secret: shown.is_some() }
    }

    pub fn is_mirror(&self) -> bool {
        !self.known_as.is_empty()
    }

    fn url(&self) -> Option<&str> {
        self.known_as.first().map(|mirror| mirror.url.as_str())
    }

    /// A purge names only the mirrors that carry a name, so no other may be given it. A caller that is not
    /// known could be any of them.
    fn may_keep(&self, name: &Name) -> bool {
        if self.is_mirror() || self.shows_secret {
            return self.known_as.iter().any(|mirror| mirror.carries(name));
        }
        !self.all.is_empty() && self.all.iter().all(|mirror| mirror.carries(name))
    }
}

pub(super) async fn respond<B>(
    connection: &Rc<Connection>,
    caller: &Caller<'_>,
    request: &Request<B>,
) -> Response {
    let url = caller.url();
    let path = request.uri().path_and_query().map_or("", |path| path.as_str());
    let metrics = &connection.shared().metrics.mirrors;
    let outcome = match RunAddress::from_path(path) {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => Err(Refusal::NotFound),
        _ if path == CHECK_PATH => return check(connection, url),
        Some(address) if caller.may_keep(&address.name) || lab::planted("mirrors-get-all") => {
            if caller.is_mirror() {
                note_fetch(connection, &address, url);
            }
            let body = timeout(MIRROR_ANSWER_WITHIN, run(connection, &address)).await;
            body.unwrap_or(Err(Refusal::Unavailable)).map(|body| (address, body))
        }
        // Without a lease the list may lack a mirror.
        Some(_) if !connection.directory().is_ready(Time::now()) => Err(Refusal::Unavailable),
        _ => Err(Refusal::NotFound),
    };
    match outcome {
        Ok((address, body)) => {
            connection.asker.note_found();
            if request.method() == Method::GET {
                metrics.count_run(url, body.file_bytes());
            }
            let keys = purge_keys(&address.name, MIRROR_PATH_AND_KEYS_BYTES - path.len());
            kept(body, keys)
        }
        Err(why) => {
            connection.note_refusal(why);
            let response = refusal(why);
            metrics.count_refusal(url, response.status());
            response
        }
    }
}

/// Anyone can make a cache fetch a run that it has, by a cookie or another `Host`. That fills nothing.
fn note_fetch(connection: &Connection, address: &RunAddress, url: Option<&str>) {
    let (shared, now) = (connection.shared(), Time::now());
    if shared.fills.lock().is_repeat(now, shared.hasher.hash_one((connection.peer, address))) {
        shared.metrics.mirrors.count_repeat(url);
        connection.asker.count_as_repeat(now);
    }
}

async fn run(connection: &Rc<Connection>, address: &RunAddress) -> Result<Body, Refusal> {
    // No ticket opens these, since the cache would hand the bytes to anyone.
    if connection.directory().paywall_over(&address.name).is_some() {
        return Err(Refusal::NotFound);
    }
    connection.end_download();
    connection.meter.set_sends_notices(true);
    let wanted = Wanted { span: address.span(), binding: Some(address.binding), voucher: None };
    ask::run(connection, ASK_ID, address.name.id(), wanted).await
}

/// It has no validator. A cache would renew a lying edge's copy by an honest edge's 304.
fn kept(body: Body, purge_keys: String) -> Response {
    let mut response = bare(StatusCode::OK);
    let length = hyper::body::Body::size_hint(&body).lower();
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    *response.body_mut() = body;
    set(&mut response, header::CONTENT_TYPE, "application/octet-stream");
    set(&mut response, header::CACHE_CONTROL, KEPT);
    set(&mut response, header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    // An edge sends the whole, so that the cache stores it. Without this nginx would cut no range from it.
    set(&mut response, header::ACCEPT_RANGES, "bytes");
    let keys = HeaderValue::try_from(purge_keys).expect("a prefix is printable");
    response.headers_mut().insert(SURROGATE_KEY, keys);
    response
}

/// The prefixes that purge `name`, widest first and as many as fit, for a cache that purges by key.
fn purge_keys(name: &Name, bytes_max: usize) -> String {
    let text = name.as_str();
    let ends = text.match_indices('/').skip(1).map(|(at, _)| at).chain([text.len()]);
    let mut keys = purge_prefix("");
    for key in ends.map(|end| purge_prefix(&text[..end])) {
        if keys.len() + key.len() >= bytes_max.min(1024) {
            break;
        }
        keys = format!("{keys} {key}");
    }
    keys
}

/// CloudFront keeps a 503 for ten seconds whatever it is told, and never a 429.
fn refusal(why: Refusal) -> Response {
    let (status, text) = match why {
        Refusal::Revoked => (StatusCode::GONE, "the key that signed this run is revoked\n"),
        Refusal::Busy | Refusal::Unavailable => {
            (StatusCode::TOO_MANY_REQUESTS, "this edge cannot serve that now; try again\n")
        }
        Refusal::NotFound | Refusal::PastEnd | Refusal::Stale | Refusal::NotEntitled => {
            (StatusCode::NOT_FOUND, "no mirror carries a run at this address\n")
        }
    };
    let mut response = small(status, "text/plain; charset=utf-8", text.into());
    set(&mut response, header::CACHE_CONTROL, NEVER_KEPT);
    if status == StatusCode::TOO_MANY_REQUESTS {
        set(&mut response, header::RETRY_AFTER, "1");
    }
    response
}

fn check(connection: &Connection, url: Option<&str>) -> Response {
    let json = serde_json::json!({ "edge": connection.shared().relay.member().id, "mirror": url });
    let mut response = small(StatusCode::OK, "application/json", format!("{json}\n").into());
    set(&mut response, header::CACHE_CONTROL, NEVER_KEPT);
    response
}
