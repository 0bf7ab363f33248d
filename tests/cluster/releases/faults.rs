//! Updates that are killed or paused at an exact step, or meet a fault of the disk.

use std::fs;
use std::os::unix::fs::symlink;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use ridgeline_proof::limits::LEASE;

use super::player::kept;
use super::{CHANNEL, Thing, file, make, rot, small};
use crate::common::{Outcome, Overlay, eventually, run, text};

impl Overlay {
    /// An update with one of the faults of `faults.c`.
    pub(super) fn faulty_update(&self, fault: &str, value: &str) -> Command {
        self.faulty(&["update", CHANNEL, "game"], fault, value)
    }

    pub(crate) fn faulty(&self, arguments: &[&str], fault: &str, value: &str) -> Command {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/releases/faults.c");
        let library = self.path("faults.so");
        run("cc", &["-shared", "-fPIC", "-o", text(&library), source]);
        let mut command = self.command();
        command.current_dir(self.path("")).args(arguments);
        command.env("LD_PRELOAD", library).env(fault, value);
        command
    }

    pub(super) fn kill_update_at(&self, path: &str) {
        let status = self.faulty_update("KILL_AT", path).status().unwrap();
        assert_eq!(status.signal(), Some(9), "{status}");
    }

    /// Does something while a faulty update waits where its `PAUSE_AT` says.
    pub(super) fn while_paused(&self, mut update: Command, act: impl FnOnce()) -> Outcome {
        std::thread::scope(|scope| {
            let update = scope.spawn(move || Outcome::of(&mut update));
            eventually("the update has paused", || self.path("paused").exists());
            act();
            fs::remove_dir(self.path("paused")).unwrap();
            update.join().unwrap()
        })
    }
}

/// An update to release 2 whose key's lease runs out among its renames.
fn outlast_the_lease(act: impl FnOnce(&Overlay)) -> (Overlay, Outcome) {
    let overlay = small();
    overlay.release("1", &["a", "b", "dropped"].map(|path| (path, file("1"))));
    overlay.update();
    overlay.release("2", &["a", "b", "new"].map(|path| (path, file("2"))));
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/b"), || {
        act(&overlay);
        std::thread::sleep(LEASE);
    });
    (overlay, outcome)
}

#[test]
fn a_release_that_is_revoked_among_its_renames_is_taken_back() {
    let (overlay, outcome) = outlast_the_lease(Overlay::revoke_key);
    assert!(!outcome.fails_with(4).contains("half done"));
    overlay.assert_installed("1");
    verify_says_revoked(&overlay, "/studio/1");
}

#[test]
fn a_slow_commit_ends_though_its_key_is_replaced_meanwhile() {
    let (overlay, outcome) = outlast_the_lease(|overlay| {
        overlay.revoke_key();
        overlay.line("key add studio").succeeds();
        overlay.line("key resign studio").succeeds();
    });
    outcome.succeeds();
    overlay.assert_installed("2");
}

#[test]
fn on_a_disk_with_one_time_edits_that_keep_it_are_seen_and_kept() {
    let overlay = small();
    let on_fat = || overlay.faulty_update("FAT_TIMES", "1");
    overlay.release("1", &["a", "b", "stays"].map(|path| (path, file("1111"))));
    Outcome::of(&mut on_fat()).succeeds();
    // Times from the tick in which the record was written would not be believed on any disk.
    let record = fs::File::open(overlay.path("game/.ridgeline/record")).unwrap();
    record.set_modified(std::time::UNIX_EPOCH).unwrap();
    rot(&overlay.path("game/stays"), 0);
    overlay.release("2", &[("a", file("2")), ("b", file("2")), ("stays", file("1111"))]);

    let mut update = on_fat();
    update.env("PAUSE_AT", "game/a");
    let report = overlay.while_paused(update, || rot(&overlay.path("game/b"), 1)).succeeds();
    assert_eq!(kept(&overlay, &report), ["1rot", "rot1"]);
    overlay.assert_installed("2");
}

#[test]
fn an_edit_during_an_update_is_not_hidden_by_a_change_of_mode() {
    let overlay = small();
    overlay.release("1", &[("a", file("1")), ("tool", file("1111"))]);
    overlay.update();
    overlay.release("2", &[("a", file("2")), ("tool", Thing::Program("1111".into()))]);
    let update = overlay.faulty_update("PAUSE_AT", "game/a");
    overlay.while_paused(update, || rot(&overlay.path("game/tool"), 0)).succeeds();
    assert_eq!(kept(&overlay, &overlay.update()), ["rot1"]);
    overlay.assert_installed("2");
}

#[test]
fn a_change_of_mode_follows_no_link_that_was_made_during_the_update() {
    let overlay = small();
    overlay.release("1", &[("a", file("1")), ("tool", Thing::Program("tool".into()))]);
    overlay.update();
    overlay.release("2", &[("a", file("2")), ("tool", file("tool"))]);
    let (own, tool) = (overlay.path("own"), overlay.path("game/tool"));
    fs::write(&own, "mine").unwrap();
    let mode = own.metadata().unwrap().permissions();
    let link = || fs::remove_file(&tool).and_then(|()| symlink(&own, &tool)).unwrap();
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/a"), link);
    assert_eq!(own.metadata().unwrap().permissions(), mode);
    assert!(outcome.fails_with(1).contains("no longer a file"));
    assert_eq!(kept(&overlay, &overlay.update()), [text(&own)]);
    overlay.assert_installed("2");
}

#[test]
fn a_get_that_was_killed_leaves_no_install_once_it_is_repeated() {
    let overlay = small();
    overlay.release("1", &["a", "b"].map(|path| (path, file("1"))));
    let get = ["get", "/studio/1", "-o", "game"];
    let kill = || overlay.faulty(&get, "KILL_AT", "game/b").status().unwrap().signal();
    assert_eq!(kill(), Some(9));
    overlay.line(&get.join(" ")).succeeds();
    assert!(!overlay.path("game/.ridgeline").exists());

    // An update makes an install of it, which then stays one.
    fs::remove_file(overlay.path("game/b")).unwrap();
    assert_eq!(kill(), Some(9));
    overlay.update();
    overlay.line(&get.join(" ")).succeeds();
    overlay.line("verify game").succeeds();
}

#[test]
fn two_files_that_turn_out_to_be_one_are_taken_back() {
    let overlay = small();
    overlay.release("1", &[("z", file("1"))]);
    overlay.update();
    overlay.release("2", &[("A", file("upper")), ("a", file("lower")), ("z", file("2"))]);
    // What a folder that ignores case makes of them, though the rest of its disk does not.
    let merge = || {
        let [upper, lower] = ["game/A", "game/a"].map(|path| overlay.path(path));
        fs::remove_file(&upper).and_then(|()| fs::hard_link(lower, upper)).unwrap();
    };
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/z"), merge);
    assert!(outcome.fails_with(1).contains("the same file on this disk"));
    overlay.assert_installed("1");
    // The link has gone back to the stage. Without it this disk holds both.
    fs::remove_dir_all(overlay.path("game/.ridgeline/stage")).unwrap();
    overlay.update();
    overlay.assert_installed("2");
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
#[expect(unsafe_code, reason = "the C library takes raw pointers")]
fn a_launcher_can_ask_offline_what_is_installed_and_whether_it_is_half_done() {
    let mut overlay = small();
    overlay.line("installed game").fails_with(2);
    overlay.release("1", &[("a", file("1")), ("b", file("1"))]);
    overlay.update();
    let said = overlay.line("installed game").succeeds();
    assert!(said["release"] == "/studio/1" && said["is_half_done"] == false, "{said}");
    overlay.release("2", &[("a", file("2")), ("b", file("2"))]);
    overlay.kill_update_at("game/b");
    overlay.kill("edge-0").unwrap();
    assert_eq!(overlay.line("installed game").succeeds()["is_half_done"], true);

    let folder = std::ffi::CString::new(text(&overlay.path("game"))).unwrap();
    let mut release = [1; ridgeline_proof::limits::NAME_BYTES_MAX + 1];
    let mut is_half_done = 0;
    // SAFETY: these are a string, room for a name, and room for a number.
    let status = unsafe {
        ridgeline_ffi::ridgeline_installed(
            folder.as_ptr(),
            release.as_mut_ptr(),
            &raw mut is_half_done,
        )
    };
    assert_eq!(status, ridgeline_client::Status::Ok);
    assert!(release.starts_with(b"/studio/2\0") && is_half_done == 1);
}

#[test]
fn so_does_a_failure_after_a_kill_among_the_removals_of_links() {
    let (mut overlay, game) = (small(), ("game", file("1")));
    let [a, b] = ["a", "b"].map(|path| (path, Thing::Link("game".into())));
    overlay.release("1", &[a, b, game.clone()]);
    overlay.update();
    overlay.release("2", &[game]);
    overlay.kill_update_at("game/a");

    overlay.kill("edge-0").unwrap();
    let error = overlay.line("update /studio/stable game --timeout 1").fails_with(5);
    assert!(error.contains("before starting the game"), "{error}");
    overlay.revive("edge-0");
    assert!(kept(&overlay, &overlay.update()).is_empty());
    overlay.assert_installed("2");
}

#[test]
fn one_failed_chmod_does_not_leave_a_game_that_cannot_run() {
    let overlay = small();
    overlay.release("1", &[("game", Thing::Program("1".into()))]);
    Outcome::of(&mut overlay.faulty_update("FAIL_FIRST_CHMOD", "1")).succeeds();
    overlay.assert_installed("1");
}

/// Retires a release whose key is revoked, and requires `verify` to say so of its install.
fn verify_says_revoked(overlay: &Overlay, release: &str) {
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line(&format!("retire {release}")).succeeds();
    eventually("edges have heard", || overlay.get(release, &[]) == Err(3));
    overlay.line("verify game").fails_with(4);
}

#[test]
fn verify_does_not_pass_a_thiefs_retired_release_after_a_kill_at_its_updates_end() {
    let overlay = small();
    overlay.release("1", &[("game", file("good"))]);
    overlay.update();
    overlay.release("evil", &[("game", file("evil"))]);
    let status = overlay.faulty_update("KILL_AFTER", "game/.ridgeline/manifest").status().unwrap();
    assert_eq!(status.signal(), Some(9), "{status}");
    overlay.revoke_key();
    verify_says_revoked(&overlay, "/studio/evil");
}

#[test]
fn a_disk_without_locks_is_updated_by_one_call_at_a_time() {
    let overlay = small();
    overlay.release("1", &[("a", file("1"))]);
    let without_locks = || {
        let mut update = overlay.faulty_update("NO_LOCKS_ON", "install.lock");
        update.env("TMPDIR", overlay.path(""));
        update
    };
    let mut first = without_locks();
    let mut second = without_locks();
    first.env("PAUSE_AT", "game/a");
    let outcome = overlay.while_paused(first, || {
        assert!(Outcome::of(&mut second).fails_with(1).contains("another update"));
    });
    outcome.succeeds();
    overlay.assert_installed("1");
}

#[test]
fn a_disk_that_cannot_sync_a_folder_takes_an_install() {
    let overlay = small();
    overlay.release("1", &[("data/a", file("1"))]);
    Outcome::of(&mut overlay.faulty_update("NO_FOLDER_SYNCS", "1")).succeeds();
    overlay.assert_installed("1");
}
