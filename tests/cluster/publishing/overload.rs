//! Many publishes at once take turns or share an upload, and none fails for the others' sake.

use std::time::Duration;

use futures_util::future::join_all;
use ridgeline_proof::testing::name;
use ridgeline_publisher::{Error, Item};
use ridgeline_registry_client::Refusal;
use ridgeline_upload::limits::TREE_BYTES_MAX;

use super::{ORIGINS, block_on, start, studio};
use crate::common::{Overlay, noise};

fn item(number: u64, length: usize) -> Vec<Item> {
    vec![Item::bytes(name(&format!("/studio/{number}")), noise(number, length))]
}

#[test]
fn small_calls_share_uploads_and_each_gets_its_own_answer() {
    let overlay = start(&[]);
    overlay.publish("/studio/1234", b"other bytes");
    let outcomes = block_on(async {
        let publisher = studio(&overlay).await;
        join_all((0..3000).map(|number| publisher.publish(item(number, 1000)))).await
    });
    for (number, outcome) in outcomes.into_iter().enumerate() {
        let own = name(&format!("/studio/{number}"));
        match outcome {
            Err(error) => {
                assert_eq!((number, error.refusal()), (1234, Some(&Refusal::Conflict(own))))
            }
            Ok(it) => {
                assert_eq!((&it.bindings[0].name, it.new_names, it.new_bytes), (&own, 1, 1000))
            }
        }
    }
    assert_eq!(overlay.listed("names"), 3000);
    assert!(overlay.metric("origin-0", "origin_receipts") < 100);
    assert_eq!(overlay.get("/studio/2999", &[]).unwrap(), noise(2999, 1000));
}

#[test]
fn a_call_that_is_cancelled_takes_no_other_down() {
    let overlay = start(&[]);
    block_on(async {
        let publisher = studio(&overlay).await;
        // Every other caller gives up at some moment, perhaps while it carries a batch.
        let calls = (0..400).map(async |number| {
            let patience = Duration::from_millis(if number % 2 == 0 { number / 8 } else { 60_000 });
            let outcome =
                tokio::time::timeout(patience, publisher.publish(item(number, 1000))).await;
            assert!(number % 2 == 0 || outcome.unwrap().is_ok());
        });
        join_all(calls).await;
    });
    assert_eq!(overlay.get("/studio/399", &[]).unwrap(), noise(399, 1000));
}

#[test]
fn when_origins_are_down_every_call_of_a_batch_hears_why() {
    let mut overlay = start(&[]);
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let outcomes = block_on(async {
        let publisher = studio(&overlay).await.with_patience(Duration::from_secs(1));
        join_all((0..500).map(|number| publisher.publish(item(number, 1000)))).await
    });
    assert!(outcomes.iter().all(|it| matches!(it, Err(Error::NoMajority { .. }))));
}

#[test]
fn more_large_calls_than_an_origin_takes_links_all_succeed() {
    let overlay = start(&[]);
    let path = overlay.path("file");
    std::fs::write(&path, noise(1, 3 << 20)).unwrap();
    let outcomes = block_on(async {
        let publisher = studio(&overlay).await;
        let item = |number| vec![Item::path(name(&format!("/studio/{number}")), &path)];
        join_all((0..600).map(|number| publisher.publish(item(number)))).await
    });
    outcomes.into_iter().for_each(|outcome| _ = outcome.unwrap());
}

#[test]
fn many_publishers_keep_an_origin_within_its_memory_for_uploads() {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
    });
    std::fs::write(overlay.path("file"), noise(1, 4 * TREE_BYTES_MAX)).unwrap();
    let publishers = Vec::from_iter((0..10).map(|number| format!("studio-{number}")));
    publishers.iter().for_each(|it| _ = overlay.line(&format!("publisher add {it}")).succeeds());
    // The trees are sent, then borrowed, and then read back.
    for name in ["a", "b", "a"] {
        std::thread::scope(|scope| {
            for publisher in &publishers {
                let line = format!("publish file /{publisher}/{name} --timeout 120");
                let overlay = &overlay;
                scope.spawn(move || overlay.line(&line).succeeds());
            }
        });
    }
    let status = format!("/proc/{}/status", overlay.node("origin-0").unwrap().pid);
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    let peak_mib = peak.parse::<u64>().unwrap() >> 10;
    assert!(peak_mib < 512 + 256, "{peak_mib} MiB");
}
