//! Ridgeline's own protocol, on the data port and behind an HTTP upgrade.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::TcpStream;

use bytes::{Bytes, BytesMut};
use ridgeline_frontend::HttpSettings;
use ridgeline_proof::Role;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::testing::{TestKey, content, name};
use ridgeline_wire::frame::{CONNECTION, Header, Kind, Request, decode_frame, encode_hello};
use ridgeline_wire::{Ask, BindingTag, Refusal, Span};

use crate::harness::{Client, Edge, dial, dial_with_buffer, eventually, identity};

const UPGRADE: &[u8] =
    b"GET /.ridgeline/asks HTTP/1.1\r\nHost: edge\r\nConnection: upgrade\r\nUpgrade: ridgeline/2\r\n\r\n";

/// A proof or a record, and payloads.
type Answer = Result<(Bytes, Vec<u8>), Refusal>;

pub struct Asker {
    pub client: Client<TcpStream>,
    input: BytesMut,
}

pub fn run(path: &str, indexes: std::ops::Range<u32>) -> Ask {
    Ask::Run { name: name(path).id(), span: Span::starting(indexes) }
}

/// A hello, and asks with the ids 1, 2 and so on.
fn opening(credential: &[u8], asks: &[Ask]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_hello(credential, &mut bytes);
    (1..).zip(asks).for_each(|(id, ask)| Request::Ask(id, *ask).encode(&mut bytes));
    bytes
}

impl Asker {
    pub fn over(stream: TcpStream, credential: &[u8], asks: &[Ask]) -> Self {
        let mut client = Client::over(stream);
        client.write(&opening(credential, asks));
        Self { client, input: BytesMut::new() }
    }

    pub fn of(edge: &Edge, asks: &[Ask]) -> Self {
        Self::over(dial(edge.frontend.ports().data), &[], asks)
    }

    pub fn frame(&mut self) -> (Header, Bytes) {
        loop {
            if let Some(frame) = decode_frame(&mut self.input).unwrap() {
                return frame;
            }
            let mut chunk = [0; 1 << 16];
            let count = self.client.0.read(&mut chunk).unwrap();
            assert!(count > 0, "the relay closed the connection");
            self.input.extend_from_slice(&chunk[..count]);
        }
    }

    /// The next `count` answers to end, in the order of their ids.
    pub fn answers(&mut self, count: usize) -> Vec<Answer> {
        let (mut open, mut ended) = (BTreeMap::<u32, (Bytes, Vec<u8>)>::new(), BTreeMap::new());
        while ended.len() < count {
            let (header, body) = self.frame();
            let answer = open.entry(header.id).or_default();
            match header.kind {
                Kind::Refused(why) => _ = ended.insert(header.id, Err(why)),
                Kind::Data => answer.1.extend_from_slice(&body),
                _ => answer.0 = body,
            }
            if header.last {
                ended.entry(header.id).or_insert(Ok(std::mem::take(answer)));
            }
        }
        ended.into_values().collect()
    }
}

#[test]
fn both_ports_give_proofs_and_payloads_for_asks_of_every_shape() {
    for (cold, upgraded) in [(false, false), (true, false), (true, true)] {
        let (edge, path) = (Edge::start(), "/studio/patch");
        let bytes = content(1, 2 * RUN_BYTES + 5);
        // The second run lies in two trees.
        let signed = TestKey::new("studio", 0).sign_file_at(path, &bytes, 930);
        edge.shelf.state().publish_at(path, &bytes, 930, None);
        edge.publish("/studio/empty", 0);
        edge.shelf.state().cold = cold;
        let spans = [70..70, 3..9, 0..64, 64..128, 128..192];
        let others = [run(path, 129..130), run("/studio/no", 0..1), run("/studio/empty", 0..64)];
        let asks: Vec<_> = spans.iter().map(|span| run(path, span.clone())).chain(others).collect();
        let mut asker = match upgraded {
            false => Asker::of(&edge, &asks),
            true => {
                let mut client = edge.connect();
                client.write(&[UPGRADE, &opening(&[], &asks)].concat());
                assert_eq!(client.head().status, 101);
                Asker { client, input: BytesMut::new() }
            }
        };
        assert_eq!(asker.frame().0, Header::ALIVE);
        let answers = asker.answers(asks.len());
        for (span, answer) in spans.into_iter().zip(&answers) {
            let proof = signed.proofs[span.start as usize / 64].clone();
            assert!(*answer == Ok((proof, signed.payloads(span.clone()).into())), "{span:?}");
        }
        assert_eq!(answers[5..7], [Err(Refusal::PastEnd), Err(Refusal::NotFound)]);
        assert!(answers[7].as_ref().is_ok_and(|(_, payloads)| payloads.is_empty()));
    }
}

#[test]
fn an_asker_that_has_another_binding_is_told_so_and_sent_no_proof() {
    let edge = Edge::start();
    let path = "/studio/patch";
    let bytes = content(1, RUN_BYTES);
    // The run lies in two trees.
    edge.shelf.state().publish_at(path, &bytes, 1000, None);
    let ask = |key, bytes: &[u8], first_leaf| {
        let file = TestKey::new("studio", key).sign_file_at(path, bytes, first_leaf).file;
        let binding = BindingTag::of(&file, 0);
        Ask::RunOf { name: file.name_id(), span: Span::starting(0..64), binding }
    };
    let other_key = ask(1, &bytes, 1000);
    let other_trees = ask(0, &bytes, 0);
    let other_content = ask(0, b"shorter", 1000);
    let asks = [other_key, other_trees, other_content, ask(0, &bytes, 1000)];
    let answers = Asker::of(&edge, &asks).answers(asks.len());
    assert_eq!(answers[..3], [const { Err(Refusal::Stale) }; 3]);
    assert!(answers[3].as_ref().is_ok_and(|(_, payloads)| *payloads == bytes));
}

#[test]
fn the_protocol_of_the_first_release_is_refused_in_words() {
    let edge = Edge::start();
    let reply = edge.get("/.ridgeline/asks", &["Connection: upgrade", "Upgrade: ridgeline/1"]);
    assert_eq!((reply.status, reply.header("upgrade")), (426, "ridgeline/2"));
}

#[test]
fn an_ask_that_waits_holds_up_no_other_and_is_said_to_be_alive() {
    let edge = Edge::start();
    let (slow, quick) =
        (edge.publish("/studio/slow", 200_000), edge.publish("/studio/quick", 200_001));
    edge.shelf.state().stuck = Some(name("/studio/slow").id());
    let mut asker = Asker::of(&edge, &[run("/studio/slow", 0..64), run("/studio/quick", 0..64)]);
    assert!(asker.answers(1)[0].as_ref().unwrap().1 == quick);
    assert_eq!([asker.frame().0, asker.frame().0], [Header::ALIVE; 2]);
    edge.shelf.unstick();
    assert!(asker.answers(1)[0].as_ref().unwrap().1 == slow);
}

#[test]
fn an_edge_with_no_lease_admits_nobody() {
    let edge = Edge::start();
    edge.shelf.state().lease_lapsed = true;
    let mut asker = Asker::of(&edge, &[run("/studio/patch", 0..1)]);
    assert_eq!(asker.frame().0, Header::refused(CONNECTION, Refusal::Unavailable));
}

#[test]
fn a_core_serves_only_edges_that_greet_it_by_its_own_key() {
    let core = Edge::start_as(Role::Core, "127.0.0.1:0", &HttpSettings::default());
    let is_admitted = |credential: &[u8]| {
        Asker::over(dial(core.frontend.ports().data), credential, &[]).frame().0 == Header::ALIVE
    };
    let (me, other) = (core.relay.member(), identity("other", Role::Core));
    let greeting = |role, parent| ridgeline_relay::credential(&identity("child", role), parent);
    assert!(is_admitted(&greeting(Role::Edge, me)));
    assert!(!is_admitted(&greeting(Role::Edge, other.member().unwrap())));
    assert!(!is_admitted(&greeting(Role::Origin, me)));
    assert!(!is_admitted(&[]));
}

#[test]
fn an_idle_child_is_kept_connected() {
    let core = Edge::start_as(Role::Core, "127.0.0.1:0", &HttpSettings::default());
    let greeting = ridgeline_relay::credential(&identity("child", Role::Edge), core.relay.member());
    let mut child = Asker::over(dial(core.frontend.ports().data), &greeting, &[]);
    assert_eq!([child.frame().0, child.frame().0], [Header::ALIVE; 2]);
}

#[test]
fn a_slow_asker_is_reset_when_the_key_of_its_unsent_bytes_is_revoked() {
    let edge = Edge::start();
    let key = edge.shelf.state().publish("/studio/patch", &content(1, 4 * RUN_BYTES));
    let asks: Vec<_> =
        (0..4).map(|number| run("/studio/patch", number * 64..number * 64 + 64)).collect();
    let mut asker = Asker::over(dial_with_buffer(edge.frontend.ports().data, 4096), &[], &asks);
    eventually(|| edge.metric("serve_content_bytes_total") > 0);
    edge.shelf.state().revoked.insert(key);
    eventually(|| edge.metric("data_cuts_total{reason=\"revoked\"}") == 1);
    assert!(asker.client.expect_reset().len() < 20_000);
}

#[test]
fn junk_closes_the_connection_and_is_counted() {
    let edge = Edge::start();
    let mut asker = Asker::of(&edge, &[]);
    asker.client.write(&[0xee; 100]);
    Client::over(dial(edge.frontend.ports().data)).write(b"GET / HTTP/1.1\r\n\r\n");
    eventually(|| edge.metric("data_cuts_total{reason=\"malformed\"}") == 2);
}

#[test]
fn a_player_is_told_that_the_uplink_is_full() {
    let uplink_mbit = 8.try_into().ok();
    let serve = ridgeline_frontend::ServeSettings { uplink_mbit, ..Default::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish("/studio/patch", RUN_BYTES);
    let mut asker = Asker::of(&edge, &[run("/studio/patch", 0..64); 30]);
    let advice = loop {
        if let Kind::Advice(advice) = asker.frame().0.kind {
            break advice;
        }
    };
    assert!(advice.is_full && advice.wait().is_zero());
}
