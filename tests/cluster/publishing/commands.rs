//! `publish`, `ls` and `retire` as a release engineer uses them.

use std::fs;

use serde_json::{Value, json};

use super::{ORIGINS, start};
use crate::common::{Overlay, eventually, noise};

fn names(overlay: &Overlay, arguments: &[&str]) -> Vec<Value> {
    let listed = overlay.ridgeline(&[&["ls"], arguments].concat()).succeeds();
    listed["names"].as_array().unwrap().iter().map(|row| row["name"].clone()).collect()
}

#[test]
fn bad_input_names_its_cause() {
    let overlay = start(&[]);
    overlay.publish("/studio/taken", b"first");
    fs::write(overlay.path("file"), "second").unwrap();
    for (arguments, code, cause) in [
        (&["publish", "missing", "/studio/a"][..], 1, "cannot read missing"),
        (&["publish", "/dev/null", "/studio/a"], 1, "not a regular file"),
        (&["publish", "file", "studio"], 2, "/publisher/path"),
        (&["publish", "file", "/rival/a"], 1, "no key for the publisher rival"),
        (&["publish", "file", "/studio/taken"], 1, "already bound to other content"),
        (&["publish", "file", "/studio/a", "--channel", "/rival/stable"], 2, "under /studio/"),
        (&["publish", "file", "/studio/a", "--channel", "/studio/taken"], 1, "both a channel"),
        (&["retire", "/studio/never"], 3, "not published"),
        (&["ls", "/studio/never"], 3, "nothing is published"),
        (&["ls", "studio"], 2, "/publisher/path"),
    ] {
        let error = overlay.ridgeline(arguments).fails_with(code);
        assert!(error.contains(cause), "{arguments:?}: {error}");
    }
    assert_eq!(names(&overlay, &[]), ["/studio/taken"]);
}

#[test]
fn a_dry_run_sends_and_changes_nothing() {
    let overlay = start(&[]);
    fs::write(overlay.path("file"), noise(1, 50_000)).unwrap();
    let dry = ["publish", "file", "/studio/a", "--channel", "/studio/stable", "--dry-run"];
    assert_eq!(overlay.ridgeline(&dry).succeeds()["new_bytes"], 50_000);
    assert!(names(&overlay, &["/studio"]).is_empty());
    overlay.ridgeline(&["channel", "show", "/studio/stable"]).fails_with(3);
    assert!(ORIGINS.iter().all(|id| overlay.metric(id, "origin_bytes_uploaded") == 0));
}

#[test]
fn what_a_channel_points_to_cannot_be_retired() {
    let overlay = start(&[]);
    fs::write(overlay.path("file"), "bytes").unwrap();
    let publish = |name| ["publish", "file", name, "--channel", "/studio/stable"];
    overlay.ridgeline(&publish("/studio/v/1")).succeeds();
    let error = overlay.ridgeline(&["retire", "/studio/v", "--recursive"]).fails_with(1);
    assert!(error.contains("/studio/stable"), "{error}");
    overlay.ridgeline(&publish("/studio/v2")).succeeds();
    overlay.ridgeline(&["retire", "/studio/v", "--recursive"]).succeeds();
    assert_eq!(overlay.ridgeline(&["retire", "/studio/v/1"]).succeeds()["names"], 0);
    let listed = overlay.ridgeline(&["ls"]).succeeds();
    assert_eq!(listed["names"].as_array().unwrap().len(), 1);
    assert_eq!(listed["names"][0]["channels"], json!(["/studio/stable"]));
}

#[test]
fn a_revival_outlasts_a_retire_that_lands_while_it_runs() {
    let overlay = start(&[]);
    overlay.write("replay", "the final");
    overlay.line("publish replay /studio/final").succeeds();
    let looks = || {
        let metrics = overlay.metrics("registry-0").unwrap();
        metrics.sum_where("registry_requests_total", "kind", "outlook")
    };
    let before = looks();
    // It finds the name served, and then waits to hear that origins have its bytes.
    ORIGINS.iter().for_each(|id| overlay.pause(id).unwrap());
    std::thread::scope(|scope| {
        let revival =
            scope.spawn(|| overlay.line("publish replay /studio/final --revive --timeout 60"));
        eventually("it has looked", || looks() >= before + 3.0);
        overlay.line("retire /studio/final").succeeds();
        ORIGINS.iter().for_each(|id| overlay.resume(id).unwrap());
        revival.join().unwrap().succeeds();
    });
    assert_eq!(overlay.get("/studio/final", &[]).unwrap(), b"the final");
}
