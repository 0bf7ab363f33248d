//! What is never acknowledged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, Once};

use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Kind;
use ridgeline_proof::testing::name;
use ridgeline_publisher::{Error, Item, Stage};
use ridgeline_registry_client::Refusal;

use super::{ORIGINS, THREE_TREES, block_on, start, studio};
use crate::common::{Overlay, noise};

/// With origin-0 broken a publish still succeeds; with origin-1 broken too, it is refused.
fn assert_needs_a_sound_majority(broken: impl Fn(&str) -> Tweak, cause: &str) {
    let mut overlay = start(&[broken("origin-0")]);
    overlay.publish("/studio/a", b"a");
    overlay.tweak(&broken("origin-1")).unwrap();
    overlay.revive("origin-1");
    fs::write(overlay.path("b"), "b").unwrap();
    let error = overlay.ridgeline(&["publish", "b", "/studio/b"]).fails_with(5);
    assert!(error.contains("origin-1") && error.contains(cause), "{error}");
    assert_eq!(overlay.get("/studio/b", &[]), Err(3));
    assert_eq!(overlay.metric("origin-0", "origin_receipts"), 0);
    assert_eq!(overlay.metric("origin-1", "origin_receipts"), 0);
}

#[test]
fn a_full_disk_gives_no_receipt() {
    let full = |id: &str| Tweak::settings(id, "origin.reserve_mib = 1000000000000");
    assert_needs_a_sound_majority(full, "no room");
}

#[test]
fn a_full_origin_fails_the_status_check() {
    let overlay = start(&[Tweak::settings("origin-0", "origin.reserve_mib = 1000000000000")]);
    let status = overlay.line("status --check");
    assert!(status.json.to_string().contains("its disk is full"), "{}", status.json);
    status.fails_with(5);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_failed_sync_gives_no_receipt() {
    let failing = |id: &str| Tweak::env(id, "RIDGELINE_LAB", "fail-sync");
    assert_needs_a_sound_majority(failing, "Input/output error");
}

#[test]
fn of_racing_publishes_of_different_bytes_exactly_one_wins() {
    let overlay = start(&[]);
    let outcomes = block_on(async {
        let (publisher, mut racers) = (studio(&overlay).await, tokio::task::JoinSet::new());
        for seed in 0..8 {
            let (publisher, item) =
                (publisher.clone(), Item::bytes(name("/studio/a"), noise(seed, 100_000)));
            racers.spawn(async move { (seed, publisher.publish(vec![item]).await) });
        }
        racers.join_all().await
    });
    let (won, lost): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(|(_, it)| it.is_ok());
    assert_eq!(won.len(), 1);
    for (_, outcome) in lost {
        assert_eq!(outcome.unwrap_err().refusal(), Some(&Refusal::Conflict(name("/studio/a"))));
    }
    assert!(overlay.get("/studio/a", &[]).unwrap() == noise(won[0].0, 100_000));
    // The losers abort their uploads, so their trees do not wait a day.
    overlay.settle(&ORIGINS, 1);
}

/// Changes the file just after it has been hashed.
fn assert_change_is_caught(overlay: &Overlay, change: fn(&File)) {
    let path = overlay.path("file");
    fs::write(&path, noise(1, THREE_TREES)).unwrap();
    let (file, once) = (open(&path), Once::new());
    let error = block_on(async {
        let publisher = studio(overlay).await.with_progress(move |progress| {
            if progress.stage == Stage::Hashing && progress.done == progress.total {
                once.call_once(|| change(&file));
            }
        });
        publisher.publish(vec![Item::path(name("/studio/a"), path)]).await.unwrap_err()
    });
    assert!(matches!(error, Error::Changed(_)), "{error}");
    assert_eq!(overlay.get("/studio/a", &[]), Err(3));
}

#[test]
fn a_release_is_not_acknowledged_without_a_file_that_was_retired_meanwhile() {
    let (overlay, file) = (start(&[]), "/studio/game/music");
    overlay.publish(file, b"music");
    let retire = Mutex::new(Some(overlay.command()));
    block_on(async {
        let publisher = studio(&overlay).await.with_progress(move |progress| {
            if progress.stage == Stage::Uploading
                && let Some(mut command) = retire.lock().unwrap().take()
            {
                assert!(command.args(["retire", file]).output().unwrap().status.success());
            }
        });
        let release = Item::bytes(name("/studio/game"), noise(1, THREE_TREES));
        let items = vec![Item::bytes(name(file), &b"music"[..]), release.of_kind(Kind::Release)];
        publisher.publish(items).await.unwrap();
    });
    assert_eq!(overlay.get(file, &[]).unwrap(), b"music");
    overlay.ridgeline(&["retire", file]).fails_with(1);
}

fn open(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

#[test]
fn a_file_that_changes_while_it_is_published_is_caught() {
    let overlay = start(&[]);
    assert_change_is_caught(&overlay, |file| {
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"edit", 20_000_000).unwrap();
        file.set_modified(modified).unwrap();
    });
    assert_change_is_caught(&overlay, |file| file.set_len(1000).unwrap());
    assert_change_is_caught(&overlay, |file| file.set_len(THREE_TREES as u64 + 1).unwrap());
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn a_quota_refuses_before_anything_is_sent() {
    let overlay = start(&[]);
    let quota = ["publisher", "set", "studio", "--quota-bytes", "1000", "--quota-names", "2"];
    overlay.ridgeline(&quota).succeeds();
    overlay.publish("/studio/a", &[0; 600]);
    fs::write(overlay.path("b"), [1; 600]).unwrap();
    let error = overlay.ridgeline(&["publish", "b", "/studio/b"]).fails_with(1);
    assert!(error.contains("quota"), "{error}");
    assert!(ORIGINS.iter().all(|id| overlay.metric(id, "origin_bytes_uploaded") <= 600));

    overlay.ridgeline(&["retire", "/studio/a", "--now"]).succeeds();
    overlay.ridgeline(&["publish", "b", "/studio/b"]).succeeds();
}
