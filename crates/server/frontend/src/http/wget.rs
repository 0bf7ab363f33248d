//! Keeps wget from joining two releases in one file.
//!
//! It resumes with no `If-Range`, and appends even from a whole file. So a download through a channel is sent
//! to the release's own name, where its retries stay, and a resume through a channel is refused. Other
//! clients' ranges may be seeks, so this goes by `User-Agent`.

use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use percent_encoding::{AsciiSet, CONTROLS, NON_ALPHANUMERIC, utf8_percent_encode};
use ridgeline_proof::Name;

use super::file::text;
use super::routes::{Response, failure};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');

/// The answer to a request that reaches `file` through a channel. `None` if it may be served as usual.
pub(super) fn divert<B>(request: &Request<B>, file: &Name) -> Option<Result<Response, StatusCode>> {
    let headers = request.headers();
    let agent = text(headers, header::USER_AGENT)?;
    // GNU's and BusyBox's. If wget2 were refused, it would exit 0 and leave a short file.
    let is_wget = agent.starts_with("Wget/1.") || agent == "Wget";
    let names_version = text(headers, header::IF_MATCH).is_some_and(|tags| tags != "*");
    if !is_wget || names_version || request.method() != Method::GET {
        return None;
    }
    if text(headers, header::RANGE).is_some_and(|it| it.ends_with('-') && it != "bytes=0-") {
        return Some(Err(StatusCode::PRECONDITION_REQUIRED));
    }
    let mut location = utf8_percent_encode(file.as_str(), ESCAPED).to_string();
    // It may hold a ticket.
    if let Some(query) = request.uri().query() {
        location.push('?');
        location.extend(utf8_percent_encode(query, CONTROLS));
    }
    Some(HeaderValue::try_from(location).or(Err(StatusCode::BAD_REQUEST)).map(|location| {
        let mut response = failure(StatusCode::FOUND);
        response.headers_mut().insert(header::LOCATION, location);
        response
    }))
}
