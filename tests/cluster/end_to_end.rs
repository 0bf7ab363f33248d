//! The main job on real processes: publish a file, and fetch it through origin, core and edge.

use crate::common::{Overlay, noise};

const SEGMENT: usize = 16 * 1024;

#[test]
fn files_come_back_identical() {
    let overlay = Overlay::start();
    for (name, url, bytes) in [
        ("/studio/three-trees.pak", "/studio/three-trees.pak", noise(1, 40_000_001)),
        ("/studio/one-segment", "/studio/one-segment", noise(2, SEGMENT)),
        ("/studio/empty", "/studio/empty", Vec::new()),
        (
            "/studio/été 1/naïve 100%.bin",
            "/studio/%C3%A9t%C3%A9%201/na%C3%AFve%20100%25.bin",
            noise(3, 70_000),
        ),
    ] {
        overlay.publish(name, &bytes);
        // `assert_eq!` would print megabytes.
        assert!(overlay.curl("edge-1", url, &[]) == (200, bytes.clone()), "{name} through curl");
        for via in ["udp", "http"] {
            assert!(overlay.get(name, &["--via", via]) == Ok(bytes.clone()), "{name} via {via}");
        }
    }
}

#[test]
fn ranges_are_exact_across_segments_and_trees() {
    let overlay = Overlay::start();
    let (name, tree) = ("/studio/replay.mp4", 1024 * SEGMENT);
    let bytes = noise(4, tree + 100_000);
    overlay.publish(name, &bytes);
    let end = bytes.len() - 1;
    for (first, last) in [(0, 0), (SEGMENT - 1, SEGMENT), (tree - 40_000, tree + 9), (end - 5, end)]
    {
        let (range, expected) = (format!("{first}-{last}"), bytes[first..=last].to_vec());
        assert!(overlay.get(name, &["--range", &range]) == Ok(expected.clone()), "get {range}");
        assert!(overlay.curl("edge-0", name, &["-r", &range]) == (206, expected), "curl {range}");
    }
    assert_eq!(overlay.curl("edge-0", name, &["-r", &format!("{}-", end + 1)]).0, 416);
}

#[test]
fn each_kind_of_failure_has_its_own_code() {
    let mut overlay = Overlay::start();
    assert_eq!(overlay.get("/studio/never", &[]), Err(3));
    assert_eq!(overlay.get("/nobody/never", &[]), Err(3));
    assert_eq!(overlay.curl("edge-0", "/studio/never", &[]).0, 404);

    overlay.publish("/studio/patch", &noise(5, 100_000));
    assert_eq!(overlay.curl("edge-0", "/studio/patch", &[]).0, 200);
    overlay.revoke_key();
    assert_eq!(overlay.get("/studio/patch", &["--edge", "edge-0"]), Err(4));
    assert_eq!(overlay.curl("edge-0", "/studio/patch", &[]).0, 410);

    overlay.ridgeline(&["key", "add", "studio"]).succeeds();
    overlay.publish("/studio/uncached", &noise(6, 100_000));
    for core in ["core-0", "core-1"] {
        overlay.kill(core).unwrap();
    }
    assert_eq!(overlay.get("/studio/uncached", &["--timeout", "2"]), Err(5));
    assert!(matches!(overlay.curl("edge-0", "/studio/uncached", &[]).0, 503 | 504));
}
