//! Plain HTTP clients that resume a name which has been freed for other content.

use std::fs;

use crate::common::{Overlay, eventually};

const FREED: &str = "/studio/patch";
const KEPT: &str = "/studio/other";

fn one_of_each() -> Overlay {
    Overlay::start_with(|plan| {
        plan.registries = 1;
        plan.origins = 1;
        plan.cores = 1;
        plan.edges = 1;
    })
}

fn free_and_publish_again() -> Overlay {
    let overlay = one_of_each();
    overlay.publish(FREED, b"the thief's");
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line(&format!("retire {FREED} --now --free")).succeeds();
    for name in [FREED, KEPT] {
        overlay.publish(name, b"the owner's");
    }
    overlay
}

/// The status of a request for the rest of `name`, once the edge serves that.
fn resume(overlay: &Overlay, name: &str, header: &str) -> u16 {
    let mut status = 0;
    eventually("the edge serves it", || {
        status = overlay.curl("edge-0", name, &["-H", "Range: bytes=4-", "-H", header]).0;
        matches!(status, 206 | 428)
    });
    status
}

#[test]
fn a_freed_name_is_resumed_only_by_a_client_that_names_its_version() {
    let mut overlay = free_and_publish_again();
    let version = format!("If-Range: \"{}\"", ridgeline_proof::Hash::of(b"the owner's"));
    assert_eq!(resume(&overlay, FREED, ""), 428);
    assert_eq!(resume(&overlay, FREED, &version), 206);
    assert_eq!(resume(&overlay, KEPT, ""), 206);
    overlay.revive("edge-0");
    assert_eq!(resume(&overlay, FREED, ""), 428);
}

#[test]
fn an_edge_that_starts_empty_after_a_compaction_resumes_no_freed_name() {
    let mut overlay = free_and_publish_again();
    fs::create_dir(overlay.path("many")).unwrap();
    for number in 0..700 {
        fs::write(overlay.path(&format!("many/{number}")), "x").unwrap();
    }
    overlay.line("publish many /studio/many").succeeds();
    overlay.line("retire /studio/many --now").succeeds();
    eventually("the core compacts", || {
        overlay.metrics("core-0").unwrap().sum("follower_compactions") > 0.0
    });
    overlay.wipe("edge-0");
    overlay.revive("edge-0");
    assert_eq!(resume(&overlay, FREED, ""), 428);
    assert_eq!(resume(&overlay, KEPT, ""), 206);
}

#[test]
#[should_panic(expected = "known issue: an edge forgets a deleted channel")]
fn a_name_that_takes_a_deleted_channels_place_is_not_resumed_blindly() {
    let overlay = one_of_each();
    let await_bytes = |bytes: &[u8]| {
        eventually("the edge serves it", || overlay.curl("edge-0", FREED, &[]).1 == bytes);
    };
    overlay.publish(KEPT, b"the channel's");
    overlay.line(&format!("channel set {FREED} {KEPT}")).succeeds();
    await_bytes(b"the channel's");
    overlay.line(&format!("channel delete {FREED}")).succeeds();
    overlay.publish(FREED, b"the new file's");
    await_bytes(b"the new file's");
    assert_eq!(resume(&overlay, FREED, ""), 428, "known issue: an edge forgets a deleted channel");
}
