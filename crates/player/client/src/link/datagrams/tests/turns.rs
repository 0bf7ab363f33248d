//! An overloaded edge, whose turns end within requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::datagram::{FramesAsk, Header, Kind, Notice, RunLayout};
use ridgeline_wire::{Ask, Span};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use super::edge::Edge;
use super::line::millis;
use crate::link::exchange::Exchange;

const TURN_FRAMES: usize = 23;
const TURN_EVERY_MS: u64 = 700;
const ROUND_TRIP: Duration = millis(40);

fn in_line(queue: &VecDeque<FramesAsk>) -> Option<Vec<u8>> {
    let numbers = queue.iter().map(|ask| ask.number);
    let mut bytes = Vec::new();
    Header { kind: Kind::Notices, ..Header::hello(1) }.encode(&mut bytes);
    Notice::InLine { first: numbers.clone().min()?, last: numbers.max()? }.encode(&mut bytes);
    Some(bytes)
}

/// Downloads a run on a line that loses the frames sent at these places. Gives how many were sent.
/// The edge says that the rest is in line each half second, and also after each turn if it `is_prompt`.
fn frames_sent(lost: &[usize], is_prompt: bool) -> usize {
    let mut edge = Edge::new(RUN_BYTES as u64, Duration::ZERO, Duration::ZERO);
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    let id = exchange.ask(Ask::Run { name: NameId([7; 32]), span: Span::starting(0..64) });
    exchange.set_file_length(id, RUN_BYTES as u64);
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, ROUND_TRIP);
    let mut queue = VecDeque::new();
    let mut line = VecDeque::new();
    let mut sent = 0;
    let mut segments = 0;
    let mut progressed = 0;
    for millisecond in 1..60_000 {
        session.poll(at).unwrap();
        let queued = queue.len();
        session.outbox.flush(at.now, |datagram| {
            queue.extend(edge.receive(at.now, datagram).1.into_iter().map(|(_, ask)| ask));
        });
        let arrival = at.now + ROUND_TRIP;
        let has_had_turn = is_prompt && millisecond % TURN_EVERY_MS == 1;
        if queue.len() > queued || millisecond % 500 == 0 || has_had_turn {
            line.extend(in_line(&queue).map(|notice| (arrival, notice)));
            queue.make_contiguous().sort_by_key(|ask| !ask.is_repair);
        }
        for _ in 0..if millisecond % TURN_EVERY_MS == 0 { TURN_FRAMES } else { 0 } {
            let Some(ask) = queue.front_mut() else { break };
            let index = ask.frames.next().unwrap();
            let one = FramesAsk { frames: index..index + 1, ..*ask };
            queue.pop_front_if(|ask| ask.frames.is_empty());
            sent += 1;
            if !lost.contains(&sent) {
                line.push_back((arrival, edge.serve(at.now, &one).remove(0).1.remove(0)));
            }
        }
        at.now += millis(1);
        while let Some((_, datagram)) = line.pop_front_if(|(arrival, _)| *arrival <= at.now) {
            session.receive(at, &datagram).unwrap();
        }
        if at.exchange.segments(id) > segments {
            segments = at.exchange.segments(id);
            progressed = millisecond;
        }
        assert!(millisecond - progressed < 3 * TURN_EVERY_MS - 50, "a repair has missed a turn");
        if at.exchange.outcome(id) == Some(Ok(())) {
            return sent;
        }
    }
    panic!("only {} segments came in {sent} frames", at.exchange.segments(id));
}

#[test]
fn only_lost_frames_are_asked_for_again_when_turns_end_within_requests() {
    let frames = RunLayout::new(RUN_BYTES as u64, 0).unwrap().frames().len();
    for is_prompt in [false, true] {
        assert_eq!(frames_sent(&[], is_prompt), frames);
        assert_eq!(frames_sent(&[100, 205, 301, 395, 502, 610], is_prompt), frames + 6);
    }
}
