//! A replay brings back what origins no longer have in their catalogues, and what changes where names are stored.

use std::fs;

use serde_json::{Value, json};

use super::{ORIGINS, await_index, start};
use crate::common::{Overlay, eventually};

/// Has the origins drop every entry that is overtaken.
fn compact(overlay: &Overlay) {
    fs::create_dir(overlay.path("many")).unwrap();
    (0..700).for_each(|at| fs::write(overlay.path(&format!("many/{at}")), "x").unwrap());
    overlay.line("publish many /studio/many").succeeds();
    overlay.line("retire /studio/many --now").succeeds();
    for id in ORIGINS {
        eventually("it compacts", || {
            overlay.metrics(id).unwrap().sum("follower_compactions") > 0.0
        });
    }
}

/// No change waits for the copies here.
fn await_copies(overlay: &Overlay, keepers: &[&str]) {
    keepers.iter().for_each(|id| await_index(overlay, id));
    let metric = |id, name| overlay.metrics(id).unwrap().sum(name);
    eventually("the copies have the whole log", || {
        let last = metric("registry-0", "registry_sequence");
        keepers.iter().all(|id| metric(id, "log_copy_last_entry") == last)
    });
}

fn replay(overlay: &mut Overlay, keepers: &[&str], meanwhile: fn(&mut Overlay)) {
    await_copies(overlay, keepers);
    overlay.wipe("registry-0");
    meanwhile(overlay);
    let mut state = Value::Null;
    eventually("the origins answer", || {
        let mut outcome =
            overlay.line("registry restore backup cluster/nodes/registry-0/node.toml");
        state = outcome.json["state"].take();
        outcome.code == 0
    });
    assert_eq!(state["verdict"], "nothing_known_lost", "{state}");
    overlay.revive("registry-0");
}

fn restart_origins(overlay: &mut Overlay) {
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
}

#[test]
fn an_undo_a_purge_and_a_rollback_outlast_a_compaction_and_a_restore() {
    let mut overlay = start();
    ["good", "bad"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish bad /studio/2 --channel /studio/stable",
        "publish good/game /studio/back",
        "retire /studio/back",
        "registry backup backup",
        "retire /studio/back --undo",
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/2 --now",
        "publish bad/game /studio/leak",
        "retire /studio/leak --now",
    ] {
        overlay.line(step).succeeds();
    }
    compact(&overlay);
    let state = |overlay: &Overlay| (overlay.names("--all"), overlay.names("--held"));
    let before = state(&overlay);
    replay(&mut overlay, &ORIGINS, restart_origins);
    assert_eq!(state(&overlay), before);
    assert!(overlay.line("publish bad/game /studio/leak").fails_with(1).contains("--revive"));
    overlay.line("retire /studio/leak --undo").fails_with(3);
    overlay.wipe("edge-0");
    overlay.revive("edge-0");
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn key_undo_reverses_a_thiefs_acts_that_origins_had_compacted_away() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    for build in ["1", "2", "3"] {
        overlay.build(build);
        overlay.line(&format!("publish {build} /studio/{build}")).succeeds();
    }
    ["/studio/final", "/studio/old"].iter().for_each(|name| overlay.publish(name, b"bytes"));
    for step in [
        "retire /studio/old",
        "channel set /studio/stable /studio/2 --no-estimate",
        "registry backup backup",
        "channel set /studio/stable /studio/3 --no-estimate",
    ] {
        overlay.line(step).succeeds();
    }
    for step in [
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/final",
        "retire /studio/old --undo",
    ] {
        overlay.on("thief", step).succeeds();
    }
    compact(&overlay);
    replay(&mut overlay, &ORIGINS, |_| {});

    overlay.revoke_key();
    overlay.line(&format!("key undo {} --since 1h", overlay.key)).succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/old"]);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/3");
}

#[test]
fn folders_keep_the_groups_that_they_were_spread_over_since_the_backup() {
    let mut overlay = start();
    overlay.line("publisher set studio --spread /studio/asia=main").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.add_node("origin-3", "--role origin --region region-0 --group west");
    overlay
        .line("publisher set studio --spread /studio/asia=west --spread /studio/europe=west")
        .succeeds();
    overlay.publish("/studio/europe/1", b"one");
    let spread = overlay.account()["spread"].take();
    assert!(spread.as_array().unwrap().iter().map(|it| &it["groups"]).eq([&json!(["west"]); 2]));
    replay(&mut overlay, &[&ORIGINS[..], &["origin-3"]].concat(), |_| {});

    assert_eq!(overlay.account()["spread"], spread);
    overlay.publish("/studio/asia/1", b"two");
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    assert_eq!(overlay.get("/studio/europe/1", &[]).unwrap(), b"one");
    assert_eq!(overlay.get("/studio/asia/1", &[]).unwrap(), b"two");
}

#[test]
fn origins_that_were_added_since_the_backup_are_heard_and_none_that_was_expelled_is_awaited() {
    let mut overlay = start();
    overlay.publish("/studio/withdrawn", b"withdrawn");
    overlay.add_node("origin-5", "--role origin --region region-0 --group west");
    overlay.line("registry backup backup").succeeds();
    let added = ["origin-3", "origin-4"];
    for id in added {
        overlay.add_node(id, "--role origin --region region-0 --group main");
    }
    overlay.line("overlay expel origin-5 --force").succeeds();
    overlay.kill("origin-5").unwrap();
    // The others learn of the new ones, and miss the retire.
    await_copies(&overlay, &ORIGINS);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("retire /studio/withdrawn").succeeds();
    replay(&mut overlay, &added, restart_origins);
    assert_eq!(overlay.names("--held"), ["/studio/withdrawn"]);
}
