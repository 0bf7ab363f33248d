//! Files that may be another game's are kept when they are replaced, in a patch's room.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs;
use std::ptr::{null, null_mut};
use std::time::UNIX_EPOCH;

use ridgeline_client::Status;
use ridgeline_durable::state_file;
use ridgeline_ffi::{ridgeline_close, ridgeline_open, ridgeline_restore};
use ridgeline_proof::Hash;
use serde::Serialize;
use serde_json::json;

use super::{CHANNEL, MIB, Thing, file, listing, make, small};
use crate::common::{Overlay, eventually, noise, text};

/// A path in the record of versions up to 0.3.1.
#[derive(Serialize)]
enum Claim {
    Folder,
    Link,
    File(Hash, Option<(u64, u128)>),
}

impl Overlay {
    /// Leaves the install as version 0.3.0 would, which did not record who had put each file there.
    pub(super) fn record_as_0_3_0(&self) {
        let release = self.line("verify game --dry-run").succeeds()["release"].clone();
        let mut placed = BTreeMap::new();
        for (path, thing) in listing(&self.path("game")) {
            let found = self.path("game").join(&path).symlink_metadata().unwrap();
            let modified = found.modified().unwrap().duration_since(UNIX_EPOCH).unwrap();
            let claim = match thing {
                Thing::Folder => Claim::Folder,
                Thing::Link(_) => Claim::Link,
                Thing::File(digest) | Thing::Program(digest) => {
                    Claim::File(digest, Some((found.len(), modified.as_nanos())))
                }
            };
            placed.insert(path, claim);
        }
        let own = self.path("game/.ridgeline");
        let record = (release.as_str(), placed, BTreeMap::<String, Claim>::new());
        state_file::write(&own.join("install"), 1, &record).unwrap();
        state_file::write(&own.join("channels"), 1, &vec![CHANNEL]).unwrap();
        fs::remove_file(own.join("record")).unwrap();
    }

    /// Installs a first release, so that nothing says whether the next one on the channel is the same game.
    pub(super) fn install_as_another_game(&self, things: &[(&str, Thing)]) {
        make(&self.path("1"), things);
        self.line("publish 1 /studio/0 --channel /studio/other --game fern").succeeds();
        self.line(&format!("publish 1 /studio/1 --channel {CHANNEL} --delta-from /studio/0"))
            .succeeds();
        self.line("update /studio/other game").succeeds();
    }

    fn bytes_kept(&self) -> usize {
        let files = fs::read_dir(self.path("game/.ridgeline/replaced")).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len() as usize).sum()
    }
}

/// The bytes that `restore` gives for `path`.
pub fn restored(overlay: &Overlay, path: &str) -> Vec<u8> {
    let report = overlay.ridgeline(&["restore", "game", path]).succeeds();
    fs::read(overlay.path(report["displaced"][0].as_str().unwrap())).unwrap()
}

#[test]
fn a_replaced_file_takes_the_room_of_its_patches_and_outlives_them_all() {
    let overlay = small();
    let original = noise(1, 16 * MIB);
    overlay.install_as_another_game(&[
        ("pack", Thing::Program(original.clone())),
        ("same", file("1")),
    ]);
    let mut pack = original.clone();
    for (patches, version) in [(1, "2"), (2, "3")] {
        pack.splice(
            patches * 5 * MIB..patches * 5 * MIB + MIB / 4,
            noise(patches as u64 + 1, 1000),
        );
        overlay.release(version, &[("pack", Thing::File(pack.clone())), ("same", file("1"))]);
        assert_eq!(overlay.update()["displaced"], json!([]));
        let kept = overlay.bytes_kept();
        assert!((patches * MIB / 4..patches * MIB / 3).contains(&kept), "{kept}");
        assert!(restored(&overlay, "pack") == original);
    }
    overlay.release("4", &[("same", file("1"))]);
    overlay.update();
    overlay.assert_installed("4");

    let listed = overlay.line("restore game").succeeds();
    assert_eq!(listed["restorable"], json!([{ "path": "pack", "length": 16 * MIB }]));
    assert!(restored(&overlay, "pack") == original);
    assert!(matches!(
        listing(&overlay.path("game/.ridgeline/displaced/1"))["pack"],
        Thing::Program(_)
    ));
    assert!(overlay.line("restore game same").fails_with(3).contains("no earlier version"));
}

/// Kills an update once the bytes of `a` are only in a staged file. Gives those bytes.
pub fn kill_while_bytes_move(overlay: &Overlay) -> Vec<u8> {
    let original = noise(1, MIB);
    overlay.install_as_another_game(&[("a", Thing::File(original.clone()))]);
    overlay.release("2", &[("a", file("2")), ("b", Thing::File(original.clone()))]);
    overlay.kill_update_at("game/b");
    original
}

#[test]
fn bytes_that_are_only_in_a_staged_file_can_be_restored_at_once() {
    let overlay = small();
    let original = kill_while_bytes_move(&overlay);
    assert!(restored(&overlay, "a") == original);
}

#[test]
fn bytes_that_are_only_in_a_staged_file_outlive_a_damaged_record() {
    let overlay = small();
    let original = kill_while_bytes_move(&overlay);
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release("3", &[("a", file("3"))]);
    overlay.update();
    assert!(restored(&overlay, "a") == original);
}

#[test]
fn bytes_that_are_only_in_a_staged_file_outlive_a_backup_by_hard_links_and_a_preload() {
    let overlay = small();
    let original = kill_while_bytes_move(&overlay);
    crate::common::run("cp", &["-al", text(&overlay.path("game")), text(&overlay.path("backup"))]);
    overlay.release("3", &[("a", file("3"))]);
    overlay.line("update /studio/stable game --download-only").succeeds();
    overlay.update();
    assert!(restored(&overlay, "a") == original);
}

#[test]
fn bytes_that_a_killed_update_was_moving_to_another_file_outlive_a_change_of_release() {
    let overlay = small();
    let original = kill_while_bytes_move(&overlay);
    overlay.release("3", &[("a", file("3"))]);
    overlay.update();
    overlay.assert_installed("3");
    assert!(restored(&overlay, "a") == original);
}

#[test]
fn a_damaged_install_gives_no_wrong_file_and_gives_the_right_one_once_it_is_repaired() {
    let overlay = small();
    let original = noise(1, MIB);
    overlay.install_as_another_game(&[("pack", Thing::File(original.clone()))]);
    overlay.release("2", &[("pack", Thing::File([&original[..], b"more"].concat()))]);
    overlay.update();
    super::rot(&overlay.path("game/pack"), 1000);
    assert!(overlay.line("restore game pack").fails_with(1).contains("repair it first"));
    overlay.line("verify game").succeeds();
    assert!(restored(&overlay, "pack") == original);
}

#[test]
fn what_a_get_has_replaced_can_be_restored() {
    let overlay = small();
    let original = noise(1, MIB);
    overlay.install_as_another_game(&[("pack", Thing::File(original.clone()))]);
    overlay.release("2", &[("pack", Thing::File([&original[..], b"more"].concat()))]);
    overlay.line("get /studio/2 -o game").succeeds();
    assert!(restored(&overlay, "pack") == original);
}

#[test]
fn a_version_that_cannot_be_restored_does_not_hold_back_a_later_one() {
    let overlay = small();
    overlay.install_as_another_game(&[("mod", file("first"))]);
    overlay.release("2", &[("mod", file("second"))]);
    overlay.update();
    overlay.release("3", &[("mod", file("third"))]);
    overlay.line("channel set /studio/beta /studio/3").succeeds();
    overlay.line("update /studio/beta game").succeeds();
    fs::remove_file(overlay.path("game/.ridgeline/replaced/1.chunks")).unwrap();

    overlay.line("restore game mod").fails_with(1);
    assert_eq!(fs::read(overlay.path("game/.ridgeline/displaced/1/mod")).unwrap(), b"second");
}

#[test]
#[expect(unsafe_code, reason = "the C library takes raw pointers")]
fn the_c_library_restores_one_file_or_all_that_it_can() {
    let overlay = small();
    let original = noise(1, MIB);
    let pack = ("a", Thing::File(original.clone()));
    overlay.install_as_another_game(&[pack, ("b", file("my b")), ("c/d", file("my d"))]);
    let pack = ("a", Thing::File([&original[..], b"more"].concat()));
    overlay.release("2", &[pack, ("b", file("2")), ("c/d", file("2"))]);
    overlay.update();
    let config = CString::new(text(overlay.config_path())).unwrap();
    let folder = CString::new(text(&overlay.path("game"))).unwrap();
    let mut client = null_mut();
    // SAFETY: each pointer is null, a string or room for a pointer.
    assert_eq!(unsafe { ridgeline_open(config.as_ptr(), null(), 0, &raw mut client) }, Status::Ok);
    // SAFETY: the client is open, and each pointer is null or a string.
    let restore = |path| unsafe { ridgeline_restore(client.as_ref(), folder.as_ptr(), path) };
    let displaced = overlay.path("game/.ridgeline/displaced");
    let take_restored = || {
        let mut things = listing(&displaced.join("1"));
        things.retain(|_, thing| *thing != Thing::Folder);
        fs::remove_dir_all(&displaced).unwrap();
        things
    };
    let mut expected = listing(&overlay.path("1"));
    expected.remove("c");

    assert_eq!(restore(c"none".as_ptr()), Status::NotFound);
    assert_eq!(restore(c"c/d".as_ptr()), Status::Ok);
    assert_eq!(take_restored(), [("c/d".into(), expected["c/d"].clone())].into());
    assert_eq!(restore(null()), Status::Ok);
    assert_eq!(take_restored(), expected);

    super::rot(&overlay.path("game/a"), 1000);
    assert_ne!(restore(null()), Status::Ok);
    expected.remove("a");
    assert_eq!(take_restored(), expected);
    // SAFETY: it is open, and not used again.
    unsafe { ridgeline_close(client) };
}

/// A launcher of 0.3.1 that runs on the install displaces the file, and stores none of its chunks.
#[test]
fn chunks_that_are_only_in_a_displaced_file_are_found() {
    let overlay = small();
    let original = noise(1, MIB);
    overlay.install_as_another_game(&[("pack", Thing::File(original.clone()))]);
    overlay.release("2", &[("pack", Thing::File([&original[..], b"more"].concat()))]);
    overlay.update();
    let home = overlay.path("game/.ridgeline/displaced/1");
    fs::create_dir_all(&home).unwrap();
    fs::rename(overlay.path("game/pack"), home.join("pack")).unwrap();
    overlay.release("3", &[("pack", file("3"))]);
    overlay.update();
    assert!(restored(&overlay, "pack") == original);
}

/// Whether a file can be restored, if the one that replaced it is deleted before the next update.
fn is_restored_after_a_loss(before_the_update: impl FnOnce(&Overlay)) -> bool {
    let overlay = small();
    let the_mod = noise(1, 300_000);
    overlay.install_as_another_game(&[("a", Thing::File(the_mod.clone()))]);
    overlay.release("2", &[("a", Thing::File([&the_mod[..], b"more"].concat()))]);
    overlay.update();
    assert!(restored(&overlay, "a") == the_mod);
    fs::remove_dir_all(overlay.path("game/.ridgeline/displaced")).unwrap();
    fs::remove_file(overlay.path("game/a")).unwrap();
    overlay.release("3", &[("a", file("3"))]);
    before_the_update(&overlay);
    let warnings = overlay.update()["warnings"].to_string();
    let is_restored =
        overlay.line("restore game a").code == 0 && restored(&overlay, "a") == the_mod;
    assert_eq!(warnings.contains("can no longer be restored"), !is_restored, "{warnings}");
    is_restored
}

#[test]
fn a_replaced_file_outlasts_the_loss_of_the_one_that_replaced_it() {
    assert!(is_restored_after_a_loss(|_| {}));
}

fn retire_the_second(overlay: &Overlay) {
    overlay.line("retire /studio/2").succeeds();
    eventually("edges have heard", || overlay.get("/studio/2/a", &[]) == Err(3));
}

/// Such a file was shipped by the studio, and the player has deleted most of its bytes.
#[test]
fn an_update_says_so_if_a_difference_has_lost_its_successor_and_that_ones_release() {
    assert!(!is_restored_after_a_loss(retire_the_second));
}

#[test]
fn what_may_be_the_players_outlasts_the_loss_of_its_successor_and_of_that_ones_release() {
    let overlay = small();
    let the_mod = noise(1, 300_000);
    overlay.release("1", &[("a", Thing::File(the_mod.clone()))]);
    overlay.update();
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release("2", &[("a", Thing::File([&the_mod[..], b"more"].concat()))]);
    overlay.update();
    fs::remove_file(overlay.path("game/a")).unwrap();
    overlay.release("3", &[("a", file("3"))]);
    retire_the_second(&overlay);
    assert_eq!(overlay.update()["warnings"], json!([]));
    assert!(fs::read(overlay.path("game/.ridgeline/displaced/1/a")).unwrap() == the_mod);
}

#[test]
fn a_replaced_file_outlasts_its_successor_becoming_the_players() {
    let overlay = small();
    let the_mod = noise(1, 300_000);
    overlay.install_as_another_game(&[("a", Thing::File(the_mod.clone()))]);
    overlay.release("2", &[("a", Thing::File([&the_mod[..], b"more"].concat()))]);
    overlay.update();
    overlay.release_in_parts("3", "a game", "once = ['a']");
    overlay.line("retire /studio/2").succeeds();
    eventually("edges have heard", || overlay.get("/studio/2/a", &[]) == Err(3));
    overlay.update();
    fs::write(overlay.path("game/a"), "saved").unwrap();
    assert!(restored(&overlay, "a") == the_mod);
}

/// The successor of a replaced file becomes the player's while the record is damaged.
fn give_away_with_a_damaged_record(before_the_update: impl FnOnce(&Overlay)) {
    let overlay = small();
    let the_mod = noise(1, 300_000);
    overlay.install_as_another_game(&[("a", Thing::File(the_mod.clone())), ("game", file("1"))]);
    let successor = Thing::File([&the_mod[..], b"more"].concat());
    overlay.release("2", &[("a", successor), ("game", file("1"))]);
    overlay.update();
    fs::write(overlay.path("game/.ridgeline/record"), "").unwrap();
    overlay.release_in_parts("3", "a game", "once = ['a']");
    before_the_update(&overlay);
    assert_eq!(overlay.update()["warnings"], json!([]));
    fs::write(overlay.path("game/a"), "saved").unwrap();
    assert!(restored(&overlay, "a") == the_mod);
}

#[test]
fn a_replaced_file_outlasts_its_successor_becoming_the_players_while_the_record_is_damaged() {
    give_away_with_a_damaged_record(|_| {});
}

#[test]
fn a_replaced_file_outlasts_its_successor_becoming_the_players_in_a_killed_update() {
    give_away_with_a_damaged_record(|overlay| overlay.kill_update_at("game/game"));
}

#[test]
#[cfg(feature = "program-tests")]
fn an_update_needs_no_room_for_what_the_player_has_deleted() {
    let overlay = small();
    let disk = crate::common::Mount::tmpfs(overlay.path("game"), 64);
    let pack = noise(1, 8 * MIB);
    overlay.install_as_another_game(&[("a", Thing::File(pack.clone()))]);
    overlay.release("2", &[("a", Thing::File([&pack[..], b"more"].concat()))]);
    overlay.update();
    fs::remove_file(overlay.path("game/a")).unwrap();
    overlay.release("3", &[("a", file("3"))]);
    disk.leave_free(12 * MIB as u64);
    assert_eq!(overlay.update()["warnings"].as_array().unwrap().len(), 1);
}
