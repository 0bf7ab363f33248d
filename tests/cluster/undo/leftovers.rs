//! An undo succeeds only if it leaves nothing behind.

use ridgeline_overlay::local::Tweak;
use serde_json::json;

use super::start;
use super::theft::next_second;
use crate::common::{Overlay, eventually};

/// Has a thief take these steps, and replaces the key. Gives the command that undoes them.
fn steal(overlay: &Overlay, steps: &[&str]) -> String {
    overlay.export("thief");
    let since = next_second();
    for step in steps {
        overlay.on("thief", step).succeeds();
    }
    overlay.revoke_key();
    overlay.add_key("");
    format!("key undo {} --since {since}", overlay.key)
}

#[test]
fn what_a_late_undo_put_back_to_the_thiefs_is_not_taken_for_the_owners_choice() {
    let overlay = start();
    ["/studio/1", "/studio/2", "/studio/clip"].iter().for_each(|it| overlay.publish(it, b"x"));
    overlay.line("channel set /studio/stable /studio/2").succeeds();
    overlay.export("thief");
    let right = format!("key undo {} --since {}", overlay.key, next_second());
    for step in ["channel set /studio/stable /studio/1", "retire /studio/clip"] {
        overlay.on("thief", step).succeeds();
    }
    let late = steal(&overlay, &["channel delete /studio/stable", "retire /studio/clip --undo"]);
    overlay.line(&late).succeeds();

    let left = overlay.line(&right).fails_with(1);
    assert!(left.contains("stable: at /studio/2") && left.contains("clip: live"), "{left}");
    overlay.line(&format!("{right} --keep /studio/stable --keep /studio/clip")).succeeds();
    overlay.line("retire /studio/clip --undo").succeeds();
    // Once it has been put right, the owner may move it anywhere.
    for target in ["/studio/2", "/studio/1"] {
        overlay.line(&format!("channel set /studio/stable {target}")).succeeds();
        overlay.line(&right).succeeds();
    }
}

#[test]
fn an_undo_fails_while_a_thiefs_name_hides_a_file_of_a_channel() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish good /studio/1 --channel /studio/stable").succeeds();
    let steps = ["channel delete /studio/stable", "publish evil/game /studio/stable/game"];
    let undo = steal(&overlay, &steps);
    let left = overlay.line(&undo).fails_with(1);
    assert!(left.contains("hide the files of the channel"), "{left}");
    overlay.line(&format!("{undo} --discard-under /studio/stable")).succeeds();
    eventually("it is served", || {
        overlay.curl("edge-0", "/studio/stable/game", &["-L"]).1 == b"good"
    });
}

#[test]
fn an_expiry_that_the_thief_set_again_as_it_was_runs_again() {
    let overlay = start();
    overlay.line("expire /studio/replays --after 30d").succeeds();
    let undo = steal(&overlay, &["expire /studio/replays --after 30d"]);
    overlay.line(&undo).succeeds();
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"][0]["stopped"], false);
}

#[test]
fn an_expiry_that_stopped_with_the_stolen_key_runs_again_on_the_owners_word() {
    let overlay = start();
    overlay.export("studio");
    overlay.on("studio", "expire /studio/replays --after 30d").succeeds();
    let undo = steal(&overlay, &[]);
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/replays"));
    overlay.line(&format!("{undo} --trust-older")).succeeds();
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"][0]["stopped"], false);
    overlay.line(&undo).succeeds();
}

#[test]
fn a_thiefs_expiry_that_a_late_undo_restarted_is_not_taken_for_the_owners_choice() {
    let overlay = start();
    overlay.publish("/studio/clip", b"x");
    overlay.export("thief");
    let right = format!("key undo {} --since {} --trust-older", overlay.key, next_second());
    overlay.on("thief", "expire /studio/replays --after 1h").succeeds();
    let late = steal(&overlay, &["retire /studio/clip"]);
    overlay.line(&format!("{late} --trust-older")).succeeds();
    assert!(overlay.line(&right).fails_with(1).contains("/studio/replays"));
    overlay.line(&format!("{right} --keep /studio/replays")).succeeds();
    overlay.line("expire /studio/replays --never").succeeds();
    overlay.line(&right).succeeds();
}

#[test]
fn what_the_thief_brought_back_is_deleted_again_only_if_it_had_been_deleted() {
    let overlay = start();
    ["leak", "old"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish leak /studio/leak",
        "publish old /studio/old",
        "retire /studio/leak --now",
        "retire /studio/old",
    ] {
        overlay.line(step).succeeds();
    }
    let undo =
        steal(&overlay, &["publish leak /studio/leak --revive", "retire /studio/old --undo"]);
    assert!(overlay.line(&undo).fails_with(1).contains("had been deleted"));
    overlay.line(&format!("{undo} --discard-under /studio --now")).succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/old"]);
    assert_eq!(overlay.line(&undo).succeeds()["deleted_again"], json!([]));
    // Its name is not freed.
    overlay.line("publish old /studio/leak --revive").fails_with(1);
    overlay.line("retire /studio/old --undo").succeeds();
}

#[test]
fn the_undo_of_a_folders_retire_names_what_is_deleted() {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks = vec![Tweak::settings("origin", "origin.hold_seconds = 1")];
    });
    overlay.build("one");
    overlay.line("publish one /studio/game/1").succeeds();
    overlay.line("retire /studio/game --recursive").succeeds();
    overlay.publish("/studio/game/2", b"two");
    eventually("the hold ends", || overlay.names("--held --all").is_empty());
    let left = overlay.line("retire /studio/game --recursive --undo").fails_with(3);
    assert_eq!(left.matches("/studio/game/").count(), 1, "{left}");
    assert!(left.contains("/studio/game/1"), "{left}");
}

#[test]
fn the_undo_of_a_folders_retire_succeeds_though_an_earlier_hold_has_run_out() {
    let hold_for = |seconds| Tweak::settings("origin", &format!("origin.hold_seconds = {seconds}"));
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks = vec![hold_for(1)];
    });
    overlay.publish("/studio/replays/old", b"old");
    overlay.publish("/studio/replays/new", b"new");
    overlay.line("retire /studio/replays/old").succeeds();
    eventually("the hold ends", || overlay.names("--held --all").is_empty());
    overlay.tweak(&hold_for(3600)).unwrap();
    overlay.revive("origin-0");
    overlay.line("retire /studio/replays --recursive").succeeds();
    let undo = "retire /studio/replays --recursive --undo";
    let undone = overlay.line(undo).succeeds();
    assert_eq!([&undone["names"], &undone["deleted_earlier"]], [1, 1]);
    // Only the earlier retire is left to undo.
    assert!(overlay.line(undo).fails_with(3).contains("/studio/replays/old"));
}

/// The registry's clock is two hours behind from its start until after the thief's first retire.
#[cfg(feature = "program-tests")]
fn check_undo_after_a_slow_clock(meanwhile: impl FnOnce(&mut Overlay), failure: &str) {
    use ridgeline_check::clock;

    let folder = tempfile::tempdir().unwrap();
    let replica = "registry-0".parse().unwrap();
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks.push(clock::preload(folder.path(), &replica).unwrap());
        clock::set(folder.path(), &replica, -2).unwrap();
    });
    ["/studio/a", "/studio/b"].iter().for_each(|it| overlay.publish(it, b"x"));
    overlay.export("thief");
    // The replica must have counted for longer than the theft has lasted, however busy the machine is.
    eventually("the names are old", || {
        overlay.line("retire /studio/b --recursive --older-than 3s --dry-run").succeeds()["names"]
            == 1
    });
    let since = next_second();
    overlay.on("thief", "retire /studio/a").succeeds();
    clock::set(folder.path(), &replica, 0).unwrap();
    // The replica reads its clock's offset once a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    overlay.on("thief", "retire /studio/b").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    meanwhile(&mut overlay);
    let undone = overlay.line(&format!("key undo {} --since {since}", overlay.key));
    let is_refused = undone.code == 1 && undone.stderr.contains("give --since an entry number");
    assert!(is_refused || overlay.names("--held").is_empty(), "{failure}: {undone:?}");
}

#[cfg(feature = "program-tests")]
#[test]
fn an_undo_misses_no_retire_that_a_slow_clock_dated() {
    check_undo_after_a_slow_clock(|_| {}, "a retire is left");
}

/// The clocks start behind only so that the publish need not be a minute old.
#[cfg(feature = "program-tests")]
#[test]
fn an_undo_takes_no_old_entry_for_young_because_other_replicas_have_new_disks() {
    use ridgeline_check::clock;

    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let folder = tempfile::tempdir().unwrap();
    let mut overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        for replica in REPLICAS.map(|id| id.parse().unwrap()) {
            plan.tweaks.push(clock::preload(folder.path(), &replica).unwrap());
            clock::set(folder.path(), &replica, -2).unwrap();
        }
    });
    overlay.publish("/studio/a", b"a");
    overlay.export("thief");
    REPLICAS.iter().for_each(|id| clock::set(folder.path(), &id.parse().unwrap(), 0).unwrap());
    // The recovery loses up to 10 s of that age, and as long as the replica is stopped.
    eventually("the name is old", || {
        overlay.line("retire /studio/a --recursive --older-than 30s --dry-run").succeeds()["names"]
            == 1
    });
    let since = next_second();
    overlay.on("thief", "retire /studio/a").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.kill(REPLICAS[0]).unwrap();
    REPLICAS[1..].iter().for_each(|id| overlay.wipe(id));
    overlay.line("registry recover cluster/nodes/registry-0/node.toml --force").succeeds();
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("delivery may resume", || overlay.line("registry redo").code == 0);
    overlay.line(&format!("key undo {} --since {since}", overlay.key)).succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/a"]);
}

#[cfg(feature = "program-tests")]
#[test]
#[should_panic(expected = "known issue: a slow clock has left no trace")]
fn an_undo_misses_no_retire_that_a_slow_clock_dated_before_the_replica_began_to_count() {
    let forget_ages = |overlay: &mut Overlay| {
        overlay.kill("registry-0").unwrap();
        let ages = overlay.node("registry-0").unwrap().data_dir.join("catalogue/ages");
        ridgeline_durable::if_present(std::fs::remove_file(ages)).unwrap();
        overlay.revive("registry-0");
    };
    check_undo_after_a_slow_clock(forget_ages, "known issue: a slow clock has left no trace");
}
