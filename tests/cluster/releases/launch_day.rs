//! What a finished preload leaves for the launch.

use std::fs;

use ridgeline_durable::file_lease::{self, Barring};

use super::{MIB, Thing, downloaded, file, make, small};
use crate::common::{Outcome, Overlay, eventually, noise};

const PRELOAD: &str = "update /studio/next game --download-only";

/// Publishes a program and a pack of textures, with this text as `parts.toml`.
fn publish(overlay: &Overlay, version: u64, parts: &str, options: &str) {
    let things = [("game", noise(version, 1000)), ("hd/pack", noise(10, MIB))];
    make(&overlay.path(&version.to_string()), &things.map(|(path, it)| (path, Thing::File(it))));
    fs::write(overlay.path("parts.toml"), parts).unwrap();
    overlay
        .line(&format!("publish {version} /studio/{version} --parts parts.toml {options}"))
        .succeeds();
}

/// Moves the channel to release 2, and says how much the update then downloads.
fn launch(overlay: &Overlay, options: &str) -> usize {
    overlay.line("channel set /studio/stable /studio/2 --allow-kind-change").succeeds();
    downloaded(&overlay.line(&format!("update /studio/stable game{options}")).succeeds())
}

fn bytes_preloaded(overlay: &Overlay, folder: &str) -> u64 {
    let own = fs::read_dir(overlay.path(folder).join(".ridgeline")).unwrap().flatten();
    let preloads = own.filter(|found| found.file_name().to_string_lossy().starts_with("preload"));
    preloads.flat_map(|found| found.metadata()).map(|found| found.len()).sum()
}

const HD: &str = "part.hd.paths = ['hd']";

/// Installs release 1 without its textures, and publishes a secret release 2 with these parts.
fn before_a_secret_launch(parts: &str) -> Overlay {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 1, HD, "--channel /studio/stable");
    overlay.update();
    publish(&overlay, 2, parts, "--channel /studio/next --delta-from /studio/1 --secret secret");
    overlay
}

#[test]
fn a_player_who_holds_only_an_older_secret_can_preload() {
    let overlay = small();
    for (version, channel) in [(1, "stable"), (2, "next")] {
        overlay.line(&format!("secret new secret-{version}")).succeeds();
        let options = format!("--channel /studio/{channel} --secret secret-{version}");
        publish(&overlay, version, "once = ['game']", &options);
    }
    overlay.line("update /studio/stable game --secret secret-1").succeeds();
    overlay.line(&format!("{PRELOAD} --secret secret-1")).succeeds();
    assert!(launch(&overlay, " --secret secret-2") < 50_000);
}

#[test]
fn a_secret_preload_brings_the_part_that_is_asked_for() {
    let overlay = before_a_secret_launch(HD);
    overlay.line(&format!("{PRELOAD} --with hd")).succeeds();
    assert!(
        launch(&overlay, " --with hd --secret secret") < 50_000,
        "a part is left for the launch"
    );
}

/// The disk has room for the part twice, or for the whole release, but not for that and the part.
#[test]
#[cfg(feature = "program-tests")]
#[should_panic(expected = "known issue: the preload has taken the launch's room")]
fn a_secret_preload_of_a_further_part_leaves_room_for_the_launch() {
    let overlay = small();
    let disk = crate::common::Mount::tmpfs(overlay.path("game"), 32);
    overlay.line("secret new secret").succeeds();
    for version in ["1", "2"] {
        make(&overlay.path(version), &[("pack", Thing::File(noise(11, 4 * MIB)))]);
    }
    publish(&overlay, 1, HD, "--channel /studio/stable");
    overlay.update();
    publish(&overlay, 2, HD, "--channel /studio/next --delta-from /studio/1 --secret secret");
    disk.leave_free(MIB as u64 * 11 / 2);
    overlay.line(&format!("{PRELOAD} --with hd")).succeeds();
    let left = launch(&overlay, " --with hd --secret secret");
    assert!(left < 50_000, "known issue: the preload has taken the launch's room");
}

/// The disk has room for the new file, and for little else until the preload is deleted.
#[test]
#[cfg(feature = "program-tests")]
#[should_panic(expected = "known issue: the record has no room")]
fn a_preload_makes_way_for_the_last_pages_of_an_update() {
    const PAGE: usize = 4096;
    let overlay = small();
    overlay.release("1", &[("pack", file("1"))]);
    overlay.line("channel set /studio/old /studio/1").succeeds();
    overlay.release("2", &[("pack", Thing::File(noise(1, MIB)))]);
    for pages in 0..6 {
        let disk = crate::common::Mount::tmpfs(overlay.path("game"), 8);
        overlay.line("update /studio/old game").succeeds();
        overlay.line("update /studio/stable game --download-only").succeeds();
        disk.leave_free((MIB + pages * PAGE) as u64);
        let update = overlay.line("update /studio/stable game");
        assert!(!update.stderr.contains("No space left"), "known issue: the record has no room");
        update.succeeds();
    }
}

#[test]
fn a_secret_preload_brings_a_part_that_joins_the_base_game() {
    let overlay = before_a_secret_launch("once = ['game']");
    overlay.line(PRELOAD).succeeds();
    assert!(launch(&overlay, " --secret secret") < 50_000, "a part is left for the launch");
}

#[test]
fn a_secret_preload_brings_a_part_that_is_patched_as_it_joins_the_base_game() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 1, HD, "--channel /studio/stable");
    overlay.update();
    let mut pack = noise(10, MIB);
    pack.iter_mut().step_by(4000).for_each(|byte| *byte ^= 1);
    make(&overlay.path("2"), &[("game", file("2")), ("hd/pack", Thing::File(pack))]);
    let options = "--delta-from /studio/1 --secret secret --allow-kind-change";
    overlay.line(&format!("publish 2 /studio/2 --channel /studio/next {options}")).succeeds();
    overlay.line(PRELOAD).succeeds();
    assert!(launch(&overlay, " --secret secret") < 50_000);
}

#[test]
#[should_panic(expected = "known issue: a widened part gets no patch")]
fn a_player_who_has_a_part_gets_its_patch_as_it_joins_a_secret_base_game() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 1, HD, "--channel /studio/stable");
    overlay.line("update /studio/stable game --with hd").succeeds();
    let mut pack = noise(10, MIB);
    pack.iter_mut().step_by(4000).for_each(|byte| *byte ^= 1);
    make(&overlay.path("2"), &[("game", file("2")), ("hd/pack", Thing::File(pack))]);
    let options = "--delta-from /studio/1 --secret secret --allow-kind-change";
    overlay.line(&format!("publish 2 /studio/2 --channel /studio/next {options}")).succeeds();
    let bytes = launch(&overlay, " --secret secret");
    assert!(bytes < MIB / 2, "known issue: a widened part gets no patch");
}

/// The sale covers all but the manifest, as if it had begun once that was read.
#[test]
fn a_secret_preload_that_lacks_a_ticket_says_so() {
    let overlay = before_a_secret_launch(HD);
    overlay.line("ticket key login.pem --public login.pub").succeeds();
    let sell = "publisher set studio --ticket-keys login.pub --require-ticket /studio/2/.ridgeline";
    overlay.line(sell).succeeds();
    eventually("it is paid", || overlay.get("/studio/2/.ridgeline/delta-none", &[]) == Err(6));
    overlay.line(PRELOAD).fails_with(6);
}

#[test]
fn a_preload_serves_the_parts_that_come_later() {
    let overlay = small();
    let parts = "part.hd = { paths = ['hd'], default = true, later = true }";
    publish(&overlay, 2, parts, "--channel /studio/next");
    overlay.line(PRELOAD).succeeds();
    assert!(launch(&overlay, " --first-parts") < 50_000);
    assert!(launch(&overlay, " --complete") < 50_000);
    overlay.assert_installed("2");
    assert_eq!(bytes_preloaded(&overlay, "game"), 0);
}

#[test]
fn a_preload_outlasts_a_hotfix_of_the_installed_release() {
    let overlay = small();
    let mut pack = noise(1, 2 * MIB);
    let build = |game: u8, pack: &[u8]| {
        [("game", Thing::File(vec![game])), ("pack", Thing::File(pack.into()))]
    };
    let hotfix = build(3, &pack);
    overlay.release("1", &build(1, &pack));
    overlay.update();
    for (seed, asset) in (2..).zip(pack.chunks_exact_mut(10_000)) {
        asset[..2000].copy_from_slice(&noise(seed, 2000));
    }
    make(&overlay.path("2"), &build(2, &pack));
    overlay.line("publish 2 /studio/2 --channel /studio/next --delta-from /studio/1").succeeds();
    overlay.line(PRELOAD).succeeds();
    overlay.release("hotfix", &hotfix);
    overlay.update();
    assert!(launch(&overlay, "") < 50_000);
    overlay.assert_installed("2");
}

#[test]
fn a_secret_preload_fetches_little_more_after_a_hotfix() {
    let overlay = before_a_secret_launch(HD);
    overlay.line(PRELOAD).succeeds();
    publish(&overlay, 3, HD, "--channel /studio/stable");
    overlay.update();
    let before = bytes_preloaded(&overlay, "game");
    overlay.line(PRELOAD).succeeds();
    let more = bytes_preloaded(&overlay, "game") - before;
    assert!(more < 50_000, "a preload is fetched again");
}

/// Preloads a secret release that patches all of the first one's pack, which it also gives.
/// The first is published with the `first_options`, and the second with the `options`.
fn preload_a_secret_patch_of(first_options: &str, options: &str) -> (Overlay, Vec<u8>) {
    let overlay = small();
    for secret in ["secret", "old"] {
        overlay.line(&format!("secret new {secret}")).succeeds();
    }
    let first = noise(1, 4 * MIB);
    install(&overlay, "1", &first, first_options);
    let mut pack = first.clone();
    pack.iter_mut().step_by(4000).for_each(|byte| *byte ^= 1);
    make(&overlay.path("2"), &[("game", file("2")), ("pack", Thing::File(pack))]);
    let publish = "publish 2 /studio/2 --channel /studio/next --delta-from /studio/1";
    overlay.line(&format!("{publish} --secret secret{options}")).succeeds();
    overlay.line(PRELOAD).succeeds();
    (overlay, first)
}

fn preload_a_secret_patch() -> (Overlay, Vec<u8>) {
    preload_a_secret_patch_of("", "")
}

fn install(overlay: &Overlay, version: &str, pack: &[u8], options: &str) {
    make(&overlay.path(version), &[("game", file(version)), ("pack", Thing::File(pack.into()))]);
    let publish = format!("publish {version} /studio/{version} --channel /studio/stable");
    overlay.line(&format!("{publish}{options}")).succeeds();
    overlay.line(&format!("update /studio/stable game{options}")).succeeds();
}

/// Says how much is preloaded after two hotfixes of the patched pack. The launch must download no content.
fn preloaded_after_hotfixes_of_the_pack(first_options: &str, options: &str) -> usize {
    let (overlay, mut pack) = preload_a_secret_patch_of(first_options, options);
    let mut preloaded = 0;
    for (hotfix, offset) in [("1.1", MIB), ("1.2", 3 * MIB)] {
        pack[offset] ^= 2;
        install(&overlay, hotfix, &pack, first_options);
        preloaded += downloaded(&overlay.line(PRELOAD).succeeds());
    }
    assert!(launch(&overlay, " --secret secret") < 50_000);
    overlay.assert_installed("2");
    preloaded
}

#[test]
fn a_secret_preload_fetches_what_hotfixes_take_from_its_patch() {
    for first_options in ["", " --secret secret"] {
        assert!(preloaded_after_hotfixes_of_the_pack(first_options, "") < MIB / 2);
    }
}

/// So it is if the hotfix had no room, or was installed by version 0.5.0.
#[test]
fn a_secret_preload_fetches_what_a_hotfix_has_not_kept_for_it() {
    let (overlay, mut pack) = preload_a_secret_patch();
    let own = fs::read_dir(overlay.path("game/.ridgeline")).unwrap().map(|it| it.unwrap().path());
    let preload = own.into_iter().find(|it| it.to_string_lossy().contains("/preload-")).unwrap();
    let before = fs::read(&preload).unwrap();
    pack[MIB] ^= 2;
    install(&overlay, "1.1", &pack, "");
    fs::write(preload, before).unwrap();
    assert!(downloaded(&overlay.line(PRELOAD).succeeds()) < MIB / 2);
    assert!(launch(&overlay, " --secret secret") < 50_000);
    overlay.assert_installed("2");
}

#[test]
fn an_update_that_replaces_much_of_the_game_adds_nothing_to_a_preload() {
    let (overlay, _) = preload_a_secret_patch();
    let before = bytes_preloaded(&overlay, "game");
    install(&overlay, "1.5", &noise(2, MIB), "");
    assert_eq!(bytes_preloaded(&overlay, "game"), before);
}

#[test]
fn a_preload_with_a_new_secret_fetches_little_more_after_a_hotfix() {
    let preloaded = preloaded_after_hotfixes_of_the_pack(" --secret old", " --previous-secret old");
    assert!(preloaded < MIB / 2, "a preload is fetched again");
}

/// Preloads two builds of a secret release, and again after a hotfix that changes these bytes of the pack.
/// Says how much that preload and the launch download.
fn downloaded_for_a_second_build(changed: std::ops::Range<usize>) -> (usize, usize) {
    let (overlay, mut pack) = preload_a_secret_patch();
    make(&overlay.path("2"), &[("more", file("2.1"))]);
    overlay.line("publish 2 /studio/2.1 --channel /studio/next --secret secret").succeeds();
    overlay.line(PRELOAD).succeeds();
    pack[changed].iter_mut().for_each(|byte| *byte ^= 2);
    install(&overlay, "1.1", &pack, "");
    let preloaded = downloaded(&overlay.line(PRELOAD).succeeds());
    overlay.line("channel set /studio/stable /studio/2.1 --allow-kind-change").succeeds();
    let left = downloaded(&overlay.line("update /studio/stable game --secret secret").succeeds());
    overlay.assert_installed("2");
    (preloaded, left)
}

#[test]
fn a_secret_preload_of_a_second_build_fetches_what_a_hotfix_takes() {
    let (preloaded, left) = downloaded_for_a_second_build(MIB..MIB + 1);
    assert!(preloaded < MIB / 2);
    assert!(left < 50_000, "the launch downloads {left} bytes");
}

#[test]
#[should_panic(expected = "known issue: a second build is left for the launch")]
fn a_secret_preload_of_a_second_build_outlasts_its_base() {
    let (_, left) = downloaded_for_a_second_build(0..MIB);
    assert!(left < 50_000, "known issue: a second build is left for the launch");
}

#[test]
fn a_secret_preload_outlasts_a_hotfix_just_before_the_launch() {
    let (overlay, mut pack) = preload_a_secret_patch();
    pack[MIB] ^= 2;
    install(&overlay, "1.1", &pack, "");
    let left = launch(&overlay, " --secret secret");
    overlay.assert_installed("2");
    assert!(left < MIB / 2, "a hotfix voids a preloaded patch");
}

#[test]
fn a_secret_preload_fetches_what_a_hotfix_moves_to_an_absent_part() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    let voice = noise(1, MIB / 4);
    let mut patched = voice.clone();
    patched.iter_mut().step_by(4000).for_each(|byte| *byte ^= 1);
    make(&overlay.path("1"), &[("voice", Thing::File(voice.clone()))]);
    make(&overlay.path("2"), &[("voice", Thing::File(patched))]);
    make(&overlay.path("3"), &[("hd/voice", Thing::File(voice))]);
    publish(&overlay, 1, HD, "--channel /studio/stable");
    overlay.update();
    publish(&overlay, 2, HD, "--channel /studio/next --delta-from /studio/1 --secret secret");
    overlay.line(PRELOAD).succeeds();
    publish(&overlay, 3, HD, "--channel /studio/stable");
    overlay.update();
    overlay.line(PRELOAD).succeeds();
    let left = launch(&overlay, " --secret secret");
    assert!(left < 50_000, "a moved file is left for the launch");
}

#[test]
fn a_secret_preload_outlasts_any_number_of_hotfixes() {
    let (overlay, pack) = preload_a_secret_patch();
    for hotfix in ["1.1", "1.2", "1.3"] {
        overlay.release(hotfix, &[("game", file(hotfix)), ("pack", Thing::File(pack.clone()))]);
        overlay.update();
        assert!(downloaded(&overlay.line(PRELOAD).succeeds()) < 50_000);
    }
    assert!(launch(&overlay, " --secret secret") < 50_000);
    overlay.assert_installed("2");
}

#[test]
fn a_secret_preload_takes_the_whole_release_once_its_base_is_gone() {
    let (overlay, _) = preload_a_secret_patch();
    overlay.release("1.5", &[("game", file("1.5")), ("pack", Thing::File(noise(2, MIB)))]);
    overlay.update();
    overlay.line(PRELOAD).succeeds();
    assert!(launch(&overlay, " --secret secret") < 50_000);
    overlay.assert_installed("2");
}

#[test]
fn a_secret_preload_brings_a_part_of_the_installed_release() {
    let overlay = before_a_secret_launch(HD);
    launch(&overlay, " --secret secret");
    assert!(downloaded(&overlay.line(PRELOAD).succeeds()) < 50_000);
    overlay.line(&format!("{PRELOAD} --with hd")).succeeds();
    assert!(launch(&overlay, " --with hd --secret secret") < 50_000);
    overlay.assert_installed("2");
    assert_eq!(bytes_preloaded(&overlay, "game"), 0);
}

#[test]
fn a_secret_preload_that_follows_one_of_a_part_outlasts_a_hotfix() {
    let overlay = before_a_secret_launch(HD);
    overlay.line("update /studio/stable game --download-only --with hd").succeeds();
    overlay.line(PRELOAD).succeeds();
    publish(&overlay, 3, HD, "--channel /studio/stable");
    overlay.update();
    assert!(downloaded(&overlay.line(PRELOAD).succeeds()) < 50_000);
}

#[test]
#[cfg(feature = "program-tests")]
fn a_secret_preload_leaves_a_part_of_the_installed_release_that_does_not_fit() {
    let overlay = before_a_secret_launch(HD);
    let disk = crate::common::Mount::tmpfs(overlay.path("small"), 8);
    overlay.line("update /studio/next small --secret secret").succeeds();
    disk.leave_free(MIB as u64 / 2);
    overlay.line("update /studio/next small --download-only --with hd").succeeds();
}

#[test]
#[should_panic(expected = "known issue: a later part is left for the launch")]
fn a_secret_preload_brings_a_part_that_has_yet_to_come() {
    let overlay = small();
    let parts = "part.hd = { paths = ['hd'], default = true, later = true }";
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 1, parts, "--channel /studio/stable");
    overlay.line("update /studio/stable game --first-parts").succeeds();
    publish(&overlay, 2, parts, "--channel /studio/next --delta-from /studio/1 --secret secret");
    overlay.line(PRELOAD).succeeds();
    let left = launch(&overlay, " --secret secret");
    assert!(left < 50_000, "known issue: a later part is left for the launch");
}

#[test]
fn a_preloaded_release_that_is_retired_before_its_commit_is_not_installed() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    overlay.release("2", &[("game", file("2"))]);
    overlay.line("update /studio/stable game --download-only").succeeds();
    // The update waits to read this for as long as it is leased.
    let old = fs::File::open(overlay.path("game/game")).unwrap();
    file_lease::take(&old, Barring::Everyone).unwrap();
    std::thread::scope(|scope| {
        let update = scope.spawn(|| overlay.update());
        eventually("the update has its manifest", || !file_lease::is_undisturbed(&old));
        overlay.line("channel set /studio/stable /studio/1").succeeds();
        overlay.line("retire /studio/2").succeeds();
        eventually("edges have heard", || overlay.get("/studio/2/game", &[]) == Err(3));
        file_lease::release(&old);
        assert_eq!(update.join().unwrap()["release"], "/studio/1");
    });
    overlay.assert_installed("1");
}

#[test]
fn a_preload_does_without_a_delta_that_is_deleted_meanwhile() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    let mut pack = noise(1, 6 * MIB);
    overlay.release("1", &[("pack", Thing::File(pack.clone()))]);
    for (seed, asset) in (2..).zip(pack.chunks_exact_mut(5000)) {
        asset[..3000].copy_from_slice(&noise(seed, 3000));
    }
    make(&overlay.path("2"), &[("pack", Thing::File(pack))]);
    overlay
        .line("publish 2 /studio/2 --channel /studio/next --delta-from /studio/1 --secret secret")
        .succeeds();
    std::thread::scope(|scope| {
        for (folder, secret) in [("blind", &[][..]), ("knowing", &["--secret", "secret"])] {
            overlay.line(&format!("update /studio/stable {folder}")).succeeds();
            let mut preload = overlay.command();
            preload.current_dir(overlay.path("")).args(["update", "/studio/next", folder]);
            preload.args(["--download-only", "--limit-rate", "600kB"]).args(secret);
            scope.spawn(move || Outcome::of(&mut preload).succeeds());
            eventually("it downloads", || bytes_preloaded(&overlay, folder) > 200_000);
        }
        overlay.line("channel delete /studio/stable").succeeds();
        overlay.line("retire /studio/1 --now").succeeds();
    });
}

#[test]
#[cfg(feature = "program-tests")]
fn a_finished_preload_is_synced() {
    let overlay = before_a_secret_launch(HD);
    let mut traced = std::process::Command::new("strace");
    traced.current_dir(overlay.path("")).args(["-fy", "-o", "calls", "-e", "trace=fsync"]);
    traced.arg(crate::common::BINARY).args(PRELOAD.split(' '));
    assert!(traced.args(["--config", "cluster/ridgeline.toml"]).status().unwrap().success());
    let calls = fs::read_to_string(overlay.path("calls")).unwrap();
    assert!(calls.contains("/game/.ridgeline/preload"), "{calls}");
}
