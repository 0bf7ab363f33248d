//! What a change of paid folders does to responses under way, and what tickets may cost an edge.

use std::sync::Arc;

use ridgeline_proof::Paywall;
use ridgeline_proof::testing::{name, secret};
use ridgeline_ticket::{Challenge, Held, mint_for_names};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Request};
use ridgeline_wire::{Ask, PROOF_HEADER, Refusal, SEAL_HEADER, Span, TICKET_HEADER, Voucher};

use crate::asks::{Asker, run};
use crate::harness::{Client, Edge, dial_from, dial_with_buffer, eventually};
use crate::revocation::slow_reader;

const PAID: &str = "/studio/dlc";
pub const FILE: &str = "/studio/dlc/maps";

/// Makes the folder paid, with the keys of these login services.
pub fn sell(edge: &Edge, logins: &[&str]) {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let key = |login: &&str| {
        let point = BASE64_URL_SAFE_NO_PAD.encode(secret(login).public().0);
        serde_json::json!({"kty": "OKP", "crv": "Ed25519", "x": point})
    };
    let keys = serde_json::json!({"keys": Vec::from_iter(logins.iter().map(key))}).to_string();
    let paywall = Paywall { keys, folders: vec![PAID.into()], opened: Vec::new() };
    edge.shelf.state().paywall = Some(Arc::new(paywall));
}

pub fn ticket(login: &str) -> String {
    mint_for_names(&secret(login), "ann", &[PAID.into()], u32::MAX.into()).unwrap()
}

fn with_one_worker() -> Edge {
    Edge::start_with(
        "127.0.0.1:0",
        &ridgeline_frontend::ServeSettings { workers: 1, ..Default::default() },
    )
}

fn bearer(login: &str) -> String {
    format!("Authorization: Bearer {}", ticket(login))
}

#[test]
fn a_sale_or_new_keys_reset_a_slow_reader_wherever_its_bytes_wait() {
    // In mid-body, and with the whole response in the kernel.
    for (length, has_old_ticket) in [(8 << 20, false), (60_000, false), (60_000, true)] {
        let edge = Edge::start();
        edge.publish(FILE, length);
        let mut client = if has_old_ticket {
            sell(&edge, &["stolen"]);
            slow_reader(&edge, FILE, &[&bearer("stolen")])
        } else {
            slow_reader(&edge, FILE, &[])
        };
        sell(&edge, &["login"]);
        eventually(|| edge.cuts("not_entitled") == 1);
        assert!(client.expect_reset().len() < 20_000, "{length} {has_old_ticket}");
    }
}

#[test]
fn a_buyers_response_outlasts_an_added_key_and_a_next_request_with_no_ticket() {
    let edge = Edge::start();
    let bytes = edge.publish(FILE, 60_000);
    sell(&edge, &["login", "stolen"]);
    let mut buyer = Client::over(dial_with_buffer(edge.http(), 4096));
    buyer.send("GET", FILE, &[&bearer("login")]);
    buyer.send("GET", FILE, &[]);
    let mut thief = slow_reader(&edge, FILE, &[&bearer("stolen")]);
    sell(&edge, &["next", "login"]);
    eventually(|| edge.cuts("not_entitled") == 1);
    thief.expect_reset();
    assert!(buyer.reply().body == bytes);
    assert_eq!(buyer.reply().status, 403);
}

#[test]
fn one_address_gets_only_so_many_tickets_checked_and_others_are_still_served() {
    const HELLOS: u64 = 500;
    let edge = with_one_worker();
    let bytes = edge.publish(FILE, 1000);
    sell(&edge, &["login"; 1000]);
    let forged = ticket("forger");
    let data = edge.frontend.ports().data;
    let greet = |_| Asker::over(dial_from([127, 0, 9, 1], data), forged.as_bytes(), &[]);
    for mut bot in Vec::from_iter((0..HELLOS).map(greet)) {
        assert_eq!(bot.frame().0, Header::ALIVE);
    }
    let checked = edge.metric("serve_tickets_total{result=\"bad\"}");
    assert!((1..HELLOS / 2).contains(&checked), "{checked} were checked");
    assert_eq!(edge.get(FILE, &[&bearer("login")]).body, bytes);
}

#[test]
fn buyers_behind_one_address_are_still_served_past_its_ration() {
    let edge = with_one_worker();
    edge.publish(FILE, 1000);
    sell(&edge, &[&["other"; 500][..], &["login"]].concat());
    let buyers = [bearer("login"), bearer("login")];
    let is_served = |buyer: &&String| {
        let status = edge.get(FILE, &[buyer]).status;
        if status == 503 {
            // The ration must also come back a few times.
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        status == 200
    };
    let served = buyers.iter().cycle().take(200).filter(is_served).count();
    let checked = edge.metric("serve_tickets_total{result=\"good\"}");
    assert!((1..200).contains(&served), "the ration must run out, but {served} were served");
    assert_eq!(served as u64, checked, "tickets were checked and then refused");
}

#[test]
fn someone_who_writes_into_a_buyers_connection_gets_no_other_paid_bytes() {
    let edge = Edge::start();
    let bytes = edge.publish(FILE, 100_000);
    sell(&edge, &["login"]);
    let ticket = Held::parse(ticket("login").as_bytes()).unwrap();
    let stream = dial_from([127, 0, 0, 1], edge.frontend.ports().data);
    let mut link = Asker::over(stream, ticket.credential(), &[]);
    let mut ask = |ask| {
        let mut request = Vec::new();
        Request::Ask(1, ask).encode(&mut request);
        link.client.write(&request);
        link.answers(1).remove(0)
    };
    let challenge = Challenge::decode(&ask(Ask::StrictChallenge).unwrap().0).unwrap();
    ask(Ask::Prove(ticket.prove(challenge.key, None).unwrap())).unwrap();
    let name = name(FILE).id();
    let span = Span::starting(0..1);
    let voucher = Voucher::for_span(&ticket.voucher_key(challenge).unwrap(), name, span);
    assert_eq!(ask(Ask::VouchedRun { name, span, voucher }).unwrap().1[..1000], bytes[..1000]);
    for other in [run(FILE, 1..2), Ask::VouchedRun { name, span: Span::starting(0..2), voucher }] {
        assert_eq!(ask(other), Err(Refusal::NotEntitled));
    }
}

#[test]
fn a_sealed_request_counts_for_one_address_at_one_edge() {
    let ticket = Held::parse(ticket("login").as_bytes()).unwrap();
    let shown = format!("{TICKET_HEADER}: {}", str::from_utf8(ticket.credential()).unwrap());
    let [one, other] = [Edge::start(), Edge::start()].map(|edge| {
        edge.publish(FILE, 1000);
        sell(&edge, &["login"]);
        let answer = edge.get(&Request::Ask(1, Ask::StrictChallenge).to_path(), &[&shown]).body;
        let challenge = Challenge::decode(&answer[HEADER_BYTES..]).unwrap();
        let proof = Ask::Prove(ticket.prove(challenge.key, None).unwrap());
        (edge, Request::Ask(2, proof).to_path())
    });
    let path = Request::Ask(3, run(FILE, 0..1)).to_path();
    let is_served = |(edge, proof): &(Edge, String), sealed_for, host| {
        let seal = format!("{SEAL_HEADER}: {}", ticket.seal(sealed_for, &path).unwrap());
        let mut client = Client::over(dial_from([127, 0, 0, host], edge.http()));
        client.send("GET", &path, &[&shown, &format!("{PROOF_HEADER}: {proof}"), &seal]);
        client.reply().body.len() > 1000
    };
    // A proxy may fetch once to scan, and again to deliver.
    assert_eq!([1, 1, 2].map(|host| is_served(&one, &one.1, host)), [true, true, false]);
    assert!(!is_served(&other, &one.1, 1));
    assert!(!is_served(&other, "", 1), "a seal that names no proof would count at every edge");
}

#[test]
fn a_session_needs_vouchers_even_if_it_asks_for_its_challenge_without_the_mark() {
    const MARK_BYTES: usize = 5;
    let edge = Edge::start();
    edge.publish(FILE, 1000);
    sell(&edge, &["login"]);
    let ticket = Held::parse(ticket("login").as_bytes()).unwrap();
    let stream = dial_from([127, 0, 0, 1], edge.frontend.ports().data);
    let mut link = Asker::over(stream, ticket.credential(), &[]);
    let mut ask = |ask, left_out| {
        let mut request = Vec::new();
        Request::Ask(1, ask).encode(&mut request);
        link.client.write(&request[left_out..]);
        link.answers(1).remove(0)
    };
    let challenge = ask(Ask::StrictChallenge, MARK_BYTES).unwrap().0;
    let key = ridgeline_proof::PublicKey(*challenge.first_chunk().unwrap());
    ask(Ask::Prove(ticket.prove(key, None).unwrap()), 0).unwrap();
    assert_eq!(ask(run(FILE, 0..1), 0), Err(Refusal::NotEntitled));
}
