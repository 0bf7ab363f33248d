//! Releases that earlier versions published must install, and their installs must update.
//! `fixtures/make-release.sh` and `fixtures/make-install.sh` say what each archive holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ridgeline_durable::state_file;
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
        let has_details = !archive.ends_with("0.3.0.tar.gz");
        if has_details {
            let (changed, adopted, written) = details(&overlay);
            assert!(changed.keys().eq(["data/dropped", "data/numbers", "game", "mod"]));
            assert!(adopted.iter().eq(["mod"]));
            assert!(written.iter().eq(["data/dropped", "data/numbers", "game"]));
        }
        overlay.line("publish 1 /studio/1").succeeds();
        overlay.line("publish 2 /studio/2 --channel /studio/stable").succeeds();
        assert_eq!(overlay.line("verify game --dry-run").succeeds()["release"], "/studio/2");
        assert_eq!(overlay.update()["changed"], json!([]));

        // What this build writes has the stored form too.
        let (changed, ..) = details(&overlay);
        let found = overlay.path("game/game").metadata().unwrap();
        let nanos = i128::from(found.ctime()) * 1_000_000_000 + i128::from(found.ctime_nsec());
        assert!(changed.get("game").is_none_or(|changed| *changed == nanos), "{changed:?}");

        overlay.line("channel set /studio/stable /studio/1").succeeds();
        let report = overlay.update();
        overlay.assert_installed("1");
        assert_eq!(report["removed"], json!(["mod", "data/dropped"]));
        let kept = kept(&overlay, &report);
        assert_eq!(kept, ["my mod", "shipped\n"][..if has_details { 1 } else { 2 }]);
    }
}

/// Each file's time of change in nanoseconds, the adopted paths, and the written ones.
fn details(overlay: &Overlay) -> (BTreeMap<String, i128>, BTreeSet<String>, BTreeSet<String>) {
    state_file::read(&overlay.path("game/.ridgeline/install.details"), 1).unwrap().unwrap()
}

#[test]
fn every_stored_release_installs_by_its_frames_its_deltas_and_its_preload() {
    for (_, overlay) in unpacked("releases") {
        publish_as_stored(&overlay);
        let update = |release: &str, folder: &str| {
            overlay.line(&format!("channel set /studio/stable /studio/{release}")).succeeds();
            let done =
                overlay.line(&format!("update /studio/stable {folder} --secret secret")).succeeds();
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

        overlay.publish("/studio/3/notes", b"a plain file under the secret release's name");
        let error = overlay.line("publish 2 /studio/4 --no-delta").fails_with(1);
        assert!(error.contains("/studio/3 is a secret release"), "{error}");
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
