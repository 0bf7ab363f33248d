//! What the calls that wait for one publisher cost each other.

use std::time::Duration;

use futures_util::future::join_all;
use ridgeline_proof::testing::name;
use ridgeline_publisher::{Error, Item, Published, Publisher};

use crate::common::Overlay;
use crate::publishing::{block_on, start, studio};

fn requests(overlay: &Overlay, kind: &str) -> f64 {
    overlay.metrics("registry-0").unwrap().sum_where("registry_requests_total", "kind", kind)
}

async fn send(publisher: &Publisher, file: usize, bytes: Vec<u8>) -> Result<Published, Error> {
    publisher.publish(vec![Item::bytes(name(&format!("/studio/{file}")), bytes)]).await
}

#[test]
fn calls_that_have_waited_through_an_outage_do_not_each_wait_for_it_again() {
    let mut overlay = start(&[]);
    overlay.kill("origin-1").and_then(|()| overlay.kill("origin-2")).unwrap();
    block_on(async {
        let publisher = studio(&overlay).await.with_patience(Duration::from_secs(2));
        let before = requests(&overlay, "outlook");
        for outcome in join_all((0..48).map(|at| send(&publisher, at, vec![0; 2_100_000]))).await {
            assert!(outcome.unwrap_err().is_temporary());
        }
        let attempts = requests(&overlay, "outlook") - before;
        assert!(attempts <= 24.0, "{attempts} attempts");
    });
}

#[test]
fn refused_and_repeated_calls_do_not_split_the_batch_of_the_others() {
    let overlay = start(&[]);
    block_on(async {
        let publisher = &studio(&overlay).await;
        for outcome in join_all((0..20).map(|at| send(publisher, at, vec![0]))).await {
            outcome.unwrap();
        }
        for (round, is_refused) in [(1, true), (2, false)] {
            let call = |at: usize| match at % 5 {
                0 if is_refused => send(publisher, at / 5, vec![1]),
                0 => send(publisher, 0, vec![0]),
                _ => send(publisher, 100 * round + at, vec![2]),
            };
            let before = requests(&overlay, "publish");
            for (at, outcome) in join_all((0..100).map(call)).await.into_iter().enumerate() {
                assert_eq!(outcome.is_err(), is_refused && at % 5 == 0, "{outcome:?}");
            }
            let commits = requests(&overlay, "publish") - before;
            assert!(commits <= 8.0, "{commits} commits in round {round}");
        }
    });
}
