//! Leaving a download to TCP where the edge is on the player's own network.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::datagram::Header;
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Ending, Session, Surroundings};
use super::edge::Edge;
use super::line::millis;
use crate::link::exchange::Exchange;

/// The bytes of datagrams after which a download of so many runs is left to a connection, if it is.
fn bytes_before_leaving(runs: u32, round_trip: Duration) -> Option<usize> {
    let length = u64::from(runs) * RUN_BYTES as u64;
    let mut edge = Edge::new(length, Duration::ZERO, Duration::ZERO);
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    for span in Span::cover(0..runs * RUN_SEGMENTS) {
        let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span });
        exchange.set_file_length(id, length);
    }
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, round_trip);
    let mut bytes = 0;
    while at.exchange.traffic.asks > 0 {
        session.leave_if_outgrown(at, f64::MAX);
        if let Err(ending) = session.poll(at) {
            assert_eq!(ending, Ending::Outgrown);
            return Some(bytes);
        }
        let mut asks = Vec::new();
        session.outbox.flush(at.now, |datagram| asks.extend(edge.receive(at.now, datagram).1));
        at.now += round_trip;
        for (_, ask) in &asks {
            for frame in edge.serve(at.now, ask).into_iter().flat_map(|(_, burst)| burst) {
                bytes += frame.len();
                session.receive(at, &frame).unwrap();
            }
        }
    }
    None
}

#[test]
fn only_a_large_download_from_a_near_edge_is_left_to_tcp() {
    assert!(bytes_before_leaving(6, millis(1)).unwrap() < 200_000);
    assert_eq!(bytes_before_leaving(1, millis(1)), None);
    assert_eq!(bytes_before_leaving(6, millis(10)), None);
}
