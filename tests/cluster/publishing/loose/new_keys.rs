//! Commands that are running while their key is replaced.

use std::thread;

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

#[test]
fn a_publish_that_commits_after_the_resign_signs_its_names_again() {
    let mut overlay = start(&[]);
    overlay.write("file", "slow");
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let mut command = overlay.command();
    command
        .current_dir(overlay.path(""))
        .args("publish file /studio/slow --timeout 100".split(' '));
    let slow = thread::spawn(move || Outcome::of(&mut command));
    eventually("the upload has begun", || overlay.metric(ORIGINS[0], "origin_bytes_uploaded") > 0);
    hand_over(&overlay);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    slow.join().unwrap().succeeds();
    revoke_with_no_loss(&overlay);
}
