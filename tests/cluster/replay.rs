//! A restore or a recovery replays the origins' copies of the log.

#[cfg(feature = "program-tests")]
mod full_disks;
mod hearsay;
mod under_load;

use std::fs;

use serde_json::{Value, json};

use crate::common::outages::{ORIGINS, REPLICAS};
use crate::common::{Overlay, eventually};

const RESTORE: &str = "registry restore backup cluster/nodes/registry-0/node.toml";
const RECOVER: &str = "registry recover cluster/nodes/registry-0/node.toml --force";

/// It has a backup from before anything was published.
fn start(origins: usize) -> Overlay {
    let overlay =
        Overlay::start_with(|plan| (plan.origins, plan.cores, plan.edges) = (origins, 1, 1));
    overlay.line("registry backup backup").succeeds();
    overlay
}

fn lose_every_disk(overlay: &mut Overlay) {
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wipe(id));
}

fn start_replicas(overlay: &mut Overlay) {
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
}

fn wait_for_copies(overlay: &Overlay, origins: &[&str]) {
    let is_whole = |id: &&str| overlay.metrics(id).unwrap().sum("log_copy_is_whole") == 1.0;
    eventually("the copies are whole", || origins.iter().all(is_whole));
    overlay.wait_for_copies(&REPLICAS, origins);
}

fn names(overlay: &Overlay, options: &str) -> Vec<String> {
    let listed = overlay.line(&format!("ls {options}")).succeeds();
    let name = |row: &Value| row["name"].as_str().unwrap().to_owned();
    listed["names"].as_array().unwrap().iter().map(name).collect()
}

#[test]
fn every_kind_of_change_outlasts_the_loss_of_every_disk_with_the_root_key_offline() {
    let mut overlay = start(3);
    overlay.add_node("origin-3", "--role origin --region region-0 --group east");
    for build in ["1", "2", "3"] {
        fs::create_dir(overlay.path(build)).unwrap();
        fs::write(overlay.path(build).join("game"), build.repeat(1000)).unwrap();
    }
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.line(&format!("overlay export publisher studio thief --key {stolen}")).succeeds();
    for step in [
        "key add studio",
        "publisher add indie --group east",
        "publish 1/game /indie/game",
        "publish 1 /studio/1 --channel /studio/stable",
        "publish 2 /studio/2",
        "publish 3 /studio/3",
        "rollout start /studio/stable /studio/2 --percent 10",
        "rollout abort /studio/stable",
        "rollout start /studio/stable /studio/3 --percent 30",
        "publish 1/game /studio/leak",
        "retire /studio/leak --now",
        "publish 2/game /studio/back",
        "retire /studio/back --now",
        "publish 2/game /studio/back --revive",
        "publish 3/game /studio/held",
        "retire /studio/held",
        "expire /studio/replays --after 30d",
        "ticket key login.pem --public login.pub",
        "publisher set studio --ticket-keys login.pub --require-ticket /studio/dlc --quota-names 999",
        "publish 1/game /studio/dlc/1",
        "retire /studio/2 --config thief/ridgeline.toml",
        &format!("key revoke {stolen}"),
    ] {
        overlay.line(step).succeeds();
    }
    let picture = |overlay: &Overlay| {
        let queries = [
            "ls /studio --all",
            "ls /studio --held",
            "ls /indie",
            "channel list",
            "channel log /studio/stable",
            "rollout show /studio/stable",
            "key list",
            "publisher list",
            "expire /studio",
        ];
        queries.map(|query| (query, overlay.line(query).succeeds()))
    };
    let before = picture(&overlay);

    lose_every_disk(&mut overlay);
    let restore = format!("--config none {RESTORE}");
    assert!(overlay.line(&restore).fails_with(1).contains("registry begin-era"));
    overlay.line("registry begin-era cluster/data/registry-0/era-request.toml -o era").succeeds();
    let state = overlay.line(&format!("{restore} --era era")).succeeds()["state"].take();
    assert_eq!((&state["verdict"], &state["paused_expiries"]), (&json!("whole"), &json!(0)));
    overlay.wipe("edge-0");
    start_replicas(&mut overlay);
    overlay.revive("edge-0");
    let status = |name| overlay.curl("edge-0", name, &[]).0;
    assert_eq!(["/studio/back", "/indie/game", "/studio/leak"].map(status), [200, 200, 404]);
    assert_eq!(overlay.get("/studio/dlc/1", &[]), Err(6));

    assert_eq!(picture(&overlay), before);
    assert!(overlay.line("publish 1/game /studio/leak").fails_with(1).contains("--revive"));
    overlay.line(&format!("key undo {stolen} --since 0")).succeeds();
    assert_eq!(names(&overlay, "/studio --held"), ["/studio/held"]);
    assert_eq!(overlay.line("registry redo").succeeds()["resumed"], false);
    assert!(overlay.line("registry redo --discard").fails_with(1).contains("--rewind"));
}

#[test]
fn an_origin_that_may_have_the_only_copy_of_a_change_is_not_passed_over_unasked() {
    let mut overlay = start(3);
    overlay.publish("/studio/a", b"a");
    wait_for_copies(&overlay, &ORIGINS);
    ORIGINS[..2].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("retire /studio/a").succeeds();
    lose_every_disk(&mut overlay);
    overlay.kill("origin-2").unwrap();
    ORIGINS[..2].iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("only it is missing", || {
        overlay.line(RESTORE).fails_with(1).contains("later changes: origin-2 (")
    });

    // No backup is needed either.
    overlay.restart("origin-2").unwrap();
    eventually("it answers", || overlay.line(RECOVER).code == 0);
    start_replicas(&mut overlay);
    assert_eq!(names(&overlay, "/studio --held"), ["/studio/a"]);

    wait_for_copies(&overlay, &ORIGINS);
    lose_every_disk(&mut overlay);
    overlay.wipe("origin-2");
    overlay.restart("origin-2").unwrap();
    eventually("its empty disk is no answer", || {
        overlay.line(RESTORE).fails_with(1).contains("origin-2 (it has no copy")
    });
    let state = overlay.line(&format!("{RESTORE} --without origin-2")).succeeds()["state"].take();
    assert_eq!(state["verdict"], "nothing_known_lost");
}

#[test]
fn three_of_four_origins_are_enough_and_an_old_disk_gains_what_they_hold() {
    let mut overlay = start(4);
    overlay.publish("/studio/a", b"a");
    overlay.stop("registry-0").unwrap();
    overlay.publish("/studio/b", b"b");
    overlay.line("retire /studio/a").succeeds();
    REPLICAS[1..].iter().for_each(|id| overlay.wipe(id));
    overlay.kill("origin-1").unwrap();
    let state = overlay.line(RECOVER).succeeds()["state"].take();
    assert_eq!(
        (&state["verdict"], &state["silent_origins"]),
        (&json!("whole"), &json!(["origin-1"]))
    );
    assert!(state["replayed_from"].is_string(), "{state}");
    start_replicas(&mut overlay);
    assert_eq!(names(&overlay, "/studio"), ["/studio/b"]);
}

#[test]
fn a_copy_that_is_damaged_or_altered_gives_way_to_another() {
    let mut overlay = start(3);
    overlay.publish("/studio/a", b"a");
    overlay.line("retire /studio/a").succeeds();
    wait_for_copies(&overlay, &ORIGINS);
    lose_every_disk(&mut overlay);
    // They run on, and still name the last entry.
    let spoil = |overlay: &Overlay, id| {
        let path = overlay.node(id).unwrap().data_dir.join("registry-log/tail");
        let mut tail = fs::read(&path).unwrap();
        *tail.last_mut().unwrap() ^= 1;
        fs::write(path, tail).unwrap();
    };
    ORIGINS.iter().for_each(|id| spoil(&overlay, id));
    assert!(overlay.line(RESTORE).fails_with(1).contains("cannot be replayed"));
    spoil(&overlay, "origin-2");
    assert_eq!(overlay.line(RESTORE).succeeds()["state"]["replayed_from"], "origin-2");
    start_replicas(&mut overlay);
    assert_eq!(names(&overlay, "/studio --held"), ["/studio/a"]);
}

#[test]
fn a_recovery_that_never_came_into_force_does_not_outrank_the_changes_since() {
    let mut overlay = start(3);
    overlay.publish("/studio/a", b"a");
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line(RECOVER).succeeds();
    REPLICAS[1..].iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("the others go on", || overlay.line("retire /studio/a").code == 0);
    REPLICAS[1..].iter().for_each(|id| overlay.wipe(id));
    assert!(overlay.line(RECOVER).fails_with(1).contains("no origin has followed"));

    overlay.wipe("registry-0");
    // Repeating it loses nothing.
    for _ in 0..2 {
        assert_eq!(overlay.line(RECOVER).succeeds()["state"]["verdict"], "whole");
    }
    start_replicas(&mut overlay);
    assert_eq!(names(&overlay, "/studio --held"), ["/studio/a"]);
}

#[test]
fn origins_that_remember_nothing_do_not_resume_delivery() {
    let mut overlay = start(3);
    lose_every_disk(&mut overlay);
    ORIGINS.iter().for_each(|id| overlay.wipe(id));
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("they answer", || {
        overlay.line(RESTORE).fails_with(1).matches("it has no copy").count() == 3
    });
    let without = ORIGINS.map(|id| format!("--without {id}")).join(" ");
    assert_eq!(
        overlay.line(&format!("{RESTORE} {without}")).succeeds()["state"]["verdict"],
        "rewound"
    );
}

#[test]
fn with_no_copy_a_restore_loses_nothing_unless_it_is_told_to() {
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.seats = false;
    });
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/a").succeeds();
    crate::undo::restores::await_index(&overlay, "origin-0");
    overlay.wipe("registry-0");
    assert!(overlay.line(RESTORE).fails_with(1).contains("--rewind"));
    let state = overlay.line(&format!("{RESTORE} --rewind")).succeeds()["state"].take();
    assert_eq!(state["served_again"]["names"], json!(["/studio/a"]));
}
