//! An update that fails takes back only what it wrote.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::Stdio;

use fastrand::Rng;
use walkdir::WalkDir;

use super::{CHANNEL, Thing, file, listing, make, small};
use crate::common::{Overlay, run, text};

/// Where the game may write: paths that are changed, dropped, new, in a new folder, or change their kind.
const WRITTEN: [&str; 14] = [
    "changed",
    "dropped",
    "gone",
    "gone/a",
    "link",
    "maps/0",
    "maps/save",
    "maps/saves/1",
    "new",
    "small/a",
    "small/save",
    "to file",
    "to folder",
    "to folder/save",
];

/// Installs release 1, and publishes release 2. Its `maps` are enough to be staged as a tree.
fn before_an_update() -> Overlay {
    let overlay = small();
    make(&overlay.path("1"), &[("link", Thing::Link("changed".into()))]);
    let first = ["changed", "dropped", "gone/a", "to file/a", "to folder", "z"];
    overlay.release("1", &first.map(|path| (path, file("1"))));
    overlay.update();
    make(&overlay.path("2"), &[("link", Thing::Link("new".into()))]);
    for number in 0..64 {
        make(&overlay.path("2"), &[(&format!("maps/{number}"), file("2"))]);
    }
    let second = ["changed", "new", "small/a", "to file", "to folder/a", "z"];
    overlay.release("2", &second.map(|path| (path, file("2"))));
    overlay
}

/// The texts of the files in an install and in its `displaced`.
fn texts_kept(game: &Path) -> BTreeSet<String> {
    let is_kept = |name: &std::ffi::OsStr| name != "stage" && name != "scratch";
    let walk = WalkDir::new(game).into_iter().filter_entry(|found| is_kept(found.file_name()));
    walk.flat_map(|found| fs::read_to_string(found.unwrap().path())).collect()
}

/// Writes a new text somewhere, in place or by a rename. `saves` has those that the game has not overwritten.
fn save(game: &Path, saves: &mut BTreeSet<String>, random: &mut Rng) {
    let name = WRITTEN[random.usize(..WRITTEN.len())];
    let path = game.join(name);
    let text = format!("{name} {}", random.u64(..));
    let overwritten = fs::read_to_string(&path).ok().filter(|_| !path.is_symlink());
    if path.is_symlink() || random.bool() {
        let _ = fs::remove_file(&path);
    }
    if fs::write(&path, &text).is_ok() {
        saves.retain(|save| Some(save) != overwritten.as_ref());
        saves.insert(text);
    }
}

/// Updates, and asks `turn` for an order of `turns.c` after each rename. Gives the error, if there is one.
fn update_in_turns(overlay: &Overlay, mut turn: impl FnMut(usize) -> u8) -> String {
    let mut update = overlay.command();
    update.current_dir(overlay.path("")).args(["update", CHANNEL, "game"]);
    update.env("LD_PRELOAD", overlay.path("turns.so"));
    update.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut update = update.spawn().unwrap();
    let mut orders = update.stdin.take().unwrap();
    let mut error = String::new();
    for (step, line) in BufReader::new(update.stderr.take().unwrap()).lines().enumerate() {
        match line.unwrap().as_str() {
            "renamed" => orders.write_all(&[turn(step)]).unwrap(),
            said => error.push_str(said),
        }
    }
    update.wait().unwrap();
    error
}

fn compile_turns(overlay: &Overlay) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/releases/turns.c");
    run("cc", &["-shared", "-fPIC", "-o", text(&overlay.path("turns.so")), source]);
}

#[test]
#[should_panic(expected = "known issue: the install is of two releases")]
fn an_install_is_not_left_mixed_by_a_disk_that_refuses_the_way_back_too() {
    let overlay = small();
    let paths = ["a", "b", "c", "d"];
    overlay.release("1", &paths.map(|path| (path, file("1"))));
    overlay.update();
    overlay.release("2", &paths.map(|path| (path, file("2"))));
    compile_turns(&overlay);
    let texts = || paths.map(|path| fs::read(overlay.path("game").join(path)).ok());
    let mut is_failing = false;
    let error = update_in_turns(&overlay, |_| {
        is_failing |= texts().contains(&Some(b"2".into()));
        if is_failing { b'f' } else { b'.' }
    });
    let left = BTreeSet::from(texts());
    assert!(left.len() == 1 || error.contains("half done"), "{error}");
    overlay.update();
    overlay.assert_installed("2");
    assert!(left.len() == 1, "known issue: the install is of two releases");
}

#[test]
fn no_failure_at_any_step_removes_what_the_game_writes_meanwhile() {
    let overlay = before_an_update();
    compile_turns(&overlay);
    let game = overlay.path("game");
    run("cp", &["-a", text(&game), text(&overlay.path("start"))]);
    let mut steps = 0;
    update_in_turns(&overlay, |_| {
        steps += 1;
        b'.'
    });
    assert!(steps > 12, "{steps}");

    for seed in 0..4 * steps {
        let mut random = Rng::with_seed(seed as u64);
        fs::remove_dir_all(&game).unwrap();
        run("cp", &["-a", text(&overlay.path("start")), text(&game)]);
        let failing = seed % steps;
        // The way back meets no fault, or fails too, or is killed.
        let second_fault = b"..fk"[seed / steps];
        let second_step = failing + random.usize(1..steps);
        let mut saves = BTreeSet::new();
        let error = update_in_turns(&overlay, |step| {
            if step <= failing || random.u8(..8) == 0 {
                save(&game, &mut saves, &mut random);
            }
            match step {
                _ if step == failing => b'f',
                _ if step == second_step => second_fault,
                _ => b'.',
            }
        });
        let lost = || Vec::from_iter(saves.difference(&texts_kept(&game)).cloned());
        assert_eq!(lost(), [""; 0], "seed {seed}: {error}");
        overlay.update();
        assert_eq!(lost(), [""; 0], "seed {seed}, after the next update");
        let installed = listing(&game);
        assert!(listing(&overlay.path("2")).iter().all(|(path, it)| installed[path] == *it));
    }
}

/// Lets the game `act` just before the last file is placed, and then has the commit fail. Gives the error.
fn fail_after(overlay: &Overlay, act: impl FnOnce()) -> String {
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/z"), || {
        fs::remove_file(overlay.path("game/.ridgeline/manifest.new")).unwrap();
        act();
    });
    outcome.fails_with(1)
}

#[test]
fn the_old_release_comes_back_around_what_the_game_has_saved_and_deleted() {
    let overlay = before_an_update();
    let game = overlay.path("game");
    let saves = ["maps/save", "small/save"].map(|path| (path, file(path)));
    let error = fail_after(&overlay, || {
        make(&game, &saves);
        make(&game, &[("dropped", file("mine"))]);
        fs::remove_file(game.join("new")).unwrap();
    });
    assert!(!error.contains("half done"), "{error}");
    make(&overlay.path("1"), &saves);
    overlay.assert_installed("1");
    assert_eq!(fs::read(game.join(".ridgeline/displaced/1/dropped")).unwrap(), b"mine");
}

#[test]
#[cfg(feature = "program-tests")]
fn an_edit_is_kept_though_the_disk_has_no_room_to_displace_it() {
    let overlay = small();
    let options = ["-t", "tmpfs", "-o", "nr_inodes=64", "none"];
    let disk = crate::common::Mount::new(overlay.path("game"), &options);
    overlay.release("1", &["a", "z"].map(|path| (path, file("1"))));
    overlay.update();
    overlay.release("2", &["a", "z"].map(|path| (path, file("2"))));
    fail_after(&overlay, || {
        fs::write(disk.0.join("a"), "mine").unwrap();
        assert!((0..64).any(|number| fs::write(disk.0.join(number.to_string()), "").is_err()));
    });
    assert!(texts_kept(&disk.0).contains("mine"));
}

/// These need strace.
#[cfg(feature = "program-tests")]
mod syncs {
    use std::process::Command;

    use super::*;
    use crate::common::{BINARY, Outcome};

    fn before_a_change_in_data() -> Overlay {
        let overlay = small();
        overlay.release("1", &[("data/a", file("1"))]);
        overlay.update();
        overlay.release("2", &[("data/a", file("2"))]);
        overlay
    }

    /// An update whose renames and syncs are noted.
    fn traced_update(overlay: &Overlay, pause_at: &str) -> Command {
        let plain = overlay.faulty_update("PAUSE_AT", pause_at);
        let mut update = Command::new("strace");
        update.current_dir(overlay.path(""));
        update.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        update.args(["-fy", "-o", "calls", "-e", "trace=fsync,/rename", BINARY]);
        update.args(plain.get_args());
        update
    }

    fn assert_data_is_synced_before_the_last_record(overlay: &Overlay) {
        let calls = fs::read_to_string(overlay.path("calls")).unwrap();
        let after_the_file = calls.rsplit("\"game/data/a\"").next().unwrap();
        let (before_the_record, _) = after_the_file.rsplit_once(".ridgeline/record\"").unwrap();
        assert!(before_the_record.contains("/game/data>"), "{calls}");
    }

    #[test]
    fn the_way_back_syncs_its_folders_before_it_restores_the_record() {
        let overlay = before_a_change_in_data();
        let spoil = || fs::remove_file(overlay.path("game/.ridgeline/manifest.new")).unwrap();
        overlay.while_paused(traced_update(&overlay, "game/data/a"), spoil).fails_with(1);
        assert_data_is_synced_before_the_last_record(&overlay);
    }

    #[test]
    fn a_rerun_syncs_the_folders_that_a_killed_update_has_changed() {
        let overlay = before_a_change_in_data();
        overlay.kill_update_at("game/.ridgeline/manifest");
        Outcome::of(&mut traced_update(&overlay, "")).succeeds();
        assert_data_is_synced_before_the_last_record(&overlay);
    }
}

#[test]
#[cfg(feature = "program-tests")]
#[should_panic(expected = "known issue: the update is half done")]
fn packs_that_take_turns_are_not_left_mixed_if_an_old_ones_room_is_not_freed() {
    use super::long_files::LONG;
    let overlay = small();
    let disk = crate::common::Mount::tmpfs(overlay.path("game"), 64);
    let release = |version: &str| {
        let pack =
            |seed| Thing::File([version.as_bytes(), &crate::common::noise(seed, LONG)].concat());
        overlay.release(version, &[("a", pack(1)), ("b", pack(2))]);
    };
    release("1");
    overlay.update();
    release("shifted");
    disk.leave_free(LONG as u64 * 3 / 2);
    let mut held = None;
    let hold = || held = fs::File::open(overlay.path("game/a")).ok();
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/a"), hold);
    assert!(!outcome.stderr.contains("half done"), "known issue: the update is half done");
}
