//! Publishers after a restore of the registry, which lists deleted content and lacks later keys.

mod before_the_redo;
mod differences;
mod followers;
mod lost_publishes;
mod new_hosts;
mod open;
mod repeated_jobs;
mod thefts;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use ridgeline_durable::state_file;
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Paywall;
use ridgeline_proof::catalogue::lost::{Fate, KnownAccounts, LostChanges};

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

fn restore(overlay: &mut Overlay, backup: &str) {
    overlay.wipe("registry-0");
    overlay
        .line(&format!("registry restore {backup} cluster/nodes/registry-0/node.toml"))
        .succeeds();
    overlay.revive("registry-0");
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
    await_answers(&overlay);
    overlay.line("registry redo --discard").succeeds();
    eventually("all is well", || overlay.line("status --check").code == 0);
    overlay.line("overlay rotate origin-0").succeeds();
}

#[test]
#[should_panic(expected = "known issue: the loss passes for a hold that had ended")]
fn the_check_fails_for_content_that_was_held_and_lost_after_a_restore() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    restore(&mut overlay, "backup");
    await_answers(&overlay);
    overlay.line("registry redo").succeeds();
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
    await_answers(&overlay);
    overlay.line("registry redo --discard").succeeds();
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
    restore_with_origins(&mut overlay, "wednesday");
    overlay.line("registry redo").succeeds();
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
fn retires_and_rollbacks_that_a_restore_lost_are_made_again_and_expiries_wait() {
    let mut overlay = start();
    overlay.line("registry redo").fails_with(3);
    for (build, release) in [("good", 1), ("bad", 2)] {
        overlay.build(build);
        overlay
            .line(&format!("publish {build} /studio/{release} --channel /studio/stable"))
            .succeeds();
    }
    for name in ["back", "clips/1", "decided"] {
        overlay.publish(&format!("/studio/{name}"), name.as_bytes());
    }
    for step in [
        "retire /studio/back",
        "expire /studio/short --after 1s",
        "registry backup backup",
        "expire /studio/short --after 365d",
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/2",
        "retire /studio/decided",
        "retire /studio/back --undo",
    ] {
        overlay.line(step).succeeds();
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    // One origin has only its disk to go by.
    overlay.kill("origin-0").unwrap();
    restore(&mut overlay, "backup");
    overlay.revive("origin-0");
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/2");
    overlay.line("retire /studio/decided").succeeds();
    overlay.line("retire /studio/decided --undo").succeeds();

    let planned = overlay.line("registry redo --dry-run").succeeds();
    assert_eq!(overlay.line("registry redo").succeeds()["retired"], planned["retired"]);
    assert_eq!(overlay.installed("/studio/stable"), "good");
    assert_eq!(overlay.names("--held"), ["/studio/2"]);
    assert_eq!(overlay.get("/studio/back", &[]).unwrap(), b"back");

    // This clip is younger, so the other expiry has had its turn once it has gone.
    overlay.publish("/studio/short/kept", b"kept");
    overlay.publish("/studio/clips/2", b"clip");
    overlay.line("expire /studio/clips --after 2s").succeeds();
    eventually("the clips expire", || overlay.names("--held").contains(&"/studio/clips/2".into()));
    assert_eq!(overlay.names("/studio/short"), ["/studio/short/kept"]);
    assert_eq!(overlay.line("expire /studio/short").succeeds()["expiries"][0]["paused"], true);
}

/// Restores a backup once the origins have heard of everything, and waits until they follow it.
fn restore_with_origins(overlay: &mut Overlay, backup: &str) {
    ORIGINS.iter().for_each(|id| await_index(overlay, id));
    restore(overlay, backup);
    await_answers(overlay);
}

/// Waits until a redo lacks nothing that origins could tell it.
pub fn await_answers(overlay: &Overlay) {
    eventually("every origin answers", || {
        let run = overlay.line("registry redo --dry-run");
        let says = |text| run.stderr.contains(text);
        run.code == 0 || run.code == 1 && says("Not made again") && !says("More may have been lost")
    });
}

/// Monday's backup has a bad release on the channel. Tuesday's has its rollback, and a new channel.
fn with_two_backups() -> Overlay {
    let overlay = start();
    ["good", "bad"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish bad /studio/2 --channel /studio/stable",
        "publish good/game /studio/back",
        "retire /studio/back",
        "registry backup monday",
        "channel set /studio/stable /studio/1 --no-estimate",
        "channel set /studio/beta /studio/1 --no-estimate",
        "retire /studio/2",
        "retire /studio/back --undo",
        "registry backup tuesday",
    ] {
        overlay.line(step).succeeds();
    }
    overlay
}

fn redo_after_restores(backups: [&str; 2]) {
    let mut overlay = with_two_backups();
    let state = |overlay: &Overlay| {
        (overlay.line("channel list").succeeds(), overlay.names("/studio"), overlay.names("--held"))
    };
    let before = state(&overlay);
    backups.iter().for_each(|backup| restore_with_origins(&mut overlay, backup));
    overlay.line("registry redo").succeeds();
    assert_eq!(state(&overlay), before);
}

#[test]
fn a_second_restore_forgets_nothing_that_the_first_has_lost() {
    redo_after_restores(["monday", "monday"]);
}

#[test]
fn a_redo_does_not_go_back_to_a_backup_that_was_restored_by_mistake() {
    redo_after_restores(["monday", "tuesday"]);
}

/// Asks for long enough that the edge would have followed the restore.
#[track_caller]
fn assert_nothing_withdrawn_is_served(overlay: &Overlay) {
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(6) {
        assert!(overlay.get("/studio/2/game", &["--timeout", "1"]).is_err());
        let stable = overlay.get("/studio/stable/game", &["--timeout", "1"]);
        assert_ne!(stable, Ok(std::fs::read(overlay.path("bad/game")).unwrap()));
    }
}

fn with_the_retire_followed() -> Overlay {
    let overlay = with_two_backups();
    eventually("the edge has the retire", || overlay.get("/studio/2/game", &[]) == Err(3));
    overlay
}

#[test]
fn a_restore_serves_nothing_that_was_retired_after_the_backup() {
    let mut overlay = with_the_retire_followed();
    restore_with_origins(&mut overlay, "monday");
    assert_nothing_withdrawn_is_served(&overlay);
    overlay.wipe("edge-0");
    overlay.restart("edge-0").unwrap();
    assert_nothing_withdrawn_is_served(&overlay);
    let status = overlay.command().arg("status").output().unwrap();
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(said.contains("registry redo"), "{said}");

    overlay.line("registry redo").succeeds();
    eventually("it serves again", || overlay.get("/studio/1/game", &[]).is_ok());
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(3));
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn a_redo_that_an_origin_did_not_answer_fails_until_it_is_forced() {
    let mut overlay = with_the_retire_followed();
    restore_with_origins(&mut overlay, "monday");
    overlay.kill("origin-0").unwrap();
    let said = overlay.line("registry redo").fails_with(5);
    assert!(said.contains("origin-0") && said.contains("Delivery still waits"), "{said}");
    overlay.line("registry redo --force").succeeds();
    overlay.publish("/studio/new", b"new");
    eventually("it serves again", || overlay.get("/studio/new", &[]).is_ok());
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(3));
}

#[test]
fn changes_that_were_discarded_are_not_made_again_after_another_restore() {
    let mut overlay = with_the_retire_followed();
    restore_with_origins(&mut overlay, "monday");
    overlay.line("registry redo --discard").succeeds();
    eventually("the backup is served", || overlay.get("/studio/2/game", &[]).is_ok());
    restore_with_origins(&mut overlay, "monday");
    assert_eq!(overlay.line("registry redo").succeeds()["retired"], serde_json::json!([]));
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/2");
}

#[test]
fn origins_that_crash_with_the_registry_still_know_its_last_retires() {
    let mut overlay = with_two_backups();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    overlay.kill("registry-0").unwrap();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    restore(&mut overlay, "monday");
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    await_answers(&overlay);
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/2"]);
}

#[test]
fn a_redo_needs_no_core_so_retired_content_need_never_be_served() {
    let mut overlay = with_two_backups();
    overlay.kill("core-0").unwrap();
    restore_with_origins(&mut overlay, "monday");
    assert!(overlay.get("/studio/2/game", &["--timeout", "2"]).is_err());
    overlay.line("registry redo").succeeds();
    overlay.revive("core-0");
    eventually("it serves again", || {
        assert!(overlay.get("/studio/2/game", &["--timeout", "2"]).is_err());
        overlay.get("/studio/1/game", &[]).is_ok()
    });
}

#[test]
fn a_purge_that_a_restore_lost_is_made_again_with_the_deltas_from_it() {
    let mut overlay = start();
    for build in ["1", "2"] {
        overlay.build(build);
        overlay
            .line(&format!("publish {build} /studio/{build} --channel /studio/stable"))
            .succeeds();
    }
    let all = overlay.names("/studio/2 --all");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/1 --now").succeeds();
    let left = overlay.names("--all");
    assert!(left.len() < all.len(), "a delta has gone");
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("--all"), left);
}

#[test]
fn a_restore_makes_no_paid_folder_free_and_brings_back_no_old_ticket_key() {
    use crate::paid::{PAID, mint};

    let mut overlay = start();
    overlay.publish(PAID, b"paid");
    for step in [
        "registry backup free",
        "ticket key leaked.pem --public leaked.pub",
        "ticket key login.pem --public login.pub",
        "publisher set studio --ticket-keys leaked.pub --require-ticket /studio/dlc",
        "registry backup leaked",
        "publisher set studio --ticket-keys login.pub",
    ] {
        overlay.line(step).succeeds();
    }
    let good = mint(&overlay, "--names /studio/dlc");
    let forged = mint(&overlay, "--names /studio/dlc --key leaked.pem");
    for backup in ["free", "leaked"] {
        // They have only their disks to go by.
        ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
        restore(&mut overlay, backup);
        ORIGINS.iter().for_each(|id| overlay.revive(id));
        assert_eq!(overlay.get(PAID, &["--ticket", &forged, "--timeout", "10"]).ok(), None);
        overlay.line("publisher set studio --quota-names 1000").succeeds();
        let redone = overlay.line("registry redo").succeeds();
        assert_eq!(redone["accounts"][0]["name"], "studio");
        eventually("a buyer is served", || overlay.get(PAID, &["--ticket", &good]).is_ok());
        assert_eq!(overlay.get(PAID, &[]), Err(6));
        assert_eq!(overlay.get(PAID, &["--ticket", &forged]), Err(6));
    }
}

#[test]
fn a_restore_brings_back_no_delta_that_was_deleted_as_its_base_became_paid() {
    let mut overlay = start();
    for build in ["1", "2"] {
        overlay.build(build);
        overlay
            .line(&format!("publish {build} /studio/{build} --channel /studio/stable"))
            .succeeds();
    }
    for step in [
        "registry backup backup",
        "ticket key login.pem --public login.pub",
        "publisher set studio --ticket-keys login.pub --require-ticket /studio/1 --delete-deltas",
    ] {
        overlay.line(step).succeeds();
    }
    let left = overlay.names("--all");
    restore_with_origins(&mut overlay, "backup");
    let deleted = overlay.line("registry redo").succeeds()["deleted_deltas"].take();
    assert_eq!(deleted.as_array().map(Vec::len), Some(1));
    assert_eq!(overlay.names("--all"), left);
    eventually("it is paid", || overlay.get("/studio/1/game", &[]) == Err(6));
}

/// With three replicas, origins are witnesses, and keep each other in the old era for a while.
#[test]
fn a_redo_straight_after_the_restore_waits_for_origins_to_hear_of_it() {
    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let mut overlay = Overlay::start_with(|_| {});
    overlay.publish("/studio/withdrawn", b"withdrawn");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/withdrawn").succeeds();
    eventually("every origin has heard", || {
        ORIGINS.iter().all(|id| overlay.metrics(id).unwrap().sum("origin_held_bytes") > 0.0)
    });
    REPLICAS.iter().for_each(|id| overlay.wipe(id));
    overlay.line("registry restore backup cluster/nodes/registry-0/node.toml").succeeds();
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    let mut redo = overlay.line("registry redo");
    eventually("the registry is back", || {
        if redo.code == 5 {
            redo = overlay.line("registry redo");
        }
        redo.code != 5
    });
    assert_eq!(redo.succeeds()["retired"][0], "/studio/withdrawn");
}

fn origins_file(overlay: &Overlay, origin: &str, prefix: &str) -> Option<PathBuf> {
    let files = walkdir::WalkDir::new(&overlay.node(origin).unwrap().data_dir);
    let mut files = files.into_iter().flatten().map(walkdir::DirEntry::into_path);
    files.find(|path| {
        path.extension().is_none()
            && path.file_name().unwrap().to_string_lossy().starts_with(prefix)
    })
}

fn known_accounts(overlay: &Overlay, origin: &str) -> Option<KnownAccounts> {
    state_file::read(&origins_file(overlay, origin, "accounts")?, KnownAccounts::FORMAT).unwrap()
}

/// The backup has a quota of 100 names and 1 GB. Then `change` was run, and the quota became 2 and 2 GB.
fn restored_past_a_lower_quota(change: &str) -> Overlay {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.publish("/studio/b", b"b");
    for step in [
        "publisher set studio --quota-names 100 --quota-bytes 1GB",
        "registry backup backup",
        change,
        "publisher set studio --quota-names 2 --quota-bytes 2GB",
    ] {
        overlay.line(step).succeeds();
    }
    for id in ORIGINS {
        eventually("the origin has kept the quota", || {
            known_accounts(&overlay, id).is_some_and(|known| known.accounts[0].quota_names == 2)
        });
    }
    restore_with_origins(&mut overlay, "backup");
    overlay
}

fn account(overlay: &Overlay) -> serde_json::Value {
    overlay.line("publisher list").succeeds()["publishers"][0].take()
}

#[test]
fn a_restore_raises_no_quota() {
    let overlay = restored_past_a_lower_quota("ls");
    let early = overlay.line("publisher set studio --quota-names 200").fails_with(1);
    assert!(early.contains("registry redo"), "{early}");
    overlay.line("registry redo").succeeds();
    assert_eq!(account(&overlay)["quota_names"], 2);
    overlay.line("publisher set studio --quota-names 200").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(account(&overlay)["quota_names"], 200);
}

#[track_caller]
fn assert_origin_0_is_doubted(overlay: &Overlay, claim: &str) {
    let before = (account(overlay)["quota_names"].take(), overlay.names("/studio"));
    for command in ["registry redo", "registry redo --force"] {
        let said = overlay.line(command).fails_with(1);
        assert!(said.contains("origin-0") && said.contains(claim), "{said}");
    }
    assert_eq!((account(overlay)["quota_names"].take(), overlay.names("/studio")), before);

    overlay.line("registry redo --trust origin-1").succeeds();
    assert_eq!(account(overlay)["quota_names"], 2);
    assert_eq!(account(overlay)["require_ticket"], serde_json::json!([]));
    assert_eq!(overlay.names("/studio"), ["/studio/b"]);
}

#[test]
fn a_redo_signs_no_account_on_one_origins_word() {
    let overlay = restored_past_a_lower_quota("retire /studio/a");
    let mut forged = known_accounts(&overlay, "origin-0").unwrap();
    forged.as_of.1 += 100;
    let folders = vec!["/studio".to_owned()];
    let paywall = Paywall { keys: "the thief".into(), folders, opened: Vec::new() };
    forged.accounts[0].paywall = Some(paywall.into());
    let path = origins_file(&overlay, "origin-0", "accounts").unwrap();
    state_file::write(&path, KnownAccounts::FORMAT, &forged).unwrap();
    assert_origin_0_is_doubted(&overlay, "the thief");
}

#[test]
fn a_redo_neither_makes_nor_drops_a_retire_on_one_origins_word() {
    let overlay = restored_past_a_lower_quota("retire /studio/a");
    let path = origins_file(&overlay, "origin-0", "lost-changes-").unwrap();
    let mut forged: LostChanges = state_file::read(&path, LostChanges::FORMAT).unwrap().unwrap();
    forged.reached.1 += 100;
    forged.names = [("/studio/b".parse().unwrap(), Fate::Held)].into();
    state_file::write(&path, LostChanges::FORMAT, &forged).unwrap();
    assert_origin_0_is_doubted(&overlay, "/studio/b");
}
