//! Releases that earlier versions published must install, and their installs must update.
//! `fixtures/make-release.sh` and `fixtures/make-install.sh` say what each archive holds.

use std::fs;
use std::path::{Path, PathBuf};

use ridgeline_proof::{Kind, Name};
use ridgeline_publisher::{Item, Publisher};
use serde_json::json;

use super::player::kept;
use super::{downloaded, listing, small};
use crate::common::{Overlay, run, text};

/// Each archive in a folder of fixtures, unpacked beside an overlay of its own.
fn unpacked(folder: &str) -> impl Iterator<Item = (PathBuf, Overlay)> {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(folder);
    let archives: Vec<_> = fs::read_dir(fixtures).unwrap().map(|it| it.unwrap().path()).collect();
    assert!(!archives.is_empty());
    archives.into_iter().map(|archive| {
        let overlay = small();
        run("tar", &["-xzf", text(&archive), "-C", text(&overlay.path(""))]);
        (archive, overlay)
    })
}

#[test]
fn every_stored_install_knows_its_release_and_whose_its_files_are() {
    for (archive, overlay) in unpacked("installs") {
        // Versions up to 0.3.0 did not record who had put each file there.
        let unrecorded = ["0.1.0.tar.gz", "0.2.0.tar.gz", "0.3.0.tar.gz"];
        let knows_owners = !unrecorded.iter().any(|name| archive.ends_with(name));
        overlay.line("publish 1 /studio/1").succeeds();
        overlay.line("publish 2 /studio/2 --channel /studio/stable").succeeds();
        assert_eq!(overlay.line("verify game --dry-run").succeeds()["release"], "/studio/2");
        assert_eq!(overlay.update()["changed"], json!([]));

        assert!(!overlay.path("game/.ridgeline/install").exists());

        overlay.line("channel set /studio/stable /studio/1").succeeds();
        let report = overlay.update();
        overlay.assert_installed("1");
        assert_eq!(report["removed"], json!(["mod", "data/dropped"]));
        let kept = kept(&overlay, &report);
        if knows_owners {
            assert_eq!(kept, ["my mod"]);
        } else {
            assert_eq!(kept, ["2\n", "my mod", "shipped\n"]);
        }
        assert_eq!(report["restorable"], json!([]));
    }
}

#[test]
fn every_stored_release_installs_by_its_frames_its_deltas_and_its_preload() {
    for (_, overlay) in unpacked("releases") {
        publish_as_stored(&overlay);
        let update = |release: &str, folder: &str| {
            let set = format!("channel set /studio/stable /studio/{release} --allow-kind-change");
            overlay.line(&set).succeeds();
            // A late segment would be asked for by both transports, and counted twice.
            let update = format!("update /studio/stable {folder} --secret secret --via tcp");
            let done = overlay.line(&update).succeeds();
            assert_eq!(listing(&overlay.path(folder)), listing(&overlay.path(release)));
            // More than was planned means that something could not be read, and was fetched again.
            assert!(
                downloaded(&done) < done["bytes_to_download"].as_u64().unwrap() as usize + 2000,
                "{done}"
            );
            downloaded(&done)
        };
        let fresh = [update("2", "plain"), update("3", "opened")];
        assert!(update("3", "game") < fresh[1], "the chain of deltas was not used");
        assert!(update("3", "preloaded") < 2000);

        let error = overlay.line("publish 2/game /studio/3/notes --public").fails_with(1);
        assert!(error.contains("under the secret release /studio/3"), "{error}");
        let error = overlay.line("publish 2 /studio/4 --no-delta").fails_with(1);
        assert!(error.contains("/studio/3 is secret"), "{error}");
    }
}

fn publish_as_stored(overlay: &Overlay) {
    let item = |file: fs::DirEntry| {
        let name: Name = file.file_name().to_str().unwrap().replace(' ', "/").parse().unwrap();
        let kind = if name.as_str().matches('/').count() == 2 { Kind::Release } else { Kind::File };
        (kind == Kind::Release, Item::path(name, file.path()).of_kind(kind))
    };
    let mut items: Vec<_> =
        fs::read_dir(overlay.path("published")).unwrap().flatten().map(item).collect();
    items.sort_by_key(|(is_release, _)| *is_release);
    let config = ridgeline_config::Config::load(overlay.config_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let publisher = Publisher::connect(&config, &"studio".parse().unwrap()).await.unwrap();
        publisher.publish(items.into_iter().map(|(_, item)| item).collect()).await.unwrap();
    });
}
