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

fn compact_and_empty_the_edge(overlay: &mut Overlay) {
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
}

#[test]
fn an_edge_that_starts_empty_after_a_compaction_resumes_no_freed_name() {
    let mut overlay = free_and_publish_again();
    compact_and_empty_the_edge(&mut overlay);
    assert_eq!(resume(&overlay, FREED, ""), 428);
    assert_eq!(resume(&overlay, KEPT, ""), 206);
}

/// A download that is resumed would join the channel's bytes and the new name's.
#[test]
fn no_name_takes_a_deleted_channels_place() {
    let overlay = with_a_deleted_channel();
    for path in ["new", "build"] {
        let refusal = overlay.line(&format!("publish {path} /studio/beta")).fails_with(1);
        assert!(refusal.contains("deleted"), "{path}: {refusal}");
    }
    overlay.line("channel set /studio/beta /studio/1").succeeds();
}

#[test]
fn a_name_that_takes_the_place_of_a_deleted_channels_file_is_not_resumed_blindly() {
    const FILE: &str = "/studio/beta/pack";
    let mut overlay = with_a_deleted_channel();
    overlay.line(&format!("publish new {FILE}")).succeeds();
    overlay.line("publish new /studio/betas/pack").succeeds();
    assert_eq!(overlay.curl("edge-0", FILE, &[]).1, b"the new file's");
    assert_eq!(resume(&overlay, FILE, ""), 428);
    assert_eq!(resume(&overlay, "/studio/betas/pack", ""), 206);
    assert_eq!(overlay.names("/studio/beta --all"), [FILE]);

    compact_and_empty_the_edge(&mut overlay);
    assert_eq!(resume(&overlay, FILE, ""), 428);
}

fn with_a_deleted_channel() -> Overlay {
    let overlay = one_of_each();
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/pack"), "the channel's").unwrap();
    fs::write(overlay.path("new"), "the new file's").unwrap();
    overlay.line("publish build /studio/1 --channel /studio/beta").succeeds();
    overlay.line("channel delete /studio/beta").succeeds();
    overlay
}
