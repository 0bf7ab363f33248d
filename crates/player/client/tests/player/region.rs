//! Several edges of one region: who is asked for what.

use std::time::Duration;

use ridgeline_client::limits::STRIPE_ROUND_TRIPS_MIN;
use ridgeline_client::{Client, Config, Error};
use ridgeline_proof::Name;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::testing::label;
use ridgeline_wire::{Ask, Refusal, STRIPE_RUNS};
use tokio::time::Instant;

use crate::clock;
use crate::edge::{TestEdge, block, client, config, fetch, honestly};
use crate::overlay::{Overlay, SEGMENT};

/// Edges of one region, and settings that name no region.
pub fn region(overlay: &Overlay, count: usize) -> (Vec<TestEdge>, Config) {
    let start = |number| TestEdge::start(overlay, &format!("edge-{number}"));
    let mut edges: Vec<_> = (0..count).map(start).collect();
    edges.iter_mut().for_each(|edge| edge.edge.region = label("home"));
    let mut config = config(&Vec::from_iter(&edges));
    config.region = None;
    (edges, config)
}

/// Fetches as a new process, and gives the edges that sent content, the one that sent most first.
async fn sources(config: &Config, name: &Name, bytes: &[u8]) -> Vec<String> {
    let client = Client::new(config.clone()).unwrap();
    assert!(fetch(&client, name).await.unwrap() == bytes);
    let mut sources = client.usage().by_edge;
    sources.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    sources.into_iter().map(|(edge, _)| edge).collect()
}

#[tokio::test]
async fn players_take_a_file_from_one_edge_and_from_the_same_other_when_that_is_busy() {
    let overlay = Overlay::default();
    let ((edges, config), (name, bytes)) =
        (region(&overlay, 6), overlay.publish("/studio/f", 9999));
    let usual = async || {
        let mut firsts = Vec::new();
        for _ in 0..9 {
            firsts.push(sources(&config, &name, &bytes).await.remove(0));
        }
        assert!(firsts.iter().all(|edge| *edge == firsts[0]), "{firsts:?}");
        firsts.remove(0)
    };
    let first = usual().await;
    let busy = edges.iter().find(|edge| edge.edge.id.as_str() == first).unwrap();
    busy.behave(|overlay, ask| match ask {
        Ask::Run { .. } => Some(Err(Refusal::Busy)),
        _ => honestly(overlay, ask),
    });
    assert_ne!(usual().await, first);
}

#[tokio::test]
async fn a_large_file_comes_by_stripes() {
    let overlay = Overlay::default();
    let ((_edges, config), (name, bytes)) =
        (region(&overlay, 6), overlay.publish("/studio/f", 64 << 20));
    let client = Client::new(config).unwrap();
    let began = Instant::now();
    let mut reader = client.get(&name).await.unwrap();
    let first = reader.next().await.unwrap().unwrap().bytes;
    let round_trip_max = began.elapsed();

    // A download that is fast for its round trip stays with one edge. This pause makes it slow for any
    // round trip that the client can have measured.
    let stripes = (bytes.len() / RUN_BYTES) as u32 / STRIPE_RUNS;
    tokio::time::sleep(round_trip_max * STRIPE_ROUND_TRIPS_MIN * stripes).await;
    let rest = reader.to_vec().await.unwrap();
    assert!([&first[..], &rest].concat() == bytes);

    let usage = client.usage();
    let half_a_stripe = u64::from(STRIPE_RUNS / 2) * RUN_BYTES as u64;
    let senders = usage.by_edge.iter().filter(|(_, sent)| *sent > half_a_stripe);
    assert!(senders.count() > 1, "{usage:?}");
}

#[tokio::test]
async fn slow_edges_add_up_unless_the_line_is_full() {
    let overlay = Overlay::default();
    let (name, bytes) = overlay.publish("/studio/f", 256 * SEGMENT);
    for (line_rate, pause_ms, is_shared) in [(100_000_000, 20, true), (2_000_000, 0, false)] {
        let (edges, mut config) = region(&overlay, 3);
        edges.iter().for_each(|edge| edge.state().pause = Duration::from_millis(pause_ms));
        config.line_rate = Some(line_rate.try_into().unwrap());
        let client = Client::new(config).unwrap();
        assert!(fetch(&client, &name).await.unwrap() == bytes);
        let usage = client.usage();
        let most = usage.by_edge.iter().map(|(_, bytes)| *bytes as usize).max().unwrap();
        assert_eq!(most < bytes.len(), is_shared, "{usage:?}");
        assert!(usage.fetched_twice < bytes.len() as u64 / 10, "{usage:?}");
    }
}

#[tokio::test]
async fn a_dark_region_is_left_after_a_few_of_its_edges() {
    let overlay = Overlay::default();
    let ((mut home, _), (name, bytes)) = (region(&overlay, 1), overlay.publish("/studio/f", 100));
    let (abroad, _wall) = (TestEdge::start(&overlay, "abroad"), block(&mut home[0].edge.udp));
    let mut config = config(&[&home[0], &abroad]);
    config.via = Some(ridgeline_client::Via::Direct);
    for number in 1..110 {
        config.edges.push(ridgeline_client::Edge {
            id: label(&format!("edge-{number}")),
            ..home[0].edge.clone()
        });
    }
    let client = Client::new(config).unwrap();
    assert_eq!(fetch(&client, &name).await.unwrap(), bytes);
    assert!(client.usage().connections < 20, "{:?}", client.usage());
}

#[test]
fn a_misspelt_region_is_an_error() {
    let (_edges, mut config) = region(&Overlay::default(), 1);
    config.region = Some(label("hoem"));
    let error = Client::new(config).unwrap_err();
    assert!(matches!(error, Error::NoSuchRegion { .. }));
    assert!(error.to_string().ends_with("the regions are home"), "{error}");
}

#[tokio::test]
async fn a_slow_edge_is_not_left_for_one_that_is_no_faster() {
    let overlay = Overlay::default();
    let (first, second) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 300 * SEGMENT);
    (first.state().pause, second.state().pause) = [Duration::from_millis(20); 2].into();
    let client = client(&[&first, &second]);
    assert!(fetch(&client, &name).await.unwrap() == bytes);
    assert_eq!([&first, &second].map(|edge| edge.state().hellos.len()), [1, 1]);
    let usage = client.usage();
    let (_, from_first) = usage.by_edge.iter().find(|(edge, _)| edge == "a").unwrap();
    assert!(*from_first as usize > bytes.len() / 2, "{usage:?}");
    assert!(usage.fetched_twice < bytes.len() as u64 / 10, "{usage:?}");
}

#[tokio::test]
async fn pauses_of_the_player_do_not_make_a_full_line_seem_short() {
    let overlay = Overlay::default();
    let ((_edges, mut config), (name, _)) =
        (region(&overlay, 3), overlay.publish("/studio/f", 256 * SEGMENT));
    config.line_rate = Some(2_000_000.try_into().unwrap());
    let client = Client::new(config).unwrap();
    let pauses = async {
        loop {
            tokio::time::sleep(Duration::from_millis(300)).await;
            clock::jump(Duration::from_millis(600)).await;
        }
    };
    tokio::select! {
        fetched = fetch(&client, &name) => drop(fetched.unwrap()),
        _ = pauses => {}
    }
    assert_eq!(client.usage().by_edge.len(), 1, "{:?}", client.usage());
}
