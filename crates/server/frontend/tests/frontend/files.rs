//! Bodies, ranges and headers.

use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::harness::{Edge, eventually};

#[test]
fn files_of_every_shape_come_back_whole_on_one_connection() {
    let edge = Edge::start();
    let mut client = edge.connect();
    for cold in [false, true] {
        edge.shelf.state().cold = cold;
        for length in [0, 1, SEGMENT_BYTES - 1, SEGMENT_BYTES, SEGMENT_BYTES + 1, 3_000_000] {
            let path = format!("/studio/{cold}/{length}");
            let bytes = edge.publish(&path, length);
            let reply = client.fetch("GET", &path, &[]);
            assert!(reply.status == 200 && reply.body == bytes, "{length} bytes, cold: {cold}");
        }
    }
}

#[test]
fn a_range_across_a_boundary_is_never_short() {
    let (edge, tree) = (Edge::start(), 1024 * SEGMENT_BYTES);
    let bytes = edge.publish("/studio/pack", tree + 20_000);
    let mut client = edge.connect();
    for boundary in [SEGMENT_BYTES, tree, tree + SEGMENT_BYTES] {
        for (before, after) in [(1, 0), (0, 0), (1, 1), (SEGMENT_BYTES, 3000)] {
            let (first, last) = (boundary - before, boundary + after);
            let range = format!("Range: bytes={first}-{last}");
            let reply = client.fetch("GET", "/studio/pack", &[&range]);
            assert!(reply.status == 206 && reply.body == bytes[first..=last], "{range}");
            let expected = format!("bytes {first}-{last}/{}", bytes.len());
            assert_eq!(reply.header("content-range"), expected);
        }
    }
}

#[test]
fn a_small_range_pulls_only_its_own_segments() {
    let edge = Edge::start();
    edge.publish("/studio/pack", 4 << 20);
    edge.shelf.state().cold = true;
    assert_eq!(edge.get("/studio/pack", &["Range: bytes=32760-32775"]).body.len(), 16);
    assert_eq!(edge.shelf.state().asked, [1, 2]);
}

#[test]
fn suffixes_and_lists_of_ranges_select_their_bytes() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/match.mp4", 50_000);
    assert_eq!(edge.get("/studio/match.mp4", &["Range: bytes=-100"]).body, bytes[49_900..]);

    let reply = edge.get("/studio/match.mp4", &["Range: bytes=40000-40009,16380-16389"]);
    let boundary = reply.header("content-type").strip_prefix("multipart/byteranges; boundary=");
    let boundary = boundary.unwrap();
    let part = |first: usize| {
        let range = format!("Content-Range: bytes {first}-{}/50000", first + 9);
        let head = format!("\r\n--{boundary}\r\nContent-Type: video/mp4\r\n{range}\r\n\r\n");
        [head.as_bytes(), &bytes[first..first + 10]].concat()
    };
    let end = format!("\r\n--{boundary}--\r\n").into_bytes();
    assert_eq!((reply.status, &reply.body), (206, &[part(40_000), part(16_380), end].concat()));

    let reply = edge.get("/studio/match.mp4", &["Range: bytes=50000-"]);
    assert_eq!((reply.status, reply.header("content-range")), (416, "bytes */50000"));
    assert_eq!(reply.header("access-control-expose-headers"), "*");
}

#[test]
fn head_describes_a_file_without_fetching_it() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/match.webm", 70_000);
    let mut client = edge.connect();
    let reply = client.fetch("HEAD", "/studio/match.webm", &[]);
    assert_eq!((reply.status, reply.header("content-length")), (200, "70000"));
    assert_eq!(reply.header("content-type"), "video/webm");
    assert_eq!(reply.header("accept-ranges"), "bytes");
    assert!(edge.shelf.state().asked.is_empty());
    assert_eq!(client.fetch("GET", "/studio/match.webm", &[]).body, bytes);
}

#[test]
fn conditions_go_by_the_digest() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 1000);
    let etag = format!("\"{}\"", ridgeline_proof::Hash::of(&bytes));
    assert_eq!(edge.get("/studio/patch", &[]).header("etag"), etag);
    for (condition, status) in [
        (format!("If-None-Match: \"other\", W/{etag}"), 304),
        (format!("If-None-Match: \"other\"\r\nIf-None-Match: {etag}"), 304),
        ("If-None-Match: \"other\"".into(), 206),
        (format!("If-Range: {etag}"), 206),
        (format!("If-Range: W/{etag}"), 200),
        ("If-Range: Mon, 04 Jan 2027 00:00:00 GMT".into(), 200),
        (format!("If-Match: {etag}"), 206),
        ("If-Match: \"other\"".into(), 412),
    ] {
        let reply = edge.get("/studio/patch", &["Range: bytes=0-9", &condition]);
        assert_eq!(reply.status, status, "{condition}");
    }
}

#[test]
fn a_published_page_is_sandboxed_and_media_is_not() {
    let edge = Edge::start();
    for (path, content_type, policy) in [
        ("/studio/index.html", "text/html; charset=utf-8", "sandbox"),
        ("/studio/notes.txt", "text/plain; charset=utf-8", "sandbox"),
        ("/studio/LOGO.SVG", "image/svg+xml", "sandbox"),
        ("/studio/live.m3u8", "application/vnd.apple.mpegurl", "sandbox"),
        ("/studio/0.ts", "video/mp2t", ""),
        ("/studio/v1.0/pack", "application/octet-stream", ""),
    ] {
        edge.publish(path, 10);
        let reply = edge.get(path, &[]);
        assert_eq!(reply.header("content-type"), content_type);
        assert_eq!(reply.header("content-security-policy"), policy);
        assert_eq!(reply.header("x-content-type-options"), "nosniff");
    }
}

#[test]
fn pages_from_any_site_may_read_files_and_failures() {
    let edge = Edge::start();
    edge.publish("/studio/a", 10);
    let asks = ["Origin: https://game.example", "Access-Control-Request-Headers: range"];
    let preflight = edge.connect().fetch("OPTIONS", "/studio/a", &asks);
    assert_eq!(
        (preflight.status, preflight.header("access-control-allow-headers")),
        (204, "*, authorization")
    );
    assert_eq!(edge.get("/studio/a", &[]).header("access-control-expose-headers"), "*");
    for reply in [preflight, edge.get("/studio/a", &[]), edge.get("/studio/b", &[])] {
        assert_eq!(reply.header("access-control-allow-origin"), "*");
    }
}

#[test]
fn lost_content_is_a_status_at_the_start_and_is_waited_for_later() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 4 << 20);
    edge.shelf.state().lost_from = Some(200);
    let reply = edge.get("/studio/patch", &["Range: bytes=4000000-"]);
    assert_eq!((reply.status, reply.header("retry-after")), (503, "1"));

    let mut client = edge.connect();
    client.send("GET", "/studio/patch", &[]);
    let reading = std::thread::spawn(move || client.reply());
    eventually(|| edge.relay.metrics().fetches_failed.get() >= 3);
    edge.shelf.state().lost_from = None;
    assert!(reading.join().unwrap().body == bytes);
}

#[test]
fn a_response_that_waits_for_lost_content_is_reset_when_its_key_is_revoked() {
    let edge = Edge::start();
    let key = edge.shelf.state().publish("/studio/patch", &[7; 100_000]);
    assert_eq!(edge.get("/studio/patch", &["Range: bytes=0-0"]).status, 206);
    edge.shelf.state().lost_from = Some(1);
    let mut client = edge.connect();
    client.send("GET", "/studio/patch", &[]);
    assert_eq!(client.head().status, 200);
    edge.shelf.state().revoked.insert(key);
    assert!(client.expect_reset().len() <= SEGMENT_BYTES);
}
