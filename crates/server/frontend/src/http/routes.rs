//! Which request gets which answer, and the answers that are not files.

use std::future::poll_fn;
use std::rc::Rc;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request, StatusCode, Version};
use percent_encoding::percent_decode_str;
use ridgeline_proof::{Name, Time};
use ridgeline_wire::frame::{ASKS_PATH, ASKS_PROTOCOL};
use ridgeline_wire::mirror::RUNS_PATH;
use ridgeline_wire::{ASK_PATH, Refusal};

use super::body::Body;
use super::log_line::LogLine;
use super::mirror::{self, Caller};
use super::{ask, file, resolve, ticket};
use crate::connection::Connection;
use crate::experience::Transport;

/// No publisher's name starts with a dot, so this path hides no file.
const CHANNELS_PATH: &str = "/.ridgeline/channels";

const METHODS: &str = "GET, HEAD, OPTIONS";

pub(crate) type Response = hyper::Response<Body>;

pub(crate) async fn respond(connection: &Rc<Connection>, request: Request<Incoming>) -> Response {
    let came = Time::now();
    let mirrors = connection.directory().mirrors();
    let caller = Caller::of(&mirrors, connection.peer, &request);
    let is_for_mirrors = caller.shows_secret || request.uri().path().starts_with(RUNS_PATH);
    connection.count_as_mirror(came, caller.is_mirror() && is_for_mirrors);
    connection.note_heard();
    connection.activity.kept_waiting.set(true);
    poll_fn(|cx| connection.poll_credit(cx, Time::now())).await;
    connection.note_request();
    let mut response = if is_for_mirrors && names_one_host(&request) {
        ticket::show_none(connection);
        mirror::respond(connection, &caller, &request).await
    } else {
        respond_to_player(connection, came, &request).await
    };
    connection.activity.kept_waiting.set(false);
    // Anyone can send a false name through a mirror, which must not put the mirror's address in debt.
    if response.status().is_client_error() {
        connection.count_as_mirror(came, caller.is_mirror());
    }
    set(&mut response, header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    if let Some(line) = LogLine::begin(connection, came, &request, &response) {
        response.body_mut().log_at_end(line);
    }
    response
}

async fn respond_to_player(
    connection: &Rc<Connection>,
    came: Time,
    request: &Request<Incoming>,
) -> Response {
    let shown = ticket::show(connection, request);
    let outcome = match (request.method(), request.uri().path()) {
        _ if !names_one_host(request) => Err(StatusCode::BAD_REQUEST),
        _ if shown.is_err() => Err(StatusCode::SERVICE_UNAVAILABLE),
        (&Method::GET, ASKS_PATH) => Ok(upgrade(request)),
        (&Method::GET, path) if path.starts_with(ASK_PATH) => {
            connection.meter.set_sends_notices(true);
            ask::respond(connection, path).await
        }
        (&Method::GET | &Method::HEAD, path) => match path.strip_prefix(CHANNELS_PATH) {
            Some(path) => channel(connection, path).await,
            None => named_file(connection, came, request).await,
        },
        (&Method::OPTIONS, _) => Ok(preflight()),
        _ => Err(StatusCode::METHOD_NOT_ALLOWED),
    };
    match outcome {
        Err(status) if status.is_server_error() => connection.asker.note_failure(),
        Err(_) => connection.asker.note_refusal(),
        Ok(_) => connection.asker.note_found(),
    }
    outcome.unwrap_or_else(failure)
}

/// RFC 9112, section 3.2. Which host it is does not matter.
fn names_one_host(request: &Request<Incoming>) -> bool {
    let mut hosts = request.headers().get_all(header::HOST).iter();
    match (hosts.next(), hosts.next()) {
        (Some(host), None) => host.is_empty() || is_host_and_port(host),
        (None, _) => request.version() == Version::HTTP_10,
        (Some(_), Some(_)) => false,
    }
}

/// An authority may also have a user, and the parser takes any text for a port.
fn is_host_and_port(value: &HeaderValue) -> bool {
    let Ok(authority) = Authority::try_from(value.as_bytes()) else { return false };
    let Some(rest) = authority.as_str().strip_prefix(authority.host()) else { return false };
    let is_port = |port: &str| port.bytes().all(|byte| byte.is_ascii_digit());
    rest.is_empty() || rest.strip_prefix(':').is_some_and(is_port)
}

async fn named_file(
    connection: &Rc<Connection>,
    came: Time,
    request: &Request<Incoming>,
) -> Result<Response, StatusCode> {
    let name = name_in(request.uri().path())?;
    connection.end_download();
    connection.note_ask(came, Transport::Http);
    connection.meter.set_sends_notices(false);
    for _ in 0..2 {
        let found = resolve::file(connection, &name).await?;
        connection.check_entitled(Time::now(), &found.file).map_err(status_of)?;
        match file::respond(connection, request, &name, found).await {
            // Only `resolve` may say these.
            Err(StatusCode::NOT_FOUND | StatusCode::GONE) => {
                // The response that was given up has ended its own wait.
                connection.activity.kept_waiting.set(true);
            }
            outcome => return outcome,
        }
    }
    Err(StatusCode::SERVICE_UNAVAILABLE)
}

async fn channel(connection: &Connection, path: &str) -> Result<Response, StatusCode> {
    let channel = name_in(path)?;
    let release = resolve::channel(connection, &channel).await?;
    let json = serde_json::json!({ "channel": channel, "release": release });
    Ok(small(StatusCode::OK, "application/json", format!("{json}\n").into()))
}

fn upgrade(request: &Request<Incoming>) -> Response {
    let mut response = match request.headers().get(header::UPGRADE) {
        Some(protocol) if protocol == ASKS_PROTOCOL => bare(StatusCode::SWITCHING_PROTOCOLS),
        _ => failure(StatusCode::UPGRADE_REQUIRED),
    };
    set(&mut response, header::CONNECTION, "upgrade");
    set(&mut response, header::UPGRADE, ASKS_PROTOCOL);
    response
}

fn preflight() -> Response {
    let mut response = bare(StatusCode::NO_CONTENT);
    set(&mut response, header::ACCESS_CONTROL_ALLOW_METHODS, METHODS);
    set(&mut response, header::ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization");
    set(&mut response, header::ACCESS_CONTROL_MAX_AGE, "86400");
    response
}

/// What cannot be a name can never be published, so it is not found without waiting for a round.
fn name_in(path: &str) -> Result<Name, StatusCode> {
    let text = percent_decode_str(path).decode_utf8().ok();
    text.and_then(|text| text.parse().ok()).ok_or(StatusCode::NOT_FOUND)
}

pub(crate) fn status_of(refusal: Refusal) -> StatusCode {
    match refusal {
        Refusal::NotFound => StatusCode::NOT_FOUND,
        Refusal::Revoked => StatusCode::GONE,
        Refusal::NotEntitled => StatusCode::FORBIDDEN,
        Refusal::PastEnd | Refusal::Stale | Refusal::Busy | Refusal::Unavailable => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    }
}

/// Says why in a fixed line. Nothing of the request is echoed.
pub(crate) fn failure(status: StatusCode) -> Response {
    let why = match status {
        StatusCode::BAD_REQUEST => "a request needs exactly one Host header, with a valid host\n",
        StatusCode::FORBIDDEN => "this name needs a valid ticket that covers it\n",
        StatusCode::NOT_FOUND => "nothing is published under this name\n",
        StatusCode::GONE => "the key that signed this name is revoked\n",
        StatusCode::RANGE_NOT_SATISFIABLE => "the range is malformed or past the end\n",
        StatusCode::PRECONDITION_REQUIRED => {
            "this name's content may have changed; send its ETag in If-Match, use the release's own name, \
             or start again\n"
        }
        StatusCode::SERVICE_UNAVAILABLE => "this edge cannot serve that now; try again\n",
        StatusCode::GATEWAY_TIMEOUT => "the registry did not answer in time; try again\n",
        other => other.canonical_reason().unwrap_or_default(),
    };
    let mut response = small(status, "text/plain; charset=utf-8", why.into());
    if status.is_server_error() {
        set(&mut response, header::RETRY_AFTER, "1");
        // A client that asks again at once has to connect again, where it can be rationed.
        set(&mut response, header::CONNECTION, "close");
    } else if status == StatusCode::METHOD_NOT_ALLOWED {
        set(&mut response, header::ALLOW, METHODS);
    }
    response
}

/// No cache may keep these: a stored "not found" would hide a later publish.
pub(super) fn small(status: StatusCode, content_type: &'static str, bytes: Bytes) -> Response {
    let mut response = bare(status);
    *response.body_mut() = Body::from(bytes);
    set(&mut response, header::CONTENT_TYPE, content_type);
    set(&mut response, header::CACHE_CONTROL, "no-store");
    response
}

pub(crate) fn bare(status: StatusCode) -> Response {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

pub(crate) fn set(response: &mut Response, name: HeaderName, value: &'static str) {
    response.headers_mut().insert(name, HeaderValue::from_static(value));
}
