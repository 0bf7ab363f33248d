//! Commands that are running while their key is replaced.

use std::{fs, thread};

use super::super::ingest::put;
use super::{ORIGINS, start};
use crate::common::{Outcome, Overlay, eventually};

/// The steps before the old key is revoked.
fn hand_over(overlay: &Overlay) {
    overlay.line("key add studio").succeeds();
    overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
}

fn revoke_with_no_loss(overlay: &Overlay) {
    let revoked = overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
    assert_eq!(revoked["offline"]["names"], 0);
}

#[test]
fn a_stream_goes_on_under_the_new_key() {
    let overlay = start(&[]);
    let follower = overlay.follow("out/index.m3u8");
    let send = |piece, end| {
        overlay.wait_for("/studio/live/index.m3u8", &overlay.encode("out", piece, end))
    };
    send(0, "");
    hand_over(&overlay);
    send(1, "");
    overlay.revoke_key();
    overlay.encode("out", 2, "#EXT-X-ENDLIST\n");
    follower.join().unwrap().succeeds();
    for piece in 0..3 {
        overlay.get(&format!("/studio/live/{piece}.ts"), &[]).unwrap();
    }
}

#[test]
fn a_gateway_goes_on_under_the_new_key() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let send = |file| put(&format!("{}/studio/replays/{file}", gateway.url), &token, b"x", &[]);
    assert_eq!(send(0), 201);
    hand_over(&overlay);
    assert_eq!(send(1), 201);
    revoke_with_no_loss(&overlay);
    assert_eq!(send(2), 201);
}

/// Publishes with these options, and holds the commit up until `meanwhile` is done.
fn publish_slowly(overlay: &mut Overlay, options: &[&str], meanwhile: impl FnOnce(&Overlay)) {
    overlay.write("file", "slow");
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let mut command = overlay.command();
    command.current_dir(overlay.path(""));
    command.args("publish file /studio/replays/slow --timeout 100".split(' ')).args(options);
    let slow = thread::spawn(move || Outcome::of(&mut command));
    eventually("the upload has begun", || overlay.metric(ORIGINS[0], "origin_bytes_uploaded") > 0);
    meanwhile(overlay);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    slow.join().unwrap().succeeds();
}

#[test]
fn a_publish_that_commits_after_the_resign_signs_its_names_again() {
    let mut overlay = start(&[]);
    publish_slowly(&mut overlay, &[], hand_over);
    revoke_with_no_loss(&overlay);
}

#[test]
fn an_add_only_publish_that_commits_after_the_resign_stays_online() {
    let mut overlay = start(&[]);
    let equip = |overlay: &Overlay| {
        let added = overlay.line("key add studio --folder /studio/replays --add-only").succeeds();
        let key = added["key_id"].as_str().unwrap().to_owned();
        overlay.line(&format!("overlay export publisher studio {key} --key {key}")).succeeds();
        key
    };
    let old = equip(&overlay);
    publish_slowly(&mut overlay, &["--config", &format!("{old}/ridgeline.toml")], |overlay| {
        let keys = |machine: &str| overlay.path(machine).join("keys/studio");
        let new = fs::read_dir(keys(&equip(overlay))).unwrap().next().unwrap().unwrap();
        fs::copy(new.path(), keys(&old).join("9.key")).unwrap();
        overlay.line("key add studio").succeeds();
        overlay.line(&format!("key resign --from {old} --trust {old}")).succeeds();
    });
    let revoked = overlay.line(&format!("key revoke {old}")).succeeds();
    assert_eq!(revoked["offline"]["names"], 0, "a late name stays under the old key");
}

/// Adds a key to the overlay's own folder, and gives its id.
fn add_key(overlay: &Overlay, options: &str) -> String {
    let added = overlay.line(format!("key add studio {options}").trim_end()).succeeds();
    added["key_id"].as_str().unwrap().to_owned()
}

#[test]
fn a_gateway_outlasts_the_revocation_of_a_key_that_was_meant_for_another_machine() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let send = |file| put(&format!("{}/studio/replays/{file}", gateway.url), &token, b"x", &[]);
    let anothers = add_key(&overlay, "");
    assert_eq!([send(0), send(1)], [201; 2]);
    let revoked = overlay.line(&format!("key revoke {anothers}")).succeeds();
    assert_eq!(revoked["offline"]["names"], 0);
    assert_eq!(send(2), 201);

    // It also goes back from a replacement that is given up.
    let dropped = add_key(&overlay, "");
    overlay.line("key resign --all").succeeds();
    assert_eq!(send(3), 201);
    overlay.line(&format!("key revoke {dropped}")).succeeds();
    assert_eq!(send(4), 201);
}

#[test]
fn a_gateway_goes_on_under_a_narrower_key_that_replaces_its_own() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let send = |file| put(&format!("{}/studio/replays/{file}", gateway.url), &token, b"x", &[]);
    let new = add_key(&overlay, "--folder /studio/replays");
    overlay.line(&format!("overlay export publisher studio server --key {new}")).succeeds();
    assert_eq!(send(0), 201);
    let resign = "key resign --config server/ridgeline.toml";
    overlay.line(&format!("{resign} --from {0} --trust {0}", overlay.key)).succeeds();
    assert_eq!(send(1), 201);
    revoke_with_no_loss(&overlay);
    assert_eq!(send(2), 201);
}

#[test]
fn a_publish_moves_its_channel_though_its_first_key_has_been_revoked() {
    let mut overlay = start(&[]);
    publish_slowly(&mut overlay, &["--channel", "/studio/latest"], |overlay| {
        hand_over(overlay);
        revoke_with_no_loss(overlay);
    });
    assert_eq!(overlay.listed("channels"), 1);
}

#[test]
fn a_rerun_with_the_new_key_takes_over_a_name_that_the_resign_has_missed() {
    let overlay = start(&[]);
    overlay.line("overlay export publisher studio behind").succeeds();
    overlay.write("file", "late");
    hand_over(&overlay);
    overlay.line("publish file /studio/late --config behind/ridgeline.toml").succeeds();
    overlay.line("publish file /studio/late").succeeds();
    revoke_with_no_loss(&overlay);
}
