//! Edges that are slow, stopped or full, and connections that a forger spoils.

use std::time::Duration;

use ridgeline_client::{Client, Error, Reader, Via};
use ridgeline_wire::{Ask, Refusal};
use tokio::time::Instant;

use crate::edge::{TestEdge, client, config, fetch, honestly, impatient, until};
use crate::overlay::{End, Overlay};

async fn read_some(reader: &mut Reader, bytes: usize) -> Vec<u8> {
    let mut got = Vec::new();
    while got.len() < bytes {
        got.extend(reader.next().await.unwrap().unwrap().bytes);
    }
    got
}

#[tokio::test]
async fn a_long_queue_on_the_only_edge_is_waited_out_and_nothing_is_asked_twice() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 4 << 20));
    // The last ask waits for twice the time-out.
    edge.state().pause = Duration::from_millis(20);
    assert!(fetch(&impatient(&[&edge]), &name).await.unwrap() == bytes);
    assert!(edge.take_segments().into_iter().eq(0..256));
    assert_eq!(edge.state().hellos.len(), 1);
}

#[tokio::test]
async fn a_run_that_was_refused_may_wait_behind_the_later_ones_for_longer_than_the_time_out() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 4 << 20));
    let mut is_first = true;
    edge.behave(move |overlay, ask| match ask {
        Ask::Run { .. } if std::mem::take(&mut is_first) => Some(Err(Refusal::Busy)),
        _ => honestly(overlay, ask),
    });
    edge.state().pause = Duration::from_millis(20);
    let file = impatient(&[&edge]).open(&name).await.unwrap();
    assert!(file.read(..).unwrap().to_vec().await.unwrap() == bytes);
    assert!(edge.take_segments().into_iter().eq((0..256).chain(0..64)));
}

#[tokio::test]
async fn an_edge_that_is_busy_for_longer_than_the_time_out_is_waited_for() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let free_at = Instant::now() + Duration::from_secs(3);
    edge.behave(move |overlay, ask| match ask {
        Ask::Run { .. } if Instant::now() < free_at => Some(Err(Refusal::Busy)),
        _ => honestly(overlay, ask),
    });
    assert_eq!(fetch(&impatient(&[&edge]), &name).await.unwrap(), bytes);
}

#[tokio::test]
async fn busy_and_bytes_that_can_never_be_used_do_not_keep_a_call_alive_for_ever() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 2 << 20));
    let mut part_of_the_second = until(70, End::Refused(Refusal::Busy));
    edge.behave(move |overlay, ask| match ask {
        Ask::Run { span, .. } if span.run() == 0 => Some(Err(Refusal::Busy)),
        _ => part_of_the_second(overlay, ask),
    });
    edge.state().pause = Duration::from_millis(20);
    assert!(matches!(fetch(&impatient(&[&edge]), &name).await, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn a_player_keeps_its_place_while_every_edge_is_silent() {
    let overlay = Overlay::default();
    let (first, second) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 1 << 20);
    let mut config = config(&[&first, &second]);
    config.via = Some(Via::Direct);
    (first.state().frozen, second.state().frozen) = (true, true);
    let thaw = async {
        while second.state().hellos.is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        first.state().frozen = false;
    };
    let client = Client::new(config).unwrap();
    assert!(tokio::join!(fetch(&client, &name), thaw).0.unwrap() == bytes);
    assert!(first.take_segments().into_iter().eq(0..64));
    assert_eq!(second.take_asks(), []);
}

#[tokio::test]
async fn a_player_keeps_its_place_while_every_edge_waits_for_the_origin() {
    let overlay = Overlay::default();
    let (first, second) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 1 << 20);
    [&first, &second].iter().for_each(|edge| edge.behave(until(20, End::Withheld)));
    let mut config = config(&[&first, &second]);
    config.timeout = Duration::from_secs(5);
    assert!(fetch(&Client::new(config).unwrap(), &name).await.is_err());
    assert!(first.take_segments().into_iter().eq(0..64));
    assert_eq!(second.take_segments(), [20]);
}

#[tokio::test]
async fn a_stopped_edge_is_left_in_mid_download() {
    let overlay = Overlay::default();
    let (first, second) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 16 << 20);
    let mut reader = impatient(&[&first, &second]).get(&name).await.unwrap();
    let start = read_some(&mut reader, 1 << 20).await;
    first.state().frozen = true;
    assert!([start, reader.to_vec().await.unwrap()].concat() == bytes);
}

#[tokio::test]
async fn an_edge_that_turns_players_away_is_passed_over() {
    let overlay = Overlay::default();
    let (full, other) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 100);
    full.state().turn_away = true;
    assert_eq!(fetch(&client(&[&full, &other]), &name).await.unwrap(), bytes);
    assert_eq!(full.state().hellos.len(), 1);
    assert!(fetch(&impatient(&[&full]), &name).await.is_err());
    assert!(full.state().hellos.len() < 20);
}

#[tokio::test]
async fn an_edge_that_withholds_one_ask_and_serves_the_rest_is_left() {
    let overlay = Overlay::default();
    let (liar, other) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let ((name, bytes), (small, _)) =
        (overlay.publish("/studio/f", 3 << 20), overlay.publish("/studio/g", 100));
    liar.behave(|overlay, ask| match ask {
        Ask::Run { span, .. } if span.run() == 1 => None,
        _ => honestly(overlay, ask),
    });
    let client = client(&[&liar, &other]);
    let chatter = async {
        while fetch(&client, &small).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        got = fetch(&client, &name) => assert!(got.unwrap() == bytes),
        () = chatter => panic!("a small call failed"),
    }
}

#[tokio::test]
async fn a_slow_edge_is_left_for_a_faster_one() {
    let overlay = Overlay::default();
    let (slow, fast) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 8 << 20);
    slow.state().pause = Duration::from_millis(100);
    assert!(fetch(&client(&[&slow, &fast]), &name).await.unwrap() == bytes);
    assert!(fast.take_segments().contains(&511));
}

/// The forger can cut the connection or slip bytes into it, again and again.
#[tokio::test]
async fn resets_and_injected_bytes_cost_only_reconnections() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 3 << 20));
    let (client, refusal) = (client(&[&edge]), vec![0, 0, 0, 0, 0x84, 0, 0, 1]);
    let file = client.open(&name).await.unwrap();
    for forged in [vec![], vec![0xee; 100], vec![0], refusal, vec![], vec![1; 8], vec![9; 9]] {
        let connections = edge.state().hellos.len();
        edge.state().inject = Some(forged);
        assert!(file.read(..).unwrap().to_vec().await.unwrap() == bytes);
        assert_eq!(edge.state().hellos.len(), connections + 1);
    }
}
