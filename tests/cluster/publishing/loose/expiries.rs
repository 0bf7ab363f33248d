//! Replays and streams under an expiry.

use super::start;
use crate::common::eventually;
use crate::publishing::hold_for;

#[test]
fn a_forgotten_each_makes_no_release_of_a_folder_that_expires() {
    let overlay = start(&[]);
    overlay.write("replays/1.dem", "one");
    overlay.line("expire /studio/replays --after 30d").succeeds();
    assert!(overlay.line("publish replays /studio/replays").fails_with(2).contains("--each"));
    overlay.line("publish replays /studio/replays/finals").succeeds();
    overlay.line("expire /studio/replays/finals --after 3650d").succeeds();
    overlay.line("publish replays /studio/replays/finals").succeeds();
}

#[test]
fn an_expired_stream_that_is_brought_back_has_its_channel_again() {
    let overlay = start(&[hold_for(3600)]);
    let playlist = overlay.encode("out", 0, "#EXT-X-ENDLIST\n");
    overlay.follow("out/index.m3u8").join().unwrap().succeeds();
    overlay.line("expire /studio/live --after 1s").succeeds();
    eventually("nothing is left", || overlay.listed("names") + overlay.listed("channels") == 0);
    overlay.line("expire /studio/live --never").succeeds();
    overlay.line("retire /studio/live --recursive --undo").succeeds();
    assert_eq!(overlay.listed("channels"), 1);
    overlay.wait_for("/studio/live/index.m3u8", &playlist);
}
