//! Updates that are killed at an exact step, or meet a fault of the disk.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use super::player::kept;
use super::{CHANNEL, Thing, file, make, small};
use crate::common::{Outcome, Overlay, run, text};

impl Overlay {
    /// An update with one of the faults of `faults.c`.
    fn faulty_update(&self, fault: &str, value: &str) -> Command {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/releases/faults.c");
        let library = self.path("faults.so");
        run("cc", &["-shared", "-fPIC", "-o", text(&library), source]);
        let mut update = self.command();
        update.current_dir(self.path("")).args(["update", CHANNEL, "game"]);
        update.env("LD_PRELOAD", library).env(fault, value);
        update
    }

    fn kill_update_at(&self, path: &str) {
        let status = self.faulty_update("KILL_AT", path).status().unwrap();
        assert_eq!(status.signal(), Some(9), "{status}");
    }
}

#[test]
fn the_players_links_outlive_a_killed_update() {
    let (overlay, link) = (small(), |target: &str| Thing::Link(target.into()));
    overlay.release("1", &[("a", link("1")), ("m", file("1")), ("shipped", link("1"))]);
    overlay.update();
    let links = ["a", "own", "shipped"].map(|path| (path, link("2")));
    overlay.release("2", &[&links[..], &[("m", file("2"))]].concat());
    fs::remove_file(overlay.path("game/shipped")).unwrap();
    make(&overlay.path("game"), &[("own", link("/my/own")), ("shipped", link("/my/other"))]);

    overlay.kill_update_at("game/m");
    assert_eq!(kept(&overlay, &overlay.update()), ["/my/other", "/my/own"]);
    overlay.assert_installed("2");
}

#[test]
fn a_failure_after_a_killed_update_says_that_the_install_is_mixed() {
    let first = ["a", "b", "c"].map(|path| (path, file("1")));
    let replacing = ["a", "b", "c"].map(|path| (path, file("2")));
    for second in [&replacing[..], &first[..1]] {
        let mut overlay = small();
        overlay.release("1", &first);
        overlay.update();
        overlay.release("2", second);
        overlay.kill_update_at("game/b");

        overlay.kill("edge-0").unwrap();
        let offline = "update /studio/stable game --timeout 1";
        let error = overlay.line(offline).fails_with(5);
        assert!(error.contains("before starting the game"), "{error}");
        overlay.revive("edge-0");
        overlay.update();
        overlay.assert_installed("2");
        overlay.kill("edge-0").unwrap();
        assert!(!overlay.line(offline).fails_with(5).contains("before starting the game"));
    }
}

#[test]
fn one_failed_chmod_does_not_leave_a_game_that_cannot_run() {
    let overlay = small();
    overlay.release("1", &[("game", Thing::Program("1".into()))]);
    Outcome::of(&mut overlay.faulty_update("FAIL_FIRST_CHMOD", "1")).succeeds();
    overlay.assert_installed("1");
}
