//! An edge that says it is fetching, and then answers sooner than its welcome did.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{Name, Time};
use ridgeline_wire::datagram::{
    Datagram, FRAME_PAYLOAD_BYTES, Frame, FramesAsk, Header, Kind, Notice, Request,
};
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use crate::link::exchange::Exchange;

/// The edge's answer. Most frames are lost, and have to be fetched for their repair.
fn answer(ask: &FramesAsk, random: &mut Rng) -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    if ask.is_repair {
        let mut notices = Vec::new();
        Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut notices);
        Notice::Fetching(ask.number).encode(&mut notices);
        datagrams.push(notices);
    }
    for index in ask
        .frames
        .clone()
        .filter(|&index| ask.is_repair || index == ask.frames.start || random.u8(..4) == 0)
    {
        datagrams.push([&Frame::header(ask.label, index)[..], &[0; FRAME_PAYLOAD_BYTES]].concat());
    }
    datagrams
}

#[test]
fn a_run_goes_on_after_a_fetched_repair_that_comes_early() {
    (0..20).for_each(download);
}

fn download(seed: u64) {
    let random = &mut Rng::with_seed(seed);
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let name = "/studio/patch".parse::<Name>().unwrap().id();
    let id = exchange.ask(Ask::Run { name, span: Span::starting(0..64) });
    exchange.set_file_length(id, RUN_BYTES as u64);
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::new(None) };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let round_trip = Duration::from_millis(40);
    let mut session = Session::new(at, outbox, round_trip);
    let mut on_the_way = Vec::new();
    for _ in 0..100_000 {
        session.poll(at).unwrap();
        session.outbox.flush(at.now, |datagram| {
            let Ok(Datagram::Message(_, body)) = Datagram::decode(datagram) else { return };
            for request in Request::decode_all(body) {
                if let Ok(Request::Frames(ask)) = request {
                    let delay = if ask.is_repair { Duration::ZERO } else { round_trip };
                    on_the_way.push((at.now + delay, ask));
                }
            }
        });
        at.now += Duration::from_millis(1);
        let due = Vec::from_iter(on_the_way.extract_if(.., |(due, _)| *due <= at.now));
        for datagram in due.iter().flat_map(|(_, ask)| answer(ask, random)) {
            session.receive(at, &datagram).unwrap();
        }
        if at.exchange.outcome(id) == Some(Ok(())) {
            return;
        }
    }
    panic!("seed {seed} hangs after {} segments", at.exchange.segments(id));
}
