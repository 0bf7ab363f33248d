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

#[test]
#[should_panic(expected = "known issue: a part of a release is served")]
fn a_large_publish_that_is_killed_leaves_none_of_its_files_served() {
    let overlay = start(&[]);
    (0..20_000).for_each(|number| write(&overlay, &format!("build/{number:05}"), "x"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let watcher = runtime.block_on(studio(&overlay));
    let has_committed = || {
        let states = runtime.block_on(watcher.registry().look_up(&[name("/studio/game/00000")]));
        matches!(states.unwrap()[0], NameState::Bound(_))
    };

    let mut command = overlay.command();
    command.arg("publish").arg(overlay.path("build")).args(["/studio/game", "--timeout", "300"]);
    let mut publish = command.spawn().unwrap();
    let pid = Pid::from_child(&publish);
    let turn = Duration::from_millis(50);
    // The command and the registry run in turn, so no turn has more than one of the five commits.
    loop {
        kill_process(pid, Signal::STOP).unwrap();
        overlay.resume("registry-0").unwrap();
        sleep(turn);
        if has_committed() {
            break;
        }
        assert_eq!(publish.try_wait().unwrap(), None, "the publish has ended");
        overlay.pause("registry-0").unwrap();
        kill_process(pid, Signal::CONT).unwrap();
        sleep(turn);
    }
    publish.kill().unwrap();
    publish.wait().unwrap();

    // The catalogue is one log, so an edge that serves a later name knows of that commit.
    overlay.publish("/studio/later", b"later");
    eventually("the edge has caught up", || overlay.curl("edge-0", "/studio/later", &[]).0 == 200);
    let [file, release] = ["/studio/game/00000", "/studio/game"].map(|name| {
        let mut status = 0;
        eventually(&format!("the edge says whether it has {name}"), || {
            status = overlay.curl("edge-0", name, &[]).0;
            matches!(status, 200 | 404)
        });
        status
    });
    assert_eq!(release, 404, "the kill came too late");
    assert_eq!(file, 404, "known issue: a part of a release is served");
}
