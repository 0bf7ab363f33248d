//! Unfinished uploads resume or are collected, and retired names give their space back.

use std::fs;

use ridgeline_overlay::local::Tweak;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::{ORIGINS, THREE_TREES, block_on, start, studio};
use crate::common::{eventually, noise};

#[test]
fn an_upload_resumes_across_a_crash_and_repeating_it_sends_nothing() {
    let (mut overlay, bytes) = (start(&[]), noise(1, THREE_TREES));
    overlay.upload_to_a_minority("/studio/a", &bytes, 3);
    assert_eq!(overlay.get("/studio/a", &[]), Err(3));
    overlay.revive("origin-0");
    overlay.revive("origin-1");

    fs::write(overlay.path("a"), &bytes).unwrap();
    let publish = || overlay.ridgeline(&["publish", "a", "/studio/a"]).succeeds();
    assert_eq!(publish()["bytes_sent"], THREE_TREES);
    assert_eq!(overlay.metric("origin-0", "origin_bytes_uploaded"), 0);
    let again = publish();
    assert_eq!((&again["bytes_sent"], &again["new_names"]), (&0.into(), &0.into()));
    assert!(overlay.get("/studio/a", &[]).unwrap() == bytes);
}

#[test]
fn an_abandoned_upload_is_deleted_and_its_name_stays_free() {
    let mut overlay = start(&[]);
    overlay.upload_to_a_minority("/studio/a", b"abandoned", 1);
    overlay.tweak(&Tweak::settings("origin", "origin.abandon_after_seconds = 1")).unwrap();
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    eventually("its pack is gone", || overlay.packs("origin-0").is_empty());
    overlay.publish("/studio/a", b"other");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"other");
}

#[test]
fn retiring_frees_the_disk_and_the_name_can_only_mean_the_same_bytes_again() {
    let (overlay, bytes) = (start(&[]), noise(1, THREE_TREES));
    overlay.publish("/studio/kept", b"kept");
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 4);
    overlay.ridgeline(&["retire", "/studio/a", "--now"]).succeeds();
    assert_eq!(overlay.get("/studio/a", &[]), Err(3));
    for id in ORIGINS {
        eventually("the space is back", || overlay.disk_bytes(id) < 1 << 20);
    }
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"kept");

    fs::write(overlay.path("other"), "other").unwrap();
    overlay.ridgeline(&["publish", "other", "/studio/a"]).fails_with(1);
    overlay.publish_purged("/studio/a", &bytes);
    assert!(overlay.get("/studio/a", &[]).unwrap() == bytes);
}

#[test]
fn a_shared_tree_stays_until_its_last_name_is_retired() {
    let overlay = start(&[]);
    let item = |text: &'static str| Item::bytes(name(text), text);
    let items = vec![item("/studio/a"), item("/studio/b")];
    let published = block_on(async { studio(&overlay).await.publish(items).await.unwrap() });
    assert_eq!(published.new_trees, 1);
    overlay.publish("/studio/marker", b"retired after /studio/a, so collected no earlier");
    overlay.settle(&ORIGINS, 2);
    for name in ["/studio/a", "/studio/marker"] {
        overlay.ridgeline(&["retire", name, "--now"]).succeeds();
    }
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.get("/studio/b", &[]).unwrap(), b"/studio/b");
    overlay.ridgeline(&["retire", "/studio/b", "--now"]).succeeds();
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn after_a_restore_only_the_trees_that_the_backup_lacks_are_collected() {
    let mut overlay = start(&[Tweak::settings("origin", "origin.abandon_after_seconds = 1")]);
    overlay.publish("/studio/kept", b"kept");
    overlay.ridgeline(&["registry", "backup", "backup"]).succeeds();
    overlay.publish("/studio/lost", b"lost");
    overlay.settle(&ORIGINS, 2);
    overlay.rewind_registry();
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"kept");
}

#[test]
fn unfinished_uploads_show_in_the_quota_and_are_freed_by_command_or_with_their_key() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/kept", b"kept");
    overlay.settle(&ORIGINS, 1);
    let leave_unfinished = |overlay: &mut super::Overlay| {
        overlay.upload_to_a_minority("/studio/a", &noise(1, 1000), 2);
        ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
        assert_eq!((overlay.listed("bytes"), overlay.listed("unfinished_bytes")), (1004, 1000));
    };
    leave_unfinished(&mut overlay);
    assert_eq!(overlay.line("publisher abort-uploads studio").succeeds()["freed_bytes"], 1000);
    assert_eq!((overlay.listed("bytes"), overlay.listed("unfinished_bytes")), (4, 0));
    overlay.settle(&ORIGINS, 1);

    leave_unfinished(&mut overlay);
    overlay.revoke_key();
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.listed("bytes"), 4);
}

/// `/studio/leak` is live with these bytes, which origin-0 also has in an unfinished upload.
fn with_an_unfinished_copy(leak: &[u8]) -> super::Overlay {
    let mut overlay = start(&[]);
    // The first try packs it with a neighbour, so the second makes another tree.
    let items = vec![
        Item::bytes(name("/studio/leak"), leak.to_vec()),
        Item::bytes(name("/studio/other"), noise(2, 100_000)),
    ];
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let publisher = runtime.block_on(studio(&overlay));
    runtime.spawn(async move { publisher.publish(items).await });
    overlay.settle(&["origin-0"], 1);
    drop(runtime);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    overlay.publish("/studio/leak", leak);
    overlay.settle(&["origin-0"], 2);
    overlay
}

fn origin_0_stores(overlay: &super::Overlay, leak: &[u8]) -> bool {
    let has_it = |pack| {
        fs::read(pack).is_ok_and(|all| all.windows(64).any(|it| *it == leak[50_000..50_064]))
    };
    overlay.packs("origin-0").into_iter().any(has_it)
}

#[test]
fn a_purge_erases_a_file_from_an_unfinished_upload_too() {
    let leak = noise(1, 100_000);
    let overlay = with_an_unfinished_copy(&leak);
    assert!(origin_0_stores(&overlay, &leak));
    let done = overlay.line("retire /studio/leak --now").succeeds();
    assert!(!done["bytes_may_be_on"].to_string().contains("origin-0"), "{done}");
    assert!(!origin_0_stores(&overlay, &leak));
}

#[test]
fn a_key_that_is_revoked_in_mid_upload_is_told_so() {
    let mut overlay = start(&[]);
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    // The offer of this many files is longer than a revoked key may send.
    let items = (0..1000).map(|n| Item::bytes(name(&format!("/studio/{n}")), noise(n, 3000)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let publisher = runtime.block_on(studio(&overlay));
    let upload = runtime.spawn(async move { publisher.publish(items.collect()).await });
    overlay.settle(&["origin-0"], 1);
    overlay.revoke_key();
    overlay.revive("origin-1");
    let outcome = runtime.block_on(upload).unwrap();
    assert!(matches!(outcome, Err(ridgeline_publisher::Error::Revoked(_))), "{outcome:?}");
}
