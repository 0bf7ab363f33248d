//! Preloads that must cost a later update nothing: those of other channels, and false ones.

use std::fs;
use std::process::Command;

use ridgeline_proof::codec;
use ridgeline_release::{DeltaHead, DeltaIndex, delta_name};

use super::{CHANNEL, MIB, Thing, downloaded, file, make, small};
use crate::common::{BINARY, Outcome, eventually, noise};

#[test]
fn preloading_the_installed_release_keeps_another_channels_preload() {
    for secret in ["", " --secret secret"] {
        let overlay = small();
        overlay.line("secret new secret").succeeds();
        make(&overlay.path("1"), &[("game", file("1"))]);
        make(&overlay.path("2"), &[("game", file("2")), ("pack", Thing::File(noise(1, MIB)))]);
        let update = || overlay.line(&format!("update {CHANNEL} game{secret}")).succeeds();
        overlay.line(&format!("publish 1 /studio/1 --channel {CHANNEL}{secret}")).succeeds();
        update();
        overlay.line(&format!("publish 2 /studio/2 --channel /studio/next{secret}")).succeeds();
        overlay.line("update /studio/next game --download-only").succeeds();
        overlay.line("update /studio/stable game --download-only").succeeds();

        overlay.line("channel set /studio/stable /studio/2").succeeds();
        let report = update();
        assert!(downloaded(&report) < MIB / 8, "{report}");
        overlay.assert_installed("2");
    }
}

#[test]
fn a_false_delta_that_was_preloaded_takes_little_of_a_later_updates_memory() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    make(&overlay.path("2"), &[("game", file("2"))]);
    overlay.line("publish 2 /studio/2 --channel /studio/next --no-delta").succeeds();
    // A manifest of nothing but empty entries, which take two bytes each.
    let start = [&[2, 0, 0, 0, 2, 0, 0], &codec::encode(&(32 * MIB))[..]].concat();
    let index = DeltaIndex::new(&[], &[start, vec![0; 64 * MIB + 3]].concat(), Vec::new());
    let name = delta_name(&"/studio/2".parse().unwrap(), Some(&"/studio/1".parse().unwrap()));
    overlay.publish(name.unwrap().as_str(), &DeltaHead::new(&index, Vec::new(), None).encode());
    overlay.line("update /studio/next game --download-only").succeeds();
    assert!(
        fs::read_dir(overlay.path("game/.ridgeline"))
            .unwrap()
            .flatten()
            .any(|file| { file.file_name().to_string_lossy().starts_with("preload-") })
    );

    overlay.release("3", &[("game", file("3"))]);
    let mut update = Command::new("sh");
    update.args(["-c", r#"ulimit -c 0; ulimit -d 1500000; exec "$@""#, "sh", BINARY]);
    update.args(["update", CHANNEL, "game", "--config"]).arg(overlay.config_path());
    Outcome::of(update.current_dir(overlay.path(""))).succeeds();
    overlay.assert_installed("3");
}

#[test]
fn a_false_delta_does_not_fail_a_preload_that_lacks_the_secret() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    let (index, base) = (DeltaIndex::new(&[], &[], Vec::new()), "/studio/1".parse().unwrap());
    let lies = [(99, 0..10), (0, 0..10_000_000), (0, 0..u64::MAX)].map(|lie| vec![lie]);
    for (rest, version) in lies.into_iter().chain([vec![(0, 20..30), (0, 0..10)]]).zip(2..) {
        make(&overlay.path("next"), &[("game", Thing::File(noise(version, 50_000)))]);
        let release = format!("/studio/{version}");
        let options = "--channel /studio/next --secret secret --no-delta";
        overlay.line(&format!("publish next {release} {options}")).succeeds();
        let name = delta_name(&release.parse().unwrap(), Some(&base)).unwrap();
        fs::write(overlay.path("lie"), DeltaHead::new(&index, rest, None).encode()).unwrap();
        overlay.line(&format!("publish lie {name} --public")).succeeds();
        eventually("the channel has moved", || {
            overlay.line("update /studio/next game --download-only").succeeds()["release"]
                == *release
        });
    }
    let report = overlay.line("update /studio/next game --secret secret").succeeds();
    assert!(downloaded(&report) < 25_000, "{report}");
    overlay.assert_installed("next");
}
