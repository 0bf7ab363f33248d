//! Releases, channels, `update` and `verify`, on real processes.

mod builds;
mod c_callbacks;
mod c_reads;
mod confinement;
mod deltas;
#[cfg(feature = "program-tests")]
mod disks;
mod edits;
mod every_step;
mod faults;
mod games;
mod launch_day;
mod links;
mod long_files;
#[cfg(feature = "program-tests")]
mod lost_writes;
mod many_files;
mod older_launchers;
mod once;
#[cfg(feature = "program-tests")]
mod other_users;
mod overlaps;
pub mod parts;
mod pauses;
mod player;
#[cfg(feature = "program-tests")]
mod power_cut;
mod replaced;
mod reused_channels;
pub mod rollouts;
pub mod secret_files;
mod secrets;
mod spare_preloads;
#[cfg(feature = "program-tests")]
mod spellings;
mod stored;
mod tickets;
mod uploads;
mod way_back;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::common::{Overlay, noise, text};
use ridgeline_proof::Hash;
use serde_json::{Value, json};

const CHANNEL: &str = "/studio/stable";
const MIB: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Thing<Bytes = Vec<u8>> {
    Folder,
    File(Bytes),
    Program(Bytes),
    Link(String),
}

fn file(text: &str) -> Thing {
    Thing::File(text.into())
}

fn make(folder: &Path, things: &[(&str, Thing)]) {
    for (path, thing) in things {
        let path = folder.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        match thing {
            Thing::Folder => fs::create_dir_all(&path),
            Thing::File(bytes) => fs::write(&path, bytes),
            Thing::Program(bytes) => fs::write(&path, bytes)
                .and_then(|()| fs::set_permissions(&path, fs::Permissions::from_mode(0o755))),
            Thing::Link(target) => symlink(target, &path),
        }
        .unwrap();
    }
}

/// Everything in a folder but the install's own state.
fn listing(folder: &Path) -> BTreeMap<String, Thing<Hash>> {
    let walk = walkdir::WalkDir::new(folder).min_depth(1).into_iter();
    let paths =
        walk.filter_entry(|it| it.file_name() != ".ridgeline").map(|it| it.unwrap().into_path());
    let describe = |path: &Path| match path.symlink_metadata().unwrap() {
        found if found.is_dir() => Thing::Folder,
        found if found.is_symlink() => Thing::Link(text(&path.read_link().unwrap()).into()),
        found if found.permissions().mode() & 0o100 == 0 => {
            Thing::File(Hash::of(&fs::read(path).unwrap()))
        }
        _ => Thing::Program(Hash::of(&fs::read(path).unwrap())),
    };
    paths.map(|path| (text(path.strip_prefix(folder).unwrap()).into(), describe(&path))).collect()
}

/// One node of each role.
fn small() -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
    })
}

impl Overlay {
    /// Publishes a folder as `/studio/VERSION`, and moves the channel there.
    fn release(&self, version: &str, things: &[(&str, Thing)]) {
        make(&self.path(version), things);
        self.ridgeline(&["publish", version, &format!("/studio/{version}"), "--channel", CHANNEL])
            .succeeds();
    }

    fn update(&self) -> Value {
        self.ridgeline(&["update", CHANNEL, "game"]).succeeds()
    }

    #[track_caller]
    fn assert_installed(&self, version: &str) {
        assert_eq!(listing(&self.path("game")), listing(&self.path(version)));
    }
}

/// Damages a file, and keeps its length and its time.
fn rot(path: &Path, offset: u64) {
    let file = File::options().write(true).open(path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"rot", offset).and_then(|()| file.set_modified(modified)).unwrap();
}

fn downloaded(report: &Value) -> usize {
    report["bytes_downloaded"].as_u64().unwrap() as usize
}

/// Two versions in which every kind of thing turns into every other.
fn versions() -> [Vec<(&'static str, Thing)>; 2] {
    let pack = noise(1, 2 * MIB);
    let script: Vec<u8> = (0..100_000).flat_map(|n| format!("{n}\n").into_bytes()).collect();
    let first = vec![
        ("bin/game", Thing::Program(noise(2, 70_000))),
        ("bin/tool", file("becomes executable")),
        ("data/pack", Thing::File(pack.clone())),
        ("data/caf\u{e9} menu.txt", Thing::File(script.clone())),
        ("dropped/deep/file", file("goes with its folders")),
        ("empty file", file("")),
        ("empty folder", Thing::Folder),
        ("file to folder", file("a file")),
        ("file to link", file("a file")),
        ("folder to file/inside", file("inside")),
        ("folder to link/game", file("not the game")),
        ("link to file", Thing::Link("bin/game".into())),
        ("link to folder", Thing::Link("data".into())),
    ];
    let second = vec![
        ("bin/game", Thing::Program(noise(3, 70_000))),
        ("bin/tool", Thing::Program("becomes executable".into())),
        ("data/moved pack", Thing::File([&pack[MIB..], &noise(4, MIB), &pack[..MIB]].concat())),
        ("data/caf\u{e9} menu.txt", Thing::File([b"first line\n", &script[..]].concat())),
        ("empty file", file("")),
        ("file to folder/inside", file("inside")),
        ("file to link", Thing::Link("data/moved pack".into())),
        ("folder to file", file("a file")),
        ("folder to link", Thing::Link("bin".into())),
        ("link to file", file("a file")),
        ("link to folder/pack", file("not the pack")),
    ];
    [first, second]
}

#[test]
fn an_install_follows_its_channel_forward_and_back() {
    let (overlay, [first, second]) = (Overlay::start(), versions());
    overlay.release("1", &first);
    assert_eq!(overlay.update()["release"], "/studio/1");
    overlay.assert_installed("1");
    overlay.release("2", &second);
    overlay.update();
    overlay.assert_installed("2");

    let again = overlay.update();
    assert_eq!((&again["changed"], &again["removed"]), (&json!([]), &json!([])));
    assert!(downloaded(&again) < 2000, "{again}");

    overlay.ridgeline(&["channel", "set", CHANNEL, "/studio/1"]).succeeds();
    overlay.update();
    overlay.assert_installed("1");
}

#[test]
fn get_gives_a_plain_copy_and_each_file_has_a_name() {
    let (overlay, [first, _]) = (Overlay::start(), versions());
    overlay.release("1", &first);
    overlay.ridgeline(&["get", "/studio/1", "-o", "game"]).succeeds();
    overlay.assert_installed("1");
    assert!(!overlay.path("game/.ridgeline").exists());
    assert_eq!(overlay.get("/studio/1/bin/game", &[]), Ok(noise(2, 70_000)));
}

#[test]
fn an_update_downloads_little_more_than_the_new_bytes() {
    let overlay = Overlay::start();
    let (old, new) = (noise(1, 24 * MIB), noise(2, 4 * MIB));
    overlay.release(
        "1",
        &[
            ("a.pak", Thing::File(old[..16 * MIB].into())),
            ("b.pak", Thing::File(old[16 * MIB..].into())),
        ],
    );
    overlay.update();
    let a = [&old[..3_000_001], &new[..MIB], &old[20_000_003..], &old[3_000_001..9_000_007]];
    let b = [&old[10_000_009..15_000_017], &new[MIB..], &old[15_000_017..20_000_003]];
    overlay.release("2", &[("a.pak", Thing::File(a.concat())), ("c.pak", Thing::File(b.concat()))]);
    let report = overlay.update();
    overlay.assert_installed("2");
    assert!((new.len()..new.len() * 115 / 100).contains(&downloaded(&report)), "{report}");
}

#[test]
fn a_copy_made_by_other_means_lends_its_chunks() {
    let (overlay, [first, second]) = (Overlay::start(), versions());
    make(&overlay.path("game"), &first);
    overlay.release("2", &second);
    let report = overlay.update();
    assert!(downloaded(&report) < 3 * MIB / 2, "{report}");
    let installed = listing(&overlay.path("game"));
    assert!(listing(&overlay.path("2")).iter().all(|(path, thing)| installed[path] == *thing));
}

#[test]
fn the_players_files_are_never_lost_and_no_link_within_the_install_is_followed() {
    let overlay = Overlay::start();
    overlay.release("1", &[("data/a", file("1")), ("mods/sample", file("1")), ("x/y", file("1"))]);
    overlay.update();
    let game = overlay.path("game");
    fs::rename(game.join("data"), game.join("elsewhere")).unwrap();
    let own = [
        ("mods/mine", file("my mod")),
        ("save", file("my save")),
        ("options", file("my options")),
        ("x/z", file("mine")),
    ];
    make(&game, &own);
    make(&game, &[("data", Thing::Link("elsewhere".into()))]);

    overlay.release("2", &[("data/b", file("2")), ("options", file("2")), ("x", file("2"))]);
    let report = overlay.update();
    make(&overlay.path("2"), &own[..2]);
    make(&overlay.path("2"), &[("elsewhere/a", file("1"))]);
    overlay.assert_installed("2");
    assert_eq!(report["displaced"].as_array().unwrap().len(), 3);
    let displaced =
        |path| fs::read_to_string(game.join(".ridgeline/displaced/1").join(path)).unwrap();
    assert_eq!([displaced("options"), displaced("x/z")], ["my options", "mine"]);
}

#[test]
fn verify_finds_and_repairs_damage_that_keeps_a_files_time() {
    let (overlay, [first, _]) = (Overlay::start(), versions());
    overlay.release("1", &first);
    assert!(overlay.ridgeline(&["verify", "game"]).fails_with(2).contains("nothing is installed"));
    overlay.update();
    overlay.ridgeline(&["verify", "game", "--dry-run"]).succeeds();

    rot(&overlay.path("game/data/pack"), 1_000_000);
    fs::remove_file(overlay.path("game/bin/tool")).unwrap();
    assert!(
        overlay.ridgeline(&["verify", "game", "--dry-run"]).fails_with(1).contains("data/pack")
    );

    let report = overlay.ridgeline(&["verify", "game"]).succeeds();
    assert_eq!(report["changed"], json!(["bin/tool", "data/pack"]));
    assert!(downloaded(&report) < 100_000, "{report}");
    overlay.assert_installed("1");
}

#[test]
fn an_update_does_not_copy_damaged_chunks() {
    let (overlay, [first, second]) = (Overlay::start(), versions());
    overlay.release("1", &first);
    overlay.update();
    rot(&overlay.path("game/data/pack"), 500_000);
    fs::write(overlay.path("game/.ridgeline/manifest"), noise(1, 5000)).unwrap();
    fs::write(overlay.path("game/bin/tool"), "edited").unwrap();
    overlay.release("2", &second);
    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn failures_leave_the_install_alone_and_say_why() {
    let overlay = Overlay::start();
    overlay.ridgeline(&["update", CHANNEL, "game"]).fails_with(3);
    assert!(!overlay.path("game").exists());
    overlay.release("1", &[("a", file("1"))]);
    overlay.update();
    overlay.release("2", &[("a", file("2"))]);

    let lock = File::open(overlay.path("game/.ridgeline/install.lock")).unwrap();
    lock.lock().unwrap();
    assert!(
        overlay.ridgeline(&["update", CHANNEL, "game"]).fails_with(1).contains("another update")
    );
    lock.unlock().unwrap();
    overlay.revoke_key();
    overlay.ridgeline(&["update", CHANNEL, "game"]).fails_with(4);
    overlay.assert_installed("1");

    make(&overlay.path("3"), &[("out", Thing::Link("../2".into()))]);
    overlay.ridgeline(&["key", "add", "studio"]).succeeds();
    assert!(
        overlay.ridgeline(&["publish", "3", "/studio/3"]).fails_with(1).contains("points outside")
    );
}

#[test]
fn a_killed_update_keeps_what_it_fetched_but_not_what_has_rotted() {
    let overlay = Overlay::start();
    overlay.release("1", &[("pack", Thing::File(noise(1, 96 * MIB)))]);
    let stage = overlay.path("game/.ridgeline/stage");
    let staged = || Some(fs::read_dir(&stage).ok()?.next()?.ok()?.path());
    let mut update =
        overlay.command().args(["update", CHANNEL, text(&overlay.path("game"))]).spawn().unwrap();
    let length = || staged().and_then(|path| path.metadata().ok()).map_or(0, |file| file.len());
    while length() < 48 * MIB as u64 {
        assert!(update.try_wait().unwrap().is_none(), "the update ended before it could be killed");
        std::thread::sleep(Duration::from_millis(1));
    }
    update.kill().and_then(|()| update.wait()).unwrap();
    assert!(!overlay.path("game/pack").exists());
    File::options()
        .write(true)
        .open(staged().unwrap())
        .unwrap()
        .write_all_at(b"rot", 9999)
        .unwrap();

    let report = overlay.update();
    overlay.assert_installed("1");
    assert!(downloaded(&report) < 76 * MIB, "{report}");
}

#[test]
fn two_hundred_killed_updates_all_end_in_the_exact_release() {
    std::thread::scope(|scope| {
        for seed in 200..205 {
            scope.spawn(move || kill_forty_updates(seed));
        }
    });
}

fn kill_forty_updates(seed: u64) {
    let (overlay, mut random) = (Overlay::start(), fastrand::Rng::with_seed(seed));
    let many: Vec<_> = (0..150).map(|n| format!("many/{}/{n}", n % 7)).collect();
    for (version, mut things) in versions().into_iter().enumerate() {
        // Many renames and removals, so that many kills land inside the commit.
        let own = many.iter().skip(50 * version).take(100);
        things.extend(own.map(|path| (path.as_str(), file(&format!("{path} of {version}")))));
        overlay.release(&version.to_string(), &things);
    }
    let began = Instant::now();
    overlay.update();
    let (mut kills, mut installed, mut span) = (0, 1, began.elapsed());
    let mut edits = BTreeSet::new();
    while kills < 40 {
        let set = |version: usize| {
            overlay
                .ridgeline(&["channel", "set", CHANNEL, &format!("/studio/{version}")])
                .succeeds()
        };
        set(1 - installed);
        let edit = format!("the player's edit {}", edits.len());
        fs::write(overlay.path("game/empty file"), &edit).unwrap();
        edits.insert(edit);
        let mut command = overlay.command();
        command.args(["update", CHANNEL, text(&overlay.path("game"))]).stdout(Stdio::null());
        let (mut update, began) = (command.spawn().unwrap(), Instant::now());
        let wait = span.mul_f64(random.f64());
        while began.elapsed() < wait && update.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_micros(200));
        }
        let killed = update.kill().and_then(|()| update.wait()).unwrap().code().is_none();
        // The span follows this machine's speed, so that kills cover an update from end to end.
        span = span.mul_f64(if killed { 1.02 } else { 0.85 });
        kills += usize::from(killed);
        // Sometimes the channel is rolled back before the rerun.
        if random.u8(..4) == 0 {
            drop(set(installed))
        } else {
            installed = 1 - installed
        }
        overlay.update();
        overlay.assert_installed(&installed.to_string());
    }
    let homes = fs::read_dir(overlay.path("game/.ridgeline/displaced")).unwrap();
    let kept = homes.flat_map(|home| fs::read_to_string(home.unwrap().path().join("empty file")));
    assert_eq!(kept.collect::<BTreeSet<_>>(), edits);
}
