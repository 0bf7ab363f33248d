//! What a thief's release must not reach: the install's own folders, and all that is outside it.

use std::fs;

use ridgeline_proof::{Kind, codec};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_release::{Entry, Node};

use super::{Thing, file, listing, make, small};
use crate::common::Overlay;

/// An install whose `data` the player has moved to `drive`, beside their documents.
fn moved() -> Overlay {
    let overlay = small();
    overlay.release("1", &[("data/pack", file("1")), ("game", file("1"))]);
    overlay.update();
    let documents = ["documents/thesis", "documents/scratch/notes", "documents/stage/play"];
    make(&overlay.path("drive"), &documents.map(|path| (path, file("the only copy"))));
    fs::rename(overlay.path("game/data"), overlay.path("drive/data")).unwrap();
    make(&overlay.path("game"), &[("data", Thing::Link("../drive/data".into()))]);
    overlay
}

#[test]
fn a_release_cannot_hold_the_folder_that_an_install_keeps_on_another_disk() {
    let overlay = moved();
    let entries = [
        ("data", Node::Folder),
        ("data/.ridgeline-local", Node::Folder),
        ("data/.ridgeline-local/stage", Node::Link("../../documents".into())),
        ("data/pack", Node::Folder),
        ("game", Node::Folder),
    ];
    let entries = entries.map(|(path, node)| Entry { path: path.into(), node });
    let forged = [&[1, 0, 0, 0, 1, 0], &codec::encode(&entries[..])[..]].concat();
    fs::write(overlay.path("forged"), forged).unwrap();
    let config = ridgeline_config::Config::load(overlay.config_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let publisher = Publisher::connect(&config, &"studio".parse().unwrap()).await.unwrap();
        let item = Item::path("/studio/2".parse().unwrap(), overlay.path("forged"));
        publisher.publish(vec![item.of_kind(Kind::Release)]).await.unwrap();
    });

    let before = listing(&overlay.path("drive"));
    let error = overlay.line("get /studio/2 -o game").fails_with(1);
    assert!(error.contains("keeps its state there"), "{error}");
    assert_eq!(listing(&overlay.path("drive")), before);
}

/// Earlier versions let a release put these there.
#[test]
fn links_and_folders_among_an_installs_own_files_are_cleared_and_not_followed() {
    let overlay = moved();
    let (documents, thesis) = (overlay.path("drive/documents"), "drive/documents/thesis");
    let link = |path: &str| Thing::Link(overlay.path(path).display().to_string());
    let before = listing(&documents);
    let staged = ridgeline_proof::Hash::of(b"game").to_string();
    let planted = [
        ("data/.ridgeline-local", link("drive/documents")),
        ("data/.ridgeline-local/stage", link("drive/documents")),
        ("data/.ridgeline-local/displaced", link("drive/documents")),
        ("data/.ridgeline-local/displaced/1", link("drive/documents")),
        ("data/.ridgeline-local/stage/x/x", file("x")),
        (".ridgeline/stage", link("drive/documents")),
        (".ridgeline/stage/x/x", file("x")),
        (&format!(".ridgeline/stage/{staged:.32}"), link(thesis)),
        (".ridgeline/install.lock", link(thesis)),
        (".ridgeline/manifest.new", link(thesis)),
        (".ridgeline/manifest.new/x", file("x")),
    ];
    for (number, (path, thing)) in (2..).zip(planted) {
        let (version, game) = (number.to_string(), overlay.path("game"));
        let _ = fs::remove_dir_all(game.join("data/.ridgeline-local"));
        let _ = fs::remove_dir(game.join(path)).or_else(|_| fs::remove_file(game.join(path)));
        make(&game, &[(path, thing), ("data/pack", file("edited"))]);
        overlay.release(&version, &["data/pack", "game"].map(|path| (path, file(&version))));
        overlay.update();
        assert_eq!(listing(&documents), before, "{path}");
        assert_eq!(fs::read_to_string(game.join("data/pack")).unwrap(), version);
    }
}
