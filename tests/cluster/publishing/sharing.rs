//! Bytes that an origin has are neither sent nor stored again, and sharing them harms nobody.

use std::fs;

use ridgeline_overlay::local::Tweak;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::{ORIGINS, THREE_TREES, block_on, start, studio};
use crate::common::{Overlay, eventually, noise};

const SIZE: u64 = THREE_TREES as u64;

fn inserted(old: &[u8], at: usize, new: &[u8]) -> Vec<u8> {
    [&old[..at], new, &old[at..]].concat()
}

impl Overlay {
    /// Publishes a file, and gives what one origin was sent. The dry run must foresee that.
    #[track_caller]
    fn cost(&self, name: &str, bytes: &[u8]) -> u64 {
        fs::write(self.path("file"), bytes).unwrap();
        let foreseen = self.ridgeline(&["publish", "file", name, "--dry-run"]).succeeds();
        let report = self.ridgeline(&["publish", "file", name]).succeeds();
        assert_eq!(foreseen["bytes_to_send"], report["bytes_to_send"]);
        report["bytes_to_send"].as_u64().unwrap()
    }

    /// Three origins that have all of `/studio/old`, and its bytes.
    fn with_old(tweaks: &[Tweak]) -> (Self, Vec<u8>) {
        let (overlay, old) = (start(tweaks), noise(1, THREE_TREES));
        overlay.publish("/studio/old", &old);
        overlay.settle(&ORIGINS, 3);
        (overlay, old)
    }
}

#[test]
fn unchanged_and_shifted_bytes_are_free_and_outlive_the_name_that_brought_them() {
    let (overlay, old) = Overlay::with_old(&[]);
    assert_eq!(overlay.cost("/studio/same", &old), 0);
    overlay.settle(&ORIGINS, 6);
    let (near, far) = (inserted(&old, 99, b"eleven more"), inserted(&old, 99, &noise(2, 300_000)));
    assert!(overlay.cost("/studio/near", &near) < SIZE / 150);
    overlay.settle(&ORIGINS, 9);
    assert!(overlay.cost("/studio/far", &far) < 300_000 + SIZE / 100);
    overlay.settle(&ORIGINS, 12);
    assert!(ORIGINS.iter().all(|id| overlay.disk_bytes(id) < SIZE + SIZE / 25));
    assert!((SIZE..SIZE + SIZE / 25).contains(&overlay.listed("bytes")));
    assert!(overlay.listed("published_bytes") > 4 * SIZE);

    for name in ["/studio/old", "/studio/same"] {
        overlay.ridgeline(&["retire", name]).succeeds();
    }
    overlay.settle(&ORIGINS, 6);
    assert!(overlay.get("/studio/near", &[]).unwrap() == near);
    overlay.line("retire /studio/near").succeeds();
    overlay.settle(&ORIGINS, 3);
    assert!(overlay.get("/studio/far", &[]).unwrap() == far);
    overlay.line("retire /studio/far").succeeds();
    eventually("every byte is freed", || ORIGINS.iter().all(|id| overlay.packs(id).is_empty()));
}

#[test]
fn small_files_are_shared_when_the_trees_that_hold_them_change() {
    let overlay = start(&[]);
    let release = |release: &str, files: std::ops::Range<u64>| {
        let item = |n| Item::bytes(name(&format!("/studio/{release}/{n}")), noise(n, 3000));
        block_on(async { studio(&overlay).await.publish(files.map(item).collect()).await.unwrap() })
    };
    release("1", 10..3000);
    overlay.settle(&ORIGINS, 3);
    assert_eq!(release("2", 0..3000).bytes_to_send, 10 * 3000);
    assert_eq!(overlay.get("/studio/2/1500", &[]).unwrap(), noise(1500, 3000));
}

#[test]
fn another_publisher_shares_nothing_and_a_quota_counts_what_is_stored() {
    let (overlay, old) = Overlay::with_old(&[]);
    overlay.add_publisher("rival").unwrap();
    assert_eq!(overlay.cost("/rival/old", &old), SIZE);

    overlay.line(&format!("publisher set studio --quota-bytes {}", SIZE + SIZE / 10)).succeeds();
    overlay.publish("/studio/1", &inserted(&old, 99, b"one"));
    overlay.publish("/studio/2", &inserted(&old, 99, b"second"));
    fs::write(overlay.path("other"), noise(2, THREE_TREES / 5)).unwrap();
    for line in ["publish other /studio/other --dry-run", "publish other /studio/other"] {
        assert!(overlay.line(line).fails_with(1).contains("the quota is"));
    }
}

#[test]
fn repair_and_scrubbing_keep_the_sharing() {
    let (mut overlay, old) = Overlay::with_old(&[]);
    let new = inserted(&old, 99, b"new");
    overlay.publish("/studio/same", &old);
    overlay.publish("/studio/new", &new);
    overlay.settle(&ORIGINS, 9);
    overlay.replace_disk("origin-0", None);
    overlay.settle(&ORIGINS, 9);
    assert!(overlay.metric("origin-0", "origin_bytes_repaired") < SIZE + SIZE / 50);
    assert!(overlay.disk_bytes("origin-0") < SIZE + SIZE / 25);

    overlay.tweak(&Tweak::settings("origin-0", "origin.scrub_mib_per_second = 1000")).unwrap();
    overlay.revive("origin-0");
    eventually("a pass ends", || overlay.metric("origin-0", "origin_trees_scrubbed") == 9);
    assert!(
        (SIZE..SIZE + SIZE / 50).contains(&overlay.metric("origin-0", "origin_bytes_scrubbed"))
    );

    // One bad byte is in all three names. The next start's pass finds it.
    overlay.kill("origin-0").unwrap();
    overlay.rot("origin-0", 5_000_000);
    overlay.revive("origin-0");
    eventually("all are found", || overlay.metric("origin-0", "origin_trees_damaged") == 3);
    eventually("all are mended", || overlay.metric("origin-0", "origin_trees_repaired") == 3);
    eventually("one copy stays", || overlay.disk_bytes("origin-0") < SIZE + SIZE / 25);
    overlay.assert_serves_alone("/studio/new", &new);
    assert!(overlay.get("/studio/same", &[]).unwrap() == old);
}

#[test]
fn bytes_that_have_rotted_on_every_origin_are_sent_again() {
    let (overlay, old) = Overlay::with_old(&[]);
    ORIGINS.iter().for_each(|id| overlay.rot(id, 5_000_000));
    let new = inserted(&old, 99, b"new");
    overlay.publish("/studio/new", &new);
    assert!(overlay.get("/studio/new", &[]).unwrap() == new);
}

#[test]
fn a_copy_sends_nothing() {
    let (overlay, old) = Overlay::with_old(&[]);
    let published = block_on(async {
        let publisher = studio(&overlay).await;
        let small =
            [b"a", b"b"].map(|it| Item::bytes(name(&format!("/studio/{}", it[0])), &it[..]));
        let small = publisher.publish(small.into()).await.unwrap().bindings.remove(1);
        let large =
            publisher.registry().list("/studio/old", None).await.unwrap().bindings.remove(0);
        let copies = [("/studio/large", large), ("/studio/small", small)];
        publisher.publish(copies.map(|(to, from)| Item::copy(name(to), from)).into()).await.unwrap()
    });
    assert_eq!((published.new_names, published.bytes_sent), (2, 0));
    assert!(overlay.get("/studio/large", &[]).unwrap() == old);
    assert_eq!(overlay.get("/studio/small", &[]).unwrap(), b"b");
}

#[test]
fn publishes_that_race_the_deletion_of_what_they_borrow_are_whole() {
    let (overlay, mut bytes) = (start(&[]), noise(1, 1 << 20));
    let mut kept = Vec::new();
    overlay.publish("/studio/0", &bytes);
    // Until trees have been collected for a while, each version borrows from one that is on its way out.
    for version in 1.. {
        overlay.line(&format!("retire /studio/{} --now", version - 1)).succeeds();
        bytes = inserted(&bytes, version * 7919 % (1 << 20), b"more");
        std::thread::scope(|scope| {
            scope.spawn(|| overlay.line("publisher abort-uploads studio").succeeds());
            overlay.publish(&format!("/studio/{version}"), &bytes);
        });
        if version % 8 == 0 {
            overlay.publish(&format!("/studio/kept-{version}"), &bytes);
            kept.push((format!("/studio/kept-{version}"), bytes.clone()));
        }
        if overlay.metric("origin-0", "origin_trees_collected") >= 16 {
            break;
        }
    }
    overlay.settle(&ORIGINS, kept.len() as u64 + 1);
    for (name, bytes) in kept {
        assert!(overlay.get(&name, &[]).unwrap() == bytes, "{name}");
    }
    assert!(ORIGINS.iter().all(|id| overlay.metric(id, "origin_trees_damaged") == 0));
}

/// With origin-2 down and origin-0's copy rotten, `publish` must leave a good copy on origin-0.
#[track_caller]
fn assert_a_rotten_copy_is_not_counted(name: &str) {
    let (mut overlay, old) = Overlay::with_old(&[]);
    overlay.kill("origin-2").unwrap();
    overlay.rot("origin-0", 5_000_000);
    overlay.publish(name, &old);
    overlay.assert_serves_alone(name, &old);
}

#[test]
fn shared_bytes_are_read_back_before_a_receipt() {
    assert_a_rotten_copy_is_not_counted("/studio/same");
}

#[test]
fn a_tree_that_was_already_stored_is_read_back_before_a_receipt() {
    assert_a_rotten_copy_is_not_counted("/studio/old");
}
