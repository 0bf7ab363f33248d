//! A session behind a policer, whose edge is busy too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::datagram::{
    Datagram, FRAME_PAYLOAD_BYTES, Frame, Header, Kind, Notice, Request,
};
use ridgeline_wire::frame::IN_LINE_FOR;
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::limits::COPIES_MAX;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Ending, Session, Surroundings};
use super::line::millis;
use crate::limits::TRIAL_TIME;
use crate::link::doubt::{Doubt, Flow};
use crate::link::exchange::Exchange;

/// Whether a session whose edge has a line makes way for a connection, if its path drops this share.
fn leaves_a_line(lost_percent: u64) -> bool {
    let flow = |looks: u32| Flow {
        is_crowded: false,
        at: Time::ZERO + TRIAL_TIME * looks,
        bytes: u64::from(looks) * 5000 * (100 - lost_percent),
        lost_bytes: u64::from(looks) * 5000 * lost_percent,
        is_held_down: true,
        queue: Duration::ZERO,
    };
    let mut doubt = Doubt::default();
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    exchange.trial = (0..2).find_map(|look| doubt.weigh(flow(look), flow(look + 1)));
    assert!(exchange.trial.is_some());
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    at.pace.note_crowd(at.now + IN_LINE_FOR);
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, millis(40));
    session.leave_if_outgrown(at, f64::INFINITY);
    session.poll(at) == Err(Ending::Outgrown)
}

#[test]
fn an_edge_with_a_line_holds_a_trial_back_unless_much_of_what_it_sends_is_dropped() {
    assert!(!leaves_a_line(10));
    assert!(leaves_a_line(30));
}

/// A pause of the edge can pass for a flood. The edge ignores each repeat, and answers each hello.
#[test]
fn a_burst_that_was_dropped_whole_is_asked_for_anew_within_a_second_in_a_flood_too() {
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(0..64) });
    exchange.set_file_length(id, RUN_BYTES as u64);
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(COPIES_MAX));
    let mut session = Session::new(at, outbox, millis(40));
    let mut welcome = Vec::new();
    Header { kind: Kind::Welcome, ..Header::hello(1) }.encode(&mut welcome);
    let mut is_asked_anew = false;
    while !is_asked_anew {
        assert!(at.now < Time::ZERO + millis(1000), "it still repeats a request that was served");
        session.poll(at).unwrap();
        let mut has_said_hello = false;
        session.outbox.flush(at.now, |datagram| {
            let Ok(Datagram::Message(header, body)) = Datagram::decode(datagram) else { return };
            has_said_hello |= header.kind == Kind::Hello;
            let mut requests = Request::decode_all(body).map_while(Result::ok);
            is_asked_anew |= requests.any(|it| matches!(it, Request::Frames(ask) if ask.is_repair));
        });
        at.now += millis(10);
        if has_said_hello {
            session.receive(at, &welcome).unwrap();
        }
    }
}

#[test]
fn a_burst_that_was_dropped_after_a_short_wait_in_line_is_soon_asked_for_anew() {
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(0..64) });
    exchange.set_file_length(id, RUN_BYTES as u64);
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, millis(10));
    let mut answer = Vec::new();
    loop {
        assert!(at.now < Time::ZERO + millis(400), "it still waits for its turn");
        session.receive(at, &std::mem::take(&mut answer)).unwrap();
        session.poll(at).unwrap();
        let mut asks = Vec::new();
        session.outbox.flush(at.now, |datagram| {
            let Ok(Datagram::Message(_, body)) = Datagram::decode(datagram) else { return };
            for request in Request::decode_all(body) {
                if let Ok(Request::Frames(ask)) = request {
                    asks.push(ask);
                }
            }
        });
        match asks.last() {
            Some(ask) if at.now == Time::ZERO => {
                Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut answer);
                Notice::InLine { first: 1, last: ask.number }.encode(&mut answer);
            }
            Some(_) if asks.iter().any(|ask| ask.is_repair) => return,
            Some(ask) => {
                answer.extend(Frame::header(ask.label, ask.frames.start));
                answer.extend([0; FRAME_PAYLOAD_BYTES]);
            }
            None => {}
        }
        at.now += millis(10);
    }
}
