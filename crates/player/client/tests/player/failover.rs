//! Edges that die, freeze or cannot be reached on their data port.

use std::time::Duration;

use futures_util::FutureExt;
use ridgeline_client::{Client, Error, Via};
use ridgeline_proof::testing::name;
use ridgeline_wire::Refusal;

use crate::edge::{TestEdge, block, client, config, fetch, honestly, impatient, until};
use crate::overlay::{Answer, End, Overlay, SEGMENT};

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

#[tokio::test]
async fn a_login_page_is_not_called_a_false_edge() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let overlay = Overlay::default();
    let (name, _) = overlay.publish("/studio/f", 100);
    let portal = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = portal.local_addr().unwrap();
    let edge = TestEdge::start(&overlay, "a");
    let mut config = config(&[&edge]);
    config.edges[0].udp = address;
    config.timeout = Duration::from_secs(2);
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = portal.accept().await {
            let _ = stream.read(&mut [0; 4096]).await;
            let _ = stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n").await;
        }
    });
    config.via = Some(Via::Direct);
    let error = fetch(&Client::new(config).unwrap(), &name).await.unwrap_err().to_string();
    assert!(error.contains("login page") && !error.contains("false"), "{error}");
}

#[tokio::test]
async fn a_download_that_is_queued_behind_another_outlasts_two_resets() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (long, _) = overlay.publish("/studio/long", 64 * SEGMENT);
    let (short, bytes) = overlay.publish("/studio/short", 100);
    let mut config = config(&[&edge]);
    config.timeout = Duration::from_secs(3);
    let client = Client::new(config).unwrap();
    let mut ahead = client.open(&long).await.unwrap().read(..).unwrap();
    let queued = client.open(&short).await.unwrap().read(..).unwrap();
    edge.state().pause = Duration::from_millis(100);
    let mut queued = std::pin::pin!(queued.to_vec());
    for segment in 0..64 {
        // The long download always asks first, since it is polled alone until a segment has come.
        ahead.next().await.unwrap();
        for _ in 0..2 {
            assert!(segment > 45 || queued.as_mut().now_or_never().is_none());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        if [2, 45].contains(&segment) {
            edge.state().inject = Some(Vec::new());
        }
    }
    assert_eq!(queued.await.unwrap(), bytes);
}

#[tokio::test]
async fn bytes_that_came_twice_count_as_downloaded() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (name, bytes) = overlay.publish("/studio/f", 8 * SEGMENT);
    let mut is_first = true;
    edge.behave(move |overlay, ask| match honestly(overlay, ask) {
        Some(Ok(Answer::Run { proof, payloads, end })) if std::mem::take(&mut is_first) => {
            Some(Ok(Answer::Run { proof, payloads: vec![0; payloads.len()].into(), end }))
        }
        reply => reply,
    });
    let client = client(&[&edge]);
    assert!(fetch(&client, &name).await.unwrap() == bytes);
    assert!(client.bytes_downloaded() >= client.bytes_received() + SEGMENT as u64);
}
