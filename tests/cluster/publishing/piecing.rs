//! What it costs to mend a tree from damaged copies, or to fail to.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use ridgeline_overlay::local::Tweak;

use super::{ORIGINS, start};
use crate::common::{Overlay, eventually, noise};

const SIZE: u64 = 8 << 20;

impl Overlay {
    /// Stops the origins and rots each at its offset. Each finds that as it starts again.
    fn rot_each(&mut self, offsets: [u64; 3]) {
        ORIGINS.iter().for_each(|id| self.kill(id).unwrap());
        ORIGINS.iter().zip(offsets).for_each(|(id, offset)| self.rot(id, offset));
        self.tweak(&Tweak::settings("origin", "origin.scrub_mib_per_second = 1000")).unwrap();
        ORIGINS.iter().for_each(|id| self.revive(id));
    }

    /// What the origins have read from files since they started.
    fn bytes_read(&self) -> u64 {
        let read = |id: &&str| {
            let counts = fs::read_to_string(format!("/proc/{}/io", self.node(id).unwrap().pid));
            counts.unwrap().split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
        };
        ORIGINS.iter().map(read).sum()
    }
}

#[test]
fn trees_that_shared_rotten_bytes_share_them_again() {
    let (mut overlay, bytes) = (start(&[]), noise(1, SIZE as usize));
    for version in 1..=9 {
        overlay.publish(&format!("/studio/{version}"), &bytes);
        overlay.settle(&ORIGINS, version);
    }
    overlay.rot_each([1 << 20, 2 << 20, 3 << 20]);
    for id in ORIGINS {
        eventually("it is mended", || overlay.metric(id, "origin_trees_repaired") >= 9);
    }
    overlay.settle(&ORIGINS, 9);
    for id in ORIGINS {
        let counted = overlay.metric(id, "origin_bytes");
        assert!(counted < SIZE + SIZE / 8, "{id} counts {counted} bytes");
    }
    overlay.assert_serves_alone("/studio/9", &bytes);
}

#[test]
fn a_tree_that_cannot_be_mended_is_not_read_in_every_pass() {
    let (mut overlay, bytes) = (start(&[]), noise(1, SIZE as usize));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    overlay.rot_each([SIZE / 2; 3]);
    for id in ORIGINS {
        eventually("it gives up", || overlay.metric(id, "origin_trees_unobtainable") == 1);
    }
    // Origins that started early have yet to try the later ones.
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let before = overlay.bytes_read();
        sleep(Duration::from_secs(4));
        if overlay.bytes_read() - before < SIZE {
            break;
        }
        assert!(Instant::now() < deadline, "the disks never rest");
    }
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
}

#[test]
fn a_new_origin_is_not_whole_while_a_peer_that_has_the_rest_of_a_tree_is_down() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/a", &noise(1, SIZE as usize));
    overlay.settle(&ORIGINS, 1);
    overlay.rot_each([1 << 20; 3]);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.replace_disk("origin-0", None);
    // It meets the two damaged copies one at a time, so it cannot know that they do not add up.
    for (tries, peer) in (1..).zip(&ORIGINS[1..]) {
        overlay.kill(ORIGINS[1]).unwrap();
        overlay.revive(peer);
        eventually("it has tried that copy", || {
            let log = fs::read_to_string(overlay.path("cluster/logs/origin-0.log")).unwrap();
            log.matches("good on no origin in reach").count() >= tries
        });
    }
    fs::write(overlay.path("new"), "new").unwrap();
    let refused = overlay.line("publish new /studio/new --timeout 3").fails_with(5);
    assert!(refused.contains("origin-0 is new"), "{refused}");
}

#[test]
fn a_tree_that_is_beyond_repair_keeps_no_new_origin_out() {
    // In a payload, and in the header.
    for offset in [1 << 20, 100] {
        let mut overlay = start(&[]);
        overlay.publish("/studio/a", &noise(1, SIZE as usize));
        overlay.settle(&ORIGINS, 1);
        overlay.rot_each([offset; 3]);
        // It answers its peers, and takes no upload.
        overlay.tweak(&Tweak::settings("origin-1", "origin.reserve_mib = 1000000000000")).unwrap();
        overlay.kill("origin-1").unwrap();
        overlay.restart("origin-1").unwrap();
        eventually("it is back", || overlay.metrics("origin-1").is_ok());
        overlay.replace_disk("origin-0", None);
        fs::write(overlay.path("new"), "new").unwrap();
        overlay.line("publish new /studio/new --timeout 50").succeeds();
    }
}
