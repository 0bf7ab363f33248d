//! The Windows command and C library under Wine, against a cluster of Linux processes.

#[path = "../common/mod.rs"]
mod common;

mod in_place;
mod shipping;
mod short_names;
mod wine;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Stdio};

use common::{Outcome, Overlay, noise, text};
use ridgeline_proof::Hash;
use serde_json::{Value, json};
use wine::{built, compile};

const MIB: usize = 1 << 20;
const TRANSPORTS: [&str; 3] = ["direct", "tcp", "http"];

fn start() -> Overlay {
    Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1))
}

fn downloaded(report: &Value) -> usize {
    report["bytes_downloaded"].as_u64().unwrap() as usize
}

impl Overlay {
    fn write(&self, path: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(path).parent().unwrap()).unwrap();
        fs::write(self.path(path), bytes).unwrap();
    }

    /// Publishes the folder `build` from Windows.
    fn release(&self, version: u32) {
        self.windows(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
    }

    /// The digest of each file in a folder, apart from an install's own.
    fn files(&self, folder: &str) -> BTreeMap<String, Hash> {
        let top = self.path(folder);
        let walk = walkdir::WalkDir::new(&top).into_iter();
        let found = walk.filter_entry(|it| it.file_name() != ".ridgeline").map(Result::unwrap);
        let describe = |path: &Path| {
            (text(path.strip_prefix(&top).unwrap()).into(), Hash::of(&fs::read(path).unwrap()))
        };
        found.filter(|it| !it.file_type().is_dir()).map(|it| describe(it.path())).collect()
    }

    fn build_game(&self, path: &str, version: u32) {
        compile(&self.path(path), &["tests/windows/game.c", &format!("-DVERSION={version}")]);
    }

    /// Starts a program that [`Overlay::build_game`] made, and waits until it runs.
    fn play(&self, program: &str, opening: &str) -> Game {
        let mut command = self.wine(program, opening);
        let mut game = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut version = String::new();
        BufReader::new(game.stdout.as_mut().unwrap()).read_line(&mut version).unwrap();
        assert!(!version.is_empty(), "{program} did not start");
        Game(game)
    }
}

/// Ends the game when it is dropped.
struct Game(Child);

impl Drop for Game {
    fn drop(&mut self) {
        // Waiting closes its input.
        self.0.wait().unwrap();
    }
}

#[test]
fn a_game_is_published_installed_updated_and_repaired_over_each_transport() {
    let (overlay, pack) = (start(), noise(1, 4 * MIB));
    overlay.write("build/data/caf\u{e9} menu.txt", "menu");
    overlay.write("build/data/pack", &pack);
    overlay.write("build/dropped/file", "dropped");
    overlay.write("build/readme.txt", "changes its case");
    overlay.write(&format!("build/{0}/{0}/past 260", "long".repeat(40)), "a long path");
    overlay.release(1);
    for via in TRANSPORTS {
        overlay.windows(&format!("update /studio/stable {via} --via {via}")).succeeds();
        assert_eq!(overlay.files(via), overlay.files("build"));
    }

    overlay.write("build/data/pack", [&pack[..MIB], b"new", &pack[MIB..]].concat());
    fs::remove_dir_all(overlay.path("build/dropped")).unwrap();
    fs::rename(overlay.path("build/readme.txt"), overlay.path("build/README.txt")).unwrap();
    overlay.release(2);
    for via in TRANSPORTS {
        let report =
            overlay.windows(&format!("update /studio/stable {via} --via {via}")).succeeds();
        assert!(downloaded(&report) < MIB / 4, "{report}");
        assert_eq!(
            (overlay.files(via), &report["displaced"]),
            (overlay.files("build"), &json!([]))
        );

        overlay.windows(&format!("verify {via} --via {via} --dry-run")).succeeds();
        overlay.write(&format!("{via}/data/pack"), &pack[..2 * MIB]);
        overlay.windows(&format!("verify {via} --via {via} --dry-run")).fails_with(1);
        overlay.windows(&format!("verify {via} --via {via}")).succeeds();
        assert_eq!(overlay.files(via), overlay.files("build"));

        overlay.windows(&format!("get /studio/1/data/pack -o {via}.pack --via {via}")).succeeds();
        assert!(fs::read(overlay.path(&format!("{via}.pack"))).unwrap() == pack);
    }
}

#[test]
fn the_c_library_downloads_by_datagrams_or_around_a_path_that_drops_them() {
    let (overlay, library) = (start(), built("ridgeline_ffi.dll"));
    let source = "crates/player/ffi/examples/launcher.c";
    compile(
        &overlay.path("launcher.exe"),
        &[source, "-Icrates/player/ffi/include", text(&library)],
    );
    fs::copy(&library, overlay.path("ridgeline_ffi.dll")).unwrap();
    overlay.check_paths(|settings, name| {
        let line = format!("{settings} get {name} {settings}.got");
        let output = overlay.wine("launcher.exe", &line).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        fs::read(overlay.path(&format!("{settings}.got"))).unwrap()
    });
}

#[test]
fn an_edit_that_keeps_length_and_time_is_seen() {
    let overlay = start();
    overlay.write("build/rules", "gold=100");
    overlay.release(1);
    overlay.windows("update /studio/stable game").succeeds();
    let mut rules = File::options().write(true).open(overlay.path("game/rules")).unwrap();
    let modified = rules.metadata().unwrap().modified().unwrap();
    rules.write_all(b"gold=999").and_then(|()| rules.set_modified(modified)).unwrap();
    let report = overlay.windows("update /studio/stable game").succeeds();
    assert_eq!(report["displaced"].as_array().unwrap().len(), 1);
    assert_eq!(overlay.files("game"), overlay.files("build"));
}

#[test]
fn a_killed_install_resumes_over_each_transport() {
    let overlay = start();
    overlay.write("build/pack", noise(1, 96 * MIB));
    overlay.release(1);
    for via in TRANSPORTS {
        let (line, stage) =
            (format!("update /studio/stable {via} --via {via}"), ".ridgeline/stage");
        let mut update = overlay.spawn_windows(&line);
        let on_disk = || {
            let staged =
                fs::read_dir(overlay.path(via).join(stage)).into_iter().flatten().flatten();
            let blocks = |file: fs::Metadata| std::os::unix::fs::MetadataExt::blocks(&file);
            let written = |file: fs::Metadata| file.len().min(512 * blocks(file));
            staged.flat_map(|file| file.metadata()).map(written).sum::<u64>()
        };
        while on_disk() < 48 * MIB as u64 {
            assert!(update.try_wait().unwrap().is_none(), "it ended before it could be killed");
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        update.kill().and_then(|()| update.wait()).unwrap();
        assert!(overlay.files(via).is_empty());

        let report = overlay.windows(&line).succeeds();
        assert_eq!(overlay.files(via), overlay.files("build"));
        assert!(downloaded(&report) < 76 * MIB, "{report}");
    }
}

#[test]
fn an_update_is_refused_while_the_game_runs_or_a_file_is_held() {
    let overlay = start();
    overlay.build_game("build/bin/fern.exe", 1);
    overlay.build_game("viewer.exe", 1);
    overlay.write("build/a.pak", "1");
    overlay.release(1);
    overlay.windows("update /studio/stable game").succeeds();
    let installed = overlay.files("game");
    let assert_refused = |file: &str| {
        let error = overlay.windows("update /studio/stable game").fails_with(1);
        assert!(error.contains(&format!("{file} is in use")), "{error}");
        assert_eq!(overlay.files("game"), installed);
    };

    let game = overlay.play("game/bin/fern.exe", "");
    assert_eq!(overlay.windows("update /studio/stable game").succeeds()["changed"], json!([]));
    overlay.write("build/a.pak", "2");
    overlay.release(2);
    assert_refused("fern.exe");
    overlay.build_game("build/bin/fern.exe", 3);
    overlay.release(3);
    assert_refused("fern.exe");
    drop(game);
    let viewer = overlay.play("viewer.exe", r"game\a.pak");
    assert_refused("a.pak");
    drop(viewer);

    overlay.windows("update /studio/stable game").succeeds();
    assert_eq!(overlay.files("game"), overlay.files("build"));
}

#[test]
fn a_launcher_updates_itself_as_the_command_as_its_caller_and_through_the_c_library() {
    let (overlay, library) = (start(), built("ridgeline_ffi.dll"));
    let sources = ["crates/player/ffi/examples/launcher.c", "-Icrates/player/ffi/include"];
    compile(&overlay.path("build/launcher.exe"), &[sources[0], sources[1], text(&library)]);
    overlay.build_game("build/ui/shell.exe", 1);
    fs::copy(&library, overlay.path("build/ridgeline_ffi.dll")).unwrap();
    fs::copy(built("ridgeline.exe"), overlay.path("build/ridgeline.exe")).unwrap();
    // Windows ignores bytes after the end of a program.
    let release = |version: u32| {
        for path in overlay.files("build").keys() {
            let file = File::options().append(true).open(overlay.path("build").join(path));
            file.unwrap().write_all(&version.to_le_bytes()).unwrap();
        }
        overlay
            .line(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
    };
    let assert_current = || assert_eq!(overlay.files("game"), overlay.files("build"));
    release(1);
    overlay.windows("update /studio/stable game").succeeds();

    release(2);
    Outcome::of(&mut overlay.wine("game/ridgeline.exe", "update /studio/stable game")).succeeds();
    assert_current();

    release(3);
    let line = r"cluster\ridgeline.toml update /studio/stable game";
    let output = overlay.wine("game/launcher.exe", line).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_current();

    release(4);
    let shell = overlay.play("game/ui/shell.exe", "");
    assert!(overlay.windows("update /studio/stable game").fails_with(1).contains("shell.exe"));
    overlay.windows(r"update /studio/stable game --launcher UI\shell.exe").succeeds();
    assert_current();
    drop(shell);
    overlay.windows("verify game").succeeds();
    assert!(!overlay.path("game/.ridgeline/scratch").exists(), "the old programs are deleted");
}

#[test]
fn what_windows_cannot_hold_is_refused_by_name_before_any_change() {
    let overlay = start();
    overlay.write("build/a", "1");
    overlay.release(1);
    overlay.windows("update /studio/stable game").succeeds();
    for (n, path) in ["aux.txt", "what?.txt", "a:b", "dot.", "A", "link"].into_iter().enumerate() {
        overlay.write(&format!("{n}/a"), "2");
        match path {
            "link" => std::os::unix::fs::symlink("a", overlay.path(&format!("{n}/link"))).unwrap(),
            _ => overlay.write(&format!("{n}/{path}"), "2"),
        }
        overlay.line(&format!("publish {n} /studio/next-{n} --channel /studio/stable")).succeeds();
        let outcome = overlay.windows("update /studio/stable game");
        // A later Wine may make links. What it must not do is succeed without one.
        if path == "link" && overlay.path("game/link").is_symlink() {
            continue;
        }
        let error = outcome.fails_with(1);
        let named = [format!("{path}\""), format!("\\{path}")];
        assert!(named.iter().any(|it| error.contains(it)), "{path}: {error}");
        assert_eq!(overlay.files("game"), overlay.files("build"));
    }
}

#[test]
fn a_studio_and_an_operator_have_their_commands() {
    let overlay = start();
    overlay.write("build/a", "1");
    overlay.release(1);
    // The game comes back only if the publish on Windows recorded what it signed.
    overlay.windows(&format!("key revoke {}", overlay.key)).succeeds();
    overlay.windows("key add studio").succeeds();
    overlay.windows("key resign studio").succeeds();
    assert_eq!(overlay.windows("ls /studio").succeeds()["names"][0]["name"], "/studio/1");
    overlay.windows("status").succeeds();
    overlay.windows("ticket key login.pem").succeeds();
    overlay.windows("ticket mint player --key login.pem").succeeds();
    overlay.windows("registry backup backup").succeeds();
    overlay.windows("overlay export launcher launcher").succeeds();
    overlay.windows(r"--config launcher\ridgeline.toml update /studio/stable game").succeeds();
    overlay.windows("node node.toml").fails_with(2);
    overlay.windows("get /studio/none -o none").fails_with(3);
}
