//! Temporary files of commands that are interrupted.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::start;
use crate::common::{eventually, noise};

#[test]
fn an_interrupted_delta_leaves_no_temporary_files() {
    let mut overlay = start(&[]);
    for release in [1, 2] {
        overlay.write("build/a.pak", [noise(0, 1_000_000), noise(release, 1000)].concat());
        overlay.line(&format!("publish build /studio/{release}")).succeeds();
    }
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    // The delta cannot be stored, so the command is still there for the signal.
    overlay.kill("origin-1").and_then(|()| overlay.kill("origin-2")).unwrap();
    let temporary = overlay.path("temporary");
    fs::create_dir(&temporary).unwrap();
    let count = || fs::read_dir(&temporary).unwrap().count();
    for words in ["channel set", "rollout start --percent 5"] {
        let mut command = overlay.command();
        command.args(words.split(' ')).args(["/studio/stable", "/studio/2", "--delta"]);
        let mut mover = command.env("TMPDIR", &temporary).spawn().unwrap();
        eventually("the delta is begun", || count() > 0);
        kill_process(Pid::from_child(&mover), Signal::TERM).unwrap();
        assert!(!mover.wait().unwrap().success());
        assert_eq!(count(), 0, "{words}");
    }
}
