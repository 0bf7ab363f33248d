//! The data port on UDP: what is answered, what stops it, and who gets nothing.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;

use ridgeline_filter::Tokens;
use ridgeline_frontend::ServeSettings;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::testing::name;
use ridgeline_ticket::{Challenge, Held};
use ridgeline_wire::datagram::{
    Datagram, FRAME_BYTES, FramesAsk, HEADER_BYTES, Header, Intent, Kind, Label, NO_CHALLENGE,
    Notice, PROOF_FRAMES, Pacing, RUN_FRAMES_MAX, RecordAsk, Request, RunLayout,
    UNCONFIRMED_BYTES_MIN, decode_counted,
};
use ridgeline_wire::{Advice, Ask, Refusal, Span, Voucher};

use crate::harness::{Edge, PATIENCE, eventually};
use crate::tickets::{FILE as PAID_FILE, sell, ticket};

const PATCH: &str = "/studio/patch";

/// Frames that fit the smallest receive buffer.
const STEP: usize = 50;

/// The label of the record that marks the end of an answer.
const MARK: Label = Label::new(1);

struct Player {
    socket: UdpSocket,
    header: Header,
    number: u32,
    /// Whether it returns challenges, as one that receives at its address can.
    confirms: bool,
}

#[derive(Default)]
struct Answer {
    frames: Vec<(u16, Vec<u8>)>,
    notices: Vec<Notice>,
}

fn socket_to(edge: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(if edge.is_ipv6() { "[::1]:0" } else { "127.0.0.1:0" }).unwrap();
    connected(socket, edge)
}

fn connected(socket: UdpSocket, edge: SocketAddr) -> UdpSocket {
    socket.connect(edge).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

impl Player {
    fn of(edge: &Edge) -> Self {
        Self::at(edge.frontend.ports().data)
    }

    fn at(edge: SocketAddr) -> Self {
        Self::over(socket_to(edge))
    }

    fn over(socket: UdpSocket) -> Self {
        let header = Header::hello(fastrand::u64(..));
        let mut player = Self { socket, header, number: 0, confirms: true };
        player.send(&[]);
        let (welcome, _) = player.message();
        assert_eq!((welcome.kind, welcome.session), (Kind::Welcome, header.session));
        player.header = Header { kind: Kind::Requests, ..welcome };
        player
    }

    fn send(&self, requests: &[Request]) {
        let mut bytes = Vec::new();
        self.header.encode(&mut bytes);
        for request in requests {
            request.encode(&mut bytes);
        }
        self.socket.send(&bytes).unwrap();
    }

    fn datagram(&self) -> Vec<u8> {
        let mut bytes = vec![0; 2 * FRAME_BYTES];
        let length = self.socket.recv(&mut bytes).unwrap();
        bytes.truncate(length);
        bytes
    }

    fn message(&self) -> (Header, Vec<u8>) {
        let bytes = self.datagram();
        let Ok(Datagram::Message(header, body)) = Datagram::decode(&bytes) else {
            panic!("a frame")
        };
        (header, body.to_vec())
    }

    /// Adds the next datagram to `answer`, and says whether it is the mark.
    fn receive(&mut self, answer: &mut Answer) -> bool {
        match Datagram::decode(&self.datagram()).unwrap() {
            Datagram::Frame(frame) if frame.label == MARK => {
                assert_eq!(decode_counted(frame.payload), Ok(&b"a record"[..]));
                return true;
            }
            Datagram::Frame(frame) => answer.frames.push((frame.index, frame.payload.to_vec())),
            Datagram::Message(header, body) => {
                assert_eq!((header.kind, header.session), (Kind::Notices, self.header.session));
                if self.confirms {
                    self.header.challenge = header.challenge;
                }
                answer.notices.extend(Notice::decode_all(body).map(Result::unwrap));
            }
        }
        false
    }

    fn until(&mut self, is_enough: impl Fn(&Answer) -> bool) -> Answer {
        let mut answer = Answer::default();
        while !is_enough(&answer) {
            self.receive(&mut answer);
        }
        answer
    }

    /// All that comes before the answer to an ask for a record.
    fn rest(&mut self) -> Answer {
        self.number += 1;
        let ask = Some(Ask::Gap { position: 0 });
        let mark = RecordAsk { number: self.number, label: MARK, frames: 0..12, ask };
        self.send(&[Request::Record(mark)]);
        let mut answer = Answer::default();
        while !self.receive(&mut answer) {}
        answer
    }

    /// Asks for a record, in a session that shows `ticket`.
    fn record(&mut self, ticket: &Held, ask: Ask) -> Vec<u8> {
        self.number += 1;
        let label = Label::new(1 + u64::from(self.number));
        let ask = RecordAsk { number: self.number, label, frames: 0..12, ask: Some(ask) };
        self.send(&[Request::Credential(ticket.credential()), Request::Record(ask)]);
        let answer = self.until(|answer| !answer.frames.is_empty());
        decode_counted(&answer.frames[0].1).unwrap().to_vec()
    }

    fn ask(&mut self, path: &str, run: u32, frames: Range<u16>) -> FramesAsk {
        self.number += 1;
        let name = name(path).id();
        let label = Label::common(name, run);
        let pacing = Pacing::default();
        FramesAsk {
            number: self.number,
            label,
            frames,
            name,
            run,
            pacing,
            is_repair: false,
            voucher: None,
        }
    }

    fn get(&mut self, ask: FramesAsk) -> Result<Answer, Refusal> {
        let count = ask.frames.len();
        self.send(&[Request::Frames(ask)]);
        let answer =
            self.until(|answer| answer.frames.len() == count || answer.refusal().is_some());
        match answer.refusal() {
            Some(why) if answer.frames.is_empty() => Err(why),
            _ => Ok(answer),
        }
    }

    fn start_of_patch(&mut self) -> Result<(), Refusal> {
        let ask = self.ask(PATCH, 0, 2..12);
        self.get(ask).map(drop)
    }

    /// The proof and the content of each run.
    fn download(&mut self, path: &str, length: usize, label: Option<Label>) -> [Vec<Vec<u8>>; 2] {
        let mut proofs = Vec::new();
        let mut runs = Vec::new();
        for (run, layout) in (0..).map_while(|run| Some((run, RunLayout::new(length as u64, run)?)))
        {
            let mut frames = BTreeMap::new();
            for first in layout.frames().step_by(STEP) {
                let ask = self.ask(path, run, first..layout.frames().end.min(first + STEP as u16));
                let ask = FramesAsk { label: label.unwrap_or(ask.label), ..ask };
                frames.extend(self.get(ask).unwrap().frames);
            }
            let content = frames.split_off(&PROOF_FRAMES);
            let counted = Vec::from_iter(frames.into_values().flatten());
            proofs.push(decode_counted(&counted).unwrap().to_vec());
            runs.push(Vec::from_iter(content.iter().flat_map(|(&index, payload)| {
                payload[..layout.bytes_of(index..index + 1).len()].iter().copied()
            })));
        }
        [proofs, runs]
    }
}

impl Answer {
    fn refusal(&self) -> Option<Refusal> {
        self.notices.iter().find_map(|notice| match notice {
            Notice::Refused(_, why) | Notice::TurnedAway(why) => Some(*why),
            _ => None,
        })
    }
}

/// An edge that holds the patch's first run ready-framed.
fn edge_with_framed_patch() -> Edge {
    let edge = Edge::start_with_memory(64);
    edge.publish(PATCH, RUN_BYTES);
    eventually(|| {
        Player::of(&edge).download(PATCH, RUN_BYTES, None);
        edge.relay.metrics().framed_bytes.get() > 0
    });
    edge
}

#[test]
fn files_of_every_shape_come_whole_with_their_proofs_cold_warm_and_ready_framed() {
    let edge = Edge::start_with_memory(64);
    edge.shelf.state().cold = true;
    let mut player = Player::of(&edge);
    for length in [0, 1, 1367, SEGMENT_BYTES, 22 * SEGMENT_BYTES, 2 * RUN_BYTES - 5] {
        let path = format!("/studio/{length}");
        let bytes = edge.publish(&path, length);
        let signed = edge.shelf.state().signed(&path).proofs.clone();
        for label in [None, None, None, None, Some(Label::new(99))] {
            let [proofs, runs] = player.download(&path, length, label);
            assert!(proofs == signed && runs.concat() == bytes, "{length} bytes");
        }
    }
    eventually(|| edge.relay.metrics().framed_bytes.get() > 0);
    let past_the_end = player.ask("/studio/1", 1, 0..5);
    assert_eq!(player.get(past_the_end).err(), Some(Refusal::PastEnd));
    assert_eq!(player.start_of_patch(), Err(Refusal::NotFound));
}

#[test]
fn an_edge_on_every_address_answers_from_the_one_that_was_asked() {
    let has_ipv6 = UdpSocket::bind("[::1]:0").is_ok();
    let cases = [("0.0.0.0:0", "127.0.0.9"), ("[::]:0", "127.0.0.9"), ("[::]:0", "::1")];
    for (listen, asked) in &cases[..if has_ipv6 { 3 } else { 1 }] {
        let edge = Edge::start_with(listen, &ServeSettings::default());
        let bytes = edge.publish(PATCH, 100_000);
        let address = SocketAddr::new(asked.parse().unwrap(), edge.frontend.ports().data.port());
        assert!(Player::at(address).download(PATCH, bytes.len(), None)[1] == [bytes]);
    }
}

#[test]
fn an_unproved_address_gets_no_more_bytes_than_were_sent_in_its_name() {
    let edge = Edge::start();
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    player.start_of_patch().unwrap();
    player.rest();

    // Its token is replayed from another port, as after a change of NAT.
    player.socket = socket_to(edge.frontend.ports().data);
    let ask = Request::Frames(player.ask(PATCH, 0, 0..40));
    player.send(std::slice::from_ref(&ask));
    let (welcome, body) = player.message();
    assert_eq!((welcome.kind, body.len()), (Kind::Welcome, 0));

    let mut hello = Vec::new();
    Header::hello(1).encode(&mut hello);
    hello.resize(FRAME_BYTES, 0);
    player.socket.send(&hello).unwrap();
    assert_eq!(player.message().1.len(), FRAME_BYTES - HEADER_BYTES);

    player.header.token = welcome.token;
    player.send(&[ask]);
    assert_eq!(player.until(|answer| !answer.notices.is_empty()).notices, [Notice::Closed]);
    player.start_of_patch().unwrap();
}

#[test]
fn a_true_token_draws_one_window_however_its_holder_asks_unless_it_receives() {
    let edge = edge_with_framed_patch();
    let before = edge.metric("serve_content_bytes_total");
    let sent = || edge.metric("serve_content_bytes_total") - before;
    let mut bot = Player { confirms: false, ..Player::of(&edge) };
    for session in 0..20 {
        bot.header = Header { session, challenge: NO_CHALLENGE, ..bot.header };
        let ask = Request::Frames(bot.ask(PATCH, 0, 0..RUN_FRAMES_MAX));
        bot.send(&[ask]);
        bot.send(&[Request::Close]);
        bot.header.challenge = session as u32 + 1;
        bot.send(&[Request::Close]);
        eventually(|| sent() > UNCONFIRMED_BYTES_MIN * 9 / 10);
    }
    // Its socket has overflowed, but the edge repeats its notices. A busy edge may have turned the last
    // sessions away. A welcome shows that it has read them all.
    let mut hello = Vec::new();
    Header::hello(0).encode(&mut hello);
    let mut is_all_read = false;
    let notices = loop {
        match Datagram::decode(&bot.datagram()).unwrap() {
            Datagram::Frame(_) => {}
            Datagram::Message(Header { kind: Kind::Welcome, .. }, _) => is_all_read = true,
            Datagram::Message(header, _) if is_all_read => break header,
            Datagram::Message(..) => _ = bot.socket.send(&hello).unwrap(),
        }
    };
    let blind = sent();
    assert!(blind < UNCONFIRMED_BYTES_MIN + (64 << 10), "{blind}");

    bot.header = Header { kind: Kind::Requests, ..notices };
    bot.send(&[]);
    eventually(|| sent() > blind);
}

#[test]
fn an_ask_is_answered_once_and_only_a_true_repair_is_left_out_of_the_usage() {
    let edge = Edge::start();
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    let ask = player.ask(PATCH, 0, 2..14);
    player.get(ask.clone()).unwrap();
    player.send(&[Request::Frames(ask.clone()), Request::Frames(ask)]);
    let repair = FramesAsk { is_repair: true, ..player.ask(PATCH, 0, 8..26) };
    let frames = player.get(repair).unwrap().frames;
    assert!(frames.iter().map(|(index, _)| *index).eq(8..26));
    assert_eq!(player.rest().frames, []);

    player.send(&[Request::Close]);
    eventually(|| edge.metric("udp_sessions") == 0);
    let Edge { shelf, frontend, .. } = edge;
    drop(frontend);
    assert_eq!(shelf.state().served_bytes, 2 * SEGMENT_BYTES as i64);
}

#[test]
fn a_frame_counts_once_in_the_usage_if_its_repair_is_served_before_its_original() {
    let edge = Edge::start();
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    let original = player.ask(PATCH, 0, 2..26);
    let repair = FramesAsk { is_repair: true, ..player.ask(PATCH, 0, 2..14) };
    let second_download = player.ask(PATCH, 0, 2..14);
    for ask in [repair, original, second_download] {
        player.get(ask).unwrap();
    }

    player.send(&[Request::Close]);
    eventually(|| edge.metric("udp_sessions") == 0);
    let Edge { shelf, frontend, .. } = edge;
    drop(frontend);
    assert_eq!(shelf.state().served_bytes, 3 * SEGMENT_BYTES as i64);
}

#[test]
fn no_frame_leaves_without_a_lease_and_a_live_name() {
    let edge = edge_with_framed_patch();
    let mut player = Player::of(&edge);
    player.start_of_patch().unwrap();
    edge.shelf.state().lease_lapsed = true;
    assert_eq!(player.start_of_patch(), Err(Refusal::Unavailable));
    assert_eq!(Player::of(&edge).start_of_patch(), Err(Refusal::Unavailable));
    edge.shelf.state().lease_lapsed = false;

    player.start_of_patch().unwrap();
    edge.shelf.state().is_behind = true;
    assert_eq!(player.start_of_patch(), Err(Refusal::Busy));
    edge.shelf.state().is_behind = false;

    player.start_of_patch().unwrap();
    edge.shelf.state().retire(PATCH);
    assert_eq!(player.start_of_patch(), Err(Refusal::NotFound));
}

#[test]
fn a_revocation_stops_a_paced_ask_even_where_its_bursts_are_paid_for() {
    let edge = edge_with_framed_patch();
    let key = edge.shelf.state().signed(PATCH).file.key;
    edge.publish("/other/file", 1);
    let mut player = Player::of(&edge);
    // This ask would last 50 s.
    let pacing = Pacing { burst: 1, micros_per_frame: u16::MAX };
    let slow = FramesAsk { pacing, ..player.ask(PATCH, 0, 0..RUN_FRAMES_MAX) };
    player.send(&[Request::Frames(slow)]);
    player.until(|answer| answer.frames.len() == 3);
    edge.shelf.state().revoked.insert(key);
    let refusal = player.until(|answer| answer.refusal().is_some()).refusal();
    assert_eq!(refusal, Some(Refusal::Revoked));

    // The session's pace puts this behind all that was paid for.
    let other = player.ask("/other/file", 0, 2..3);
    assert_eq!(player.get(other).unwrap().frames[0].0, 2);
    assert_eq!(player.start_of_patch(), Err(Refusal::Revoked));
}

#[test]
fn a_miss_is_announced_and_steps_aside_for_hits() {
    let edge = edge_with_framed_patch();
    edge.publish("/studio/cold", 5000);
    edge.shelf.state().stuck = Some(name("/studio/cold").id());
    let mut player = Player::of(&edge);
    let miss = player.ask("/studio/cold", 0, 0..40);
    let fetching = Notice::Fetching(miss.number);
    player.send(&[Request::Frames(miss)]);
    assert_eq!(player.until(|answer| answer.notices.len() == 2).notices, [fetching; 2]);
    player.start_of_patch().unwrap();

    edge.shelf.unstick();
    let frames = player.until(|answer| answer.frames.len() == 5).frames;
    assert!(frames.iter().map(|(index, _)| *index).eq(1..6));

    edge.publish("/studio/lost", 5000);
    edge.shelf.state().lost_from = Some(0);
    let lost = player.ask("/studio/lost", 0, 2..4);
    assert_eq!(player.get(lost).err(), Some(Refusal::Unavailable));
}

#[test]
fn an_intent_fetches_just_its_segments_and_only_so_far_ahead() {
    let edge = Edge::start_with_memory(256);
    edge.publish(PATCH, 20 * RUN_BYTES);
    let intent = |number, indexes| {
        Request::Intent(Intent { number, name: name(PATCH).id(), span: Span::starting(indexes) })
    };
    let mut player = Player::of(&edge);
    player.send(&[intent(100, 3..9)]);
    assert_eq!(player.rest().frames, []);
    eventually(|| edge.shelf.state().asked == [3, 4, 5, 6, 7, 8]);

    player.send(&Vec::from_iter((1..20).map(|run| intent(100 + run, run * 64..run * 64 + 64))));
    eventually(|| edge.shelf.state().asked.len() > 6);
    player.rest();
    let fetched = edge.shelf.state().asked.len() * SEGMENT_BYTES;
    assert!(fetched <= ridgeline_relay::limits::TRUSTED_BYTES + RUN_BYTES, "{fetched}");
}

#[test]
fn a_new_player_that_states_a_slow_pace_has_little_fetched_ahead() {
    let edge = Edge::start_with_memory(256);
    edge.publish(PATCH, 8 * RUN_BYTES);
    let mut player = Player::of(&edge);
    let pacing = Pacing { burst: 12, micros_per_frame: 5000 };
    let ask = FramesAsk { pacing, ..player.ask(PATCH, 0, 2..26) };
    let intents = (0..8).map(|run| {
        let span = Span::starting(run * 64..run * 64 + 64);
        Request::Intent(Intent { number: 100 + run, name: name(PATCH).id(), span })
    });
    player.send(&Vec::from_iter(intents.chain([Request::Frames(ask)])));
    player.until(|answer| answer.frames.len() == 24);
    let fetched = edge.shelf.state().asked.len() * SEGMENT_BYTES;
    assert!(fetched <= RUN_BYTES / 2, "{fetched}");
}

#[test]
fn asks_past_the_bound_cost_no_answer_and_can_be_sent_again() {
    let edge = Edge::start();
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    // Each would take 50 s, so all stay open.
    let pacing = Pacing { burst: 1, micros_per_frame: u16::MAX };
    for _ in 0..ridgeline_wire::frame::ASKS_OPEN_MAX / 16 {
        let slow = |_| FramesAsk { pacing, ..player.ask(PATCH, 0, 0..RUN_FRAMES_MAX) };
        let asks = [(); 16].map(slow).map(Request::Frames);
        player.send(&asks);
    }
    let absent = [Request::Frames(player.ask("/studio/absent", 0, 0..1))];
    player.send(&absent);
    eventually(|| edge.metric("udp_excess_total") == 1);
    player.send(&[Request::Cancel(1)]);
    player.send(&absent);
    let refusal = player.until(|answer| answer.refusal().is_some()).refusal();
    assert_eq!(refusal, Some(Refusal::NotFound));
}

#[test]
fn players_on_a_full_uplink_are_told_that_they_are_in_line() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    eventually(|| {
        let ask = player.ask(PATCH, 0, 0..STEP as u16);
        let in_line = Notice::InLine { first: ask.number, last: ask.number };
        player.get(ask).unwrap().notices.contains(&in_line)
    });
}

#[test]
fn a_player_learns_how_many_others_want_a_name_and_counts_once() {
    let edge = Edge::start();
    let ticket = Held::parse(ticket("login").as_bytes()).unwrap();
    let demand =
        |player: &mut Player, path| player.record(&ticket, Ask::Demand { name: name(path).id() });
    let mut players = [(); 3].map(|()| Player::of(&edge));
    assert_eq!(players.each_mut().map(|player| demand(player, PATCH)), [[0], [1], [2]]);
    assert_eq!(demand(&mut players[0], PATCH), [2]);
    assert_eq!(demand(&mut players[0], "/studio/other"), [0]);
    assert_eq!(demand(&mut players[0], PATCH), [2]);
}

#[test]
fn a_player_that_is_turned_away_from_a_full_uplink_is_told_how_long_to_wait() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut crowd = Vec::new();
    eventually(|| {
        // So small an uplink has room for few welcomes.
        std::thread::sleep(ridgeline_frontend::limits::SWEEP_EVERY);
        let socket = UdpSocket::bind(format!("127.0.{}.1:0", 1 + crowd.len())).unwrap();
        let mut player = Player::over(connected(socket, edge.frontend.ports().data));
        let ask = player.ask(PATCH, 0, 0..RUN_FRAMES_MAX);
        player.send(&[Request::Frames(ask)]);
        let is_answer =
            |notice: &Notice| matches!(notice, Notice::InLine { .. } | Notice::Refused(..));
        let answer = player.until(|it| !it.frames.is_empty() || it.notices.iter().any(is_answer));
        crowd.push(player);
        if answer.refusal() != Some(Refusal::Busy) {
            return false;
        }
        let [.., Notice::Advice(advice), Notice::Refused(..)] = answer.notices[..] else {
            panic!("{:?}", answer.notices)
        };
        assert!(advice.is_full && advice.wait() >= ridgeline_wire::frame::IN_LINE_FOR);
        true
    });
}

#[test]
fn a_player_is_told_when_the_uplink_fills_and_when_it_has_room_again() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    let says = |answer: Answer, is_full| {
        // It is alone on an uplink of 117 kB/s.
        let has_share = |it: Advice| it.share().is_some_and(|share| (6e4..2e5).contains(&share));
        let fits = |it: Advice| it.is_full == is_full && has_share(it) == is_full;
        answer.notices.iter().any(|notice| matches!(*notice, Notice::Advice(it) if fits(it)))
    };
    eventually(|| {
        let ask = player.ask(PATCH, 0, 0..STEP as u16);
        says(player.get(ask).unwrap(), true)
    });
    eventually(|| says(player.rest(), false));
}

#[test]
fn a_repair_passes_the_asks_that_are_in_line() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    let first = player.ask(PATCH, 0, 0..STEP as u16);
    player.get(first).unwrap();
    let mut asks = Vec::from_iter((0..8).map(|_| player.ask(PATCH, 0, 10..STEP as u16)));
    asks.push(FramesAsk { is_repair: true, ..player.ask(PATCH, 0, 5..6) });
    player.send(&Vec::from_iter(asks.into_iter().map(Request::Frames)));
    let mut answer = Answer::default();
    while answer.frames.last().is_none_or(|(index, _)| *index != 5) {
        assert!(answer.frames.len() < 3 * STEP, "the repair waits behind them");
        player.receive(&mut answer);
    }
}

#[test]
fn a_segments_worth_of_repairs_and_no_more_is_sent_between_two_turns() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut player = Player::of(&edge);
    let fills_the_uplink = player.ask(PATCH, 0, 0..STEP as u16);
    player.get(fills_the_uplink).unwrap();
    let long = player.ask(PATCH, 0, 100..RUN_FRAMES_MAX);
    player.send(&[Request::Frames(long)]);
    // A turn of 48 frames comes each half second, and may fall into a try.
    let is_repaired_alone = |_| {
        player.until(|answer| answer.frames.iter().any(|(index, _)| *index >= 100));
        player.rest();
        let repair = FramesAsk { is_repair: true, ..player.ask(PATCH, 0, 2..30) };
        player.send(&[Request::Frames(repair)]);
        player.until(|answer| answer.frames.iter().any(|(index, _)| *index == 2));
        player.rest().frames.iter().map(|(index, _)| *index).eq(3..14)
    };
    assert!((0..5).any(is_repaired_alone));
}

#[test]
fn a_session_in_good_standing_cannot_have_any_number_of_datagrams_read_out_of_turn() {
    let serve = ServeSettings { uplink_mbit: 1.try_into().ok(), ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut bot = Player::of(&edge);
    // It waits half a second for each turn, and one that is kept waiting runs up no debt.
    let ask = Request::Frames(bot.ask(PATCH, 0, 0..RUN_FRAMES_MAX));
    bot.send(&[ask]);
    bot.until(|answer| !answer.frames.is_empty());
    for _ in 0..200 {
        bot.send(&[]);
    }
    eventually(|| edge.metric("udp_excess_total") > 0);
}

#[test]
fn a_session_that_shows_only_a_welcomes_token_is_sent_its_own() {
    let edge = Edge::start();
    let player = Player::of(&edge);
    assert!(!Tokens::is_for_session(player.header.token));
    for _ in ["the first notices", "those were lost"] {
        player.send(&[]);
        assert!(Tokens::is_for_session(player.message().0.token));
    }
}

#[test]
fn idle_sessions_make_room_for_a_newcomer_and_all_are_told_of_a_stop() {
    let serve = ServeSettings { connections_max: 8, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &serve);
    edge.publish(PATCH, RUN_BYTES);
    let mut idle = Vec::from_iter((0..12).map(|_| Player::of(&edge)));
    for player in &mut idle {
        player.rest();
    }
    let mut player = Player::of(&edge);
    player.start_of_patch().unwrap();
    assert_eq!(edge.metric("udp_sessions"), 8);

    drop(edge);
    player.until(|answer| answer.notices.contains(&Notice::Closed));
}

#[test]
fn any_ask_gets_just_those_of_its_frames_that_exist() {
    let edge = edge_with_framed_patch();
    edge.shelf.state().cold = true;
    let mut paths = vec![PATCH.to_owned()];
    for length in [0, 1, SEGMENT_BYTES + 1, RUN_BYTES / 2 + 1, 2 * RUN_BYTES + 1] {
        paths.push(format!("/studio/{length}"));
        edge.publish(paths.last().unwrap(), length);
    }
    let random = &mut fastrand::Rng::with_seed(1);
    for _ in 0..10 {
        let mut player = Player::of(&edge);
        for _ in 0..40 {
            let path = random.choice(&paths).unwrap();
            let run = random.u32(..6).saturating_sub(3);
            let first = random.u16(..RUN_FRAMES_MAX) >> random.u8(..10);
            let end = RUN_FRAMES_MAX.min(first + random.u16(1..STEP as u16));
            let mut ask = player.ask(path, run, first..end);
            ask.pacing = Pacing { burst: random.u8(..) >> 4, micros_per_frame: random.u16(..200) };
            ask.is_repair = random.bool();
            if random.bool() {
                ask.label = Label::new(random.u64(2..100));
            }
            player.number += 1;
            let segment = random.u32(..200);
            let span = Span::starting(segment..segment + random.u32(1..64));
            let intent = Request::Intent(Intent { number: player.number, name: ask.name, span });
            let length = edge.shelf.state().signed(path).file.length;
            let existing = RunLayout::new(length, run).map_or(0..0, RunLayout::frames);
            let due = Vec::from_iter((first..end).filter(|index| existing.contains(index)));
            let cancel = Request::Cancel(ask.number - 1);
            player.send(&[Request::Frames(ask), intent, cancel]);
            let answer = player.until(|answer| {
                answer.refusal().is_some() || answer.frames.len() == due.len().max(1)
            });
            assert_eq!(answer.refusal(), due.is_empty().then_some(Refusal::PastEnd));
            assert_eq!(Vec::from_iter(answer.frames.iter().map(|(index, _)| *index)), due);
        }
    }
}

#[test]
fn someone_who_sees_a_buyers_datagrams_gets_no_other_paid_name() {
    const OTHER: &str = "/studio/dlc/music";
    let edge = Edge::start();
    for path in [PAID_FILE, OTHER, PATCH] {
        edge.publish(path, 2 * RUN_BYTES);
    }
    sell(&edge, &["login"]);
    let fetch = |player: &mut Player, (path, run, frames), voucher| {
        let ask = FramesAsk { voucher, ..player.ask(path, run, frames) };
        player.get(ask).map(drop)
    };
    let ticket = Held::parse(ticket("login").as_bytes()).unwrap();
    let mut buyer = Player::of(&edge);
    let challenge = Challenge::decode(&buyer.record(&ticket, Ask::StrictChallenge)).unwrap();
    buyer.record(&ticket, Ask::Prove(ticket.prove(challenge.key, None).unwrap()));
    let key = ticket.voucher_key(challenge).unwrap();
    let seen = Some(Voucher::for_frames(&key, name(PAID_FILE).id(), 0, &(2..12)));
    fetch(&mut buyer, (PAID_FILE, 0, 2..12), seen).unwrap();

    // It sends from the buyer's address, and knows only what has travelled in the clear.
    let mut onlooker = Player { socket: buyer.socket.try_clone().unwrap(), ..buyer };
    onlooker.record(&ticket, Ask::StrictChallenge);
    for wanted in [(PAID_FILE, 0, 2..13), (PAID_FILE, 1, 2..12), (OTHER, 0, 2..12)] {
        for voucher in [None, seen] {
            assert_eq!(fetch(&mut onlooker, wanted.clone(), voucher), Err(Refusal::NotEntitled));
        }
    }
    onlooker.start_of_patch().unwrap();
}

#[test]
fn small_downloads_put_no_address_in_debt_however_long_their_sessions_stay() {
    let edge = Edge::start();
    edge.publish(PATCH, 90_000);
    // Their sessions alone cost twice what an address may waste.
    let mut players = Vec::new();
    for _ in 0..40 {
        let mut player = Player::of(&edge);
        player.download(PATCH, 90_000, None);
        player.rest();
        players.push(player);
    }
    std::thread::sleep(2 * ridgeline_frontend::limits::LAP_TIME);
    let mut next = Player::of(&edge);
    next.download(PATCH, 90_000, None);
    assert_eq!(edge.metric("serve_excess_asks_total"), 0);
    for player in &players {
        player.send(&[Request::Close]);
    }
    eventually(|| edge.metric("udp_sessions") <= 1);
    Player::of(&edge).download(PATCH, 90_000, None);
    assert_eq!(edge.metric("serve_excess_asks_total"), 0);
}
