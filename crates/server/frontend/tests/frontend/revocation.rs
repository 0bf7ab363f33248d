//! What happens to bytes that a connection holds when their key or the lease ends (P4).

use std::net::TcpStream;

use ridgeline_proof::testing::TestKey;

use crate::harness::{Client, Edge, dial_with_buffer, eventually};

/// Asks for `path` through a small receive buffer, and reads no body.
pub fn slow_reader(edge: &Edge, path: &str, headers: &[&str]) -> Client<TcpStream> {
    let mut client = Client::over(dial_with_buffer(edge.http(), 4096));
    client.send("GET", path, headers);
    assert_eq!(client.head().status, 200);
    client
}

pub fn revoke(edge: &Edge, publisher: &str) {
    edge.shelf.state().revoked.insert(TestKey::new(publisher, 0).row.id);
}

#[test]
fn a_slow_reader_is_reset_wherever_its_bytes_wait() {
    // In mid-body; with the whole response in the kernel; and likewise after our own close.
    for (length, headers) in [(8 << 20, &[][..]), (60_000, &[]), (60_000, &["Connection: close"])] {
        let edge = Edge::start();
        edge.publish("/studio/patch", length);
        let mut client = slow_reader(&edge, "/studio/patch", headers);
        revoke(&edge, "studio");
        eventually(|| edge.cuts("revoked") == 1);
        // Only what had reached the reader's own kernel is left.
        assert!(client.expect_reset().len() < 20_000, "{length} {headers:?}");
    }
}

#[test]
fn a_lapsed_lease_resets_readers_and_refuses_requests() {
    let edge = Edge::start();
    edge.publish("/studio/patch", 1 << 20);
    let mut client = slow_reader(&edge, "/studio/patch", &[]);
    edge.shelf.state().lease_lapsed = true;
    eventually(|| edge.cuts("no_lease") == 1);
    assert!(client.expect_reset().len() < 20_000);
    assert_eq!(edge.get("/studio/patch", &[]).status, 503);
}

#[test]
fn connections_that_hold_nothing_revoked_carry_on() {
    let edge = Edge::start();
    edge.publish("/studio/patch", 100_000);
    let other = edge.publish("/other/patch", 1 << 20);
    let mut finished = edge.connect();
    assert_eq!(finished.fetch("GET", "/studio/patch", &[]).status, 200);
    // The request carries the acknowledgement of the whole first body.
    finished.send("GET", "/other/patch", &[]);
    let mut slow = slow_reader(&edge, "/studio/patch", &[]);
    revoke(&edge, "studio");
    eventually(|| edge.cuts("revoked") == 1);
    slow.expect_reset();
    assert_eq!(finished.reply().body, other);
    assert_eq!(finished.fetch("GET", "/studio/patch", &[]).status, 410);
}

#[test]
fn a_cache_downstream_must_ask_and_is_told() {
    let edge = Edge::start();
    edge.publish("/studio/patch", 10);
    let stored = edge.get("/studio/patch", &[]);
    assert!(stored.header("cache-control").contains("no-cache"));
    revoke(&edge, "studio");
    let condition = format!("If-None-Match: {}", stored.header("etag"));
    let reply = edge.get("/studio/patch", &[&condition]);
    assert_eq!((reply.status, reply.header("cache-control")), (410, "no-store"));
}
