//! The addresses that mirrors keep: what they hold, who gets them, and who is charged.

use std::net::TcpStream;

use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::testing::{mirror, mirrors_row, operator};
use ridgeline_proof::{Hash, Mirror, Mirrors, Tables};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Kind};
use ridgeline_wire::mirror::{ASK_ID, CHECK_PATH, RunAddress};

use crate::harness::{Client, Edge, Reply, dial_from, eventually};
use crate::tickets::{sell, ticket};

const FILE: &str = "/studio/game/1/a b.pak";
const CDN: &str = "https://cdn.example";
const OWN: &str = "http://cache.example";
const SECRET: &str = "ridgeline-mirror: open sesame";
const OWN_ADDRESS: [u8; 4] = [127, 0, 7, 1];

fn set_mirrors(edge: &Edge, mirrors: &[Mirror]) {
    let keys = Tables::default().keys.with(mirrors_row(mirrors)).unwrap();
    edge.shelf.state().mirrors =
        Mirrors::of(&Tables { keys, ..Tables::default() }, &operator().public());
}

fn mirrored(folder: &str) -> Edge {
    let edge = Edge::start();
    let cdn = Mirror { secret: Some(Hash::of(b"open sesame")), ..mirror(CDN, folder, 0) };
    let own = Mirror { addresses: vec![OWN_ADDRESS.into()], ..mirror(OWN, folder, 0) };
    set_mirrors(&edge, &[cdn, own]);
    edge
}

fn address(edge: &Edge, name: &str, run: u32) -> RunAddress {
    RunAddress::of(&edge.shelf.state().signed(name).file, run)
}

#[track_caller]
fn assert_refused(reply: &Reply, status: u16) {
    assert_eq!((reply.status, reply.header("cache-control")), (status, "private, no-store"));
}

#[test]
fn an_address_holds_a_whole_run_with_its_proof_and_nothing_that_could_renew_a_false_copy() {
    let edge = mirrored("/studio/game");
    let bytes = edge.publish(FILE, RUN_BYTES + 1000);
    for (run, payloads) in bytes.chunks(RUN_BYTES).enumerate() {
        let proof = edge.shelf.state().signed(FILE).proofs[run].clone();
        let header = |kind, length, last| Header { id: ASK_ID, kind, length, last }.encode();
        let first = header(Kind::Proof, proof.len(), false);
        let body =
            [&first, &proof[..], &header(Kind::Data, payloads.len(), true), payloads].concat();
        let address = address(&edge, FILE, run as u32);
        for path in [address.to_path(), address.next_copy().unwrap().to_path()] {
            let reply = edge.get(&path, &["Range: bytes=5-9", "If-None-Match: *"]);
            assert!(reply.status == 200 && reply.body == body, "{path}: {}", reply.status);
            assert!(reply.header("cache-control").starts_with("public, max-age=86400"));
            assert_eq!([reply.header("etag"), reply.header("last-modified")], ["", ""]);
            assert!(reply.header("surrogate-key").contains(" /.ridgeline/runs/studio/game/ "));
        }
        let head = edge.connect().fetch("HEAD", &address.to_path(), &[]);
        assert_eq!(head.header("content-length"), body.len().to_string());
    }
    assert_eq!(edge.metric("mirror_runs_total{mirror=\"unknown\"}"), 4);
    assert_eq!(edge.metric("mirror_bytes_total{mirror=\"unknown\"}"), 2 * bytes.len() as u64);
}

#[test]
fn an_empty_file_has_an_address_too() {
    let edge = mirrored("/studio");
    edge.publish(FILE, 0);
    let reply = edge.get(&address(&edge, FILE, 0).to_path(), &[]);
    let proof_bytes = edge.shelf.state().signed(FILE).proofs[0].len();
    assert_eq!((reply.status, reply.body.len()), (200, 2 * HEADER_BYTES + proof_bytes));
}

#[test]
fn an_address_ends_with_its_binding_its_key_its_name_or_its_mirror_and_no_refusal_is_kept() {
    let edge = mirrored("/studio/game");
    let bytes = edge.publish(FILE, 1000);
    let get = |path: &str| edge.get(path, &[SECRET]);
    let first = address(&edge, FILE, 0).to_path();
    assert_eq!(get(&first).status, 200);
    assert_refused(&get(&format!("{first}?again")), 404);
    assert_refused(&get(&address(&edge, FILE, 1).to_path()), 404);

    let key = edge.shelf.state().publish_at(FILE, &bytes, 0, Some(1));
    let second = address(&edge, FILE, 0).to_path();
    assert_refused(&get(&first), 404);
    assert_eq!(get(&second).status, 200);

    edge.shelf.state().lease_lapsed = true;
    assert_refused(&get(&second), 429);
    edge.shelf.state().lease_lapsed = false;
    edge.shelf.state().revoked.insert(key);
    assert_refused(&get(&second), 410);
    edge.shelf.state().revoked.clear();
    assert_eq!(get(&second).status, 200);
    edge.shelf.state().retire(FILE);
    assert_refused(&get(&second), 404);
    assert_eq!(
        edge.metric(&format!("mirror_refusals_total{{mirror=\"{CDN}\",status=\"404\"}}")),
        4
    );

    let [outside, inside] = ["/studio/games/a", "/studio/game/b"].map(|name| {
        edge.publish(name, 10);
        address(&edge, name, 0).to_path()
    });
    assert_refused(&get(&outside), 404);
    assert_eq!(get(&inside).status, 200);
    set_mirrors(&edge, &[]);
    assert_refused(&get(&inside), 404);
    assert_eq!(edge.shelf.state().rounds, 0);
}

#[test]
fn no_mirror_is_given_what_only_another_carries() {
    let edge = Edge::start();
    let cdn = Mirror { secret: Some(Hash::of(b"open sesame")), ..mirror(CDN, "/studio", 0) };
    let own = Mirror { addresses: vec![OWN_ADDRESS.into()], ..mirror(OWN, "/studio/game", 0) };
    set_mirrors(&edge, &[cdn, own]);
    let [of_both, of_the_cdn] = [FILE, "/studio/other"].map(|name| {
        edge.publish(name, 10);
        address(&edge, name, 0).to_path()
    });
    for (source, header, statuses) in [
        ([127, 0, 0, 1], SECRET, [200, 200]),
        (OWN_ADDRESS, "Via: own", [200, 404]),
        ([127, 0, 0, 1], "Via: either", [200, 404]),
        ([127, 0, 0, 1], "ridgeline-mirror: of one that was removed", [404, 404]),
    ] {
        let mut client = Client::over(dial_from(source, edge.http()));
        let got = [&of_both, &of_the_cdn].map(|path| client.fetch("GET", path, &[header]).status);
        assert_eq!(got, statuses, "{header}");
    }
}

#[test]
fn a_run_that_a_mirror_keeps_fetching_is_served_but_counts_as_no_fill() {
    let edge = mirrored("/studio");
    edge.publish(FILE, 1000);
    for _ in 0..5 {
        assert_eq!(edge.get(&address(&edge, FILE, 0).to_path(), &[SECRET]).status, 200);
    }
    assert_eq!(edge.metric(&format!("mirror_repeats_total{{mirror=\"{CDN}\"}}")), 3);
}

#[test]
fn no_ticket_opens_the_address_of_a_paid_name() {
    let (edge, name) = (mirrored("/studio"), "/studio/dlc/a");
    edge.publish(name, 1000);
    let path = address(&edge, name, 0).to_path();
    assert_eq!(edge.get(&path, &[]).status, 200);
    sell(&edge, &["login"]);
    let ticket = format!("Authorization: Bearer {}", ticket("login"));
    let mut buyer = edge.connect();
    assert_eq!(buyer.fetch("GET", name, &[&ticket]).status, 200);
    assert_refused(&buyer.fetch("GET", &path, &[&ticket]), 404);
    assert_refused(&edge.get(name, &[&ticket, SECRET]), 404);
}

#[test]
fn a_mirror_is_known_by_its_secret_or_its_address_and_by_nothing_else() {
    let edge = mirrored("/studio");
    let taken_for = |source, headers: &[&str]| {
        let reply = Client::over(dial_from(source, edge.http())).fetch("GET", CHECK_PATH, headers);
        assert_eq!(reply.header("cache-control"), "private, no-store");
        let json: serde_json::Value = serde_json::from_slice(&reply.body).unwrap();
        assert_eq!(json["edge"], "node");
        json["mirror"].as_str().map(str::to_owned)
    };
    assert_eq!(taken_for([127, 0, 0, 1], &[SECRET]).as_deref(), Some(CDN));
    assert_eq!(taken_for(OWN_ADDRESS, &[]).as_deref(), Some(OWN));
    let hash = format!("ridgeline-mirror: {}", Hash::of(b"open sesame"));
    for posing in ["ridgeline-mirror: ", &hash, "X-Forwarded-For: 127.0.7.1", "Via: 1.1 varnish"] {
        assert_eq!(taken_for([127, 0, 7, 2], &[posing]), None, "{posing}");
    }
}

#[test]
fn false_names_that_come_through_a_mirror_put_it_in_no_debt() {
    let edge = mirrored("/studio");
    let mut mirrors = [(OWN_ADDRESS, "Via: own"), ([127, 0, 8, 1], SECRET)]
        .map(|(source, header)| (Client::over(dial_from(source, edge.http())), header));
    let mut poser = Client::over(dial_from([127, 0, 9, 1], edge.http()));
    let ask = |client: &mut Client<TcpStream>, header: &str, path: &str| {
        assert_eq!(client.fetch("GET", path, &[header]).status, 404);
    };
    let false_run = "/.ridgeline/runs/studio/false";
    // The mirrors waste more than the poser does until it is in debt.
    eventually(|| {
        for _ in 0..50 {
            for (client, header) in &mut mirrors {
                ask(client, header, false_run);
                ask(client, header, false_run);
                ask(client, header, "/false");
            }
            ask(&mut poser, "ridgeline-mirror: guess", false_run);
        }
        edge.metric("serve_debtors") > 0
    });
    drop(poser);
    eventually(|| edge.metric("http_connections") == 2 && edge.metric("serve_debtors") == 0);
    let excess = edge.metric("serve_excess_asks_total");
    edge.publish(FILE, 1000);
    for (client, header) in &mut mirrors {
        assert_eq!(client.fetch("GET", &address(&edge, FILE, 0).to_path(), &[header]).status, 200);
    }
    assert_eq!(edge.metric("serve_excess_asks_total"), excess);
}
