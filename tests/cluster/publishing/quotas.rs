//! Publishes that race for the last room in a quota.

use std::sync::{Mutex, mpsc};

use ridgeline_proof::testing::{label, name};
use ridgeline_publisher::{Item, Progress, Publisher, Stage};
use ridgeline_registry_client::limits::NAMES_MAX;

use super::{ORIGINS, start};
use crate::common::{Overlay, noise};

fn file(text: &str, seed: u64, length: usize) -> Item {
    Item::bytes(name(text), noise(seed, length))
}

/// Each of three uploads has reached another two of the origins, none of which holds more than the
/// quota. `more` gives the further files of each.
fn only_two_of_three_racers_get_in(overlay: &mut Overlay, more: impl Fn(u64) -> Vec<Item>) {
    let items = |racer| {
        [more(racer), vec![file(&format!("/studio/{racer}/big"), racer, 1_000_000)]].concat()
    };
    let mut racers = Vec::new();
    for (racer, left_out) in (0..).zip(ORIGINS) {
        overlay.kill(left_out).unwrap();
        let (stored, has_stored) = mpsc::channel();
        let (go, may_go) = mpsc::channel::<()>();
        let may_go = Mutex::new(may_go);
        // It has one thread, so this stops all of it: once a majority has its trees, and before the commit.
        let wait = move |progress: Progress| {
            if progress.stage == Stage::Uploading && progress.done == progress.total {
                let _ = stored.send(());
                let _ = may_go.lock().unwrap().recv();
            }
        };
        let config = overlay.config().clone();
        let items = items(racer);
        let publish = async move {
            Publisher::connect(&config, &label("studio"))
                .await?
                .with_progress(wait)
                .publish(items)
                .await
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        racers.push((go, std::thread::spawn(move || runtime.block_on(publish))));
        has_stored.recv().unwrap();
        overlay.revive(left_out);
    }
    let (gos, racers): (Vec<_>, Vec<_>) = racers.into_iter().unzip();
    drop(gos);
    let outcomes = Vec::from_iter(racers.into_iter().map(|racer| racer.join().unwrap()));
    let refusals = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    assert!(matches!(&refusals[..], [only] if only.to_string().contains("quota")), "{refusals:?}");
}

#[test]
fn uploads_that_race_for_the_last_room_take_no_more_than_there_is() {
    let mut overlay = start(&[]);
    overlay.line("publisher set studio --quota-bytes 2.5MB").succeeds();
    only_two_of_three_racers_get_in(&mut overlay, |_| Vec::new());
}

#[test]
fn nor_do_they_if_names_share_so_many_bytes_that_their_lengths_pass_the_quota() {
    let mut overlay = start(&[]);
    overlay.line("publisher set studio --quota-bytes 3.5MB").succeeds();
    for copy in 1..=5 {
        overlay.publish(&format!("/studio/copy-{copy}"), &noise(9, 1_000_000));
        overlay.settle(&ORIGINS, copy);
    }
    only_two_of_three_racers_get_in(&mut overlay, |_| Vec::new());
}

#[test]
fn nor_do_they_if_each_takes_several_commits() {
    let mut overlay = start(&[]);
    // The history may be as long as the quota of bytes.
    overlay.line("publisher set studio --quota-bytes 25MB").succeeds();
    overlay.publish("/studio/filler", &noise(9, 22_500_000));
    overlay.settle(&ORIGINS, 2);
    let many = |racer| {
        (0..NAMES_MAX).map(|number| file(&format!("/studio/{racer}/{number}"), 0, 0)).collect()
    };
    only_two_of_three_racers_get_in(&mut overlay, many);
}

#[test]
fn all_history_is_given_back_when_the_last_hold_ends() {
    let overlay = start(&[]);
    overlay.publish("/studio/replay", b"replay");
    overlay.line("retire /studio/replay").succeeds();
    overlay.settle(&super::ORIGINS, 0);
    assert_eq!(overlay.listed("history_bytes"), 0, "each upload keeps some history");
}
