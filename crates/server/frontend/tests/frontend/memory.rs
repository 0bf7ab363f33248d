//! Sends that lend the cache's own memory to the kernel, while the cache reuses it.

use std::io::Read;

use ridgeline_follower::Observer;
use ridgeline_frontend::HttpSettings;
use ridgeline_proof::Role;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::testing::{content, name};

use crate::asks::{Asker, run};
use crate::harness::{Client, Edge, dial, dial_with_buffer, eventually, identity};

/// Reads four times the cache's size through it.
fn churn(edge: &Edge) {
    let mut client = edge.connect();
    for number in 0..16 {
        let path = format!("/studio/churn-{number}");
        let bytes = edge.publish(&path, 4 * RUN_BYTES + number);
        assert!(client.fetch("GET", &path, &[]).body == bytes);
    }
}

/// On one host the reader's kernel acknowledges pages that it still shares with the sender, so the
/// edge cannot tell from TCP that they are in use.
#[test]
fn bytes_that_were_acknowledged_and_not_yet_read_survive_their_eviction() {
    let (edge, length) = (Edge::start(), 100_000);
    let bytes = edge.publish("/studio/patch", length);
    // Only content that is read again is sent without a copy.
    assert!(edge.get("/studio/patch", &[]).body == bytes);
    let mut reader = Client::over(dial_with_buffer(edge.http(), 1 << 20));
    reader.send("GET", "/studio/patch", &[]);
    let mut asker = Asker::of(&edge, &[run("/studio/patch", 0..64)]);
    eventually(|| edge.metric("http_sent_bytes_total") > 2 * length as u64);
    eventually(|| edge.metric("data_sent_bytes_total") > length as u64);

    // Once its loans have ended, the block goes first, and is used again.
    let other = edge.shelf.state().publish("/other/patch", &content(9, 4 * RUN_BYTES));
    let key = edge.shelf.state().publish("/studio/patch", &bytes);
    edge.relay.revoked(&[key]);
    let (mut client, mut fetches) = (edge.connect(), 0);
    let started = std::time::Instant::now();
    while started.elapsed() < 3 * ridgeline_frontend::limits::SWEEP_EVERY || fetches < 8 {
        let path = format!("/other/{fetches}");
        assert_eq!(edge.shelf.state().publish(&path, &content(fetches, 4 * RUN_BYTES)), other);
        assert_eq!(client.fetch("GET", &path, &[]).status, 200);
        fetches += 1;
    }
    assert!(reader.reply().body == bytes);
    assert!(asker.answers(1)[0].as_ref().unwrap().1 == bytes);
}

#[test]
fn readers_that_stall_on_more_than_the_cache_holds_block_nobody_and_get_their_own_bytes() {
    let edge = Edge::start();
    let stall = |number: usize| {
        let path = format!("/studio/slow-{number}");
        let bytes = edge.publish(&path, 2 * RUN_BYTES + number);
        assert!(edge.get(&path, &[]).body == bytes);
        let mut client = Client::over(dial_with_buffer(edge.http(), 16 << 10));
        client.send("GET", &path, &[]);
        assert_eq!(client.head().status, 200);
        (client, bytes)
    };
    let stalled: Vec<_> = (0..12).map(stall).collect();
    churn(&edge);
    assert!(edge.relay.metrics().memory_cache_bytes.get() <= 16 << 20);
    for (mut client, bytes) in stalled {
        let mut body = vec![0; bytes.len()];
        client.0.read_exact(&mut body).unwrap();
        assert!(body == bytes);
    }
}

#[test]
fn a_file_under_a_new_name_uses_the_bytes_that_are_here_and_outlives_the_old_key() {
    let (edge, bytes) = (Edge::start(), content(1, 2 * RUN_BYTES));
    let old = edge.shelf.state().publish("/studio/1/pack", &bytes);
    edge.shelf.state().publish_at("/studio/2/pack", &bytes, 7, Some(1));
    edge.shelf.state().publish("/other/pack", &bytes);
    let reads = |path| {
        assert!(edge.get(path, &[]).body == bytes);
        std::mem::take(&mut edge.shelf.state().asked).len()
    };
    assert_eq!(["/studio/1/pack", "/studio/2/pack", "/other/pack"].map(reads), [128, 0, 128]);
    edge.shelf.state().revoked.insert(old);
    edge.relay.revoked(&[old]);
    assert_eq!((edge.get("/studio/1/pack", &[]).status, reads("/studio/2/pack")), (410, 0));
}

#[test]
fn strangers_who_never_read_cause_little_fetching_and_get_all_once_they_do() {
    let (edge, strangers) = (Edge::start(), 40);
    let stall = |number: usize| {
        let path = format!("/studio/cold-{number}");
        let bytes = edge.publish(&path, 2 * RUN_BYTES + number);
        let mut client = Client::over(dial_with_buffer(edge.http(), 4 << 10));
        client.send("GET", &path, &[]);
        assert_eq!(client.head().status, 200);
        (client, bytes)
    };
    let began = std::time::Instant::now();
    let stalled: Vec<_> = (0..strangers).map(stall).collect();
    // This cache trusts them with four runs at once and two a second, and each may draw two more.
    let on_trust = 3 * 64 * (4 + 2 * (began.elapsed().as_secs() as usize + 1));
    assert!(edge.shelf.state().asked.len() <= on_trust + strangers * 16);
    for (mut client, bytes) in stalled {
        let mut body = vec![0; bytes.len()];
        client.0.read_exact(&mut body).unwrap();
        assert!(body == bytes);
    }
}

#[test]
fn a_range_of_one_byte_takes_one_segment_of_the_cache() {
    let (edge, runs) = (Edge::start(), 40);
    let (bytes, mut client) = (edge.publish("/studio/video", runs * RUN_BYTES), edge.connect());
    for at in (0..2 * runs).map(|number| number % runs * RUN_BYTES + 70_000) {
        let range = format!("Range: bytes={at}-{at}");
        assert_eq!(client.fetch("GET", "/studio/video", &[&range]).body, [bytes[at]]);
    }
    assert_eq!(edge.shelf.state().asked.len(), runs);
}

/// They take turns, so each is slow, and the cache has a sixth of a run for each.
#[test]
fn slow_readers_who_outnumber_the_runs_in_memory_are_read_for_once() {
    let (edge, readers, each) = (Edge::start(), 96, RUN_BYTES / 2);
    let bytes = edge.publish("/studio/patch", readers * RUN_BYTES);
    let begin = |number: usize| {
        let mut client = Client::over(dial_with_buffer(edge.http(), 16 << 10));
        let range = format!("Range: bytes={}-{}", number * RUN_BYTES, (number + 1) * RUN_BYTES - 1);
        client.send("GET", "/studio/patch", &[&range]);
        assert_eq!(client.head().status, 206);
        client
    };
    let (mut clients, mut part) = (Vec::from_iter((0..readers).map(begin)), [0; 16 << 10]);
    for at in (0..each).step_by(part.len()) {
        for (number, client) in clients.iter_mut().enumerate() {
            client.0.read_exact(&mut part).unwrap();
            assert!(bytes[number * RUN_BYTES + at..].starts_with(&part));
        }
    }
    let read = edge.shelf.state().asked.len();
    assert!(read <= readers * 64 * 5 / 4, "{read} segments were read");
}

#[test]
fn a_slow_reader_of_a_short_piece_does_not_wait_for_a_cache_that_is_all_in_use() {
    let relay = Edge::start_as(Role::Core, "127.0.0.1:0", &HttpSettings::default());
    let bytes = relay.publish("/studio/patch", RUN_BYTES);
    relay.publish("/studio/stuck", 32 * RUN_BYTES);
    relay.shelf.state().stuck = Some(name("/studio/stuck").id());
    // Only a child is read ahead of so far that one takes all of the memory.
    let child = ridgeline_relay::credential(&identity("child", Role::Edge), relay.relay.member());
    let asks = Vec::from_iter((0..32).map(|it| run("/studio/stuck", it * 64..it * 64 + 64)));
    let _child = Asker::over(dial(relay.frontend.ports().data), &child, &asks);
    eventually(|| relay.relay.metrics().memory_waits.get() > 0);
    // A block that was being touched for the reserve comes free a little later.
    std::thread::sleep(3 * ridgeline_frontend::limits::SWEEP_EVERY);
    assert!(relay.get("/studio/patch", &["Range: bytes=0-59999"]).body == bytes[..60_000]);
    relay.shelf.unstick();
}
