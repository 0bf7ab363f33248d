//! Keeps a client from joining two releases in one file.
//!
//! A resume through a channel that names no version may go on from another release, so it is refused.
//! wget resumes by itself after a failure, so it is first sent to the release's own name.
//! The same resume of a name that was freed may go on from the content that it had before.

use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode};
use percent_encoding::{AsciiSet, CONTROLS, NON_ALPHANUMERIC, utf8_percent_encode};
use ridgeline_proof::Name;

use super::content_type::OCTETS;
use super::file::text;
use super::routes::{Response, failure};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');

/// The first word of each known player's `User-Agent`. Game engines play through the system's own:
/// `nsplayer` on Windows and Xbox, `stagefright` on Android, and `applecoremedia`.
const PLAYERS: [&str; 11] = [
    "applecoremedia",
    "gstreamer",
    "kodi",
    "lavf",
    "libmpv",
    "mpv",
    "nsplayer",
    "roku",
    "stagefright",
    "vlc",
    "windows-media-player",
];

/// What players send under whatever name a program gives them. The first is ffmpeg's and ExoPlayer's, and
/// the second AVPlayer's.
const PLAYERS_HEADERS: [&str; 2] = ["icy-metadata", "x-playback-session-id"];

/// The answer to a request that reaches `file` through a channel. `None` if it may be served as usual.
pub(super) fn divert<B>(
    request: &Request<B>,
    file: &Name,
    content_type: &str,
) -> Option<Result<Response, StatusCode>> {
    if is_blind_resume(request, content_type) {
        return Some(Err(StatusCode::PRECONDITION_REQUIRED));
    }
    if !is_wget(request) || !is_unconditional_get(request) {
        return None;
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

/// Whether the request goes on from bytes whose version it does not name.
pub(super) fn is_blind_resume<B>(request: &Request<B>, content_type: &str) -> bool {
    let headers = request.headers();
    let Some(range) = text(headers, header::RANGE).map(str::to_ascii_lowercase) else {
        return false;
    };
    let agent = text(headers, header::USER_AGENT).unwrap_or_default();
    let is_played = PLAYERS_HEADERS.iter().any(|header| headers.contains_key(*header))
        || matches!(
            text(headers, HeaderName::from_static("sec-fetch-dest")),
            Some("video" | "audio")
        );
    is_unconditional_get(request)
        && !is_played
        && !range.starts_with("bytes=0-")
        && is_resume(&range, agent, content_type)
}

fn is_wget<B>(request: &Request<B>) -> bool {
    text(request.headers(), header::USER_AGENT)
        .is_some_and(|agent| agent.starts_with("Wget/1.") || agent == "Wget")
}

fn is_unconditional_get<B>(request: &Request<B>) -> bool {
    let headers = request.headers();
    // GNU's and BusyBox's wget append even from a whole file, so `If-Range` would not help them.
    let names_version = text(headers, header::IF_MATCH).is_some_and(|tags| tags != "*")
        || (headers.contains_key(header::IF_RANGE) && !is_wget(request));
    request.method() == Method::GET && !names_version
}

/// Whether a range past the start is to be appended to a file, and is not a seek or a read of its own.
fn is_resume(range: &str, agent: &str, content_type: &str) -> bool {
    let is_to_the_end = range.ends_with('-');
    let is_media = content_type.starts_with("video/") || content_type.starts_with("audio/");
    // A replay may have no extension, and these players then look at its bytes.
    let is_opaque = content_type == OCTETS;
    let agent = agent.to_ascii_lowercase();
    match agent.split(['/', ' ']).next() {
        Some("aria2") => true,
        Some(product) if PLAYERS.contains(&product) && (is_media || is_opaque) => false,
        // Without HTTPS a browser does not say that it plays. Its downloads name their version.
        Some("mozilla") if is_media && agent.contains("gecko") => false,
        _ => is_to_the_end,
    }
}
