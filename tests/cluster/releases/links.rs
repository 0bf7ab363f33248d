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
