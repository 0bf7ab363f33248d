//! Releases that earlier versions published must install. `fixtures/make-release.sh` says what each
//! archive holds.

use std::fs;
use std::path::Path;
use std::process::Command;

use ridgeline_proof::{Kind, Name};
use ridgeline_publisher::{Item, Publisher};

use super::{downloaded, listing, small};
use crate::common::{Overlay, text};

#[test]
fn every_stored_release_installs_by_its_frames_its_deltas_and_its_preload() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/releases");
    let archives: Vec<_> = fs::read_dir(fixtures).unwrap().map(|it| it.unwrap().path()).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let overlay = small();
        let mut tar = Command::new("tar");
        assert!(
            tar.args(["-xzf", text(&archive), "-C", text(&overlay.path(""))])
                .status()
                .unwrap()
                .success()
        );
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
