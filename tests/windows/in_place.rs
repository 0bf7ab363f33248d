//! Patching a long file in place.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::common::{noise, run, text};
use crate::wine::built;
use crate::{MIB, start};

#[test]
fn a_pack_is_patched_in_place_unless_it_is_linked_and_outlasts_a_fault_at_each_write() {
    let overlay = start();
    let old = noise(1, 17 * MIB);
    let mut new = [&old[..], &noise(2, 100_000)].concat();
    new[MIB..MIB + 100_000].fill(7);
    for (version, pack) in [(1, &old), (2, &new)] {
        overlay.write("build/pack", pack);
        overlay
            .line(&format!(
                "publish build /studio/{version} --channel /studio/at-{version} --game fern"
            ))
            .succeeds();
    }
    let pack = overlay.path("game/pack");
    let bring = |version: u8, bytes: &[u8]| {
        let report = overlay.windows(&format!("update /studio/at-{version} game")).succeeds();
        assert!(fs::read(&pack).unwrap() == bytes && report["displaced"] == serde_json::json!([]));
        pack.metadata().unwrap().ino()
    };
    assert_eq!(bring(1, &old), bring(2, &new));
    fs::hard_link(&pack, overlay.path("backup")).unwrap();
    bring(1, &old);
    assert!(fs::read(overlay.path("backup")).unwrap() == new);

    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/releases/steps.c");
    run("cc", &["-shared", "-fPIC", "-o", text(&overlay.path("steps.so")), source]);
    let mut mixed = 0;
    for fault in ["kill", "error"] {
        for step in 1.. {
            let mut update = overlay.wine(built("ridgeline.exe"), "update /studio/at-2 game");
            update.env("LD_PRELOAD", overlay.path("steps.so")).env("FAULT", fault);
            update.env("STEPS_IN", overlay.path("game").canonicalize().unwrap());
            let output = update.env("FAULT_STEP", step.to_string()).output().unwrap();
            let found = fs::read(&pack).unwrap();
            if fault == "error" {
                assert!(
                    found == *if output.status.success() { &new } else { &old },
                    "step {step}: {output:?}"
                );
            }
            mixed += usize::from(found != old && found != new);
            bring(1, &old);
            if fs::remove_dir(overlay.path("faulted")).is_err() {
                break;
            }
        }
    }
    assert!(mixed >= 2);
}
