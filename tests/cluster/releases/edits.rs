//! Whose a file is: edits that keep its time, files that the player had first, and a lost record.

use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use ridgeline_client::{Client, Config};
use ridgeline_install::{Install, Step};
use serde_json::json;

use super::player::kept;
use super::{CHANNEL, MIB, Thing, file, make, rot, small};
use crate::common::Overlay;

#[test]
fn edits_that_keep_length_and_time_are_seen_and_kept() {
    let (overlay, pack) = (small(), vec![b'1'; 65 * MIB]);
    overlay.release("1", &[("rules", file("111")), ("world", Thing::File(pack.clone()))]);
    overlay.update();
    rot(&overlay.path("game/rules"), 0);
    rot(&overlay.path("game/world"), 0);
    overlay.release("2", &[("rules", file("111")), ("world", file("2"))]);

    let kept = kept(&overlay, &overlay.update());
    assert_eq!(Vec::from_iter(kept.iter().map(String::len)), [3, pack.len()]);
    assert!(kept.iter().all(|text| text.starts_with("rot")));
    overlay.assert_installed("2");
}

#[test]
fn what_the_player_had_before_a_release_bundled_it_outlives_the_rollback() {
    let overlay = small();
    overlay.release("1", &[("game", file("1")), ("skin", file("plain"))]);
    overlay.update();
    let mods = [
        ("mods/hd", file("my mod")),
        ("mods/link", Thing::Link("hd".into())),
        ("skin", file("my skin")),
    ];
    make(&overlay.path("game"), &mods);
    for version in ["2", "3"] {
        overlay.release(version, &[&mods[..], &[("game", file(version))]].concat());
        assert_eq!(overlay.update()["displaced"], json!([]));
    }

    overlay.line("channel set /studio/stable /studio/1").succeeds();
    assert_eq!(kept(&overlay, &overlay.update()), ["hd", "my mod", "my skin"]);
    overlay.assert_installed("1");
    // What an update has put in their place is not the player's.
    for version in ["2", "1"] {
        overlay.line(&format!("channel set /studio/stable /studio/{version}")).succeeds();
        assert_eq!(overlay.update()["displaced"], json!([]));
    }
}

const GAME: &str = "much longer than any mod";

/// Installs a release that bundles the mod that `add` put at its path, with no details, as version
/// 0.3.0 does. Then installs one more.
fn bundle_without_details(the_mod: &str, add: impl FnOnce(&Overlay, &Path)) -> Overlay {
    let (overlay, game) = (small(), ("game", file(GAME)));
    overlay.release("1", &[game.clone(), ("rules", file("1"))]);
    overlay.update();
    // On a fast disk the game can have been written and renamed in one tick of the clock.
    std::thread::sleep(Duration::from_millis(50));
    let renew = |name| {
        let path = overlay.path(name);
        fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
    };
    renew("game/game");
    add(&overlay, &overlay.path("game/mod"));
    for version in ["2", "3"] {
        overlay.release(version, &[game.clone(), ("mod", file(the_mod)), ("rules", file(version))]);
        overlay.update();
        if version == "2" {
            std::thread::sleep(Duration::from_millis(50));
            renew("game/rules");
            overlay.record_as_0_3_0();
        }
    }
    overlay
}

/// Gives what is kept when that install goes back to its first release.
fn roll_back_without_details(the_mod: &str, add: impl FnOnce(&Overlay, &Path)) -> Vec<String> {
    let overlay = bundle_without_details(the_mod, add);
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    let kept = kept(&overlay, &overlay.update());
    overlay.assert_installed("1");
    kept
}

#[test]
fn a_mod_that_an_earlier_version_adopted_outlives_the_rollback() {
    let write = |_: &Overlay, path: &Path| fs::write(path, "my mod").unwrap();
    assert_eq!(roll_back_without_details("my mod", write), ["my mod"]);
    let unpack = |overlay: &Overlay, path: &Path| {
        write(overlay, path);
        let packed = SystemTime::now() - Duration::from_hours(24);
        fs::File::open(path).and_then(|file| file.set_modified(packed)).unwrap();
    };
    assert_eq!(roll_back_without_details("my mod", unpack), ["my mod"]);
}

#[test]
fn an_adopted_mod_that_is_larger_than_the_game_outlives_the_rollback() {
    let large = "my mod, which is much longer than the game and its rules";
    let kept = roll_back_without_details(large, |_, path| fs::write(path, large).unwrap());
    assert_eq!(kept, [large]);
}

/// Gives the mod the times of a file that an update has staged.
fn move_in(overlay: &Overlay, path: &Path) {
    fs::write(overlay.path("download"), "my mod").unwrap();
    std::thread::sleep(Duration::from_millis(50));
    fs::rename(overlay.path("download"), path).unwrap();
}

#[test]
fn a_mod_that_was_moved_in_before_an_earlier_version_adopted_it_outlives_the_rollback() {
    assert_eq!(roll_back_without_details("my mod", move_in), ["my mod"]);
}

#[test]
fn a_mod_that_was_moved_in_before_an_earlier_version_adopted_it_outlives_its_patch() {
    let overlay = bundle_without_details("my mod", move_in);
    overlay.release("4", &[("game", file(GAME)), ("mod", file("patched")), ("rules", file("3"))]);
    assert_eq!(kept(&overlay, &overlay.update()), ["my mod"]);
    overlay.assert_installed("4");
}

#[test]
fn an_update_after_a_damaged_record_displaces_what_the_release_dropped() {
    let overlay = small();
    overlay.release("1", &[("game", file("same")), ("plugins/old", file("1"))]);
    overlay.update();
    make(&overlay.path("game"), &[("plugins/mine", file("mine"))]);
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release("2", &[("game", file("same")), ("new", file("2"))]);

    assert_eq!(kept(&overlay, &overlay.update()), ["1"]);
    make(&overlay.path("2"), &[("plugins/mine", file("mine"))]);
    overlay.assert_installed("2");
}

#[test]
fn an_update_after_a_damaged_record_keeps_a_folder_that_was_moved_and_linked() {
    let (overlay, pack) = (small(), ("data/pack", file("same")));
    overlay.release("1", &[("game", file("1")), pack.clone()]);
    overlay.update();
    fs::rename(overlay.path("game/data"), overlay.path("moved")).unwrap();
    std::os::unix::fs::symlink(overlay.path("moved"), overlay.path("game/data")).unwrap();
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release("2", &[("game", file("2")), pack, ("data/new", file("new"))]);
    overlay.update();
    assert!(overlay.path("game/data").is_symlink());
    for (path, text) in [("game/game", "2"), ("moved/pack", "same"), ("moved/new", "new")] {
        assert_eq!(fs::read_to_string(overlay.path(path)).unwrap(), text);
    }
}

#[test]
fn a_mod_outlives_the_rollback_though_the_record_is_damaged() {
    let (overlay, the_mod) = (small(), ("mod", Thing::Program("my mod".into())));
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    make(&overlay.path("game"), &[("mod", file("my mod"))]);
    overlay.release("2", &[("game", file("1")), the_mod.clone()]);
    std::thread::sleep(Duration::from_millis(50));
    overlay.update();
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release("3", &[("game", file("1")), the_mod, ("new", file("3"))]);
    overlay.update();

    overlay.line("channel set /studio/stable /studio/1").succeeds();
    assert_eq!(kept(&overlay, &overlay.update()), ["my mod"]);
    overlay.assert_installed("1");
}

#[test]
fn a_game_that_another_launcher_installed_is_patched_without_copies_once_it_is_adopted() {
    for (option, copies) in [("", &["1"][..]), (" --adopt", &[])] {
        let overlay = small();
        let update = || {
            kept(&overlay, &overlay.line(&format!("update /studio/stable game{option}")).succeeds())
        };
        make(&overlay.path("game"), &[("game", file("1")), ("rules", file("my rules"))]);
        overlay.release("1", &[("game", file("1")), ("rules", file("1"))]);
        assert_eq!(update(), ["my rules"]);

        make(&overlay.path("game"), &[("mod", file("my mod"))]);
        overlay.release("2", &[("game", file("2")), ("mod", file("my mod")), ("rules", file("2"))]);
        assert_eq!(update(), copies);
        overlay.release("3", &[("game", file("3"))]);
        assert_eq!(update(), ["my mod"], "only the first update adopts");
    }
}

#[test]
fn an_install_whose_record_and_manifest_are_damaged_is_not_adopted_again() {
    let overlay = small();
    let update = |options: &str| {
        overlay.line(&format!("update /studio/stable game --adopt{options}")).succeeds()
    };
    make(&overlay.path("game"), &[("game", file("1"))]);
    overlay.release("1", &[("game", file("1"))]);
    update(" --download-only");
    update("");
    make(&overlay.path("game"), &[("mod", file("my mod"))]);
    overlay.release("2", &[("game", file("2")), ("mod", file("my mod"))]);
    assert!(kept(&overlay, &update("")).is_empty());
    for name in ["record", "manifest"] {
        fs::write(overlay.path("game/.ridgeline").join(name), "").unwrap();
    }
    update("");
    overlay.release("3", &[("game", file("2"))]);
    assert_eq!(kept(&overlay, &update("")), ["my mod"]);
}

#[test]
fn equal_files_that_were_linked_get_their_own_modes_back() {
    let overlay = small();
    overlay.release("1", &[("copy", file("111")), ("game", Thing::Program("111".into()))]);
    overlay.update();
    fs::remove_file(overlay.path("game/game")).unwrap();
    fs::hard_link(overlay.path("game/copy"), overlay.path("game/game")).unwrap();
    overlay.line("verify game").succeeds();
    overlay.assert_installed("1");
}

#[test]
fn a_file_that_was_only_touched_or_linked_is_not_the_players() {
    let overlay = small();
    overlay.release("1", &[("a", file("1")), ("b", file("1"))]);
    overlay.update();
    // As a tool that merges equal files does. Replacing one then changes the other's inode.
    fs::remove_file(overlay.path("game/b")).unwrap();
    fs::hard_link(overlay.path("game/a"), overlay.path("game/b")).unwrap();
    overlay.release("2", &[("a", file("2")), ("b", file("2"))]);
    assert_eq!(overlay.update()["displaced"], json!([]));
    overlay.assert_installed("2");
}

#[test]
fn an_install_of_an_earlier_version_is_read_once_and_an_untouched_one_not_at_all() {
    let (overlay, (totals, scanned)) = (small(), mpsc::channel());
    overlay.release("1", &[("a", file("111")), ("b", Thing::Program("111".into()))]);
    overlay.update();
    overlay.record_as_0_3_0();
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let install = Install::new(client, overlay.path("game")).with_progress(move |now| {
        if now.step == Step::Scanning && now.done == 0 {
            totals.send(now.total).unwrap();
        }
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for bytes in [6, 0] {
        // What changed in the same tick of the disk's clock as the record is read again.
        std::thread::sleep(Duration::from_millis(50));
        let outcome = runtime.block_on(install.update(&CHANNEL.parse().unwrap())).unwrap();
        assert!(outcome.changed.is_empty() && outcome.displaced.is_empty(), "{outcome:?}");
        assert_eq!(scanned.try_recv(), Ok(bytes));
    }
}
