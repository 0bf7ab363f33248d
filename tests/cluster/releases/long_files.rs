//! Long files are patched in place where that is safe, and are not read twice.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use ridgeline_client::{Client, Config};
use ridgeline_install::{Install, Outcome, Step};
use ridgeline_proof::limits::LEASE;

use super::replaced::restored;
use super::{CHANNEL, MIB, Thing, downloaded, file, make, rot, small};
use crate::common::{BINARY, Overlay, noise};

/// The shortest file that is patched in place.
pub const LONG: usize = 16 * MIB;

/// Two places get new bytes, and a third gets the old bytes of the first.
pub fn patched(old: &[u8]) -> Vec<u8> {
    let mut new = old.to_vec();
    new.copy_within(MIB..MIB + 100_000, 9 * MIB);
    for at in [MIB, 5 * MIB] {
        new[at..at + 100_000].copy_from_slice(&noise(at as u64, 100_000));
    }
    new
}

fn shifted(old: &[u8]) -> Vec<u8> {
    [b"shifted", &patched(old)[..]].concat()
}

/// Installs a pack, and publishes a changed one. Gives the old one too.
fn before_a_patch(change: fn(&[u8]) -> Vec<u8>) -> (Overlay, Vec<u8>) {
    let overlay = small();
    let old = noise(1, LONG);
    overlay.release("1", &[("pack", Thing::File(old.clone()))]);
    overlay.update();
    overlay.release("2", &[("pack", Thing::File(change(&old)))]);
    (overlay, old)
}

impl Overlay {
    /// How many bytes of files a command reads and writes.
    fn traffic(&self, line: &str) -> [usize; 2] {
        // A shell's counts include those of its children that have ended.
        let script = format!("\"$0\" {line} >/dev/null && cat /proc/$$/io && true");
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, BINARY]).current_dir(self.path(""));
        let output = shell.env("RIDGELINE_CONFIG", self.config_path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let counts = String::from_utf8(output.stdout).unwrap();
        ["rchar: ", "wchar: "].map(|name| {
            counts.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
        })
    }

    fn update_with(&self, prepare: impl FnOnce(Install) -> Install) -> Outcome {
        let client = Client::new(Config::of(self.config()).unwrap()).unwrap();
        let install = prepare(Install::new(client, self.path("game")));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(install.update(&CHANNEL.parse().unwrap())).unwrap()
    }

    /// Updates, and does something to the pack once: at a step, or with none just before the commit.
    fn update_while(
        &self,
        step: Option<Step>,
        act: impl FnOnce(&Path) + Send + 'static,
    ) -> Outcome {
        let pack = self.path("game/pack");
        let act = Mutex::new(Some(act));
        let once = move || act.lock().unwrap().take().into_iter().for_each(|act| act(&pack));
        self.update_with(|install| match step {
            None => install.before_commit(once),
            Some(step) => install.with_progress(move |now| {
                if now.step == step {
                    once();
                }
            }),
        })
    }

    fn switch_to(&self, version: &str) {
        self.line(&format!("channel set /studio/stable /studio/{version}")).succeeds();
    }

    /// Installs the first release again, and leaves the channel at the second.
    fn start_again(&self) {
        self.switch_to("1");
        self.update();
        self.switch_to("2");
    }
}

const UPDATE: &str = "update /studio/stable game";

/// Before the plan, after it, and after the undo log is written.
const MOMENTS: [Option<Step>; 3] = [Some(Step::Scanning), Some(Step::Copying), None];

#[test]
fn a_pack_whose_assets_keep_their_offsets_is_read_once_and_only_its_patch_is_written() {
    let (overlay, _) = before_a_patch(patched);
    let [read, written] = overlay.traffic(UPDATE);
    assert!((LONG..LONG + 3 * MIB).contains(&read) && written < 3 * MIB, "{read} and {written}");
    overlay.assert_installed("2");

    // With a new time, it is read before the plan is made, and not again.
    let pack = File::open(overlay.path("game/pack")).unwrap();
    pack.set_modified(std::time::UNIX_EPOCH).unwrap();
    drop(pack);
    overlay.switch_to("1");
    let [read, written] = overlay.traffic(UPDATE);
    assert!(read < LONG + 3 * MIB && written < 3 * MIB, "{read} and {written}");
    overlay.assert_installed("1");
}

#[test]
fn a_shifted_pack_is_read_once_and_a_new_one_not_at_all() {
    let (overlay, _) = before_a_patch(shifted);
    let [read, _] = overlay.traffic(UPDATE);
    assert!((LONG..LONG + 2 * MIB).contains(&read), "{read}");
    overlay.assert_installed("2");
    let [read, _] = overlay.traffic("update /studio/stable another");
    assert!(read < MIB, "{read}");
}

#[test]
fn a_pack_that_is_open_or_linked_keeps_its_bytes_whenever_that_began() {
    let (overlay, old) = before_a_patch(patched);
    for step in MOMENTS {
        let opened = Arc::new(Mutex::new(None));
        let game = opened.clone();
        overlay.update_while(step, move |pack| *game.lock().unwrap() = File::open(pack).ok());
        let mut seen = Vec::new();
        opened.lock().unwrap().take().unwrap().read_to_end(&mut seen).unwrap();
        assert!(seen == old, "{step:?}");
        overlay.assert_installed("2");
        overlay.start_again();

        let backup = overlay.path("backup");
        let outcome = overlay.update_while(step, |pack| fs::hard_link(pack, backup).unwrap());
        assert!(
            fs::read(overlay.path("backup")).unwrap() == old && outcome.displaced.is_empty(),
            "{step:?}"
        );
        fs::remove_file(overlay.path("backup")).unwrap();
        overlay.assert_installed("2");
        overlay.start_again();
    }
}

#[test]
fn an_edit_that_the_survey_did_not_see_is_kept_wherever_in_the_pack_it_is() {
    for change in [patched, shifted] {
        let (overlay, old) = before_a_patch(change);
        // Bytes that stay, that move, and that go.
        for offset in [3 * MIB, MIB + 50_000, 5 * MIB + 50_000] {
            for step in MOMENTS {
                let outcome = overlay.update_while(step, move |pack| rot(pack, offset as u64));
                let mut edited = old.clone();
                edited[offset..offset + 3].copy_from_slice(b"rot");
                assert!(fs::read(&outcome.displaced[0]).unwrap() == edited, "{offset} at {step:?}");
                fs::remove_file(&outcome.displaced[0]).unwrap();
                overlay.assert_installed("2");
                overlay.start_again();
            }
        }
    }
}

#[test]
fn a_program_or_a_file_of_the_launcher_is_never_patched_in_place() {
    let overlay = small();
    let release = |version, bytes: Vec<u8>| {
        let data = Thing::File(bytes.clone());
        overlay.release(
            version,
            &[("game", Thing::Program(bytes)), ("pack", data.clone()), ("ui/pack", data)],
        );
    };
    let inodes = || {
        ["game/game", "game/pack", "game/ui/pack"]
            .map(|path| overlay.path(path).metadata().unwrap().ino())
    };
    release("1", noise(1, LONG));
    overlay.update();
    let before = inodes();
    release("2", patched(&noise(1, LONG)));
    overlay.line("update /studio/stable game --launcher ui").succeeds();
    let is_same = before.iter().zip(inodes()).map(|(before, now)| *before == now);
    assert_eq!(Vec::from_iter(is_same), [false, true, false]);
    overlay.assert_installed("2");
}

#[test]
fn a_modded_pack_that_verify_has_replaced_outlasts_the_one_that_replaced_it() {
    let (overlay, mut modded) = before_a_patch(patched);
    rot(&overlay.path("game/pack"), 7_000_000);
    modded[7_000_000..][..3].copy_from_slice(b"rot");
    overlay.line("verify game").succeeds();
    overlay.assert_installed("1");
    fs::remove_file(overlay.path("game/pack")).unwrap();
    overlay.update();
    assert!(fs::read(overlay.path("game/.ridgeline/displaced/1/pack")).unwrap() == modded);
}

#[test]
fn bytes_that_a_killed_update_was_moving_into_a_pack_can_still_be_restored() {
    let overlay = small();
    let pack = noise(1, LONG);
    let the_mod = noise(2, 300_000);
    overlay.install_as_another_game(&[
        ("a", Thing::File(the_mod.clone())),
        ("pack", Thing::File(pack.clone())),
    ]);
    let bundled = Thing::File([&pack[..], &the_mod].concat());
    overlay.release("2", &[("a", file("2")), ("b", file("2")), ("pack", bundled)]);
    overlay.kill_update_at("game/b");
    overlay.release("3", &[("a", file("3"))]);
    overlay.update();
    assert!(restored(&overlay, "a") == the_mod);
}

#[test]
fn what_a_killed_update_has_downloaded_is_kept_though_the_game_runs_at_the_next() {
    let (overlay, _) = before_a_patch(patched);
    overlay.kill_update_at("game/.ridgeline/record");
    let _game = File::open(overlay.path("game/pack")).unwrap();
    let report = overlay.update();
    assert!(downloaded(&report) < 50_000, "{report}");
    overlay.assert_installed("2");
}

#[test]
fn publish_says_what_players_will_write_and_names_a_pack_that_shifts() {
    let (overlay, old) = before_a_patch(patched);
    for (version, pack, is_shifted) in [("3", old.clone(), false), ("4", shifted(&old), true)] {
        make(&overlay.path(version), &[("pack", Thing::File(pack))]);
        let outcome =
            overlay.line(&format!("publish {version} /studio/{version} --channel {CHANNEL}"));
        assert_eq!(outcome.stderr.contains("keep their offsets"), is_shifted, "{}", outcome.stderr);
        let update = &outcome.succeeds()["downloads"]["updates"][0];
        for figure in ["bytes_written", "bytes_of_room"] {
            let expected = if is_shifted { LONG..LONG + MIB } else { 300_000..3 * MIB };
            assert!(expected.contains(&(update[figure].as_u64().unwrap() as usize)), "{update}");
        }
    }
}

#[test]
#[cfg(feature = "program-tests")]
fn on_xfs_assets_that_move_by_whole_blocks_are_not_written() {
    let overlay = small();
    let _disk = crate::common::Mount::formatted(&overlay, "xfs", "game");
    let old = noise(1, LONG);
    overlay.release("1", &[("pack", Thing::File(old.clone()))]);
    overlay.update();
    overlay.release("2", &[("pack", Thing::File([noise(2, 8192), patched(&old)].concat()))]);
    let [_, written] = overlay.traffic(UPDATE);
    assert!(written < 2 * MIB, "{written}");
    overlay.assert_installed("2");
}

#[test]
fn an_update_with_nothing_to_do_reads_no_pack_and_changes_nothing_on_the_disk() {
    let (overlay, _) = before_a_patch(patched);
    overlay.update();
    let times = || {
        let all = walkdir::WalkDir::new(overlay.path("game")).sort_by_file_name().into_iter();
        let all = all.map(|found| found.unwrap().path().metadata().unwrap());
        Vec::from_iter(all.map(|found| (found.ino(), found.ctime(), found.ctime_nsec())))
    };
    let before = times();
    let [read, _] = overlay.traffic(UPDATE);
    assert!(read < MIB, "{read}");
    assert_eq!(times(), before);
}

#[test]
fn a_staged_file_that_is_deleted_during_the_download_does_not_pass_for_whole() {
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 8 * MIB)))]);
    let stage = overlay.path("game/.ridgeline/stage");
    let is_deleted = Arc::new(Mutex::new(false));
    let deleted = is_deleted.clone();
    overlay.update_with(|install| {
        install.with_rate_limit(8 * MIB as u64).with_progress(move |now| {
            let mut deleted = deleted.lock().unwrap();
            if now.step == Step::Downloading && now.done > 4 * MIB as u64 && !*deleted {
                let mut staged = fs::read_dir(&stage).unwrap();
                *deleted = staged.any(|found| fs::remove_file(found.unwrap().path()).is_ok());
            }
        })
    });
    assert!(*is_deleted.lock().unwrap());
    overlay.assert_installed("1");
}

#[test]
fn what_another_program_writes_into_the_stage_during_the_download_is_not_installed() {
    let overwrite: fn(&Path) = |staged| {
        let length = staged.metadata().unwrap().len();
        (0..length - 3).step_by(500_000).for_each(|offset| rot(staged, offset));
    };
    let replace: fn(&Path) = |staged| {
        let length = staged.metadata().unwrap().len();
        fs::remove_file(staged).unwrap();
        File::create(staged).unwrap().set_len(length).unwrap();
    };
    let overlay = small();
    for (version, length) in [("1", 4 * MIB), ("2", LONG)] {
        overlay.release(version, &[("pack", Thing::File(noise(1, length)))]);
        for spoil in [overwrite, replace] {
            let stage = overlay.path("game/.ridgeline/stage");
            let pending = Arc::new(Mutex::new(Some(spoil)));
            let once = pending.clone();
            overlay.update_with(|install| {
                install.with_rate_limit(length as u64).with_progress(move |now| {
                    if now.step == Step::Downloading
                        && now.done > length as u64 * 3 / 4
                        && let Some(Ok(staged)) = fs::read_dir(&stage).unwrap().next()
                        && staged.metadata().unwrap().len() > MIB as u64
                        && let Some(spoil) = once.lock().unwrap().take()
                    {
                        spoil(&staged.path());
                    }
                })
            });
            assert!(pending.lock().unwrap().is_none());
            overlay.assert_installed(version);
            fs::remove_dir_all(overlay.path("game")).unwrap();
        }
    }
}

#[test]
#[cfg(feature = "program-tests")]
fn packs_take_turns_though_a_scanner_has_one_open_for_a_moment() {
    if has_passed_alone() {
        return;
    }
    let overlay = small();
    let disk = crate::common::Mount::tmpfs(overlay.path("game"), 64);
    let release = |version, change: fn(&[u8]) -> Vec<u8>| {
        let pack = |seed| Thing::File(change(&noise(seed, LONG)));
        overlay.release(version, &[("other", pack(1)), ("pack", pack(2))]);
    };
    release("1", <[u8]>::to_vec);
    overlay.update();
    release("2", shifted);
    disk.leave_free(LONG as u64 * 3 / 2);
    overlay.update_while(Some(Step::Scanning), |pack| {
        let opened = File::open(pack).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_secs(1));
            drop(opened);
        });
    });
    fs::remove_file(overlay.path("game/filler")).unwrap();
    overlay.assert_installed("2");
}

#[test]
#[cfg(feature = "program-tests")]
fn packs_that_a_snapshot_holds_take_no_turns_and_are_refused_before_any_change() {
    let overlay = small();
    let disk = crate::common::Mount::formatted(&overlay, "xfs", "game");
    let release = |version, change: fn(&[u8]) -> Vec<u8>| {
        let pack = |seed| Thing::File(change(&noise(seed, LONG)));
        overlay.release(version, &[("a", pack(1)), ("b", pack(2))]);
    };
    release("1", <[u8]>::to_vec);
    overlay.update();
    release("2", shifted);
    let copies = ["game/a", "game/b"].map(|pack| {
        let copy = tempfile::tempfile_in(overlay.path("game")).unwrap();
        rustix::fs::ioctl_ficlone(&copy, File::open(overlay.path(pack)).unwrap()).unwrap();
        copy
    });
    disk.leave_free(LONG as u64 * 3 / 2);
    let error = overlay.line(UPDATE).fails_with(1);
    assert!(error.contains("free space") && !error.contains("half done"), "{error}");
    assert!(fs::read(overlay.path("game/a")).unwrap() == noise(1, LONG));

    copies.iter().for_each(|copy| copy.set_len(0).unwrap());
    overlay.update();
    fs::remove_file(overlay.path("game/filler")).unwrap();
    overlay.assert_installed("2");
}

/// Installs a pack between the short files `a` and `z`, and publishes changes to all. Gives the old pack too.
fn before_a_patch_between_renames() -> (Overlay, Vec<u8>) {
    let overlay = small();
    let old = noise(1, LONG);
    let release = |version, pack| {
        let things = [("a", file(version)), ("pack", Thing::File(pack)), ("z", file(version))];
        overlay.release(version, &things);
    };
    release("1", old.clone());
    overlay.update();
    release("2", patched(&old));
    (overlay, old)
}

/// Revokes a release's key once its pack is patched in place, and does something to the pack. Gives the error.
fn revoked_after_the_patch(act: impl FnOnce(&Path)) -> (Overlay, String) {
    let (overlay, old) = before_a_patch_between_renames();
    let pack = overlay.path("game/pack");
    let inode = pack.metadata().unwrap().ino();
    let outcome = overlay.while_paused(overlay.faulty_update("PAUSE_AT", "game/z"), || {
        assert!(fs::read(&pack).unwrap() == patched(&old));
        assert_eq!(pack.metadata().unwrap().ino(), inode);
        overlay.revoke_key();
        act(&pack);
        std::thread::sleep(LEASE);
    });
    let error = outcome.fails_with(4).to_owned();
    (overlay, error)
}

#[test]
fn a_patch_in_place_is_taken_back_if_its_release_is_revoked_before_the_end() {
    let (overlay, error) = revoked_after_the_patch(|_| {});
    assert!(!error.contains("half done"), "{error}");
    overlay.assert_installed("1");
}

#[test]
fn a_patch_is_not_taken_back_from_a_pack_that_the_player_has_replaced_meanwhile() {
    let the_mod = noise(7, LONG + MIB);
    let (overlay, error) = revoked_after_the_patch(|pack| fs::write(pack, &the_mod).unwrap());
    assert!(fs::read(overlay.path("game/pack")).unwrap() == the_mod);
    assert!(error.contains("half done"), "{error}");
    assert_eq!(fs::read(overlay.path("game/a")).unwrap(), b"1");
}

#[test]
fn a_new_file_that_the_player_has_changed_is_kept_when_its_release_is_taken_back() {
    let edit = |pack: &Path| fs::write(pack.with_file_name("a"), "mine").unwrap();
    let (overlay, _) = revoked_after_the_patch(edit);
    overlay.assert_installed("1");
    assert_eq!(fs::read(overlay.path("game/.ridgeline/displaced/1/a")).unwrap(), b"mine");
}

/// A power cut can leave a file with some of its new bytes, and with its old times.
#[test]
fn a_pack_whose_patch_may_have_begun_is_read_though_it_looks_untouched() {
    let (overlay, _) = before_a_patch_between_renames();
    overlay.kill_update_at("game/a");
    overlay.switch_to("1");
    let [read, _] = overlay.traffic(UPDATE);
    assert!(read >= LONG, "{read}");
    overlay.assert_installed("1");
}

/// Changes bytes of the pack under its file system, so that its inode and times stay. Gives what it then holds.
#[cfg(feature = "program-tests")]
fn rot_under_the_disk(overlay: &Overlay) -> Vec<u8> {
    let pack = overlay.path("game/pack");
    let looks = || {
        let found = pack.metadata().unwrap();
        (found.ino(), found.ctime(), found.ctime_nsec(), found.modified().unwrap())
    };
    let before = looks();
    let mut bytes = fs::read(&pack).unwrap();
    let image = overlay.path("game.img");
    let staying = &bytes[12 * MIB..][..4096];
    for (number, block) in (0..).zip(fs::read(&image).unwrap().chunks(4096)) {
        if block == staying {
            rot(&image, number * 4096);
        }
    }
    let forget = rustix::fs::Advice::DontNeed;
    rustix::fs::fadvise(File::open(&pack).unwrap(), 0, None, forget).unwrap();
    bytes[12 * MIB..][..3].copy_from_slice(b"rot");
    assert!(fs::read(&pack).unwrap() == bytes && looks() == before);
    bytes
}

/// Runs the calling test in a process of its own, unless this is that process.
///
/// A program that another test is starting has copies of our descriptors. A file that we have just
/// closed then counts as in use, and is not patched in place.
#[cfg(feature = "program-tests")]
fn has_passed_alone() -> bool {
    const ALONE: &str = "RIDGELINE_TEST_ALONE";
    if std::env::var_os(ALONE).is_some() {
        return false;
    }
    let mut test = Command::new(std::env::current_exe().unwrap());
    test.args(["--exact", std::thread::current().name().unwrap()]).env(ALONE, "1");
    let said = String::from_utf8(test.output().unwrap().stdout).unwrap();
    assert!(said.contains("test result: ok. 1 passed"), "{said}");
    true
}

/// Only reading the whole install at each update would show it.
#[test]
#[cfg(feature = "program-tests")]
#[should_panic(expected = "limit: rot outlives an update")]
fn an_update_leaves_no_rot_in_a_file_that_it_does_not_change() {
    let overlay = small();
    let _disk = crate::common::Mount::formatted(&overlay, "xfs", "game");
    let pack = noise(1, LONG);
    let build = |version| [("game", file(version)), ("pack", Thing::File(pack.clone()))];
    overlay.release("1", &build("1"));
    overlay.update();
    overlay.release("2", &build("2"));
    overlay.line("verify game").succeeds();
    rot_under_the_disk(&overlay);
    overlay.update();
    let is_whole = fs::read(overlay.path("game/pack")).unwrap() == pack;
    assert!(is_whole, "limit: rot outlives an update");
}

#[test]
#[cfg(feature = "program-tests")]
fn an_update_mends_rot_in_a_pack_that_it_changes_though_the_times_show_nothing() {
    if has_passed_alone() {
        return;
    }
    let overlay = small();
    let _disk = crate::common::Mount::formatted(&overlay, "xfs", "game");
    let inode = || overlay.path("game/pack").metadata().unwrap().ino();
    for (seed, change) in (1..).zip([patched, shifted]) {
        let old = noise(seed, LONG);
        overlay.release(&format!("old{seed}"), &[("pack", Thing::File(old.clone()))]);
        overlay.update();
        let version = format!("new{seed}");
        overlay.release(&version, &[("pack", Thing::File(change(&old)))]);
        let rotten = rot_under_the_disk(&overlay);
        let before = inode();

        let outcome = overlay.update_with(|install| install);
        overlay.assert_installed(&version);
        if seed == 1 {
            assert!(outcome.displaced.is_empty() && inode() == before, "it is mended in place");
            assert!(restored(&overlay, "pack") == rotten);
        } else {
            assert!(fs::read(&outcome.displaced[0]).unwrap() == rotten);
        }
    }
}

#[test]
#[cfg(feature = "program-tests")]
fn verify_mends_rot_in_a_long_file_in_place() {
    let overlay = small();
    let _disk = crate::common::Mount::formatted(&overlay, "xfs", "game");
    overlay.release("1", &[("pack", Thing::File(noise(1, LONG)))]);
    overlay.update();
    let rotten = rot_under_the_disk(&overlay);
    let [_, written] = overlay.traffic("verify game");
    assert!(written < MIB, "{written}");
    overlay.assert_installed("1");
    overlay.release("2", &[("pack", Thing::File(patched(&noise(1, LONG))))]);
    overlay.update();
    assert!(restored(&overlay, "pack") == rotten);
}

/// Writes into each file of the stage that is picked, and puts its time back. Gives their number.
fn spoil_stage(game: &Path, is_picked: impl Fn(&Path) -> bool) -> usize {
    let all = walkdir::WalkDir::new(game.join(".ridgeline/stage")).into_iter();
    let all = all.map(|found| found.unwrap().into_path());
    let picked = Vec::from_iter(all.filter(|path| path.is_file() && is_picked(path)));
    for path in &picked {
        rot(path, 0);
    }
    picked.len()
}

/// Updates from `old` to `new`, while another program writes into the stage after its check.
fn assert_a_late_write_is_not_installed(old: &[(&str, Thing)], new: &[(&str, Thing)]) {
    let overlay = small();
    overlay.release("1", old);
    overlay.update();
    overlay.release("2", new);
    let spoil = |pack: &Path| assert!(spoil_stage(pack.parent().unwrap(), |_| true) > 0);
    overlay.update_while(None, spoil);
    overlay.assert_installed("2");
}

#[test]
fn a_late_write_into_a_short_staged_file_is_not_installed() {
    assert_a_late_write_is_not_installed(&[("a", file("first"))], &[("a", file("second"))]);
}

#[test]
fn a_late_write_into_a_staged_folder_is_not_installed() {
    let paths = Vec::from_iter((0..100).map(|number| format!("maps/{number}")));
    let maps = paths.iter().map(|path| (path.as_str(), file(path)));
    let new = Vec::from_iter(maps.chain([("a", file("first"))]));
    assert_a_late_write_is_not_installed(&[("a", file("first"))], &new);
}

#[test]
fn a_late_write_into_a_staged_pack_is_not_installed() {
    let old = noise(1, LONG);
    let new = [("pack", Thing::File(shifted(&old)))];
    assert_a_late_write_is_not_installed(&[("pack", Thing::File(old))], &new);
}

#[test]
fn a_late_write_into_staged_sections_is_not_installed() {
    let old = noise(1, LONG);
    let new = [("pack", Thing::File(patched(&old)))];
    assert_a_late_write_is_not_installed(&[("pack", Thing::File(old))], &new);
}

#[test]
fn a_late_write_into_the_saved_sections_does_not_pass_for_the_old_release() {
    let (overlay, error) = revoked_after_the_patch(|pack| {
        let is_saved = |path: &Path| path.extension().is_some_and(|extension| extension == "old");
        assert_eq!(spoil_stage(pack.parent().unwrap(), is_saved), 1);
    });
    assert!(error.contains("half done"), "{error}");
    assert!(fs::read(overlay.path("game/pack")).unwrap() == patched(&noise(1, LONG)));
}

#[test]
fn a_damaged_list_of_chunks_in_the_kept_manifest_stops_no_update() {
    let (overlay, old) = before_a_patch(shifted);
    let chunks = ridgeline_release::Content::of(&old[..]).unwrap().chunks;
    let hash = ridgeline_proof::codec::encode(&chunks[chunks.len() * 3 / 4].hash);
    let path = overlay.path("game/.ridgeline/manifest");
    let mut manifest = fs::read(&path).unwrap();
    let at = manifest.windows(hash.len()).position(|it| it == hash).unwrap();
    manifest[at] ^= 1;
    fs::write(&path, manifest).unwrap();
    overlay.update();
    overlay.assert_installed("2");
}
