//! Which of the player's links an update follows.

use std::fs;
use std::os::unix::fs::symlink;

use serde_json::json;

use super::{file, listing, make, small};

#[test]
fn two_folders_that_links_have_made_one_get_their_own_files() {
    let overlay = small();
    let voices = ["en/lines", "ja/lines", "ja/old/lines"];
    overlay.release("1", &voices.map(|path| (path, file(path))));
    for (target, is_moved) in [("game/ja", false), ("drive", true), ("drive/old", true)] {
        overlay.update();
        if is_moved {
            fs::rename(overlay.path("game/ja"), overlay.path("drive")).unwrap();
            symlink(overlay.path("drive"), overlay.path("game/ja")).unwrap();
        }
        fs::remove_dir_all(overlay.path("game/en")).unwrap();
        symlink(overlay.path(target), overlay.path("game/en")).unwrap();
        overlay.update();
        assert_eq!(voices.map(|path| overlay.text_at(path)), voices, "{target}");
        assert_eq!(overlay.line("verify game").succeeds()["changed"], json!([]));
        fs::remove_dir_all(overlay.path("game")).unwrap();
        let _ = fs::remove_dir_all(overlay.path("drive"));
    }
}

#[test]
fn a_part_goes_where_its_folder_was_linked_before_it_was_added() {
    let overlay = small();
    let parts = "once = ['settings']\npart.hd.paths = ['hd']";
    overlay.release_in_parts("1", "game hd/pack hd/settings", parts);
    overlay.update();
    fs::create_dir(overlay.path("drive")).unwrap();
    symlink(overlay.path("drive"), overlay.path("game/hd")).unwrap();
    overlay.line("update /studio/stable game --with hd").succeeds();
    fs::write(overlay.path("drive/settings"), "mine").unwrap();
    for choice in ["--without", "--with"] {
        overlay.line(&format!("update /studio/stable game {choice} hd")).succeeds();
    }
    assert!(overlay.path("drive/pack").exists());
    assert_eq!(overlay.text_at("hd/settings"), "mine");
}

#[test]
fn a_release_cannot_write_through_a_link_to_the_players_documents() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    make(&overlay.path("documents"), &[("thesis", file("mine"))]);
    let before = listing(&overlay.path("documents"));
    symlink(overlay.path("documents"), overlay.path("game/saves")).unwrap();
    let paths = "game saves/hook saves/thesis";
    overlay.release_in_parts("2", paths, "once = ['thesis']\npart.saves.paths = ['saves']");
    overlay.update();
    overlay.release_in_parts("3", paths, "once = ['thesis']");
    overlay.update();
    assert_eq!(listing(&overlay.path("documents")), before);
}

#[test]
fn a_folder_that_a_killed_update_has_made_can_be_moved_and_linked() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    overlay.release("2", &["dropped/a", "fresh/a", "game"].map(|path| (path, file("2"))));
    overlay.kill_update_at("game/game");
    for folder in ["dropped", "fresh"] {
        fs::rename(overlay.path("game").join(folder), overlay.path(folder)).unwrap();
        symlink(overlay.path(folder), overlay.path("game").join(folder)).unwrap();
    }
    overlay.release("3", &["fresh/a", "game"].map(|path| (path, file("3"))));
    overlay.update();
    assert!(!overlay.path("game/dropped/a").exists(), "a file of the killed update stays");
    assert_eq!(fs::read(overlay.path("fresh/a")).unwrap(), b"3");
}

#[test]
fn a_killed_update_opens_no_link_to_the_players_documents() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    make(&overlay.path("documents"), &[("known", file("2")), ("thesis", file("mine"))]);
    let before = listing(&overlay.path("documents"));
    symlink(overlay.path("documents"), overlay.path("game/saves")).unwrap();
    overlay.release("2", &["game", "saves/known"].map(|path| (path, file("2"))));
    overlay.kill_update_at("game/game");
    assert!(overlay.path("game/saves").is_symlink());
    overlay.release("3", &["game", "saves/hook"].map(|path| (path, file("3"))));
    overlay.update();
    assert_eq!(listing(&overlay.path("documents")), before);
}
