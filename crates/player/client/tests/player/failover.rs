//! Edges that die, freeze or cannot be reached on their data port.

use std::time::Duration;

use ridgeline_client::{Client, Error, Via};
use ridgeline_proof::testing::name;
use ridgeline_wire::Refusal;

use crate::edge::{TestEdge, block, client, config, fetch, honestly, impatient, until};
use crate::overlay::{End, Overlay, SEGMENT};

#[tokio::test]
async fn a_download_outlives_its_edge_and_keeps_what_it_verified() {
    let overlay = Overlay::default();
    let (name, bytes) = overlay.publish("/studio/f", 24 << 20);
    for via in [Via::Direct, Via::Http] {
        let (first, second) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
        let mut config = config(&[&first, &second]);
        config.via = Some(via);
        let mut reader = Client::new(config).unwrap().get(&name).await.unwrap();
        let mut got = Vec::new();
        while got.len() < 100 * SEGMENT {
            got.extend(reader.next().await.unwrap().unwrap().bytes);
        }
        second.take_asks();
        drop(first);
        got.extend(reader.to_vec().await.unwrap());
        assert!(got == bytes);
        assert!(second.take_segments().into_iter().min().unwrap() >= 100);
    }
}

fn freezing(edge: &TestEdge) {
    edge.behave(until(20, End::Withheld));
}

#[tokio::test]
async fn a_frozen_download_moves_to_another_edge() {
    let overlay = Overlay::default();
    let (name, bytes) = overlay.publish("/studio/f", 1 << 20);
    for via in [Via::Direct, Via::Http] {
        let (frozen, other) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
        freezing(&frozen);
        let mut config = config(&[&frozen, &other]);
        config.via = Some(via);
        assert!(fetch(&Client::new(config).unwrap(), &name).await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn a_frozen_download_with_nowhere_to_go_ends_in_an_error() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    freezing(&edge);
    assert!(matches!(fetch(&impatient(&[&edge]), &name).await, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn http_takes_over_where_the_data_port_is_blocked_unless_that_is_forbidden() {
    let overlay = Overlay::default();
    let (mut edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    let _wall = block(&mut edge.edge.udp);
    assert!(fetch(&client(&[&edge]), &name).await.unwrap() == bytes);
    let mut config = config(&[&edge]);
    (config.via, config.timeout) = (Some(Via::Direct), Duration::from_secs(1));
    let outcome = fetch(&Client::new(config).unwrap(), &name).await;
    assert!(matches!(outcome, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn https_takes_over_where_nothing_else_gets_out() {
    let overlay = Overlay::default();
    let (mut edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 4 << 20));
    let _walls = (block(&mut edge.edge.udp), block(&mut edge.edge.http));
    assert!(fetch(&client(&[&edge]), &name).await.unwrap() == bytes);
}

#[tokio::test]
async fn one_edges_denial_is_final_when_no_other_answers() {
    let overlay = Overlay::default();
    let (alive, dead) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let client = client(&[&alive, &dead]);
    drop(dead);
    assert!(matches!(client.open(&name("/studio/f")).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn edges_of_the_players_region_come_first() {
    let overlay = Overlay::default();
    let (home, abroad) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    let mut config = config(&[&home]);
    config.edges.splice(..0, std::iter::repeat_n(abroad.edge.clone(), 50));
    fetch(&Client::new(config).unwrap(), &name).await.unwrap();
    assert!(abroad.take_segments().is_empty());
}

#[tokio::test]
async fn a_player_that_was_sent_abroad_comes_home() {
    let overlay = Overlay::default();
    let (home, abroad) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (client, (name, _)) = (client(&[&home, &abroad]), overlay.publish("/studio/f", 100));
    home.behave(|_, _| Some(Err(Refusal::Unavailable)));
    fetch(&client, &name).await.unwrap();
    home.behave(honestly);
    tokio::time::sleep(Duration::from_secs(1)).await;
    home.take_asks();
    for _ in 0..200 {
        fetch(&client, &name).await.unwrap();
        if !home.take_segments().is_empty() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("it stayed abroad");
}

#[tokio::test]
async fn one_live_edge_is_found_among_many_dead_ones() {
    let overlay = Overlay::default();
    let (alive, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let mut dead = TestEdge::start(&overlay, "b");
    let (_wall, mut config) = (block(&mut dead.edge.udp), config(&[&dead, &alive]));
    config.edges.extend(std::iter::repeat_n(dead.edge.clone(), 30));
    drop(dead);
    assert_eq!(fetch(&Client::new(config).unwrap(), &name).await.unwrap(), bytes);
}
