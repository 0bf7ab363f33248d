//! Installs on real mounts. These tests need root, FUSE and ntfs-3g.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use ridgeline_client::Config;
use ridgeline_install::Error;
use ridgeline_proof::Hash;
use serde_json::json;

use super::player::{kept, update_meanwhile};
use super::secret_files::{tap, use_taps};
use super::{CHANNEL, MIB, Thing, downloaded, file, listing, make, small, versions};
use crate::common::{BINARY, Mount, Outcome, Overlay, eventually, noise, run, text};

#[test]
fn an_install_spans_mounts_and_each_stages_its_own_files() {
    let (overlay, [first, second]) = (small(), versions());
    // The top has no room for what goes under data/.
    let _top = Mount::tmpfs(overlay.path("game"), 2);
    let _data = Mount::tmpfs(overlay.path("game/data"), 16);
    overlay.release("1", &first);
    overlay.update();
    overlay.assert_installed("1");

    let _bin = Mount::bind(&overlay.path("game/bin"), "rw");
    let _state = Mount::bind(&overlay.path("game/.ridgeline"), "rw");
    overlay.release("2", &second);
    overlay.update();
    overlay.assert_installed("2");

    overlay.release("3", &[("data/huge", Thing::File(noise(5, 17 * MIB)))]);
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("free space"));
    overlay.release("4", &[("data", file("4"))]);
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("mount point"));
    overlay.assert_installed("2");

    fs::write(overlay.path("game/data/moved pack"), "edited").unwrap();
    overlay.release("5", &[("a", file("5"))]);
    assert_eq!(kept(&overlay, &overlay.update()), ["edited"]);
    assert!(listing(&overlay.path("game/bin")).is_empty());
}

#[test]
fn a_folder_or_file_that_cannot_be_changed_leaves_the_old_release() {
    let overlay = small();
    let _game = Mount::tmpfs(overlay.path("game"), 2);
    for version in ["1", "2"] {
        let own = format!("only in {version}");
        overlay.release(version, &["a", "m/b", &own, "z"].map(|path| (path, file(version))));
        if version == "1" {
            overlay.update();
        }
    }
    let (folder, last) = (overlay.path("game/m"), overlay.path("game/z"));
    let assert_refused = |cause: &str| {
        // Without this capability, root is bound by a folder's mode as a player is.
        let mut update = Command::new("setpriv");
        update.args(["--bounding-set=-dac_override", "--inh-caps=-dac_override", BINARY]);
        update.args(["update", CHANNEL, "game", "--config"]).arg(overlay.config_path());
        let error = Outcome::of(update.current_dir(overlay.path(""))).fails_with(1);
        assert!(error.contains(cause), "{error}");
        overlay.assert_installed("1");
        assert_eq!(overlay.line("verify game --dry-run").succeeds()["release"], "/studio/1");
    };

    let read_only = Mount::bind(&folder, "ro");
    assert_refused("game/m: Read-only");
    drop(read_only);
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o555)).unwrap();
    assert_refused("game/m: Permission denied");
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
    // Nothing looks for this beforehand, so the commit has to be taken back.
    run("chattr", &["+i", text(&last)]);
    assert_refused("game/z: Operation not permitted");
    run("chattr", &["-i", text(&last)]);

    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn on_ntfs_an_install_verifies_and_a_refused_name_changes_nothing() {
    let (overlay, [first, second]) = (small(), versions());
    let _disk = Mount::ntfs(&overlay, "game");
    // Every file there looks executable.
    let without_modes = |folder: &str| {
        let mut things = listing(&overlay.path(folder));
        for thing in things.values_mut() {
            if let Thing::Program(digest) = thing {
                *thing = Thing::File(*digest);
            }
        }
        things
    };
    for (version, things) in [("1", first), ("2", second)] {
        overlay.release(version, &things);
        overlay.update();
        assert_eq!(without_modes("game"), without_modes(version));
        overlay.line("verify game --dry-run").succeeds();
        let state = listing(&overlay.path("game/.ridgeline"));
        assert_eq!(
            overlay.line("update /studio/stable game --dry-run").succeeds()["changed"],
            json!([])
        );
        assert_eq!(listing(&overlay.path("game/.ridgeline")), state);
        assert_eq!(overlay.update()["changed"], json!([]));
    }
    for (version, path) in [("3", "new/what?.txt"), ("4", "aux.txt"), ("5", "dot./a")] {
        overlay.release(version, &[("a", file("3")), (path, file("3"))]);
        let error = overlay.line("update /studio/stable game").fails_with(1);
        assert_eq!(without_modes("game"), without_modes("2"));
        assert!(error.contains("does not allow the name"), "{error}");
    }
    make(&overlay.path("game"), &[("bin/game", file("edited"))]);
    assert_eq!(kept(&overlay, &overlay.line("verify game").succeeds()), ["edited"]);
}

#[test]
fn a_game_that_fits_the_disk_still_does_once_it_is_preloaded() {
    for is_patched in [false, true] {
        let (overlay, pack) = (small(), ("pack", Thing::File(noise(1, 9 * MIB))));
        let _game = Mount::tmpfs(overlay.path("game"), 13);
        overlay.release("1", std::slice::from_ref(&pack));
        overlay.line("update /studio/stable game --download-only").succeeds();
        if is_patched {
            overlay.release("2", &[pack, ("patch", file("late"))]);
        }
        overlay.update();
        overlay.assert_installed(if is_patched { "2" } else { "1" });
    }
}

#[test]
fn a_preload_is_kept_when_it_is_another_disk_that_is_full() {
    let overlay = small();
    let _data = Mount::tmpfs(overlay.path("game/data"), 4);
    overlay.release("1", &[("data/pack", file("1"))]);
    overlay.update();
    overlay.release("2", &[("data/pack", Thing::File(noise(1, 3 * MIB)))]);
    overlay.line("update /studio/stable game --download-only").succeeds();
    fs::write(overlay.path("game/data/video"), noise(2, 2 * MIB)).unwrap();
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("free space"));

    fs::remove_file(overlay.path("game/data/video")).unwrap();
    let report = overlay.update();
    assert!(downloaded(&report) < MIB, "{report}");
    overlay.assert_installed("2");
}

#[test]
fn the_kept_manifest_outlasts_a_power_cut() {
    let (overlay, [image, cut]) = (small(), ["disk.img", "cut.img"]);
    let mount = |image: &str, at: &str| {
        Mount::new(overlay.path(at), &["-o", "loop,noauto_da_alloc", text(&overlay.path(image))])
    };
    run("mkfs.ext4", &["-q", text(&overlay.path(image)), "16M"]);
    let _game = mount(image, "game");
    overlay.release("1", &[("a", file("1"))]);
    overlay.update();
    // The copy has only what has reached the device.
    fs::copy(overlay.path(image), overlay.path(cut)).unwrap();
    let _after = mount(cut, "after");
    let manifest = |at: &str| fs::read(overlay.path(at).join(".ridgeline/manifest")).unwrap();
    assert_eq!(manifest("after"), manifest("game"));
}

/// The top of an install, on a disk that has room for 16 MiB and 64 files.
fn small_disk(overlay: &Overlay) -> Mount {
    Mount::new(overlay.path("game"), &["-t", "tmpfs", "-o", "size=16m,nr_inodes=64", "none"])
}

#[test]
fn a_disk_that_has_filled_up_takes_an_update_that_fits_in_place_of_earlier_downloads() {
    for is_preload in [false, true] {
        let overlay = small();
        let _game = small_disk(&overlay);
        overlay.release("1", &[("a", file("1"))]);
        overlay.update();
        overlay.release("2", &[("a", file("1")), ("pack", Thing::File(noise(1, 4 * MIB)))]);
        if is_preload {
            overlay.line("update /studio/stable game --download-only").succeeds();
        } else {
            make(&overlay.path("game"), &[(".ridgeline/stage/left", Thing::File(noise(1, MIB)))]);
        }
        fs::write(overlay.path("game/video"), vec![1; 16 * MIB]).unwrap_err();

        overlay.release("3", &[("a", file("3"))]);
        overlay.update();
        fs::remove_file(overlay.path("game/video")).unwrap();
        overlay.assert_installed("3");
    }
}

#[test]
fn no_call_on_a_full_disk_deletes_staged_bytes_that_a_replaced_file_needs() {
    let overlay = small();
    let _game = small_disk(&overlay);
    let original = super::replaced::kill_while_bytes_move(&overlay);
    overlay.release("3", &[("a", file("3"))]);
    for option in [" --dry-run", " --download-only", ""] {
        fs::write(overlay.path("game/video"), vec![1; 16 * MIB]).unwrap_err();
        overlay.line(&format!("update /studio/stable game{option}"));
    }
    fs::remove_file(overlay.path("game/video")).unwrap();
    overlay.update();
    assert!(super::replaced::restored(&overlay, "a") == original);
}

#[test]
fn a_disk_that_has_no_room_for_more_files_is_not_blamed_on_their_names() {
    let overlay = small();
    let _game = small_disk(&overlay);
    let names = Vec::from_iter((0..64).map(|number| format!("\u{e9}{number}")));
    overlay.release("1", &Vec::from_iter(names.iter().map(|it| (it.as_str(), file("1")))));
    let error = overlay.line("update /studio/stable game").fails_with(1);
    assert!(error.contains("No space left") && !error.contains("does not allow"), "{error}");
}

#[test]
fn a_disk_that_reports_no_size_takes_an_install() {
    let overlay = small();
    let _game = Mount::new(overlay.path("game"), &["-t", "ramfs", "none"]);
    overlay.release("1", &[("a", file("1"))]);
    overlay.update();
    overlay.assert_installed("1");
}

#[test]
fn an_update_in_a_container_needs_room_for_one_copy_and_can_be_taken_back() {
    let overlay = small();
    let pack = noise(1, 8 * MIB);
    let other = ("other", Thing::File(noise(3, 2 * MIB)));
    overlay
        .release("1", &[other.clone(), ("maps/a", file("1")), ("pack", Thing::File(pack.clone()))]);
    overlay.line("update /studio/stable image").succeeds();
    make(&overlay.path("image"), &[("maps/deep/mod", file("mine"))]);
    let _layer = Mount::tmpfs(overlay.path("layer"), 12);
    make(&overlay.path("layer"), &[("upper", Thing::Folder), ("work", Thing::Folder)]);
    let root = overlay.path("");
    let layers =
        format!("lowerdir={0}/image,upperdir={0}/layer/upper,workdir={0}/layer/work", text(&root));
    let _game = Mount::new(overlay.path("game"), &["-t", "overlay", "-o", &layers, "none"]);
    let patched = Thing::File([&pack[..], b"more"].concat());
    overlay.release("2", &[("maps", file("packed")), other, ("pack", patched)]);

    // With no manifest to rename, the commit fails at its very end.
    let fail_to_update = || {
        let manifest = overlay.path("game/.ridgeline/manifest.new");
        let failed = update_meanwhile(&overlay, move || _ = fs::remove_file(&manifest));
        assert!(matches!(failed, Err(Error::Disk { .. })), "{failed:?}");
    };
    let report = overlay.update();
    overlay.assert_installed("2");
    let folder = overlay.path(report["displaced"][0].as_str().unwrap());
    assert_eq!(fs::read(folder.join("deep/mod")).unwrap(), b"mine");

    // Now the pack is in the writable layer, and the other is still in the image.
    let small = || Thing::File(noise(2, 1000));
    overlay.release("3", &[("maps", file("packed")), ("other", small()), ("pack", small())]);
    fail_to_update();
    overlay.assert_installed("2");
}

#[test]
fn what_root_writes_in_a_players_install_is_the_players() {
    let overlay = small();
    overlay.release("1", &[("data/a", file("1")), ("game", Thing::Program("1".into()))]);
    overlay.update();
    fs::remove_dir_all(overlay.path("game/data")).unwrap();
    fs::write(overlay.path("game/game"), "edited").unwrap();
    run("chown", &["-R", "61001:61000", text(&overlay.path("game"))]);

    overlay.line("verify game").succeeds();
    for found in walkdir::WalkDir::new(overlay.path("game")) {
        let found = found.unwrap();
        assert_eq!(
            found.path().symlink_metadata().unwrap().uid(),
            61001,
            "{}",
            found.path().display()
        );
    }
    let mode = |path| overlay.path(path).metadata().unwrap().mode();
    assert_eq!(mode("game/.ridgeline/record"), mode("game/data/a"), "the umask decides");
}

/// The paths under `folder` that are root's.
fn owned_by_root(folder: &Path) -> Vec<PathBuf> {
    let paths = walkdir::WalkDir::new(folder).into_iter().map(|found| found.unwrap().into_path());
    paths.filter(|path| path.symlink_metadata().unwrap().uid() == 0).collect()
}

#[test]
fn an_update_that_root_began_leaves_nothing_of_roots_when_it_is_killed() {
    let overlay = small();
    overlay.release("1", &[("a", file("1")), ("b", file("1"))]);
    overlay.update();
    run("chown", &["-R", "61001:61000", text(&overlay.path("game"))]);
    overlay.release("2", &[("a", file("2")), ("b", file("2"))]);
    overlay.kill_update_at("game/b");
    assert_eq!(owned_by_root(&overlay.path("game")), [] as [PathBuf; 0]);
}

#[test]
fn root_gives_away_and_overwrites_no_file_that_the_installs_owner_has_planted() {
    let overlay = small();
    overlay.release("1", &[("a", file("1"))]);
    overlay.update();
    run("chown", &["-R", "61001:61000", text(&overlay.path("game"))]);
    // The owner of a folder can rename root's files in it, and some systems let anyone link one.
    let moved = ["chain/secret", "preload-1/secret", "install.lock"];
    let own = overlay.path("game/.ridgeline");
    fs::remove_file(own.join("install.lock")).unwrap();
    make(&own, &moved.map(|path| (path, file("root's"))));
    let opened = moved.map(|path| fs::File::open(own.join(path)).unwrap());
    make(&overlay.path("etc"), &[("linked", file("root's")), ("pointed at", file("root's"))]);
    let staged = |path: &str| own.join("stage").join(&Hash::of(path.as_bytes()).to_string()[..32]);
    fs::hard_link(overlay.path("etc/linked"), staged("a")).unwrap();
    std::os::unix::fs::symlink(overlay.path("etc/pointed at"), staged("b")).unwrap();
    let before = listing(&overlay.path("etc"));

    overlay.release("2", &[("a", file("2")), ("b", file("2"))]);
    // The owner cannot empty root's folders, so root does not either.
    let error = overlay.line("update /studio/stable game").fails_with(1);
    assert!(error.contains("root works here as user 61001"), "{error}");
    overlay.assert_installed("1");
    for folder in ["chain", "preload-1"].map(|name| own.join(name)) {
        assert_eq!(owned_by_root(&folder).len(), 2);
        run("chown", &["61001", text(&folder)]);
    }
    overlay.update();
    overlay.assert_installed("2");
    let owners = opened.map(|file| file.metadata().unwrap().uid());
    assert_eq!((owners, listing(&overlay.path("etc"))), ([0; 3], before));
    assert_eq!(owned_by_root(&overlay.path("etc")).len(), 3);
}

#[test]
fn root_follows_a_players_link_only_to_a_folder_of_the_players() {
    let overlay = small();
    overlay.release("0", &[("data/a", file("0"))]);
    overlay.update();
    run("chown", &["-R", "61001:61000", text(&overlay.path("game"))]);
    for (version, linked) in [("1", "game/data"), ("2", "game/.ridgeline")] {
        let target = overlay.path(&format!("elsewhere {version}"));
        fs::rename(overlay.path(linked), &target).unwrap();
        std::os::unix::fs::symlink(&target, overlay.path(linked)).unwrap();
        make(&target, &[("scratch/notes", file("root's"))]);
        fs::remove_file(overlay.path("game/data/a")).unwrap();
        run("chown", &["-R", "0:0", text(&target)]);
        let before = listing(&target);
        overlay.release(version, &[("data/a", file(version))]);
        for line in ["update /studio/stable game", "verify game"] {
            let error = overlay.line(line).fails_with(1);
            assert!(error.contains("root works here as user 61001"), "{error}");
            assert_eq!(listing(&target), before);
        }

        run("chown", &["-R", "61001:61000", text(&target)]);
        overlay.update();
        assert_eq!(fs::read_to_string(overlay.path("game/data/a")).unwrap(), version);
    }
}

/// Has release 1 in `game`, and release 2 on the channel. `root's` is a copy of `game/data`.
fn one_release_behind() -> Overlay {
    let overlay = small();
    overlay.release("1", &[("data/pack", file("1")), ("z", file("1"))]);
    overlay.update();
    overlay.release("2", &[("data/new", file("2")), ("data/pack", file("1")), ("z", file("2"))]);
    run("cp", &["-a", text(&overlay.path("game/data")), text(&overlay.path("root's"))]);
    overlay
}

/// Whether root's folder stays as it is, if a link to it takes the place of `game/data` among the renames.
fn survives_a_swap(overlay: &Overlay) -> bool {
    let before = listing(&overlay.path("root's"));
    // The update says there that it has paused.
    run("chmod", &["1777", text(&overlay.path(""))]);
    let mut update = overlay.faulty_update("PAUSE_AT", "game/data/new");
    // It could otherwise notice at its end, and take back what it did.
    let mut update = update.env("KILL_AT", "game/z").spawn().unwrap();
    eventually("the update has paused", || overlay.path("paused").exists());
    fs::rename(overlay.path("game/data"), overlay.path("game/away")).unwrap();
    std::os::unix::fs::symlink(overlay.path("root's"), overlay.path("game/data")).unwrap();
    fs::remove_dir(overlay.path("paused")).unwrap();
    update.wait().unwrap();
    listing(&overlay.path("root's")) == before
}

#[test]
fn an_owner_who_swaps_a_folder_for_a_link_during_an_update_does_not_misdirect_root() {
    let overlay = one_release_behind();
    // Root's group must be given up too, though the install is left in it.
    run("chown", &["-R", "61001", text(&overlay.path("game"))]);
    run("chmod", &["g+w", text(&overlay.path("root's"))]);
    assert!(survives_a_swap(&overlay));
}

#[test]
fn root_enters_no_folder_in_which_a_user_could_swap_one_for_a_link() {
    let overlay = one_release_behind();
    for folder in ["", "game", "game/data", "game/.ridgeline"].map(|path| overlay.path(path)) {
        for (owner, mode) in [("0:0", "757"), ("0:61000", "775")] {
            run("chown", &[owner, text(&folder)]);
            run("chmod", &[mode, text(&folder)]);
            let error = overlay.line("update /studio/stable game").fails_with(1);
            assert!(error.contains("other users may write"), "{error}");
        }
        run("chmod", &["755", text(&folder)]);
    }
    run("chown", &["61001", text(&overlay.path("game/data"))]);
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("user 61001 owns"));
    overlay.assert_installed("1");
    // A folder in which nothing changes may be anyone's.
    overlay.release("3", &[("data/pack", file("1")), ("z", file("3"))]);
    overlay.update();
}

/// Mounts `volume` as Kubernetes does an `emptyDir`, and links `game` to the install at `place` in it.
fn pods_volume(overlay: &Overlay, place: &str) -> Mount {
    let volume = Mount::new(overlay.path("volume"), &["-t", "tmpfs", "-o", "mode=777", "none"]);
    std::os::unix::fs::symlink(overlay.path(place), overlay.path("game")).unwrap();
    volume
}

/// What Kubernetes does at each start of a pod with `fsGroup`.
fn give_to_a_group(overlay: &Overlay) {
    let volume = overlay.path("volume");
    run("chgrp", &["-hR", "61000", text(&volume)]);
    run("chmod", &["-R", "g+rw", text(&volume)]);
    run("find", &[text(&volume), "-type", "d", "-exec", "chmod", "g+xs", "{}", "+"]);
}

/// Whether a user of that group can run `script` in the volume.
fn neighbour_can(overlay: &Overlay, script: &str) -> bool {
    let mut shell = Command::new("setpriv");
    shell.args(["--reuid=61001", "--regid=61000", "--clear-groups", "sh", "-ec", script]);
    shell.current_dir(overlay.path("volume")).output().unwrap().status.success()
}

#[test]
fn root_installs_into_a_pods_volume_and_no_neighbour_can_swap_a_folder_meanwhile() {
    for (place, has_a_group) in [(".", false), ("srv/game", false), (".", true), ("srv/game", true)]
    {
        let overlay = small();
        let _volume = pods_volume(&overlay, &format!("volume/{place}"));
        let update = format!("update {CHANNEL} volume/{place}");
        for version in ["1", "2", "3"] {
            if has_a_group {
                give_to_a_group(&overlay);
            }
            overlay.release(version, &[("data/deep/a", file(version))]);
            overlay.line(&format!("{update} --dry-run")).succeeds();
            overlay.line(&update).succeeds();
            overlay.assert_installed(version);
            for folder in ["data", "data/deep", ".ridgeline", ".ridgeline/stage"] {
                assert!(!neighbour_can(&overlay, &format!("mv {place}/{folder} away")), "{folder}");
            }
            assert!(!neighbour_can(&overlay, &format!("ln -s /etc {place}/.ridgeline/stage/a")));
        }
        assert!(neighbour_can(&overlay, "touch log; mv log old"));
    }
}

#[test]
fn root_is_misdirected_by_nothing_that_a_neighbour_has_prepared_in_a_pods_volume() {
    for (script, refusal) in [
        ("mv data away; ln -s \"$PWD/../root's\" data", Some("user 61001 owns")),
        ("mv data away; mv logs data", Some("may have moved the link")),
        ("mv data away; mkdir data", Some("user 61001 owns")),
        ("mkdir .ridgeline/stage/mine", Some("user 61001 owns")),
        ("mkdir .ridgeline/displaced/1; echo edited >data/pack", None),
    ] {
        let overlay = small();
        let _volume = pods_volume(&overlay, "volume");
        overlay.release("1", &[("data/pack", file("1"))]);
        overlay.update();
        make(&overlay.path(""), &[("root's/pack", file("1"))]);
        let link = Thing::Link(text(&overlay.path("root's")).into());
        make(&overlay.path("volume"), &[("logs", link), (".ridgeline/displaced", Thing::Folder)]);
        run("chmod", &["-t", text(&overlay.path("volume"))]);
        give_to_a_group(&overlay);
        assert!(neighbour_can(&overlay, script), "{script}");

        overlay.release("2", &[("data/pack", file("2"))]);
        let outcome = overlay.line("update /studio/stable game");
        match refusal {
            Some(refusal) => assert!(outcome.fails_with(1).contains(refusal), "{script}"),
            None => assert_eq!(
                outcome.succeeds()["displaced"],
                json!(["game/.ridgeline/displaced/2/data/pack"])
            ),
        }
        assert_eq!(fs::read(overlay.path("root's/pack")).unwrap(), b"1");
    }
}

#[test]
fn roots_dry_run_writes_in_no_folder_that_a_neighbour_makes_meanwhile() {
    let overlay = small();
    let _volume = pods_volume(&overlay, "volume");
    overlay.release("1", &[("a", file("1"))]);
    // Its other mode makes the run try whether the disk holds modes.
    make(&overlay.path("volume"), &[("a", Thing::Program("1".into()))]);
    let own = overlay.path("volume/.ridgeline");
    let plant = move |_: &[u8]| {
        if fs::create_dir(&own).is_ok() {
            std::os::unix::fs::chown(&own, Some(61001), None).unwrap();
            fs::File::open(&own).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
    };
    let mut config = Config::of(overlay.config()).unwrap();
    config.edges[0].udp = tap(config.edges[0].udp, plant);
    use_taps(&overlay, &config);
    overlay.line("update /studio/stable game --dry-run --via tcp").succeeds();
    let changed = overlay.path("volume/.ridgeline").metadata().unwrap().modified().unwrap();
    assert_eq!(changed, UNIX_EPOCH);
}

#[test]
fn root_refuses_an_open_mount_in_which_a_neighbour_could_have_renamed_its_link() {
    let overlay = small();
    let _volume = pods_volume(&overlay, "volume");
    overlay.release("1", &[("a", file("1"))]);
    make(
        &overlay.path(""),
        &[("etc", Thing::Folder), ("volume/logs", Thing::Link("../etc".into()))],
    );
    assert!(neighbour_can(&overlay, "mv logs .ridgeline"));
    for _ in 0..2 {
        let error = overlay.line("update /studio/stable game").fails_with(1);
        assert!(error.contains("other users may write"), "{error}");
    }
    assert!(listing(&overlay.path("etc")).is_empty());
}

#[test]
fn two_folders_that_a_mount_has_made_one_are_refused() {
    let overlay = small();
    overlay.release("1", &["en/lines", "ja/lines"].map(|path| (path, file(path))));
    overlay.update();
    let _en = Mount::new(overlay.path("game/en"), &["--bind", text(&overlay.path("game/ja"))]);
    assert!(overlay.line("verify game").fails_with(1).contains("the same file on this disk"));
    assert_eq!(overlay.text_at("ja/lines"), "ja/lines");
}

#[test]
fn root_makes_no_folder_that_it_would_refuse() {
    let overlay = small();
    overlay.release("1", &[("data/a", file("1"))]);
    run("install", &["-d", "-g", "61000", "-m", "2755", text(&overlay.path("game"))]);
    let mut update = Command::new("sh");
    update.args(["-c", r#"umask 0; exec "$@""#, "sh", BINARY, "update", CHANNEL, "game"]);
    update.env("RIDGELINE_CONFIG", overlay.config_path()).current_dir(overlay.path(""));
    Outcome::of(&mut update).succeeds();
}

#[test]
fn root_enters_no_folder_that_a_user_makes_meanwhile_in_its_sticky_install() {
    let overlay = one_release_behind();
    run("chmod", &["1777", text(&overlay.path("game"))]);
    overlay.release("3", &[("new/a", file("3"))]);
    let new = overlay.path("game/new");
    let outcome = update_meanwhile(&overlay, move || {
        fs::create_dir_all(&new).unwrap();
        std::os::unix::fs::chown(&new, Some(61001), None).unwrap();
    });
    assert!(outcome.unwrap_err().to_string().contains("user 61001 owns"));
    assert!(!overlay.path("game/new/a").exists());
}

#[test]
fn the_library_refuses_root_in_another_users_install() {
    let overlay = one_release_behind();
    run("chown", &["-R", "61001:61000", text(&overlay.path("game"))]);
    let outcome = update_meanwhile(&overlay, || {});
    assert!(matches!(outcome, Err(Error::OtherOwner { user: 61001, .. })), "{outcome:?}");
    overlay.assert_installed("1");
    assert_eq!(owned_by_root(&overlay.path("game")), [] as [PathBuf; 0]);
}

#[test]
fn root_works_as_whoever_owns_the_way_to_an_install() {
    let overlay = one_release_behind();
    let home = overlay.path("home");
    let update = |folder: &str| overlay.line(&format!("update {CHANNEL} {folder}"));
    fs::create_dir(&home).unwrap();
    run("chown", &["61001:61000", text(&home)]);
    std::os::unix::fs::symlink("home", overlay.path("link")).unwrap();
    for folder in ["home/games/first", "link/second", "root's/../home/third"] {
        update(folder).succeeds();
    }
    assert_eq!(owned_by_root(&home), [] as [PathBuf; 0]);

    // The link and its target are root's, but the user can replace the link.
    std::os::unix::fs::symlink("../game", home.join("out")).unwrap();
    assert!(update("home/out").fails_with(1).contains("root works here as user 61001"));
    overlay.assert_installed("1");

    // Version 0.3.1 left all of such an install to root.
    fs::rename(overlay.path("game"), home.join("game")).unwrap();
    let before = listing(&home.join("game"));
    assert!(update("home/game").fails_with(1).contains("chown -R 61001"));
    run("chown", &["-R", "61002", text(&home.join("game"))]);
    assert!(update("home/game").fails_with(1).contains("run this as the install's owner"));
    assert_eq!(listing(&home.join("game")), before);
    run("chown", &["-R", "61001", text(&home.join("game"))]);
    assert_eq!(update("home/game").succeeds()["release"], "/studio/2");
}

#[test]
fn root_follows_no_link_from_its_own_install_to_a_users_folder() {
    let overlay = one_release_behind();
    fs::rename(overlay.path("game/data"), overlay.path("theirs")).unwrap();
    std::os::unix::fs::symlink(overlay.path("theirs"), overlay.path("game/data")).unwrap();
    run("chown", &["61001", text(&overlay.path("theirs"))]);
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("user 61001 owns"));
    run("chown", &["0", text(&overlay.path("theirs"))]);
    overlay.update();
}

#[test]
fn root_keeps_no_state_in_a_users_folder() {
    let overlay = one_release_behind();
    let own = overlay.path("game/.ridgeline");
    run("chown", &["-R", "61001", text(&own)]);
    for line in ["update /studio/stable game", "verify game"] {
        assert!(overlay.line(line).fails_with(1).contains("user 61001 owns"));
    }
    overlay.assert_installed("1");
    assert_eq!(owned_by_root(&own), [] as [PathBuf; 0]);
}
