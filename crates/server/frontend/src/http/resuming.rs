//! Keeps a client from joining two releases in one file.
//!
//! A request with no validator names no version. So where a name can stand for other bytes than it did, a
//! range that begins past the start is refused, unless it may be a seek. Such a name leads through a
//! channel, or was freed. wget resumes by itself after a failure, so it is first sent to the release's own name.

use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode};
use percent_encoding::{AsciiSet, CONTROLS, NON_ALPHANUMERIC, utf8_percent_encode};
use ridgeline_proof::Name;

use super::content_type::{OCTETS, extension};
use super::file::text;
use super::range;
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
    if is_blind_resume(request, file, content_type) {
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

/// Whether the request may go on from bytes whose version it does not name.
pub(super) fn is_blind_resume<B>(request: &Request<B>, file: &Name, content_type: &str) -> bool {
    let headers = request.headers();
    let Some(range) = text(headers, header::RANGE) else { return false };
    range::begins_past_the_start(range)
        && is_unconditional_get(request)
        && !may_be_a_seek(headers, range, file, content_type)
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

/// Browsers and players seek with no validator, and nothing tells that from a resume but who sends it.
fn may_be_a_seek(headers: &HeaderMap, range: &str, file: &Name, content_type: &str) -> bool {
    let destination = text(headers, HeaderName::from_static("sec-fetch-dest"));
    if matches!(destination, Some("video" | "audio"))
        || PLAYERS_HEADERS.iter().any(|header| headers.contains_key(*header))
    {
        return true;
    }
    let agent = text(headers, header::USER_AGENT).unwrap_or_default().to_ascii_lowercase();
    let product = agent.split(['/', ' ']).next().unwrap_or_default();
    let is_player = PLAYERS.contains(&product);
    let is_browser = product == "mozilla" && agent.contains("gecko");
    // Both read other files in parts too, such as the pages of a document.
    if !range.ends_with('-') {
        return is_player || is_browser;
    }
    let is_media = content_type.starts_with("video/") || content_type.starts_with("audio/");
    // A replay may have no extension, and is then known by its bytes.
    let is_opaque = content_type == OCTETS;
    if is_player {
        return is_media || is_opaque;
    }
    // Only without HTTPS does a browser not say what it wants bytes for. Launchers that are built on one
    // fetch a game's packs under its name.
    is_browser && (is_media || (is_opaque && extension(file).is_none() && destination.is_none()))
}
