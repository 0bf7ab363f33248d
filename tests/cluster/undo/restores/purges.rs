//! Rewinds past a purge or a freeing, which cannot be taken back.

use std::fs;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use tokio::runtime::Runtime;

use super::{ORIGINS, await_index, restore, rewind, start};
use crate::common::{Overlay, eventually, noise};

/// `/studio/replays/1` was purged and published again after the backup.
fn rewound_past_a_revival() -> Overlay {
    let mut overlay = start();
    fs::write(overlay.path("replay"), noise(1, 9000)).unwrap();
    // One call puts them in one tree. `--each` may give this file a tree of its own, which it would get again.
    let item = |at| Item::bytes(name(&format!("/studio/replays/{at}")), noise(at, 9000));
    let publish = async { overlay.studio().await.publish((0..3).map(item).collect()).await };
    Runtime::new().unwrap().block_on(publish).unwrap();
    for step in [
        "registry backup backup",
        "retire /studio/replays/1 --now",
        "publish replay /studio/replays/1 --revive",
    ] {
        overlay.line(step).succeeds();
        ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    }
    let listed = rewind(&mut overlay, "backup")["served_again"]["names"].take();
    assert_eq!(listed, serde_json::json!(["/studio/replays/1"]));
    overlay.line("registry resume").succeeds();
    overlay.publish("/studio/new", b"new");
    eventually("the edge follows the rewind", || overlay.get("/studio/new", &[]).is_ok());
    overlay
}

#[test]
fn a_name_whose_bytes_a_rewind_cannot_bring_back_is_mended_as_the_runbook_says() {
    let overlay = rewound_past_a_revival();
    overlay.line("retire /studio/replays/1 --now").succeeds();
    overlay.line("publish replay /studio/replays/1 --revive").succeeds();
    for at in 0..3 {
        assert_eq!(overlay.get(&format!("/studio/replays/{at}"), &[]).unwrap(), noise(at, 9000));
    }
}

#[test]
#[should_panic(expected = "known issue: the backup's binding is of erased bytes")]
fn a_file_that_was_purged_and_published_again_outlasts_a_rewind() {
    let overlay = rewound_past_a_revival();
    let got = overlay.get("/studio/replays/1", &["--timeout", "10"]);
    assert!(got.is_ok(), "known issue: the backup's binding is of erased bytes");
}

#[test]
fn a_new_edge_resumes_no_name_whose_freeing_a_rewind_has_lost() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    overlay.line("registry backup backup").succeeds();
    fs::write(overlay.path("false"), "the thief's").unwrap();
    overlay.on("thief", "publish false /studio/patch").succeeds();
    overlay.revoke_key();
    overlay.line("retire /studio/patch --now --free").succeeds();
    restore(&mut overlay, "backup");
    overlay.publish("/studio/patch", b"the owner's");
    overlay.publish("/studio/new", b"new");
    overlay.wipe("edge-0");
    overlay.revive("edge-0");
    eventually("the edge follows the rewind", || {
        overlay.curl("edge-0", "/studio/new", &[]).0 == 200
    });
    let mut status = 0;
    eventually("the edge serves it", || {
        status = overlay.curl("edge-0", "/studio/patch", &["-H", "Range: bytes=4-"]).0;
        matches!(status, 206 | 428)
    });
    assert_eq!(status, 428);
}
