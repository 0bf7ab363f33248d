//! What a change of paid folders does to responses under way, and what tickets may cost an edge.

use std::sync::Arc;

use ridgeline_proof::Paywall;
use ridgeline_proof::testing::secret;
use ridgeline_ticket::mint_for_names;
use ridgeline_wire::frame::Header;

use crate::asks::Asker;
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
