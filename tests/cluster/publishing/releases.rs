//! Folders.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_proof::testing::name;
use ridgeline_registry_client::NameState;
use ridgeline_registry_client::limits::NAMES_MAX;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{ORIGINS, start, studio};
use crate::common::{Overlay, eventually, noise};

fn write(overlay: &Overlay, path: &str, bytes: impl AsRef<[u8]>) {
    let path = overlay.path(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_release_of_more_files_than_one_commit_shares_trees_and_retires_whole() {
    let (overlay, files) = (start(&[]), NAMES_MAX + 10);
    (0..files).for_each(|n| write(&overlay, &format!("game/{}/{n}", n % 10), n.to_string()));
    let published = overlay.ridgeline(&["publish", "game", "/studio/1.0"]).succeeds();
    assert_eq!((&published["kind"], &published["files"]), (&json!("release"), &json!(files)));
    assert!(published["new_trees"].as_u64().unwrap() <= 6, "{published}");
    assert_eq!(overlay.get("/studio/1.0/9/4099", &[]).unwrap(), b"4099");
    assert_eq!(overlay.ridgeline(&["publish", "game", "/studio/1.0"]).succeeds()["new_names"], 0);

    let listed = overlay.ridgeline(&["ls", "/studio"]).succeeds()["names"].take();
    assert_eq!((listed.as_array().unwrap().len(), &listed[0]["files"]), (1, &json!(files)));
    let inside = overlay.ridgeline(&["ls", "/studio/1.0"]).succeeds()["names"].take();
    assert_eq!(inside.as_array().unwrap().len(), 1 + files);

    overlay.ridgeline(&["retire", "/studio/1.0/9/4099"]).fails_with(1);
    overlay.ridgeline(&["retire", "/studio/1.0", "--now"]).succeeds();
    assert_eq!(overlay.get("/studio/1.0/9/4099", &[]), Err(3));
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn one_name_that_is_taken_keeps_the_whole_release_out() {
    let overlay = start(&[]);
    overlay.publish("/studio/1.0/z", b"taken");
    write(&overlay, "game/a", noise(1, 100_000));
    write(&overlay, "game/z", "other");
    let error = overlay.ridgeline(&["publish", "game", "/studio/1.0"]).fails_with(1);
    assert!(error.contains("/studio/1.0/z is already bound"), "{error}");
    assert_eq!(overlay.get("/studio/1.0/a", &[]), Err(3));
    assert_eq!(overlay.get("/studio/1.0", &[]), Err(3));
}

#[test]
fn retiring_a_release_spares_one_that_is_published_under_it() {
    let overlay = start(&[]);
    write(&overlay, "game/a", "game");
    write(&overlay, "dlc/a", "dlc");
    overlay.ridgeline(&["publish", "game", "/studio/1.0"]).succeeds();
    overlay.ridgeline(&["publish", "dlc", "/studio/1.0/dlc"]).succeeds();
    overlay.ridgeline(&["retire", "/studio/1.0"]).succeeds();
    assert_eq!(overlay.get("/studio/1.0/a", &[]), Err(3));
    assert_eq!(overlay.get("/studio/1.0/dlc/a", &[]).unwrap(), b"dlc");
}

#[test]
fn an_interrupted_release_does_not_appear_and_leaves_no_temporary_file() {
    let (mut overlay, temporary) = (start(&[]), tempfile::tempdir().unwrap());
    write(&overlay, "game/a", "a");
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let mut publish = overlay.command();
    publish.arg("publish").arg(overlay.path("game")).arg("/studio/1.0");
    let mut child = publish.env("TMPDIR", temporary.path()).stderr(Stdio::null()).spawn().unwrap();
    eventually("it is uploading", || overlay.metric("origin-0", "origin_trees") > 0);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
    assert_eq!(overlay.get("/studio/1.0/a", &[]), Err(3));

    overlay.revive("origin-1");
    overlay.ridgeline(&["publish", "game", "/studio/1.0"]).succeeds();
    assert_eq!(overlay.get("/studio/1.0/a", &[]).unwrap(), b"a");
}

/// Kills a publish of five commits at the first moment that `has_got_far` holds. The registry is then frozen.
fn kill_a_large_publish(overlay: &Overlay, has_got_far: impl Fn() -> bool) {
    (0..20_000).for_each(|number| write(overlay, &format!("build/{number:05}"), "x"));
    let mut command = overlay.command();
    command.arg("publish").arg(overlay.path("build")).args(["/studio/game", "--timeout", "300"]);
    let mut publish = command.spawn().unwrap();
    let pid = Pid::from_child(&publish);
    let turn = Duration::from_millis(50);
    // The command and the registry run in turn, so no turn has more than one of the commits.
    loop {
        kill_process(pid, Signal::STOP).unwrap();
        overlay.resume("registry-0").unwrap();
        sleep(turn);
        let is_time = has_got_far();
        overlay.pause("registry-0").unwrap();
        if is_time {
            break;
        }
        assert_eq!(publish.try_wait().unwrap(), None, "the publish has ended");
        kill_process(pid, Signal::CONT).unwrap();
        sleep(turn);
    }
    publish.kill().unwrap();
    publish.wait().unwrap();
}

/// The edge's statuses for that publish's first file, its last, and the release.
fn statuses(overlay: &Overlay) -> [u16; 3] {
    // The catalogue is one log, so an edge that serves a later name knows of every commit.
    overlay.publish("/studio/later", b"later");
    eventually("the edge has caught up", || overlay.curl("edge-0", "/studio/later", &[]).0 == 200);
    ["/studio/game/00000", "/studio/game/19999", "/studio/game"].map(|name| {
        let mut status = 0;
        eventually(&format!("the edge says whether it has {name}"), || {
            status = overlay.curl("edge-0", name, &[]).0;
            matches!(status, 200 | 404)
        });
        status
    })
}

#[test]
fn a_large_publish_that_is_killed_before_its_last_commit_leaves_none_of_its_files_served() {
    let overlay = start(&[]);
    kill_a_large_publish(&overlay, || {
        overlay.metrics("registry-0").unwrap().sum_where("registry_requests_total", "kind", "stage")
            >= 3.0
    });
    overlay.resume("registry-0").unwrap();
    assert_eq!(statuses(&overlay), [404; 3]);
    overlay.line("publish build /studio/game").succeeds();
    assert_eq!(statuses(&overlay), [200; 3]);
}

#[test]
fn a_large_publish_whose_first_file_is_bound_is_finished_though_it_and_the_leader_are_killed() {
    let mut overlay = start(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let watcher = runtime.block_on(studio(&overlay));
    let is_bound = |text: &str| {
        let states = runtime.block_on(watcher.registry().look_up(&[name(text)]));
        matches!(states.unwrap()[0], NameState::Bound(_))
    };
    kill_a_large_publish(&overlay, || is_bound("/studio/game/00000"));
    overlay.kill("registry-0").unwrap();
    overlay.revive("registry-0");
    eventually("the registry has bound the rest", || is_bound("/studio/game"));
    assert_eq!(statuses(&overlay), [200; 3]);
}
