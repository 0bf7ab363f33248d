//! Publishers and origins after a rewind of the registry, which lists deleted content and lacks later keys.

mod followers;
mod new_hosts;
mod purges;
mod replays;

use std::time::{Duration, Instant};

use ridgeline_overlay::local::Tweak;

use super::start;
use crate::common::{Overlay, eventually};

const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];

fn await_trees(overlay: &Overlay, count: f64) {
    for id in ORIGINS {
        let metric = |name| overlay.metrics(id).unwrap().sum(name);
        eventually("the origin has that many trees", || {
            metric("origin_trees") == count && metric("origin_entries_behind") == 0.0
        });
    }
}

pub fn await_index(overlay: &Overlay, origin: &str) {
    let metric = |id, name| overlay.metrics(id).unwrap().sum(name);
    // The registry's gauge lags too, so the two may agree before the origin has heard.
    let rounds = || metric(origin, "follower_rounds_total");
    let before = rounds();
    eventually("the origin has asked again", || rounds() >= before + 2.0);
    eventually("the origin has indexed every entry", || {
        metric(origin, "origin_whole_entries") == metric("registry-0", "registry_catalogue_entries")
    });
}

/// An overlay whose registry has `/studio/kept` and `/studio/lost`, and whose origins have only the
/// first. `before_backup` and `after_backup` are commands.
fn restored(before_backup: &[&str], after_backup: &[&str]) -> Overlay {
    let mut overlay = start();
    overlay.publish("/studio/kept", b"kept");
    overlay.publish("/studio/lost", b"lost");
    // The gauge lags, and is also 1 before the second tree.
    await_trees(&overlay, 2.0);
    let between = ["registry backup backup", "retire /studio/lost --now"];
    for step in [before_backup, &between, after_backup].concat() {
        overlay.line(step).succeeds();
    }
    await_trees(&overlay, 1.0);
    restore(&mut overlay, "backup");
    overlay
}

/// Goes back to a backup, and gives what the command says. Delivery then waits.
fn rewind(overlay: &mut Overlay, backup: &str) -> serde_json::Value {
    overlay.wipe("registry-0");
    let line = format!("registry restore {backup} cluster/nodes/registry-0/node.toml --rewind");
    let state = overlay.line(&line).succeeds()["state"].take();
    overlay.revive("registry-0");
    state
}

/// The same, and lets delivery resume.
fn restore(overlay: &mut Overlay, backup: &str) {
    rewind(overlay, backup);
    overlay.line("registry resume").succeeds();
}

#[test]
fn content_that_origins_have_deleted_is_not_brought_back() {
    let overlay = restored(&["retire /studio/kept", "retire /studio/lost"], &[]);
    let refused = overlay.line("retire /studio/lost --undo").fails_with(3);
    assert!(refused.contains("too few origins have their bytes"), "{refused}");
    overlay.line("retire /studio/kept --undo").succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/kept"]);
}

#[test]
fn a_hold_that_had_ended_leaves_the_origins_whole_and_free_to_change() {
    let overlay = restored(&["retire /studio/lost"], &[]);
    for id in ORIGINS {
        let log = overlay.path(&format!("cluster/logs/{id}.log"));
        let has_asked = || std::fs::read_to_string(&log).unwrap().contains("cannot come back");
        eventually("it has asked the others", has_asked);
    }
    eventually("all is well", || overlay.line("status --check").code == 0);
    overlay.line("overlay rotate origin-0").succeeds();
}

#[test]
#[should_panic(expected = "known issue: the loss passes for a hold that had ended")]
fn the_check_fails_for_content_that_was_held_and_lost_after_a_restore() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    restore(&mut overlay, "backup");
    overlay.publish("/studio/a", b"a");
    overlay.line("retire /studio/a").succeeds();
    ORIGINS.iter().for_each(|id| overlay.wipe(id));
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    let has_lost = |id| overlay.metrics(id).is_ok_and(|it| it.sum("origin_held_trees_lost") > 0.0);
    eventually("the origins know of the loss", || ORIGINS.into_iter().all(has_lost));
    eventually("the check has no other complaint", || {
        let outcome = overlay.line("status --check");
        assert!(outcome.code != 0, "known issue: the loss passes for a hold that had ended");
        outcome.fails_with(5).contains("held content is lost")
    });
}

#[test]
fn deleted_content_is_not_brought_back_by_the_root_key_alone() {
    let overlay = restored(&["retire /studio/kept", "retire /studio/lost"], &[]);
    std::fs::remove_dir_all(overlay.config().keys.as_ref().unwrap()).unwrap();
    overlay.line("retire /studio/lost --undo").fails_with(3);
    overlay.line("retire /studio/kept --undo").succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/kept"]);
}

#[test]
fn origins_are_asked_with_the_key_of_the_names_own_folder() {
    let overlay = start();
    overlay.revoke_key();
    let folders = ["/studio/a", "/studio/b"];
    folders.iter().for_each(|it| _ = overlay.add_key(&format!("--folder {it}")));
    for folder in folders {
        overlay.publish(&format!("{folder}/replay"), b"replay");
        overlay.line(&format!("retire {folder}/replay")).succeeds();
        overlay.line(&format!("retire {folder}/replay --undo")).succeeds();
    }
}

#[test]
fn one_lost_name_does_not_keep_the_others_from_being_signed_again() {
    let overlay = restored(&[], &[]);
    overlay.add_key("");
    overlay.revoke_key();
    let left = overlay.line("key resign").fails_with(1);
    eventually("it is served", || overlay.get("/studio/kept", &[]).is_ok());
    assert!(left.contains("/studio/lost"), "{left}");
}

#[test]
fn a_key_that_the_registry_no_longer_knows_is_passed_over() {
    let overlay = restored(&[], &["key add studio"]);
    overlay.publish("/studio/new", b"new");
}

/// Tuesday's backup has a purge of the file that is published after Monday's is restored. Before the
/// purge it has so many `detours`. With none, the two catalogues begin alike.
fn a_purge_spares_a_later_publish(detours: usize, meanwhile: fn(&mut Overlay)) {
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks = vec![Tweak::settings("origin", "origin.abandon_after_seconds = 5")];
    });
    overlay.publish("/studio/kept", b"kept");
    overlay.line("registry backup monday").succeeds();
    for step in ["retire /studio/kept", "retire /studio/kept --undo"].repeat(detours) {
        overlay.line(step).succeeds();
    }
    overlay.publish("/studio/again", b"again");
    await_trees(&overlay, 2.0);
    overlay.line("retire /studio/again --now").succeeds();
    await_trees(&overlay, 1.0);
    overlay.line("registry backup tuesday").succeeds();
    restore(&mut overlay, "monday");
    // The bug needs origins to have followed each step. Too short a pause only hides it.
    let pause = || std::thread::sleep(Duration::from_secs(2));
    pause();
    overlay.publish("/studio/again", b"again");
    await_trees(&overlay, 2.0);
    pause();
    overlay.line("registry backup wednesday").succeeds();

    meanwhile(&mut overlay);
    restore(&mut overlay, "tuesday");
    ORIGINS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    // Time to give up an upload and delete its trees.
    std::thread::sleep(Duration::from_secs(12));
    for id in ORIGINS {
        assert_eq!(overlay.metrics(id).unwrap().sum("origin_trees"), 2.0, "{id}");
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore(&mut overlay, "wednesday");
    eventually("it is served", || overlay.get("/studio/again", &[]).is_ok_and(|it| it == b"again"));

    // A new purge still counts, also at an origin that is down meanwhile.
    overlay.publish("/studio/marker", b"marker");
    await_trees(&overlay, 3.0);
    overlay.kill("origin-0").unwrap();
    overlay.line("retire /studio/again --now").succeeds();
    overlay.revive("origin-0");
    await_trees(&overlay, 2.0);
}

#[test]
fn a_purge_in_one_backup_spares_what_was_published_after_restoring_another() {
    a_purge_spares_a_later_publish(3, |_| {});
}

#[test]
fn a_purge_in_one_backup_spares_it_also_if_the_two_catalogues_begin_alike() {
    a_purge_spares_a_later_publish(0, |_| {});
}

#[test]
fn a_purge_in_one_backup_spares_it_also_on_origins_that_have_lost_their_index() {
    a_purge_spares_a_later_publish(3, |overlay| {
        overlay.kill("registry-0").unwrap();
        for id in ORIGINS {
            overlay.kill(id).unwrap();
            let index = overlay.node(id).unwrap().data_dir.join("store/index.redb");
            std::fs::remove_file(index).unwrap();
            overlay.restart(id).unwrap();
        }
    });
}

#[test]
fn an_origin_that_missed_a_second_restore_deletes_what_was_purged_since() {
    let mut overlay = start();
    overlay.publish("/studio/kept", b"kept");
    overlay.line("registry backup monday").succeeds();
    restore(&mut overlay, "monday");
    overlay.publish("/studio/leak", b"leak");
    await_trees(&overlay, 2.0);
    await_index(&overlay, "origin-0");
    overlay.line("registry backup tuesday").succeeds();

    overlay.kill("origin-0").unwrap();
    restore(&mut overlay, "tuesday");
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.revive("origin-0");
    await_index(&overlay, "origin-0");
    await_trees(&overlay, 1.0);
}

#[test]
fn a_rewind_says_what_it_would_serve_again_and_serves_none_of_it_until_it_is_told() {
    let mut overlay = start();
    overlay.line("registry resume").fails_with(3);
    ["good", "bad"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish bad /studio/2 --channel /studio/stable",
        "publish good/game /studio/back",
        "expire /studio/short --after 1s",
        "ticket key login.pem --public login.pub",
        "registry backup backup",
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/2",
        "retire /studio/back",
        "retire /studio/back --undo",
        "publish bad/game /studio/leak",
        "retire /studio/leak --now",
        "publisher set studio --ticket-keys login.pub --require-ticket /studio/dlc",
    ] {
        overlay.line(step).succeeds();
    }
    eventually("the edge has the retire", || overlay.get("/studio/2/game", &[]) == Err(3));
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));

    let state = rewind(&mut overlay, "backup");
    let again = &state["served_again"];
    let names = again["names"].as_array().unwrap();
    assert!(names.contains(&"/studio/2/game".into()), "{again}");
    assert!(names.iter().all(|name| name.as_str().unwrap().starts_with("/studio/2")), "{again}");
    assert_eq!(again["forgotten"], serde_json::json!(["/studio/leak"]));
    assert_eq!(again["channels"], serde_json::json!(["/studio/stable"]));
    assert_eq!(again["paywalls"], serde_json::json!(["studio"]));
    assert_eq!((&again["is_whole"], &state["verdict"]), (&true.into(), &"rewound".into()));
    assert_eq!(state["paused_expiries"], 1);

    // Long enough that the edge would have followed the rewind.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(6) {
        assert!(overlay.get("/studio/2/game", &["--timeout", "1"]).is_err());
    }
    assert!(overlay.line("status --check").fails_with(5).contains("registry resume"));
    assert!(overlay.line("registry redo").fails_with(1).contains("registry resume"));

    overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
    assert_eq!(overlay.line("registry resume").succeeds()["resumed"], true);
    eventually("the backup is served", || overlay.get("/studio/2/game", &[]).is_ok());
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn no_hold_ends_while_a_rewind_waits() {
    let mut overlay = start();
    ["/studio/back", "/studio/gone"].iter().for_each(|name| overlay.publish(name, name.as_bytes()));
    for step in [
        "retire /studio/back",
        "retire /studio/gone",
        "registry backup backup",
        "retire /studio/back --undo",
    ] {
        overlay.line(step).succeeds();
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    rewind(&mut overlay, "backup");
    for id in ORIGINS {
        overlay.tweak(&Tweak::settings(id, "origin.hold_seconds = 1")).unwrap();
        overlay.revive(id);
    }
    eventually("the origins have asked again and again to end the holds", || {
        let metrics = overlay.metrics("registry-0").unwrap();
        metrics.sum_where("registry_requests_total", "kind", "end_holds") >= 6.0
    });
    assert_eq!(overlay.names("--held"), ["/studio/back", "/studio/gone"]);
    overlay.line("retire /studio/back --undo").succeeds();
    overlay.line("registry resume").succeeds();
    eventually("the other hold ends", || overlay.names("--held").is_empty());
    eventually("it is served", || overlay.get("/studio/back", &[]).is_ok());
}

#[test]
fn a_later_restore_does_not_take_a_rewind_back() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/a").succeeds();
    restore(&mut overlay, "backup");
    overlay.publish("/studio/b", b"b");
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));

    overlay.wipe("registry-0");
    overlay.line("registry restore backup cluster/nodes/registry-0/node.toml").succeeds();
    overlay.revive("registry-0");
    assert_eq!(overlay.names("/studio"), ["/studio/a", "/studio/b"]);
}
