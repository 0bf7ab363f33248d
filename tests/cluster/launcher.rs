//! The C ABI, through its example program, against a cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use crate::common::{Overlay, noise, text};
use ridgeline_proof::Hash;

struct Launcher {
    overlay: Overlay,
    program: PathBuf,
}

impl Launcher {
    fn build() -> Self {
        Self::build_for(Overlay::start_with(|plan| (plan.registries, plan.origins) = (1, 1)))
    }

    /// Compiles the example against the shared library that Cargo put beside this test.
    fn build_for(overlay: Overlay) -> Self {
        let (program, this) = (overlay.path("launcher"), std::env::current_exe().unwrap());
        let libraries = text(this.parent().unwrap());
        let mut cc = Command::new("cc");
        cc.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("crates/player/ffi"));
        cc.args(["-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-Iinclude"]);
        cc.args(["examples/launcher.c", "-o", text(&program), "-L", libraries, "-lridgeline_ffi"]);
        let output = cc.arg(format!("-Wl,-rpath,{libraries}")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self { overlay, program }
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.current_dir(self.overlay.path("")).arg(self.overlay.config_path()).args(words);
        command
    }

    #[track_caller]
    fn run(&self, words: &[&str], status: i32) -> Output {
        let output = self.command(words).output().unwrap();
        assert_eq!(
            output.status.code(),
            Some(status),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        output
    }
}

#[test]
fn a_c_program_reads_stores_cancels_and_is_told_why_it_failed() {
    let (launcher, bytes) = (Launcher::build(), noise(1, 3_000_000));
    let (overlay, name) = (&launcher.overlay, "/studio/replay é");
    overlay.publish(name, &bytes);

    let info = launcher.run(&["stat", name], 0).stdout;
    assert_eq!(info, format!("file 3000000 {}\n", Hash::of(&bytes)).as_bytes());
    assert!(launcher.run(&["read", name, "16000", "50000"], 0).stdout == bytes[16_000..66_000]);
    launcher.run(&["read", name, "2999999", "2"], 2);

    let mut cancelled = launcher.command(&["get", name, "copy"]);
    assert_eq!(cancelled.env("STOP_AFTER_BYTES", "0").output().unwrap().status.code(), Some(6));
    assert!(!overlay.path("copy").exists());
    let progress = launcher.run(&["get", name, "copy"], 0).stderr;
    assert!(progress.ends_with(b"downloading 3000000 of 3000000\n"));
    assert!(fs::read(overlay.path("copy")).unwrap() == bytes);

    let home = overlay.config().known_edges().unwrap().current[0].region.to_string();
    for (region, status) in [(home.as_str(), 0), ("atlantis", 2)] {
        let output = launcher.command(&["stat", name]).env("REGION", region).output().unwrap();
        assert_eq!(output.status.code(), Some(status));
    }

    let error = launcher.run(&["stat", "/studio/never"], 3).stderr;
    assert_eq!(error, b"nothing is published under /studio/never\n");
    overlay.revoke_key();
    launcher.run(&["get", name, "other"], 4);
}

#[test]
fn a_c_program_installs_updates_and_repairs_a_game() {
    let launcher = Launcher::build();
    let (overlay, installed) = (&launcher.overlay, launcher.overlay.path("game/data.pak"));
    fs::create_dir(overlay.path("build")).unwrap();
    for version in [1, 2] {
        let (release, data) = (format!("/studio/{version}"), noise(version, 500_000));
        fs::write(overlay.path("build/data.pak"), &data).unwrap();
        overlay
            .ridgeline(&["publish", "build", &release, "--channel", "/studio/stable"])
            .succeeds();
        let shown = launcher.run(&["channel", "/studio/stable"], 0).stdout;
        assert_eq!(shown, format!("{release}\n").as_bytes());
        launcher.run(&["update", "/studio/stable", "game"], 0);
        assert!(fs::read(&installed).unwrap() == data);
    }
    fs::write(&installed, "damaged").unwrap();
    launcher.run(&["repair", "game"], 0);
    assert!(fs::read(&installed).unwrap() == noise(2, 500_000));
    launcher.run(&["get", "/studio/1", "old"], 0);
    assert!(fs::read(overlay.path("old/data.pak")).unwrap() == noise(1, 500_000));
}

#[test]
fn a_c_program_preloads_a_secret_game_and_opens_it_with_the_secret() {
    let (launcher, data) = (Launcher::build(), noise(1, 500_000));
    let overlay = &launcher.overlay;
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/data.pak"), &data).unwrap();
    overlay.line("secret new secret").succeeds();
    overlay.line("publish build /studio/1 --channel /studio/stable --secret secret").succeeds();
    let secret = fs::read_to_string(overlay.path("secret")).unwrap();
    let with = |secret: &str, words: &str| {
        let mut command = launcher.command(&words.split(' ').collect::<Vec<_>>());
        command.env("FILE_IN_RELEASE", "data.pak");
        let output = command.env("SECRET", secret).env("RATE_LIMIT", "9000000").output().unwrap();
        (output.status.code().unwrap(), output.stdout)
    };
    let size = || -> u64 {
        str::from_utf8(&with(&secret, "size /studio/stable game").1)
            .unwrap()
            .trim()
            .parse()
            .unwrap()
    };

    assert!((500_000..520_000).contains(&size()));
    launcher.run(&["preload", "/studio/stable", "game"], 0);
    assert!(size() < 5000);
    launcher.run(&["update", "/studio/stable", "game"], 1);
    assert_eq!(with(&"0".repeat(64), "update /studio/stable game").0, 1);
    assert_eq!(with("no secret", "update /studio/stable game").0, 2);
    assert_eq!(with(&secret, "update /studio/stable game").0, 0);
    assert!(fs::read(overlay.path("game/data.pak")).unwrap() == data);

    let info = format!("file 500000 {}\n", Hash::of(&data));
    assert_eq!(with(&secret, "stat /studio/1"), (0, info.into()));
    assert!(with(&secret, "read /studio/1 16000 50000").1 == data[16_000..66_000]);
    assert_eq!(with(&secret, "get /studio/1 copy").0, 0);
    assert!(fs::read(overlay.path("copy")).unwrap() == data);
}

#[test]
fn the_command_and_a_c_program_open_each_release_with_its_own_of_several_secrets() {
    let launcher = Launcher::build();
    let overlay = &launcher.overlay;
    fs::create_dir(overlay.path("build")).unwrap();
    for game in ["a", "b", "c"] {
        fs::write(overlay.path("build/data"), game).unwrap();
        overlay.line(&format!("secret new {game}")).succeeds();
        let channel = format!("--channel /studio/{game} --secret {game}");
        overlay.line(&format!("publish build /studio/{game}-1 {channel}")).succeeds();
    }
    let read = |path: &str| fs::read_to_string(overlay.path(path)).unwrap();
    let command = |line: &str| overlay.line(&format!("{line} --secret a --secret b"));
    let in_c = |words: &[&str]| {
        let mut program = launcher.command(words);
        program.env("SECRET", read("a")).env("OTHER_SECRET", read("b"));
        program.env("FILE_IN_RELEASE", "data").output().unwrap()
    };
    for game in ["a", "b"] {
        command(&format!("update /studio/{game} {game}.1")).succeeds();
        command(&format!("verify {game}.1")).succeeds();
        command(&format!("parts /studio/{game}")).succeeds();
        command(&format!("get /studio/{game}-1 -o {game}.2")).succeeds();
        in_c(&["update", &format!("/studio/{game}"), &format!("{game}.3")]);
        for copy in 1..=3 {
            assert_eq!(read(&format!("{game}.{copy}/data")), game);
        }
        assert_eq!(in_c(&["read", &format!("/studio/{game}-1"), "0", "1"]).stdout, game.as_bytes());
    }
    assert!(command("update /studio/c c.1").fails_with(1).contains("secret"));
    assert!(!overlay.path("c.1").exists());
}

#[test]
fn a_c_program_gets_a_report_of_its_download() {
    let launcher = Launcher::build();
    launcher.overlay.publish("/studio/patch", &noise(1, 3_000_000));
    let mut get = launcher.command(&["get", "/studio/patch", "copy"]);
    let printed = String::from_utf8(get.env("REPORT", "1").output().unwrap().stdout).unwrap();
    assert!(printed.starts_with("edge-"), "{printed}");
    let words = printed.lines().last().unwrap().split(' ');
    let figures = Vec::from_iter(words.filter_map(|word| word.parse::<u64>().ok()));
    assert!(matches!(figures[..], [(3_000_000..), (1..), (1..), (1..)]), "{printed}");
}

#[test]
fn a_c_program_gets_a_paid_file_through_a_cache_once_it_has_a_ticket() {
    let launcher = Launcher::build();
    let overlay = &launcher.overlay;
    let bytes = crate::paid::sell(overlay, 500_000);
    let cache = crate::common::cache::Cache::start(overlay);
    let settings = fs::read_to_string(overlay.config_path()).unwrap();
    fs::write(overlay.config_path(), format!("caches = ['{}']\n{settings}", cache.address))
        .unwrap();
    let words = ["get", crate::paid::PAID, "copy"];
    launcher.run(&words, 8);
    let ticket = crate::paid::mint(overlay, "--names /studio/dlc");
    crate::common::eventually("it comes through the cache", || {
        assert!(
            launcher.command(&words).env("NEW_TICKET", &ticket).output().unwrap().status.success()
        );
        assert!(fs::read(overlay.path("copy")).unwrap() == bytes);
        fs::remove_file(overlay.path("copy")).unwrap();
        cache.metric("serve_content_bytes") >= 500_000
    });
}

#[test]
fn a_c_program_chooses_parts_and_adds_the_later_ones() {
    use crate::releases::parts::{paths, ship};
    let launcher = Launcher::build();
    ship(&launcher.overlay, 1, "");
    let play = |with: &str| {
        let mut command = launcher.command(&["play", "/studio/stable", "game"]);
        command.env("WITH", with).env("WITHOUT", "en").output().unwrap()
    };
    assert_eq!(play("klingon").status.code(), Some(2));
    let listed = String::from_utf8(play("fr, hd").stdout).unwrap();
    assert_eq!(
        listed,
        "en 200001\nfr 200001 installed\nhd 3000001\nlinux 1001 installed\nwindows 1001\n"
    );
    assert_eq!(
        paths(&launcher.overlay, "game"),
        "bin/game data.pak hd/rock.tex settings.ini voice/fr.pak"
    );
}

#[test]
fn a_c_program_has_its_place_in_a_rollout() {
    use crate::releases::rollouts::{id_between, publish_two};
    let launcher = Launcher::build();
    publish_two(&launcher.overlay);
    launcher.overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
    for (id, version) in [(id_between("0", "10"), "2"), (id_between("10", "100"), "1")] {
        let run = |verb| {
            launcher
                .command(&[verb, "/studio/stable", &id])
                .env("ROLLOUT_ID", &id)
                .output()
                .unwrap()
        };
        assert_eq!(run("next").stdout, format!("/studio/{version}\n").as_bytes());
        assert!(run("update").status.success());
        assert_eq!(fs::read_to_string(launcher.overlay.path(&id).join("game")).unwrap(), version);
    }
}

#[test]
fn a_c_program_downloads_by_datagrams_or_around_a_path_that_drops_them() {
    let Launcher { overlay, program } = Launcher::build_for(Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.edges) = (1, 1, 1);
    }));
    overlay.check_paths(|settings, name| {
        let mut command = Command::new(&program);
        command.current_dir(overlay.path("")).args([settings, "read", name, "0", "2000000"]);
        command.output().unwrap().stdout
    });
}
