//! Asks that an edge has said it is fetching.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::datagram::{Header, Kind, Notice};
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use super::edge::Edge;
use super::line::millis;
use crate::link::exchange::Exchange;

/// A short run has no frame 0, so its first request stays open until the file's length is known.
#[test]
fn an_ask_goes_on_when_its_files_length_ends_the_request_that_was_held() {
    let length = 100_000;
    let mut edge = Edge::new(length, Duration::ZERO, Duration::ZERO);
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(0..64) });
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, millis(10));
    for round in 0..50 {
        session.poll(at).unwrap();
        let mut asks = Vec::new();
        session.outbox.flush(at.now, |datagram| asks.extend(edge.receive(at.now, datagram).1));
        at.now += millis(10);
        for (_, ask) in &asks {
            for frame in edge.serve(at.now, ask).into_iter().flat_map(|(_, burst)| burst) {
                session.receive(at, &frame).unwrap();
            }
        }
        if round == 0 {
            let mut notice = Vec::new();
            Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut notice);
            Notice::Fetching(asks[0].1.number).encode(&mut notice);
            session.receive(at, &notice).unwrap();
            at.exchange.set_file_length(id, length);
        }
    }
    assert_eq!(at.exchange.outcome(id), Some(Ok(())));
}
