//! A new folder with many files is staged in its final shape.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use serde_json::json;

use super::player::{kept, update_meanwhile};
use super::{Thing, downloaded, file, listing, make, small};
use crate::common::{Overlay, noise, text};

impl Overlay {
    /// Publishes a hundred files under `data`, and these things.
    fn release_many(&self, version: &str, more: &[(&str, Thing)]) {
        for number in 0..100 {
            let path = format!("data/{}/{number}", number % 5);
            make(&self.path(version), &[(&path, Thing::File(noise(number, 5000)))]);
        }
        self.release(version, more);
    }

    /// Kills an update just before it places `data`, and says where that is staged.
    fn leave_a_tree(&self) -> PathBuf {
        self.kill_update_at("game/data");
        let mut staged = fs::read_dir(self.path("game/.ridgeline/stage")).unwrap();
        staged.next().unwrap().unwrap().path()
    }
}

#[test]
fn a_staged_folder_serves_the_next_release_and_brings_nothing_that_this_lacks() {
    let overlay = small();
    let first = [
        ("data/a/deep", file("1")),
        ("data/b", file("1")),
        ("data/gone/c", file("1")),
        ("data/cut", file("longer")),
    ];
    overlay.release_many("1", &[&first[..], &[("data/tool", Thing::Program("1".into()))]].concat());
    let tree = overlay.leave_a_tree();
    let inode = tree.metadata().unwrap().ino();
    make(&overlay.path("documents"), &[("thesis", file("mine"))]);
    let outside = listing(&overlay.path("documents"));
    let link = |path| Thing::Link(text(&overlay.path(path)).into());
    make(&tree, &[("new", link("documents")), ("plain", link("documents/thesis"))]);

    overlay.release_many(
        "2",
        &[
            ("data/a", Thing::Program("2".into())),
            ("data/b/deep", file("2")),
            ("data/cut", file("long")),
            ("data/empty", Thing::Folder),
            ("data/link", Thing::Link("a".into())),
            ("data/new/thesis", file("2")),
            ("data/plain", file("")),
            ("data/tool", file("1")),
        ],
    );
    let report = overlay.update();
    overlay.assert_installed("2");
    assert!(downloaded(&report) < 100_000, "{report}");
    assert_eq!(overlay.path("game/data").metadata().unwrap().ino(), inode);
    assert_eq!(listing(&overlay.path("documents")), outside);
}

#[test]
fn a_folder_that_the_game_makes_meanwhile_gets_the_files_one_by_one() {
    let overlay = small();
    overlay.release_many("1", &[("data/options", file("1"))]);
    let game = overlay.path("game");
    let save = move || make(&game, &[("data/options", file("mine")), ("data/save", file("save"))]);
    let outcome = update_meanwhile(&overlay, save).unwrap();
    assert_eq!(kept(&overlay, &json!(outcome)), ["mine"]);
    make(&overlay.path("1"), &[("data/save", file("save"))]);
    overlay.assert_installed("1");
}

#[test]
fn a_failed_commit_takes_a_whole_folder_back_to_the_stage() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    overlay.release_many("2", &[("data/link", Thing::Link("0".into()))]);
    let manifest = overlay.path("game/.ridgeline/manifest.new");
    update_meanwhile(&overlay, move || _ = fs::remove_file(&manifest)).unwrap_err();
    overlay.assert_installed("1");
    assert!(downloaded(&overlay.update()) < 100_000);
    overlay.assert_installed("2");
}
