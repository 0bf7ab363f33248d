//! An edge that keeps answering, and never with anything that brings the download nearer its end.

use std::time::Duration;

use ridgeline_client::limits::RECONNECT_AFTER;
use ridgeline_client::{Client, Error, Via};
use ridgeline_proof::{Time, codec};
use ridgeline_wire::{Ask, BINDING_PAGE_BYTES, Refusal};
use tokio::time::timeout;

use crate::clock;
use crate::edge::{TestEdge, client, config, fetch, honestly, impatient};
use crate::overlay::{Answer, Overlay, SEGMENT};
use crate::region::region;

/// Far more than any call here needs.
const HANG: Duration = Duration::from_secs(30);

#[tokio::test]
async fn two_true_bindings_in_turn_do_not_hang_a_download() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 100);
    overlay.sign("/studio/f", &bytes, 2);
    let mut shown = 0;
    liar.behave(move |overlay, ask| match ask {
        Ask::Run { .. } => Some(Err(Refusal::NotFound)),
        Ask::Entry { catalogue_size, .. } => {
            shown = 1 - shown;
            Some(overlay.entry(shown, *catalogue_size))
        }
        _ => honestly(overlay, ask),
    });
    let beside = timeout(HANG, fetch(&client(&[&liar, &honest]), &name)).await;
    assert_eq!(beside.expect("it hangs").unwrap(), bytes);
    let alone = timeout(HANG, fetch(&impatient(&[&liar]), &name)).await;
    assert!(matches!(alone, Ok(Err(Error::Unavailable { .. }))), "{alone:?}");
}

#[tokio::test]
async fn an_endless_binding_does_not_keep_a_download_from_another_edge() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 100);
    // A position, an empty path, and the length of the entry.
    let mut page = codec::encode(&(0_u64, 0_u64, 2_u64 << 20));
    page.resize(BINDING_PAGE_BYTES, 0);
    liar.behave(move |overlay, ask| match ask {
        Ask::Entry { .. } => Some(Ok(Answer::Record(page.clone().into()))),
        _ => honestly(overlay, ask),
    });
    liar.state().dawdles = 3;
    assert_eq!(fetch(&client(&[&liar, &honest]), &name).await.unwrap(), bytes);
}

#[tokio::test]
async fn an_edge_that_is_slow_over_each_record_is_asked_for_few() {
    let overlay = Overlay::default();
    let (edges, config) = region(&overlay, 2);
    let files = Vec::from_iter((0..40).map(|it| overlay.publish(&format!("/studio/{it}"), 100)));
    let client = Client::new(config).unwrap();
    fetch(&client, &files[0].0).await.unwrap();
    edges[0].take_asks();
    edges[0].state().dawdles = 12;
    for (name, bytes) in files {
        assert_eq!(fetch(&client, &name).await.unwrap(), bytes);
    }
    let asks = edges[0].take_asks();
    let look_ups = asks.iter().filter(|ask| matches!(ask, Ask::Entry { .. })).count();
    assert!(look_ups < 8, "{look_ups}");
}

#[tokio::test]
async fn content_that_cannot_be_checked_does_not_put_off_the_time_out_for_long() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    edge.behave(|overlay, ask| {
        honestly(overlay, ask).filter(|_| !matches!(ask, Ask::Entry { .. }))
    });
    edge.state().pause = Duration::from_millis(350);
    let mut config = config(&[&edge]);
    config.timeout = Duration::from_secs(1);
    let client = Client::new(config).unwrap();
    let outcome = timeout(Duration::from_secs(10), fetch(&client, &name)).await;
    assert!(matches!(outcome, Ok(Err(Error::Unavailable { .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_cache_that_withholds_one_run_and_sends_the_others_is_left() {
    let overlay = Overlay::default();
    let [edge, cache] = ["a", "cache"].map(|id| TestEdge::start(&overlay, id));
    let (name, bytes) = overlay.publish("/studio/f", 16 << 20);
    cache.behave(|overlay, ask| match ask {
        Ask::Run { span, .. } if span.run() == 0 => None,
        _ => honestly(overlay, ask),
    });
    // That is fast enough for a cache, and makes the other runs outlast the time-out.
    cache.state().pause = Duration::from_millis(25);
    let mut config = config(&[&edge]);
    config.caches = vec![cache.edge.udp.to_string().parse().unwrap()];
    assert!(fetch(&Client::new(config).unwrap(), &name).await.unwrap() == bytes);
    assert!(cache.take_segments().contains(&0));
}

#[tokio::test]
async fn each_of_four_new_addresses_costs_a_download_by_tcp_under_a_second() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (name, bytes) = overlay.publish("/studio/f", 2 * SEGMENT);
    let file = client(&[&edge]).open(&name).await.unwrap();
    for _ in 0..4 {
        let hellos = edge.state().hellos.len();
        edge.state().loses_path = true;
        let read = timeout(Duration::from_millis(900), file.read(..).unwrap().to_vec()).await;
        assert!(read.expect("the dead connection is still in use").unwrap() == bytes);
        assert_eq!(edge.state().hellos.len(), hellos + 1);
    }
}

#[tokio::test]
async fn a_dead_connection_is_replaced_though_another_edge_is_down() {
    let overlay = Overlay::default();
    let (mut edges, config) = region(&overlay, 2);
    let (name, bytes) = overlay.publish("/studio/f", 2 * SEGMENT);
    edges.pop();
    let client = Client::new(config).unwrap();
    let file = client.open(&name).await.unwrap();
    edges[0].state().loses_path = true;
    assert!(file.read(..).unwrap().to_vec().await.unwrap() == bytes);
}

#[tokio::test]
async fn a_download_outlasts_the_death_of_its_connections_to_every_edge() {
    for count in [2, 3, 4] {
        let overlay = Overlay::default();
        let (edges, config) = region(&overlay, count);
        let (name, bytes) = overlay.publish("/studio/f", 2 * SEGMENT);
        let file = Client::new(config).unwrap().open(&name).await.unwrap();
        edges.iter().for_each(|edge| edge.state().loses_path = true);
        assert!(file.read(..).unwrap().to_vec().await.unwrap() == bytes, "{count} edges");
    }
}

#[tokio::test]
async fn an_edge_that_answers_no_connection_is_spared_a_second_for_a_while() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    edge.state().frozen = true;
    let mut config = config(&[&edge]);
    config.via = Some(Via::Tcp);
    let client = Client::new(config).unwrap();
    let mut opening = std::pin::pin!(client.open(&name));
    let mut wait = async |time| {
        tokio::select! {
            biased;
            () = tokio::time::sleep(time) => client.usage().connections,
            opened = &mut opening => panic!("{opened:?}"),
        }
    };
    let began = Time::now();
    while wait(Duration::from_millis(20)).await < 2 {}
    assert!(Time::now() - began >= RECONNECT_AFTER);
}

#[tokio::test]
async fn a_path_that_holds_every_segment_for_a_while_is_waited_for() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    edge.state().pause = Duration::from_millis(1200);
    assert_eq!(fetch(&client(&[&edge]), &name).await.unwrap(), bytes);
    assert!(edge.state().hellos.len() <= 4);
}

#[tokio::test]
async fn a_launcher_stays_with_a_cache_that_waits_for_the_origin_as_edges_do() {
    let overlay = Overlay::default();
    let [edge, cache] = ["a", "cache"].map(|id| TestEdge::start(&overlay, id));
    let (name, bytes) = overlay.publish("/studio/f", 100);
    edge.behave(|overlay, ask| honestly(overlay, ask).filter(|_| ask.as_run().is_none()));
    cache.state().pause = Duration::from_millis(1500);
    let mut config = config(&[&edge]);
    config.timeout = ridgeline_client::limits::TIMEOUT;
    config.caches = vec![cache.edge.udp.to_string().parse().unwrap()];
    assert_eq!(fetch(&Client::new(config).unwrap(), &name).await.unwrap(), bytes);
    assert_eq!(cache.take_segments(), [0]);
}

#[tokio::test]
async fn a_pause_of_the_player_itself_is_not_held_against_the_network() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let client = impatient(&[&edge]);
    let file = client.open(&name).await.unwrap();
    edge.state().frozen = true;
    let sleep = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        // It is longer than the time-out.
        clock::jump(Duration::from_secs(3)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        edge.state().frozen = false;
    };
    let (read, opened, ()) =
        tokio::join!(file.read(..).unwrap().to_vec(), client.open(&name), sleep);
    assert_eq!(read.unwrap(), bytes);
    opened.unwrap();
}
