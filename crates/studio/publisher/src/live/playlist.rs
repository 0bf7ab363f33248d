//! Finds the local files that an HLS playlist (RFC 8216) refers to. Nothing here reads or waits.

use percent_encoding::percent_decode_str;

/// Each path is relative to the playlist's folder, and inside it.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Playlist {
    /// Files that do not change once they are listed.
    pub(super) pieces: Vec<String>,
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
    #[error("it lists further playlists, though it is itself listed by one")]
    Nested,
}

impl Playlist {
    /// `None` while the encoder has written only part of it, or has listed nothing yet.
    pub(super) fn parse(bytes: &[u8]) -> Result<Option<Self>, Unfit> {
        let text = String::from_utf8_lossy(bytes);
        let text = text.trim_start_matches('\u{feff}');
        if !text.starts_with("#EXTM3U") && !"#EXTM3U".starts_with(text) {
            return Err(Unfit::NoPlaylist);
        }
        if !text.ends_with('\n') && !text.ends_with("#EXT-X-ENDLIST") {
            return Ok(None);
        }
        let mut playlist = Self::default();
        let mut has_variants = false;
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
                "#EXT-X-BYTERANGE" | "#EXT-X-PART" => return Err(Unfit::Growing(tag.to_owned())),
                "#EXT-X-MAP" => (&mut playlist.pieces, uri),
                "#EXT-X-MEDIA" | "#EXT-X-I-FRAME-STREAM-INF" => (&mut playlist.variants, uri),
                // That includes the key of an encrypted stream, which must not be published.
                _ if line.starts_with('#') => continue,
                _ if has_variants => (&mut playlist.variants, Some(line)),
                _ => (&mut playlist.pieces, Some(line)),
            };
            lists_any = true;
            list.extend(uri.map(local_path).transpose()?.flatten());
        }
        Ok(Some(playlist).filter(|playlist| lists_any || playlist.is_ended))
    }
}

/// `None` for a file on another server.
fn local_path(uri: &str) -> Result<Option<String>, Unfit> {
    let path = uri.split(['?', '#']).next().unwrap_or_default();
    if path.contains("://") {
        return Ok(None);
    }
    let outside = || Unfit::Outside(uri.to_owned());
    let path = percent_decode_str(path).decode_utf8().map_err(|_| outside())?;
    if path.contains(['\\', ':']) || path.split('/').any(|part| ["", ".."].contains(&part)) {
        return Err(outside());
    }
    Ok(Some(Vec::from_iter(path.split('/').filter(|part| *part != ".")).join("/")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(body: &str) -> String {
        match Playlist::parse(format!("\u{feff}#EXTM3U\r\n{body}").as_bytes()) {
            Ok(Some(list)) => format!("{:?} {:?} {}", list.pieces, list.variants, list.is_ended),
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
            ("1.ts\n2.t", "wait"),
            ("#EXT-X-VERSION:3\n", "wait"),
            ("%2e%2e/secret\n", r#"Outside("%2e%2e/secret")"#),
            ("/etc/passwd\n", r#"Outside("/etc/passwd")"#),
            ("#EXT-X-BYTERANGE:9@0\nall.ts\n", r##"Growing("#EXT-X-BYTERANGE")"##),
        ] {
            assert_eq!(found(body), expected);
        }
        assert_eq!(Playlist::parse(b"G@video"), Err(Unfit::NoPlaylist));
        assert_eq!(Playlist::parse(b""), Ok(None));
    }
}
