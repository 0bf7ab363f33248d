//! The response for a file: conditions, ranges and headers (RFC 9110, sections 13 and 14).

use std::ops::Range;
use std::rc::Rc;

use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode};
use ridgeline_proof::{BoundFile, Kind, Name};
use ridgeline_relay::Listed;

use super::body::{Body, Piece};
use super::content_type::{self, OCTETS};
use super::routes::{Response, bare, failure, set, status_of};
use super::{range, resuming};
use crate::connection::Connection;

/// Room for every header of a response, so that the map is allocated once.
const HEADERS: usize = 12;

/// Answers a GET or HEAD of `asked`, which is `file`'s name or reaches it through a channel. A 404
/// or 410 only means that `listed` no longer holds.
pub(crate) async fn respond<B>(
    connection: &Rc<Connection>,
    request: &Request<B>,
    asked: &Name,
    listed: Listed,
) -> Result<Response, StatusCode> {
    let file = listed.file.clone();
    let (headers, is_get) = (request.headers(), request.method() == Method::GET);
    let etag = format!("\"{}\"", file.digest);
    if lists(headers, header::IF_MATCH, &etag, false) == Some(false) {
        return Err(StatusCode::PRECONDITION_FAILED);
    }
    if lists(headers, header::IF_NONE_MATCH, &etag, true) == Some(true) {
        return Ok(cacheable(StatusCode::NOT_MODIFIED, etag));
    }
    let content_type = match file.kind {
        Kind::File => content_type::of(asked, &file.name),
        Kind::Release => OCTETS,
    };
    if *asked != file.name
        && let Some(answer) = resuming::divert(request, &file.name, content_type)
    {
        return answer;
    }
    let marks = file.name.folders().filter_map(|folder| folder.former_channel_mark());
    let mut pasts = [file.name_id()].into_iter().chain(marks.map(|mark| mark.id()));
    if resuming::is_blind_resume(request, &file.name, content_type)
        && pasts.any(|name| connection.directory().was_freed(name))
    {
        return Err(StatusCode::PRECONDITION_REQUIRED);
    }
    let unchanged = headers.get(header::IF_RANGE).is_none_or(|validator| *validator == *etag);
    let asked_ranges = text(headers, header::RANGE).filter(|_| is_get && unchanged);
    let ranges = asked_ranges.and_then(|list| range::select(list, file.length));
    if ranges.as_ref().is_some_and(Vec::is_empty) {
        let mut response = failure(StatusCode::RANGE_NOT_SATISFIABLE);
        put(&mut response, header::CONTENT_RANGE, format!("bytes */{}", file.length));
        set(&mut response, header::ACCESS_CONTROL_EXPOSE_HEADERS, "*");
        return Ok(response);
    }

    let status = if ranges.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let mut response = cacheable(status, etag);
    describe(&mut response, content_type);
    let pieces = match ranges.as_deref() {
        None => vec![Piece::File(0..file.length)],
        Some([only]) => {
            put(&mut response, header::CONTENT_RANGE, content_range(only, file.length));
            vec![Piece::File(only.clone())]
        }
        Some(several) => multipart(&mut response, several, content_type, &file),
    };
    let length: u64 = pieces.iter().map(Piece::len).sum();
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    if is_get {
        // The status waits for the first segment, so that most failures get a status, not a reset.
        let body = Body::open(connection.clone(), listed, pieces).await;
        *response.body_mut() = body.map_err(status_of)?;
    }
    Ok(response)
}

/// A cache may keep the bytes, but must ask before each use, so a revocation reaches it at once.
fn cacheable(status: StatusCode, etag: String) -> Response {
    let mut response = bare(status);
    response.headers_mut().reserve(HEADERS);
    put(&mut response, header::ETAG, etag);
    set(&mut response, header::CACHE_CONTROL, "no-cache, no-transform");
    response
}

fn describe(response: &mut Response, content_type: &'static str) {
    match content_type.starts_with("text/") {
        // Without it a browser guesses, and garbles UTF-8.
        true => put(response, header::CONTENT_TYPE, format!("{content_type}; charset=utf-8")),
        false => set(response, header::CONTENT_TYPE, content_type),
    }
    set(response, header::ACCEPT_RANGES, "bytes");
    set(response, header::ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    set(response, header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    // A published page runs no script and has no origin, so it cannot act on an admin page. Media
    // cannot script, and a browser's own player does not work in the sandbox.
    let inert = ["video/", "audio/", OCTETS].iter().any(|kind| content_type.starts_with(kind));
    if !inert {
        set(response, header::CONTENT_SECURITY_POLICY, "sandbox");
    }
}

fn multipart(
    response: &mut Response,
    ranges: &[Range<u64>],
    content_type: &str,
    file: &BoundFile,
) -> Vec<Piece> {
    // No file contains its own digest.
    let boundary = file.digest;
    put(response, header::CONTENT_TYPE, format!("multipart/byteranges; boundary={boundary}"));
    let parts = ranges.iter().flat_map(|range| {
        let head = format!(
            "\r\n--{boundary}\r\nContent-Type: {content_type}\r\nContent-Range: {}\r\n\r\n",
            content_range(range, file.length)
        );
        [Piece::Text(head.into()), Piece::File(range.clone())]
    });
    parts.chain([Piece::Text(format!("\r\n--{boundary}--\r\n").into())]).collect()
}

fn content_range(range: &Range<u64>, length: u64) -> String {
    format!("bytes {}-{}/{length}", range.start, range.end - 1)
}

/// Whether the entity tags on all lines of the header `name` cover `etag`. `None` if it is absent.
fn lists(headers: &HeaderMap, name: HeaderName, etag: &str, weak_counts: bool) -> Option<bool> {
    let lines = headers.contains_key(&name).then(|| headers.get_all(name))?;
    let lines = lines.iter().filter_map(|line| line.to_str().ok());
    Some(lines.flat_map(|line| line.split(',')).map(str::trim).any(|tag| {
        tag == "*" || tag == etag || (weak_counts && tag.strip_prefix("W/") == Some(etag))
    }))
}

pub(super) fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

fn put(response: &mut Response, name: HeaderName, value: String) {
    let value = HeaderValue::try_from(value).expect("made of digits, hex and fixed words");
    response.headers_mut().insert(name, value);
}
