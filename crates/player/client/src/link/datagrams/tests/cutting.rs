//! Asks that do without a proof, or are cut short, and what an edge sends for them.

use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::datagram::{Header, SEGMENT_FRAMES};
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use super::edge::{Edge, content};
use super::line::millis;
use crate::limits::TICK;
use crate::link::Transport;
use crate::link::exchange::Exchange;

#[test]
fn an_ask_that_is_cut_brings_what_had_begun_and_no_frame_more() {
    for cut_in_round in 0..4 {
        let mut edge = Edge::new(RUN_BYTES as u64, Duration::ZERO, Duration::ZERO);
        let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
        let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(3..64) });
        exchange.skip_proof(id);
        exchange.set_file_length(id, RUN_BYTES as u64);
        let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
        let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
        let mut session = Session::new(at, outbox, millis(10));
        let (mut kept, mut frames) = (0, 0);
        for round in 0..50 {
            session.poll(at).unwrap();
            let mut asks = Vec::new();
            session.outbox.flush(at.now, |sent| asks.extend(edge.receive(at.now, sent).1));
            if round == cut_in_round {
                kept = at.exchange.begun(id) as usize;
                assert!(kept > at.exchange.segments(id) as usize && kept < 61);
                at.exchange.cut(id, kept as u32);
            }
            at.now += millis(10);
            for (_, ask) in &asks {
                for frame in edge.serve(at.now, ask).into_iter().flat_map(|(_, burst)| burst) {
                    session.receive(at, &frame).unwrap();
                    frames += 1;
                }
            }
        }
        let mut bytes = Vec::new();
        while let Poll::Ready(Ok(part)) = at.exchange.poll_part(id, Waker::noop()) {
            bytes.extend(part);
        }
        assert!(bytes == content(3 * SEGMENT_BYTES..(3 + kept) * SEGMENT_BYTES));
        assert_eq!(frames, kept * usize::from(SEGMENT_FRAMES));
        assert_eq!((at.exchange.traffic.asks, at.exchange.traffic.queued), (0, 0));
    }
}

#[test]
fn a_hurried_ask_passes_an_older_one_which_is_not_taken_to_have_stalled() {
    let mut edge = Edge::new(RUN_BYTES as u64, Duration::ZERO, Duration::ZERO);
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    exchange.begin(Transport::Datagrams);
    let [older, hurried] = [32..64, 0..32].map(|segments| {
        let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(segments) });
        exchange.skip_proof(id);
        exchange.set_file_length(id, RUN_BYTES as u64);
        id
    });
    exchange.hurry(hurried);
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, millis(10));
    while at.exchange.segments(hurried) < 16 {
        session.poll(at).unwrap();
        let mut asks = Vec::new();
        session.outbox.flush(at.now, |sent| asks.extend(edge.receive(at.now, sent).1));
        at.now += millis(10);
        for (_, ask) in &asks {
            for frame in edge.serve(at.now, ask).into_iter().flat_map(|(_, burst)| burst) {
                session.receive(at, &frame).unwrap();
            }
        }
        at.exchange.handle_tick(at.now);
        assert!(at.exchange.traffic.stalled <= 2 * TICK);
    }
    assert_eq!(at.exchange.segments(older), 0);
}
