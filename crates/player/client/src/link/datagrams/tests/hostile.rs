//! An edge that answers with any frames and notices, at any time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{Name, Time};
use ridgeline_wire::datagram::{
    Datagram, FRAME_PAYLOAD_BYTES, Frame, FramesAsk, Header, Kind, Notice, RecordAsk, Request,
};
use ridgeline_wire::{Ask, Refusal, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Ending, Session, Surroundings};
use crate::link::exchange::Exchange;

fn answer(request: Request, random: &mut Rng) -> Vec<Vec<u8>> {
    let (Request::Frames(FramesAsk { number, label, frames, .. })
    | Request::Record(RecordAsk { number, label, frames, .. })) = request
    else {
        return Vec::new();
    };
    let notices = [
        Notice::Fetching(number),
        Notice::InLine { first: random.u32(..=number), last: number },
        Notice::Refused(number, Refusal::PastEnd),
        Notice::Unconfirmed,
    ];
    let mut datagrams = Vec::new();
    if let Some(notice) = notices.get(random.usize(..24)) {
        let mut bytes = Vec::new();
        Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut bytes);
        notice.encode(&mut bytes);
        datagrams.push(bytes);
    }
    for index in frames {
        let length = random.usize(..8 * FRAME_PAYLOAD_BYTES).min(FRAME_PAYLOAD_BYTES);
        let frame = [&Frame::header(label, index)[..], &vec![random.u8(..8); length]].concat();
        let copies = [0, 2].get(random.usize(..20)).copied().unwrap_or(1);
        datagrams.extend(std::iter::repeat_n(frame, copies));
    }
    datagrams
}

/// Gives the number of asks that are still open after a minute.
fn play(random: &mut Rng) -> Result<usize, Ending> {
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let mut ids = vec![exchange.ask(Ask::StrictChallenge), exchange.ask(Ask::Gap { position: 0 })];
    let mut lengths = Vec::new();
    for _ in 0..4 {
        let name = format!("/studio/{}", random.u8(..3)).parse::<Name>().unwrap().id();
        let first = random.u32(..2) * random.u32(..64);
        let span = Span::starting(first..random.u32(first + 1..=64));
        let id = exchange.ask(Ask::Run { name, span });
        ids.push(id);
        lengths.push((id, random.u64(..2 * RUN_BYTES as u64) >> (random.u8(..4) * 6)));
    }
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::new(None) };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, Duration::from_millis(random.u64(..3) * 30));
    let mut on_the_way = Vec::new();
    while ids.iter().any(|&id| at.exchange.is_open(id))
        && at.now < Time::ZERO + Duration::from_secs(60)
    {
        if let Some((id, length)) = lengths.pop_if(|_| random.u8(..40) == 0) {
            at.exchange.set_file_length(id, length);
        }
        session.poll(at)?;
        session.outbox.flush(at.now, |datagram| {
            let Ok(Datagram::Message(Header { kind: Kind::Requests, .. }, body)) =
                Datagram::decode(datagram)
            else {
                return;
            };
            for request in Request::decode_all(body) {
                let delay = random.u64(..3) * 20;
                let jitter = random.u64(..2) * 10;
                for datagram in answer(request.unwrap(), random) {
                    let due = at.now + Duration::from_millis(delay + random.u64(..=jitter));
                    on_the_way.push((due, datagram));
                }
            }
        });
        at.now += Duration::from_millis(random.u64(..3));
        for (_, datagram) in Vec::from_iter(on_the_way.extract_if(.., |(due, _)| *due <= at.now)) {
            session.receive(at, &datagram)?;
        }
    }
    Ok(ids.iter().filter(|&&id| at.exchange.is_open(id)).count())
}

#[test]
fn whatever_an_edge_sends_each_ask_ends_or_the_session_does() {
    let mut finished = 0;
    for seed in 0..2000 {
        if let Ok(open) = play(&mut Rng::with_seed(seed)) {
            assert_eq!(open, 0, "seed {seed}");
            finished += 1;
        }
    }
    assert!(finished > 1000, "{finished}");
}
