//! Finds the local files that an HLS playlist (RFC 8216) refers to. Nothing here reads or waits.

use std::time::Duration;

use percent_encoding::percent_decode_str;

/// Each path is relative to the playlist's folder, and inside it.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Playlist {
    /// The pieces of video or sound, in order. They do not change once they are listed.
    pub(super) video: Vec<String>,
    /// Other such files: what decoders begin with, and session data.
    pub(super) extras: Vec<String>,
    /// The addresses outside the stream's folder, each with its decoded path.
    pub(super) elsewhere: Vec<(String, String)>,
    /// How long a piece may last, if it says so.
    pub(super) piece_time: Duration,
    /// The playlists of the stream's qualities and languages.
    pub(super) variants: Vec<String>,
    /// Whether no piece will be added.
    pub(super) is_ended: bool,
}

/// Why a playlist cannot be followed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Unfit {
    #[error("it does not begin with #EXTM3U, so it is no HLS playlist")]
    NoPlaylist,
    #[error("it is too long")]
    TooLong,
    #[error("it has {0}, for files that grow; have the encoder write each piece as a whole file")]
    Growing(String),
    #[error("it lists {0:?}, which is not a path inside its folder")]
    Outside(String),
    #[error(
        "it lists its own file as {address:?}; give the encoder a base URL that ends in {folder}/, or none"
    )]
    Misdirected { address: String, folder: String },
    #[error("it lists further playlists, though it is itself listed by one")]
    Nested,
}

impl Playlist {
    /// `None` while the encoder has written only part of it, or has listed nothing yet. It is published
    /// in `folder`.
    pub(super) fn parse(bytes: &[u8], folder: &str) -> Result<Option<Self>, Unfit> {
        let text = String::from_utf8_lossy(bytes);
        let text = text.trim_start_matches('\u{feff}');
        if !text.starts_with("#EXTM3U") && !"#EXTM3U".starts_with(text) {
            return Err(Unfit::NoPlaylist);
        }
        // A list of playlists may be written by hand, and saved with no last line end.
        let is_whole_list = text.contains("#EXT-X-STREAM-INF") && text.ends_with(".m3u8");
        if !text.ends_with('\n') && !text.ends_with("#EXT-X-ENDLIST") && !is_whole_list {
            return Ok(None);
        }
        let mut playlist = Self::default();
        let mut has_variants = false;
        let mut is_gap = false;
        let mut lists_any = false;
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (tag, attributes) = line.split_once(':').unwrap_or((line, ""));
            let uri = attributes.split_once("URI=\"").and_then(|(_, rest)| rest.split('"').next());
            let (list, uri) = match tag {
                "#EXT-X-ENDLIST" => {
                    playlist.is_ended = true;
                    continue;
                }
                "#EXT-X-STREAM-INF" => {
                    has_variants = true;
                    continue;
                }
                "#EXT-X-GAP" => {
                    is_gap = true;
                    continue;
                }
                "#EXT-X-TARGETDURATION" => {
                    let seconds = attributes.trim().parse::<u32>().unwrap_or(0);
                    playlist.piece_time = Duration::from_secs(seconds.into());
                    continue;
                }
                "#EXT-X-BYTERANGE" | "#EXT-X-PART" => return Err(Unfit::Growing(tag.to_owned())),
                "#EXT-X-MAP" | "#EXT-X-SESSION-DATA" => (&mut playlist.extras, uri),
                "#EXT-X-MEDIA" | "#EXT-X-I-FRAME-STREAM-INF" | "#EXT-X-IMAGE-STREAM-INF" => {
                    (&mut playlist.variants, uri)
                }
                // That includes the key of an encrypted stream, which must not be published.
                _ if line.starts_with('#') => continue,
                _ if has_variants => (&mut playlist.variants, Some(line)),
                // A gap has an address, but no file.
                _ if std::mem::take(&mut is_gap) => (&mut playlist.video, None),
                _ => (&mut playlist.video, Some(line)),
            };
            lists_any = true;
            let Some(uri) = uri else { continue };
            match target(uri, folder) {
                Ok(Target::Local(path)) => list.push(path),
                Ok(Target::Elsewhere(path)) => playlist.elsewhere.push((uri.to_owned(), path)),
                // Many streams may share it.
                Err(_) if tag == "#EXT-X-SESSION-DATA" => {}
                Err(unfit) => return Err(unfit),
            }
        }
        Ok(Some(playlist).filter(|playlist| lists_any || playlist.is_ended))
    }
}

enum Target {
    /// A path from the playlist's folder.
    Local(String),
    /// An address that is not the stream's, decoded and with no query.
    Elsewhere(String),
}

/// A whole address is the stream's own if its path leads into `folder`, whatever its host.
fn target(uri: &str, folder: &str) -> Result<Target, Unfit> {
    let outside = || Unfit::Outside(uri.to_owned());
    let encoded = percent_decode_str(uri.split(['?', '#']).next().unwrap_or_default());
    let whole = encoded.clone().decode_utf8_lossy();
    let has_host = whole.contains("://") || whole.starts_with("//");
    let path = match whole.split_once(&format!("{folder}/")) {
        Some((before, inside)) if has_host || before.is_empty() => inside,
        _ if has_host => {
            return Ok(Target::Elsewhere(whole.to_string()));
        }
        _ => &whole,
    };
    encoded.decode_utf8().map_err(|_| outside())?;
    if path.contains(['\\', ':']) || path.split('/').any(|part| ["", ".."].contains(&part)) {
        return Err(outside());
    }
    Ok(Target::Local(Vec::from_iter(path.split('/').filter(|part| *part != ".")).join("/")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(body: &str) -> String {
        match Playlist::parse(format!("\u{feff}#EXTM3U\r\n{body}").as_bytes(), "/s/live") {
            Ok(Some(list)) => format!(
                "{:?} {:?} {}",
                [list.extras, list.video].concat(),
                list.variants,
                list.is_ended
            ),
            Ok(None) => "wait".to_owned(),
            Err(unfit) => format!("{unfit:?}"),
        }
    }

    #[test]
    fn only_whole_lists_count_and_only_their_own_files() {
        for (body, expected) in [
            ("#EXTINF:2,\r\n1.ts\r\n./a%20b.ts?v=1\n", r#"["1.ts", "a b.ts"] [] false"#),
            (
                "#EXT-X-MAP:URI=\"init.mp4\"\nv/1.m4s\n#EXT-X-ENDLIST",
                r#"["init.mp4", "v/1.m4s"] [] true"#,
            ),
            ("#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\nhttps://ads.example/1.ts\n", "[] [] false"),
            (
                "#EXT-X-MEDIA:TYPE=AUDIO,URI=\"en.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=9\nhd/i.m3u8\n",
                r#"[] ["en.m3u8", "hd/i.m3u8"] false"#,
            ),
            (
                "http://e/s/live/0.ts\n/s/live/v/1.ts\n//e/s/lively/2.ts\n",
                r#"["0.ts", "v/1.ts"] [] false"#,
            ),
            ("http://e/s/live/../key\n", r#"Outside("http://e/s/live/../key")"#),
            ("#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"/s/teams.json\"\n", "[] [] false"),
            ("1.ts\n2.t", "wait"),
            ("#EXT-X-VERSION:3\n", "wait"),
            ("%2e%2e/secret\n", r#"Outside("%2e%2e/secret")"#),
            ("/etc/passwd\n", r#"Outside("/etc/passwd")"#),
            ("#EXT-X-BYTERANGE:9@0\nall.ts\n", r##"Growing("#EXT-X-BYTERANGE")"##),
        ] {
            assert_eq!(found(body), expected);
        }
        assert_eq!(Playlist::parse(b"G@video", "/s"), Err(Unfit::NoPlaylist));
        assert_eq!(Playlist::parse(b"", "/s"), Ok(None));
    }
}
