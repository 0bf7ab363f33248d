//! Coming back from a stolen key.

use std::fs;
use std::process::Command;
use std::sync::Mutex;

use ridgeline_proof::testing::name;
use ridgeline_publisher::{Item, Scope};
use serde_json::json;

use super::{ORIGINS, block_on, start, studio};
use crate::common::{Outcome, Overlay, eventually, noise, text};

fn uploaded(overlay: &Overlay) -> u64 {
    ORIGINS.iter().map(|id| overlay.metric(id, "origin_bytes_uploaded")).sum()
}

/// Publishes from a copy of the key folder, as a thief or another build machine would.
fn publish_elsewhere(overlay: &Overlay, name: &str, bytes: &[u8]) {
    let (mut config, keys) = (overlay.config().clone(), overlay.path("copied-keys"));
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-aT")
            .arg(config.keys.replace(keys.clone()).unwrap())
            .arg(keys)
            .status()
            .unwrap()
            .success()
    );
    let (config_path, file) = (overlay.path("elsewhere.toml"), overlay.path("elsewhere"));
    config.save(&config_path, "Another machine.").unwrap();
    fs::write(&file, bytes).unwrap();
    let arguments = ["publish", text(&file), name, "--config", text(&config_path)];
    Outcome::of(overlay.command().args(arguments)).succeeds();
}

#[test]
fn the_owners_content_comes_back_with_no_upload_and_a_thiefs_does_not() {
    let (overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/ours", &bytes);
    publish_elsewhere(&overlay, "/studio/ours-too", b"from our other machine");
    publish_elsewhere(&overlay, "/studio/trojan", b"from a thief");
    overlay.settle(&ORIGINS, 3);
    overlay.revoke_key();
    assert_eq!(overlay.get("/studio/ours", &[]), Err(4));
    fs::write(overlay.path("source"), "from our other machine").unwrap();
    overlay.ridgeline(&["publish", "source", "/studio/new"]).fails_with(4);
    overlay.ridgeline(&["key", "resign"]).fails_with(4);

    let before = uploaded(&overlay);
    overlay.ridgeline(&["key", "add", "studio"]).succeeds();
    let report = overlay.ridgeline(&["key", "resign"]).succeeds();
    assert_eq!(
        report,
        json!({
            "resigned": 1, "skipped": ["/studio/ours-too", "/studio/trojan"], "expiries": [],
            "paused_expiries": [], "staying": [],
        })
    );
    assert!(overlay.get("/studio/ours", &[]).unwrap() == bytes);

    // A source file vouches where the record does not.
    overlay.ridgeline(&["publish", "source", "/studio/ours-too"]).succeeds();
    assert_eq!(overlay.get("/studio/ours-too", &[]).unwrap(), b"from our other machine");
    assert_eq!(uploaded(&overlay), before);
    assert_eq!(overlay.get("/studio/trojan", &[]), Err(4));
    overlay.ridgeline(&["retire", "/studio/trojan", "--now"]).succeeds();
    overlay.settle(&ORIGINS, 2);
}

#[test]
fn signing_everything_again_first_lets_a_key_be_revoked_with_no_gap() {
    let overlay = start(&[]);
    overlay.publish("/studio/a", b"a");
    let new_key = overlay.ridgeline(&["key", "add", "studio"]).succeeds()["key_id"].take();
    assert_eq!(overlay.ridgeline(&["key", "resign"]).succeeds()["resigned"], 0);
    assert_eq!(overlay.ridgeline(&["key", "resign", "--all"]).succeeds()["resigned"], 1);
    overlay.revoke_key();
    eventually("the edge has heard", || overlay.metric("edge-0", "follower_keys_revoked") == 1);
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    assert_eq!(overlay.ridgeline(&["ls"]).succeeds()["names"][0]["key_id"], new_key);
}

#[test]
fn a_name_that_is_retired_while_it_is_signed_again_stays_retired() {
    let overlay = start(&[]);
    // They share a tree, which therefore outlives the retire.
    let items =
        ["/studio/kept", "/studio/gone"].map(|it| Item::bytes(name(it), it.as_bytes().to_vec()));
    block_on(async { studio(&overlay).await.publish(items.into()).await.unwrap() });
    let new_key = overlay.ridgeline(&["key", "add", "studio"]).succeeds()["key_id"].take();

    // The first progress comes after the listing and before the commit.
    let retire = Mutex::new(Some(overlay.command()));
    let retire_once = move |_| {
        if let Some(mut command) = retire.lock().unwrap().take() {
            Outcome::of(command.args(["retire", "/studio/gone"])).succeeds();
        }
    };
    block_on(async {
        let publisher = studio(&overlay).await.with_progress(retire_once);
        publisher.resign(Scope::OtherKeys).await.unwrap()
    });

    let live = overlay.ridgeline(&["ls"]).succeeds()["names"].take();
    assert_eq!(live.as_array().unwrap().len(), 1, "{live}");
    assert_eq!((&live[0]["name"], &live[0]["key_id"]), (&json!("/studio/kept"), &new_key));
}
