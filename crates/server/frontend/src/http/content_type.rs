//! Which media type a file is served as.

use ridgeline_proof::Name;

pub(super) const OCTETS: &str = "application/octet-stream";

/// Goes by the name that was asked for, so that an address keeps its type when its channel moves.
/// Failing that, it goes by the file's own name.
pub(super) fn of(asked: &Name, own: &Name) -> &'static str {
    by_extension(asked).or_else(|| by_extension(own)).unwrap_or(OCTETS)
}

/// Digits are a version. The general table takes some, such as 123, for old formats.
pub(super) fn extension(name: &Name) -> Option<&str> {
    let (_, extension) = name.as_str().rsplit_once('.')?;
    let is_version = extension.bytes().all(|byte| byte.is_ascii_digit());
    (!is_version && !extension.contains('/')).then_some(extension)
}

fn by_extension(name: &Name) -> Option<&'static str> {
    let extension = extension(name)?.to_ascii_lowercase();
    for_streaming(&extension).or_else(|| new_mime_guess::from_ext(&extension).first_raw())
}

/// The registered types of streamed media, where the general table has none, or one that players refuse.
fn for_streaming(extension: &str) -> Option<&'static str> {
    Some(match extension {
        "m3u8" => "application/vnd.apple.mpegurl",
        "m2ts" => "video/mp2t",
        "m4b" | "m4p" | "cmfa" => "audio/mp4",
        "m4v" | "cmfv" => "video/mp4",
        "cmft" | "cmfm" => "application/mp4",
        "ec3" => "audio/eac3",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::name;

    use super::*;

    const PLAYLIST: &str = "application/vnd.apple.mpegurl";

    #[test]
    fn media_and_what_pages_load_have_their_registered_types_in_either_case() {
        for (extension, expected) in [
            ("m3u8", PLAYLIST),
            ("mpd", "application/dash+xml"),
            ("ts", "video/mp2t"),
            ("m4s", "video/iso.segment"),
            ("mp4", "video/mp4"),
            ("m4v", "video/mp4"),
            ("cmfv", "video/mp4"),
            ("m4a", "audio/mp4"),
            ("m4b", "audio/mp4"),
            ("cmfa", "audio/mp4"),
            ("cmft", "application/mp4"),
            ("aac", "audio/aac"),
            ("opus", "audio/ogg"),
            ("vtt", "text/vtt"),
            ("ttml", "application/ttml+xml"),
            ("wasm", "application/wasm"),
            ("woff", "font/woff"),
            ("otf", "font/otf"),
            ("pak", OCTETS),
        ] {
            for extension in [extension.to_owned(), extension.to_uppercase()] {
                let file = name(&format!("/studio/file.{extension}"));
                assert_eq!(of(&file, &file), expected, "{file}");
            }
        }
    }

    #[test]
    fn an_address_keeps_its_type_whatever_its_channel_points_to() {
        for (asked, own, expected) in [
            ("/studio/now.m3u8", "/studio/now.m3u8.123", PLAYLIST),
            ("/studio/now.m3u8", "/studio/now.m3u8.aac", PLAYLIST),
            ("/studio/now", "/studio/41.m3u8", PLAYLIST),
            ("/studio/trailer-1.323", "/studio/final.mp4", "video/mp4"),
            ("/studio/patch-1.123", "/studio/patch-1.123", OCTETS),
            ("/studio/site.html/pack", "/studio/site.html/pack", OCTETS),
        ] {
            assert_eq!(of(&name(asked), &name(own)), expected, "{asked} for {own}");
        }
    }
}
