//! `publish --each` serves every file with the bytes that it has, or says why not.

use std::fs::{self, File};
use std::io::Write;
use std::process::Child;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_proof::testing::name;
use ridgeline_registry_client::NameState;

use super::{EACH, block_on, start, studio};
use crate::common::{Overlay, eventually};

/// A running `publish --each`, which logs to the file `said`.
struct Follower(Child);

impl Follower {
    fn start(overlay: &Overlay) -> Self {
        Self::of(overlay, &format!("{EACH} --follow"))
    }

    fn of(overlay: &Overlay, line: &str) -> Self {
        let mut command = overlay.command();
        command.args(line.split(' '));
        command.current_dir(overlay.path("")).stderr(File::create(overlay.path("said")).unwrap());
        Self(command.spawn().unwrap())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn has_said(overlay: &Overlay, words: &str) -> bool {
    fs::read_to_string(overlay.path("said")).unwrap().contains(words)
}

#[test]
fn a_rerun_packs_no_published_file_into_a_new_tree() {
    let overlay = start(&[]);
    for run in 0..2 {
        for number in 0..20 {
            overlay.write(&format!("replays/{number}-{run}.dem"), format!("match {number}-{run}"));
        }
        assert_eq!(overlay.line(EACH).succeeds()["new_names"], 20);
    }
    let names = Vec::from_iter((0..20).map(|at| name(&format!("/studio/replays/{at}-1.dem"))));
    let states = block_on(async { studio(&overlay).await.registry().look_up(&names).await });
    let mut leaves = std::collections::HashMap::new();
    for state in states.unwrap() {
        let NameState::Bound(binding) = state else { panic!("{state:?}") };
        leaves.insert(binding.trees[0].root, u64::from(binding.trees[0].leaves));
    }
    assert_eq!(leaves.values().sum::<u64>(), 20);
    assert_eq!(overlay.get("/studio/replays/7-1.dem", &[]).unwrap(), b"match 7-1");
}

#[test]
fn a_rerun_that_publishes_nothing_does_not_lengthen_the_signing_record() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "one");
    let keys = overlay.config().key_folder().unwrap().folder_of(&"studio".parse().unwrap());
    let [first, second] = [(); 2].map(|()| {
        overlay.line(EACH).succeeds();
        fs::metadata(keys.join("signed")).unwrap().len()
    });
    assert_eq!(first, second);
}

#[test]
fn a_new_file_beside_a_secret_needs_public_though_the_first_is_published() {
    let overlay = start(&[]);
    overlay.write("replays/a.pak", "released");
    overlay.line(EACH).succeeds();
    overlay.line("secret new secret").succeeds();
    overlay.line("publish replays/a.pak /studio/replays/b.pak --secret secret").succeeds();
    assert_eq!(overlay.line(EACH).succeeds()["already_published"], 1);

    overlay.write("replays/c.pak", "unreleased");
    assert!(overlay.line(EACH).fails_with(1).contains("--public"));
    assert_eq!(overlay.get("/studio/replays/c.pak", &[]), Err(3));
    assert_eq!(overlay.line(&format!("{EACH} --public")).succeeds()["new_names"], 1);
}

#[test]
fn other_bytes_under_a_retired_name_are_a_failure() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "monday");
    overlay.line(EACH).succeeds();
    overlay.line("retire /studio/replays/1.dem").succeeds();
    assert_eq!(overlay.line(EACH).succeeds()["retired"], 1);
    overlay.write("replays/1.dem", "friday");
    assert!(overlay.line(EACH).fails_with(1).contains("/studio/replays/1.dem"));
}

#[test]
fn a_follower_reports_a_published_file_that_has_other_bytes_now() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "monday");
    let _follower = Follower::start(&overlay);
    overlay.wait_for("/studio/replays/1.dem", "monday");
    overlay.write("replays/1.dem", "friday");
    eventually("it says so", || has_said(&overlay, "/studio/replays/1.dem"));
}

#[test]
fn a_file_that_may_be_a_key_stops_no_other() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "one");
    overlay.write("replays/1.id", "5a".repeat(32));
    overlay.line("secret new replays/game.secret").succeeds();
    let refused = overlay.line(EACH).fails_with(1);
    for part in ["published 1 files", "1.id", "--allow-hex-files", "game.secret"] {
        assert!(refused.contains(part), "{refused}");
    }

    let follower = Follower::start(&overlay);
    eventually("it says so", || has_said(&overlay, "1.id"));
    overlay.write("replays/2.dem", "two");
    overlay.wait_for("/studio/replays/2.dem", "two");
    drop(follower);
    assert_eq!(overlay.listed("names"), 2);
    let allowed = overlay.line(&format!("{EACH} --allow-hex-files --exclude *.secret"));
    assert_eq!(allowed.succeeds()["new_names"], 1);
}

#[test]
fn by_default_a_closed_file_waits_for_its_writer_to_go_on() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "the first half");
    for options in ["", " --follow"] {
        let mut run =
            Follower::of(&overlay, &format!("publish --each replays /studio/replays{options}"));
        eventually("it says why it waits", || has_said(&overlay, "unchanged for 600s"));
        sleep(Duration::from_secs(4));
        assert_eq!(run.0.try_wait().unwrap(), None);
        assert_eq!(overlay.listed("names"), 0);
    }
}

#[test]
fn a_file_that_is_closed_between_two_writes_is_published_whole() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "the first half");
    let each = "publish --each replays /studio/replays --unchanged-for 20";
    let _follower = Follower::of(&overlay, &format!("{each} --follow"));
    sleep(Duration::from_secs(4));
    let reopened = File::options().append(true).open(overlay.path("replays/1.dem"));
    reopened.unwrap().write_all(b", and the second").unwrap();
    // A single run does not leave a file behind that has stopped changing.
    assert_eq!(overlay.line(each).succeeds()["being_written"], 0);
    assert_eq!(
        overlay.get("/studio/replays/1.dem", &[]).unwrap(),
        b"the first half, and the second"
    );
}

#[test]
fn a_file_that_is_deleted_while_it_rests_is_reported() {
    let overlay = start(&[]);
    for options in ["", " --follow"] {
        overlay.write("replays/1.dem", "short-lived");
        let mut run =
            Follower::of(&overlay, &format!("publish --each replays /studio/replays{options}"));
        eventually("it waits", || has_said(&overlay, "--unchanged-for 0"));
        fs::remove_file(overlay.path("replays/1.dem")).unwrap();
        eventually("it says so", || has_said(&overlay, "1.dem\" was moved or deleted"));
        if options.is_empty() {
            assert_eq!(run.0.wait().unwrap().code(), Some(1));
        }
    }
}
