//! A kill, a power cut, an I/O error and a full disk, at each step of an update of long files.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use ridgeline_proof::Hash;
use serde_json::json;

use super::long_files::{LONG, patched};
use super::{Thing, file, make, small};
use crate::common::{Overlay, noise, run, text};

/// What a folder holds, without modes, since on NTFS every file looks executable.
fn listing(folder: &Path) -> BTreeMap<String, Thing<Hash>> {
    let mut things = super::listing(folder);
    for thing in things.values_mut() {
        if let Thing::Program(digest) = thing {
            *thing = Thing::File(*digest);
        }
    }
    things
}

/// An install that goes back and forth between `/studio/0` and `/studio/1`.
struct Trial {
    overlay: Overlay,
    versions: [BTreeMap<String, Thing<Hash>>; 2],
}

impl Trial {
    /// `changes` has each long file's path, and what the second version makes of it.
    fn new(changes: [(&str, Change); 2]) -> Self {
        let overlay = small();
        for (seed, (path, change)) in (1..).zip(changes) {
            let old = noise(seed, LONG + 300_000);
            make(&overlay.path("1"), &[(path, Thing::File(change(&old))), ("z", file("1"))]);
            make(&overlay.path("0"), &[(path, Thing::File(old)), ("z", file("0"))]);
        }
        let versions = ["0", "1"].map(|version| {
            let options = format!("--channel /studio/at-{version} --game fern");
            overlay.line(&format!("publish {version} /studio/{version} {options}")).succeeds();
            listing(&overlay.path(version))
        });
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/releases/steps.c");
        run("cc", &["-shared", "-fPIC", "-o", text(&overlay.path("steps.so")), source]);
        Self { overlay, versions }
    }

    /// One file grows, and one shrinks.
    fn in_place() -> Self {
        Self::new([
            ("a", |old| [patched(old), noise(8, 200_000)].concat()),
            ("b", |old| patched(&old[..LONG])),
        ])
    }

    /// Brings a folder to a version with no fault, and requires that nothing is taken for the player's.
    #[track_caller]
    fn bring(&self, folder: &str, version: usize) {
        let report = self.overlay.line(&format!("update /studio/at-{version} {folder}")).succeeds();
        assert_eq!(listing(&self.overlay.path(folder)), self.versions[version]);
        assert_eq!(report["displaced"], json!([]));
        assert_eq!(
            fs::read_dir(self.overlay.path(folder).join(".ridgeline/stage")).unwrap().count(),
            0
        );
    }

    /// Unless the install says that it is half done, it must be the release that it names. Says whether
    /// one of its files is neither old nor new.
    #[track_caller]
    fn check_its_word(&self, folder: &Path) -> bool {
        let said = ridgeline_install::installed(folder).unwrap();
        let found = listing(folder);
        if !said.is_half_done {
            assert_eq!(found, self.versions[usize::from(said.release.as_str() == "/studio/1")]);
        }
        found
            .iter()
            .any(|(path, thing)| self.versions.iter().all(|version| version[path] != *thing))
    }

    /// Brings the fault at each step in turn, and then calls `after`. Gives how often a file was left mixed.
    fn sweep(&self, fault: &str, mut after: impl FnMut()) -> usize {
        let overlay = &self.overlay;
        let game = overlay.path("disk/game");
        let mut mixed = 0;
        for step in 1.. {
            println!("{fault} at step {step}");
            self.bring("disk/game", 0);
            let mut update = overlay.command();
            update.current_dir(overlay.path("")).args(["update", "/studio/at-1", "disk/game"]);
            update.env("LD_PRELOAD", overlay.path("steps.so")).env("FAULT", fault);
            update
                .env("STEPS_IN", game.canonicalize().unwrap())
                .env("FAULT_STEP", step.to_string());
            let output = update.output().unwrap();
            let error = String::from_utf8_lossy(&output.stderr);
            match output.status.code() {
                Some(0) => assert_eq!(listing(&game), self.versions[1]),
                Some(1) if fault == "full" && error.contains("half done") => {}
                Some(1) => assert_eq!(listing(&game), self.versions[0], "{error}"),
                code => assert!(code.is_none() && fault == "kill", "{output:?}"),
            }
            if fs::remove_dir(overlay.path("faulted")).is_err() {
                assert!(output.status.success() && step > 20, "{output:?}");
                break;
            }
            mixed += usize::from(self.check_its_word(&game));
            after();
            // Otherwise the next step's first update goes back from where this one stopped.
            if step % 2 == 0 {
                self.bring("disk/game", 1);
            }
        }
        mixed
    }
}

type Change = fn(&[u8]) -> Vec<u8>;

#[test]
fn a_patch_in_place_that_is_killed_is_finished_or_taken_back() {
    assert!(Trial::in_place().sweep("kill", || {}) >= 4);
}

#[test]
fn a_patch_in_place_that_meets_an_error_leaves_the_old_release() {
    assert_eq!(Trial::in_place().sweep("error", || {}), 0);
}

#[test]
fn a_patch_in_place_whose_disk_fills_up_leaves_the_old_release_or_says_otherwise() {
    Trial::in_place().sweep("full", || {});
}

/// These need root and loop devices.
#[cfg(feature = "program-tests")]
mod on_real_disks {
    use super::*;
    use crate::common::Mount;

    /// A copy of the disk's image has only what has reached the device, as after a power cut.
    fn cut_the_power(trial: &Trial, system: &str) -> usize {
        let overlay = &trial.overlay;
        let disk = Mount::formatted(overlay, system, "disk");
        trial.bring("disk/game", 0);
        // There is no room for two whole files.
        disk.leave_free(LONG as u64 * 3 / 2);
        let mut mixed = 0;
        trial.sweep("kill", || {
            // At worst the system has written the installed files early, and nothing else.
            for path in ["disk/game/a", "disk/game/b"] {
                fs::File::open(overlay.path(path)).unwrap().sync_all().unwrap();
            }
            run(
                "cp",
                &[
                    "--sparse=always",
                    text(&overlay.path("disk.img")),
                    text(&overlay.path("cut.img")),
                ],
            );
            let cut = Mount::image(overlay, system, "cut");
            mixed += usize::from(trial.check_its_word(&overlay.path("cut/game")));
            trial.bring("cut/game", 1);
            drop(cut);
            fs::remove_file(overlay.path("cut.img")).unwrap();
        });
        mixed
    }

    fn in_turn() -> Trial {
        let shifted: Change = |old| [b"shifted", &patched(old)[..]].concat();
        Trial::new([("a", shifted), ("b", shifted)])
    }

    #[test]
    fn a_patch_in_place_outlasts_a_power_cut_on_ext4() {
        assert!(cut_the_power(&Trial::in_place(), "ext4") >= 4);
    }

    #[test]
    fn a_patch_in_place_outlasts_a_power_cut_on_xfs() {
        assert!(cut_the_power(&Trial::in_place(), "xfs") >= 4);
    }

    #[test]
    fn a_patch_in_place_outlasts_a_power_cut_on_ntfs() {
        assert!(cut_the_power(&Trial::in_place(), "ntfs") >= 4);
    }

    fn meet_errors_and_a_full_disk(system: &str) {
        let trial = Trial::in_place();
        let _disk = Mount::formatted(&trial.overlay, system, "disk");
        assert_eq!(trial.sweep("error", || {}), 0);
        trial.sweep("full", || {});
    }

    #[test]
    fn a_patch_in_place_outlasts_errors_and_a_full_disk_on_ext4() {
        meet_errors_and_a_full_disk("ext4");
    }

    #[test]
    fn a_patch_in_place_outlasts_errors_and_a_full_disk_on_xfs() {
        meet_errors_and_a_full_disk("xfs");
    }

    #[test]
    fn a_patch_in_place_outlasts_errors_and_a_full_disk_on_ntfs() {
        meet_errors_and_a_full_disk("ntfs");
    }

    #[test]
    fn files_that_take_turns_outlast_a_power_cut() {
        assert_eq!(cut_the_power(&in_turn(), "ext4"), 0);
    }

    #[test]
    fn files_that_take_turns_are_rebuilt_after_an_error() {
        let trial = in_turn();
        let disk = Mount::tmpfs(trial.overlay.path("disk"), 64);
        trial.bring("disk/game", 0);
        disk.leave_free(LONG as u64 * 5 / 4);
        let planned = trial.overlay.line("update /studio/at-1 disk/game --dry-run").succeeds();
        assert!(planned["bytes_of_room"].as_u64().unwrap() < LONG as u64 * 5 / 4, "{planned}");
        for fault in ["error", "full"] {
            assert_eq!(trial.sweep(fault, || {}), 0);
        }
    }
}
