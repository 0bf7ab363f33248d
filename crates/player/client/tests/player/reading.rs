//! Files and ranges from an honest edge.

use std::collections::BTreeSet;
use std::net::Ipv6Addr;

use bytes::Bytes;
use futures_util::future::try_join_all;
use proptest::prelude::*;
use ridgeline_client::{Client, Error, Via};
use ridgeline_proof::testing::secret;
use ridgeline_ticket::{Challenge, mint_for_names};
use ridgeline_wire::{Ask, Refusal};

use crate::edge::{TestEdge, client, config, fetch, honestly, until};
use crate::overlay::{Answer, End, Overlay, SEGMENT};

async fn every_length_arrives(overlay: &Overlay, edge: &TestEdge) {
    for via in [Via::Direct, Via::Http] {
        let mut config = config(&[edge]);
        config.via = Some(via);
        let client = Client::new(config).unwrap();
        for length in [0, 1, SEGMENT - 1, SEGMENT, SEGMENT + 1, 1030 * SEGMENT + 5] {
            let (name, bytes) = overlay.publish(&format!("/studio/{via:?} é {length}"), length);
            assert!(fetch(&client, &name).await.unwrap() == bytes, "{name}");
        }
    }
}

#[tokio::test]
async fn files_of_every_length_arrive_by_either_transport() {
    let overlay = Overlay::default();
    every_length_arrives(&overlay, &TestEdge::start(&overlay, "a")).await;
}

#[tokio::test]
async fn files_arrive_over_ipv6() {
    let overlay = Overlay::default();
    let edge = TestEdge::start_on(&overlay, "a", Ipv6Addr::LOCALHOST.into());
    every_length_arrives(&overlay, &edge).await;
}

#[tokio::test]
async fn a_small_range_fetches_one_segment() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 4 << 20));
    let file = client(&[&edge]).open(&name).await.unwrap();
    let got = file.read(2_000_000..2_000_010).unwrap().to_vec().await.unwrap();
    assert_eq!(got, bytes[2_000_000..2_000_010]);
    assert_eq!(BTreeSet::from_iter(edge.take_segments()), [(2_000_000 / SEGMENT) as u32].into());
}

#[tokio::test]
async fn a_range_across_a_segment_or_tree_boundary_is_whole() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 17 << 20));
    let file = client(&[&edge]).open(&name).await.unwrap();
    for boundary in [SEGMENT, 16 << 20] {
        for (before, after) in [(1, 0), (0, 1), (1, 1), (SEGMENT, SEGMENT + 1)] {
            let (start, end) = (boundary - before, boundary + after);
            let got = file.read(start as u64..end as u64).unwrap().to_vec().await.unwrap();
            assert!(got == bytes[start..end], "{start}..{end}");
        }
    }
    assert!(matches!(file.read(5..=17 << 20), Err(Error::Range { .. })));
}

#[test]
fn any_list_of_ranges_comes_back_in_order() {
    const LENGTH: u64 = 5 * SEGMENT as u64 + 100;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", LENGTH as usize));
    let file = runtime.block_on(client(&[&edge]).open(&name)).unwrap();
    let range = (0..=LENGTH, prop_oneof![0..3u64, 0..LENGTH]);
    let range = range.prop_map(|(start, length)| start..LENGTH.min(start + length));
    proptest!(|(ranges in prop::collection::vec(range, 0..12))| {
        let parts = ranges.iter().map(|range| &bytes[range.start as usize..range.end as usize]);
        let expected = parts.collect::<Vec<_>>().concat();
        let got = runtime.block_on(file.read_ranges(ranges).unwrap().to_vec()).unwrap();
        prop_assert!(got == expected);
    });
}

#[tokio::test]
async fn neighbouring_ranges_share_a_segment() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    let client = client(&[&edge]);
    let (file, before) = (client.open(&name).await.unwrap(), client.bytes_received());
    file.read_ranges((0..100).map(|n| 100 * n..100 * n + 10)).unwrap().to_vec().await.unwrap();
    assert!(client.bytes_received() - before < 2 * SEGMENT as u64);
}

#[tokio::test]
async fn many_files_at_once_share_a_bulletin_and_a_key_proof() {
    let overlay = Overlay::default();
    let files: Vec<_> = (0..200).map(|n| overlay.publish(&format!("/studio/{n}"), n)).collect();
    let edge = TestEdge::start(&overlay, "a");
    let client = client(&[&edge]);
    let got = try_join_all(files.iter().map(|(name, _)| fetch(&client, name))).await.unwrap();
    assert!(got.iter().eq(files.iter().map(|(_, bytes)| bytes)));
    let mut shared = edge.take_asks();
    shared.retain(|ask| {
        matches!(ask, Ask::Bulletin { .. } | Ask::LocalBulletin { .. } | Ask::Key { .. })
    });
    shared.dedup();
    assert!(shared.len() < 10, "{shared:?}");
}

#[tokio::test]
async fn a_reader_that_is_not_read_stops_asking() {
    let overlay = Overlay::default();
    let (edge, (name, _)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 16 << 20));
    let client = client(&[&edge]);
    let mut reader = client.get(&name).await.unwrap();
    reader.next().await.unwrap();
    drop(reader);
    let (other, bytes) = overlay.publish("/studio/g", 1 << 20);
    assert!(fetch(&client, &other).await.unwrap() == bytes);
    assert!(edge.take_segments().into_iter().all(|index| index < 512));
}

#[tokio::test]
async fn a_dropped_reader_cancels_what_it_asked_for() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 4 << 20));
    edge.behave(until(1, End::Withheld));
    let client = client(&[&edge]);
    client.get(&name).await.unwrap().next().await.unwrap();
    // The edge reads in order, so it has seen the cancels by the time it answers this.
    client.open(&name).await.unwrap();
    assert_eq!(edge.state().cancels, 4);
}

#[tokio::test]
async fn the_ticket_is_shown_on_every_transport() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    for via in [Via::Direct, Via::Http] {
        let mut config = config(&[&edge]);
        (config.via, config.ticket) = (Some(via), vec![7; 3000]);
        fetch(&Client::new(config).unwrap(), &name).await.unwrap();
        assert_eq!(edge.state().hellos.pop().unwrap(), vec![7; 3000]);
    }
}

/// A new session refuses the asks that come before its proof, and queues the later ones. Here that queue
/// never moves, so the download ends only if the player gives up its places in it.
#[tokio::test]
async fn asks_that_were_queued_while_the_ticket_was_unproved_are_made_again_in_order() {
    const REFUSED: u32 = 64;
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (name, bytes) = overlay.publish("/studio/f", 400 * SEGMENT);
    let challenge = Challenge { key: secret("session").public() };
    let mut times_asked = 0;
    edge.behave(move |overlay, ask| match ask {
        Ask::StrictChallenge => Some(Ok(Answer::Record(challenge.encode().into()))),
        Ask::Prove(_) => Some(Ok(Answer::Record(Bytes::new()))),
        Ask::Run { span, .. } | Ask::VouchedRun { span, .. }
            if span.indexes().contains(&REFUSED) =>
        {
            times_asked += 1;
            if times_asked == 1 { Some(Err(Refusal::NotEntitled)) } else { honestly(overlay, ask) }
        }
        Ask::Run { span, .. } | Ask::VouchedRun { span, .. }
            if span.indexes().start > REFUSED && times_asked == 1 =>
        {
            None
        }
        _ => honestly(overlay, ask),
    });
    let ticket = mint_for_names(&secret("login"), "ann", &["/studio".into()], u32::MAX.into());
    let mut config = config(&[&edge]);
    config.ticket = ticket.unwrap().into_bytes();
    assert!(fetch(&Client::new(config).unwrap(), &name).await.unwrap() == bytes);
}

#[tokio::test]
async fn the_pages_of_a_huge_files_binding_are_asked_for_at_once() {
    let (overlay, length) = (Overlay::default(), 70 << 30);
    let name = overlay.bind("/studio/huge", |binding| {
        binding.trees[0].leaves = 1024;
        (binding.length, binding.trees) = (length, binding.trees.repeat(70 * 64));
    });
    let edge = TestEdge::start(&overlay, "a");
    let open = async || Client::new(config(&[&edge])).unwrap().open(&name).await.unwrap().len();
    assert_eq!(open().await, length);

    let (seen, mut last_page) = tokio::sync::mpsc::unbounded_channel();
    edge.behave(move |overlay, ask| match ask {
        Ask::Entry { page: 27, .. } => seen.send(()).ok().and(None),
        Ask::Entry { page: 1.., .. } => None,
        _ => Some(overlay.answer(ask, true)),
    });
    tokio::select! {
        _ = open() => panic!("it was given one page"),
        _ = last_page.recv() => {}
    }
}
