//! Preloads: they are trusted by digest, outlast a late patch, and go when they are of no use.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use ridgeline_proof::Hash;

use super::{program, prose};
use crate::common::{Overlay, eventually, noise};
use crate::releases::{MIB, Thing, downloaded, file, listing, make, rot, small};

impl Overlay {
    fn preloads(&self) -> Vec<PathBuf> {
        let state = fs::read_dir(self.path("game/.ridgeline")).unwrap().flatten();
        state.map(|it| it.path()).filter(|it| it.to_string_lossy().contains("preload-")).collect()
    }

    /// Gives the bytes downloaded.
    fn preload(&self, channel: &str) -> usize {
        downloaded(&self.line(&format!("update /studio/{channel} game --download-only")).succeeds())
    }

    /// Takes `/studio/2` from a thief, and publishes the folder `good` under that name.
    fn take_back(&self, options: &str) {
        self.revoke_key();
        self.line("key add studio").succeeds();
        self.line("channel delete /studio/stable").succeeds();
        self.line("retire /studio/2 --now --free").succeeds();
        let publish = "publish good /studio/2 --channel /studio/stable --no-delta";
        self.line(&format!("{publish}{options}")).succeeds();
    }
}

/// Version 1 is small. Version 2 adds much, and each later one changes a little of that.
fn build(overlay: &Overlay, version: u8) {
    let mut things = vec![("game", program(1, version))];
    if version > 1 {
        let (mut pack, mut text) = (noise(2, 12 * MIB), prose(3, 6 * MIB));
        pack[7 * MIB..][..9].fill(version);
        text[MIB..][..9].fill(version);
        things.extend([("pack", Thing::File(pack)), ("text", Thing::File(text))]);
    }
    make(&overlay.path(&version.to_string()), &things);
}

/// Rewrites the preload of `/studio/2` as version 0.2.0 stored it: all by name, and with no notes.
fn store_by_name(overlay: &Overlay, names: &[&str]) {
    fs::remove_file(&overlay.preloads()[0]).unwrap();
    let mut stored = vec![1];
    for name in names {
        let (status, bytes) = overlay.curl("edge-0", name, &[]);
        assert_eq!(status, 200);
        let header = ridgeline_install::RecordHeader::new(Hash::of(name.as_bytes()), 0, &bytes);
        stored.extend([header.encode(), bytes].concat());
    }
    let path = format!("game/.ridgeline/preload-{:.16}", Hash::of(b"/studio/2").to_string());
    fs::write(overlay.path(&path), stored).unwrap();
}

#[test]
fn a_thiefs_preload_is_never_installed_once_its_name_is_the_studios_again() {
    let same_length = vec![("game.exe", file("good"))];
    let longer = vec![("game.exe", file("good")), ("readme", file("more"))];
    let case = |good: &[(&str, Thing)], is_by_name: bool, preloads_again: bool| {
        let overlay = small();
        make(&overlay.path("good"), good);
        make(&overlay.path("evil"), &[("game.exe", file("evil"))]);
        overlay.line("publish evil /studio/2 --channel /studio/stable").succeeds();
        overlay.preload("stable");
        if is_by_name {
            store_by_name(&overlay, &["/studio/2", "/studio/2/.ridgeline/block-0"]);
        }
        overlay.take_back("");
        if preloads_again {
            overlay.preload("stable");
        }
        overlay.update();
        overlay.assert_installed("good");
        assert_eq!(overlay.preloads(), [] as [PathBuf; 0]);
    };
    // Each waits for a revocation to spread.
    std::thread::scope(|scope| {
        scope.spawn(|| case(&same_length, false, false));
        scope.spawn(|| case(&same_length, true, false));
        scope.spawn(|| case(&longer, true, false));
        scope.spawn(|| case(&longer, true, true));
    });
}

#[test]
fn verify_does_not_pass_a_thiefs_release_once_it_is_retired() {
    let overlay = small();
    overlay.release("evil", &[("game.exe", file("evil"))]);
    overlay.update();
    overlay.revoke_key();
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line("retire /studio/evil --now --free").succeeds();
    eventually("edges have heard", || overlay.get("/studio/evil/game.exe", &[]) == Err(3));
    for command in ["verify game", "verify game --dry-run"] {
        overlay.line(command).fails_with(4);
    }
}

#[test]
fn a_thiefs_secret_preload_does_not_stop_the_studios_release() {
    let overlay = small();
    overlay.line("secret new thiefs").succeeds();
    make(&overlay.path("good"), &[("game.exe", file("good"))]);
    make(&overlay.path("evil"), &[("game.exe", file("evil"))]);
    overlay.line("publish evil /studio/2 --channel /studio/stable --secret thiefs").succeeds();
    overlay.preload("stable");
    store_by_name(&overlay, &["/studio/2", "/studio/2/.ridgeline/block-0"]);
    overlay.take_back(" --public");
    overlay.update();
    overlay.assert_installed("good");
}

#[test]
fn a_preload_outlasts_late_patches_whether_it_is_an_install_or_an_update_and_public_or_secret() {
    std::thread::scope(|scope| {
        for secret in ["", " --secret secret"] {
            for is_update in [false, true] {
                scope.spawn(move || outlast_late_patches(secret, is_update));
            }
        }
    });
}

fn outlast_late_patches(secret: &str, is_update: bool) {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    let publish = |version: u8| {
        build(&overlay, version);
        let publish = format!("publish {version} /studio/{version} --channel /studio/stable");
        overlay.line(&format!("{publish}{secret}")).succeeds();
    };
    let update =
        || downloaded(&overlay.line(&format!("update /studio/stable game{secret}")).succeeds());
    if is_update {
        publish(1);
        update();
    }
    publish(2);
    assert!(overlay.preload("stable") > 12 * MIB);
    publish(3);
    let (second, again) = (overlay.preload("stable"), overlay.preload("stable"));
    assert!(second < MIB / 8 && again < 5000, "{secret} {is_update}: {second}, {again}");
    publish(4);
    overlay.line("retire /studio/2").succeeds();
    let last = update();
    assert!(last < MIB / 8, "{secret} {is_update}: {last}");
    overlay.assert_installed("4");
    assert_eq!(overlay.preloads(), [] as [PathBuf; 0]);
}

#[test]
fn a_preload_lends_its_chunks_with_no_delta_and_what_is_damaged_in_it_is_fetched() {
    let overlay = small();
    (2..=3).for_each(|version| build(&overlay, version));
    overlay.line("publish 2 /studio/2 --channel /studio/next").succeeds();
    overlay.preload("next");
    rot(&overlay.preloads()[0], 8 * MIB as u64);
    overlay.line("publish 3 /studio/3 --channel /studio/stable").succeeds();
    let planned = overlay.line("update /studio/stable game --dry-run").succeeds();
    assert!(planned["bytes_to_download"].as_u64().unwrap() < 5 * MIB as u64 / 4, "{planned}");
    let bytes = downloaded(&overlay.update());
    assert!(bytes < 3 * MIB, "{bytes}");
    overlay.assert_installed("3");
    assert_eq!(overlay.preloads(), [] as [PathBuf; 0]);
}

#[test]
fn a_preload_goes_when_the_next_cannot_use_it_or_its_channel_is_gone() {
    let overlay = small();
    (1..=3).for_each(|version| build(&overlay, version));
    overlay.line("publish 1 /studio/1 --channel /studio/stable").succeeds();
    overlay.update();
    for (version, secret) in [(2, "old"), (3, "new --previous-secret old")] {
        overlay.line(&format!("secret new {}", &secret[..3])).succeeds();
        let publish = format!("publish {version} /studio/{version} --channel /studio/next");
        overlay.line(&format!("{publish} --secret {secret}")).succeeds();
        assert!(overlay.preload("next") > 12 * MIB);
        assert_eq!(overlay.preloads().len(), 1);
    }
    overlay.update();
    assert_eq!(overlay.preloads().len(), 1);
    overlay.line("channel delete /studio/next").succeeds();
    eventually("the preload is gone", || {
        overlay.update();
        overlay.preloads().is_empty()
    });
}

#[test]
fn an_update_that_has_installed_its_release_succeeds_whatever_fails_afterwards() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    let undeletable = format!("preload-{:.16}", Hash::of(b"/studio/1").to_string());
    fs::create_dir_all(overlay.path("game/.ridgeline").join(&undeletable)).unwrap();
    assert!(overlay.update()["warnings"][0].as_str().unwrap().contains(&undeletable));
    overlay.assert_installed("1");

    overlay.release("2", &[("game", file("2"))]);
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut update = overlay.command();
    update.current_dir(overlay.path("")).args(["update", "/studio/stable", "game"]);
    assert!(update.stdout(full).stderr(Stdio::null()).status().unwrap().success());
    assert_eq!(listing(&overlay.path("game")), listing(&overlay.path("2")));
}

#[test]
fn a_preloaded_chain_outlasts_a_late_patch_and_the_retiring_of_its_releases() {
    let overlay = small();
    let mut pack = noise(1, 2 * MIB);
    let mut release = |version: usize| {
        pack.iter_mut().skip(version).step_by(4000).for_each(|byte| *byte ^= 1);
        overlay.release(&version.to_string(), &[("pack", Thing::File(pack.clone()))]);
    };
    release(1);
    overlay.update();
    (2..=12).for_each(&mut release);
    assert!(overlay.preload("stable") < MIB);
    release(13);
    for version in 2..12 {
        overlay.line(&format!("retire /studio/{version}")).succeeds();
    }
    eventually("edges have heard", || overlay.get("/studio/11/pack", &[]) == Err(3));
    let left = downloaded(&overlay.update());
    assert!(left < MIB / 8, "{left}");
    overlay.assert_installed("13");
}
