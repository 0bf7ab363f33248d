//! Who gets in when bots hold every connection that an edge takes.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_frontend::ServeSettings;
use ridgeline_frontend::limits::{DEBTORS_PAUSE_MAX, PATIENCE, SWEEP_EVERY, TRICKLE_BYTES};
use socket2::SockRef;

use crate::harness::{Client, Edge, dial_from, dial_with_buffer, eventually};

const PLACES: u8 = 96;
const PATCH: &str = "/studio/patch";

/// An edge whose table is full of bots that have each just fetched `range`.
fn filled(source: impl Fn(u8) -> [u8; 4], range: &str) -> (Edge, Vec<Client<TcpStream>>) {
    let settings =
        ServeSettings { connections_max: PLACES.into(), workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    edge.publish(PATCH, 100_000);
    assert_eq!(edge.connect().fetch("GET", PATCH, &["Connection: close"]).status, 200);
    eventually(|| edge.metric("http_connections") == 0);
    let bot = |number| {
        let mut bot = Client::over(dial_from(source(number), edge.http()));
        assert_eq!(bot.fetch("GET", PATCH, &[range]).status, 206);
        bot
    };
    let bots = (0..PLACES).map(bot).collect();
    sleep(3 * SWEEP_EVERY);
    (edge, bots)
}

/// More players come and stay than there are spare places.
#[track_caller]
fn assert_served(edge: &Edge, source: impl Fn(u8) -> [u8; 4]) {
    let player = |number| {
        let mut player = Client::over(dial_from(source(number), edge.http()));
        assert_eq!(player.fetch("GET", PATCH, &[]).body.len(), 100_000);
        player
    };
    let _players = Vec::from_iter((0..PLACES / 8).map(player));
    assert_eq!(edge.cuts("no_room"), 0);
}

#[test]
fn three_addresses_that_download_keep_nobody_else_out() {
    let (edge, _bots) = filled(|number| [127, 1 + number % 3, 0, 1], "Range: bytes=0-");
    assert_served(&edge, |number| [127, 9, number, 1]);
}

#[test]
fn an_address_that_downloads_keeps_no_neighbour_out() {
    let (edge, _bots) = filled(|number| [127, 1 + number % 3, 0, 1], "Range: bytes=0-");
    assert_served(&edge, |number| [127, 1, 0, 2 + number]);
}

#[test]
fn a_byte_now_and_then_holds_no_place() {
    let (edge, _bots) = filled(|number| [127, 1, number, 1], "Range: bytes=0-0");
    assert_served(&edge, |number| [127, 1, number, 1]);
}

fn carriers(number: u8) -> [u8; 4] {
    [127, 1 + number % 4, 0, 1 + number]
}

fn is_open(player: &&Client<TcpStream>) -> bool {
    let link = player.0.get_ref();
    link.set_nonblocking(true).unwrap();
    link.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Players from other networks, who stay.
fn strangers(edge: &Edge, count: u8) -> Vec<Client<TcpStream>> {
    let stranger = |number| {
        let mut player = Client::over(dial_from([127, 9, number, 1], edge.http()));
        assert_eq!(player.fetch("GET", PATCH, &[]).status, 200);
        player
    };
    (0..count).map(stranger).collect()
}

#[test]
fn short_visits_close_no_download() {
    let (edge, players) = filled(carriers, "Range: bytes=0-");
    for number in 0..16 {
        let mut visitor = Client::over(dial_from([127, 9, number, 1], edge.http()));
        assert_eq!(visitor.fetch("GET", PATCH, &["Range: bytes=0-0"]).status, 206);
        drop(visitor);
        eventually(|| edge.metric("http_connections") <= PLACES.into());
    }
    assert_eq!(players.iter().filter(is_open).count(), players.len());
}

#[test]
fn strangers_who_stay_close_no_download_that_has_come_far() {
    let (edge, mut players) = filled(carriers, "Range: bytes=0-");
    let (far, near) = players.split_at_mut(usize::from(PLACES / 4));
    edge.publish("/studio/game", 500_000);
    for player in &mut *far {
        assert_eq!(player.fetch("GET", "/studio/game", &[]).status, 200);
    }
    // Those who have just begun were also the last to be sent anything.
    for player in near {
        assert_eq!(player.fetch("GET", PATCH, &["Range: bytes=0-0"]).status, 206);
    }
    let _strangers = strangers(&edge, PLACES / 16 + 16);
    assert_eq!(edge.cuts("evicted"), 16);
    assert_eq!(far.iter().filter(is_open).count(), far.len());
}

const VIDEO_BYTES: usize = 8 << 20;
const BEGUN_BYTES: usize = 300_000;

/// Has each of `players` stop in the middle of a response, which it is still to read.
fn begin_responses(edge: &Edge, players: &mut [Client<TcpStream>]) {
    edge.publish("/studio/video", VIDEO_BYTES);
    for player in players {
        SockRef::from(player.0.get_ref()).set_recv_buffer_size(64 << 10).unwrap();
        player.send("GET", "/studio/video", &[]);
        assert_eq!(player.head().status, 200);
        player.0.read_exact(&mut vec![0; BEGUN_BYTES]).unwrap();
    }
}

/// Whether each gets the rest of the response that it has begun, and keeps its connection.
fn all_finish(players: &mut [Client<TcpStream>]) -> bool {
    let mut rest = vec![0; VIDEO_BYTES - BEGUN_BYTES];
    players.iter().all(|player| player.0.get_ref().take_error().unwrap().is_none())
        && players.iter_mut().all(|it| it.0.read_exact(&mut rest).is_ok() && is_open(&&*it))
}

#[test]
fn strangers_who_stay_cut_no_response_short_while_others_are_between_requests() {
    let (edge, mut players) = filled(carriers, "Range: bytes=0-");
    let (reading, between) = players.split_at_mut(usize::from(PLACES / 8));
    edge.publish("/studio/game", 2 << 20);
    for player in between {
        assert_eq!(player.fetch("GET", "/studio/game", &[]).status, 200);
    }
    begin_responses(&edge, reading);
    let _strangers = strangers(&edge, PLACES / 16 + 16);
    assert_eq!(edge.cuts("evicted"), 16);
    assert!(all_finish(reading));
}

#[test]
fn strangers_who_stay_close_no_download() {
    let (edge, mut players) = filled(carriers, "Range: bytes=0-");
    begin_responses(&edge, &mut players);
    let _strangers = strangers(&edge, PLACES / 8);
    assert!(all_finish(&mut players));
}

#[test]
fn a_newcomer_is_refused_once_the_spare_places_have_responses_too() {
    let (edge, mut players) = filled(carriers, "Range: bytes=0-");
    begin_responses(&edge, &mut players);
    let mut latecomers = strangers(&edge, PLACES / 16);
    begin_responses(&edge, &mut latecomers);
    assert!(dial_from([127, 10, 0, 1], edge.http()).read(&mut [0]).is_err());
    assert!(all_finish(&mut players) && all_finish(&mut latecomers));
}

#[test]
fn a_download_that_has_just_begun_keeps_its_place() {
    let settings = ServeSettings { connections_max: 1, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    edge.publish(PATCH, 100_000);
    for _ in 0..5 {
        let mut player = edge.connect();
        assert_eq!(player.fetch("GET", PATCH, &[]).status, 200);
        assert!(edge.connect().0.read(&mut [0]).is_err());
        assert_eq!(edge.cuts("evicted"), 0);
        drop(player);
        eventually(|| edge.metric("http_connections") == 0);
    }
}

#[test]
fn a_debtors_download_keeps_its_place_only_while_it_moves() {
    let settings = ServeSettings { connections_max: 1, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    edge.publish(PATCH, 8 << 20);
    for _ in 0..60 {
        assert_eq!(edge.get("/studio/none", &["Connection: close"]).status, 404);
        eventually(|| edge.metric("http_connections") == 0);
    }
    let mut player = Client::over(dial_with_buffer(edge.http(), 16 << 10));
    player.send("GET", PATCH, &[]);
    assert_eq!(player.head().status, 200);
    assert!(edge.connect().0.read(&mut [0]).is_err());
    assert_eq!(edge.cuts("evicted"), 0);

    sleep(DEBTORS_PAUSE_MAX);
    eventually(|| {
        drop(edge.connect());
        edge.cuts("evicted") > 0
    });
    player.expect_reset();
}

#[test]
fn a_reader_who_slows_to_just_over_a_trickle_keeps_its_place() {
    let settings = ServeSettings { connections_max: 1, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    let bytes = edge.publish(PATCH, 16 << 20);
    let mut player = Client::over(dial_with_buffer(edge.http(), 8 << 10));
    player.send("GET", PATCH, &[]);
    assert_eq!(player.head().status, 200);
    let mut body = vec![0; bytes.len()];
    let (fast, rest) = body.split_at_mut(10 << 20);
    player.0.read_exact(fast).unwrap();

    // What it was handed at the fast pace lasts for all of this time.
    let each_second = (TRICKLE_BYTES / PATIENCE.as_secs()) as usize * 3 / 2;
    let (slow, rest) = rest.split_at_mut(each_second * (PATIENCE.as_secs() as usize + 3));
    for piece in slow.chunks_mut(each_second) {
        sleep(Duration::from_secs(1));
        player.0.read_exact(piece).unwrap();
    }
    let _newcomer = edge.connect();
    eventually(|| edge.cuts("no_room") + edge.cuts("evicted") > 0);
    assert_eq!(edge.cuts("evicted"), 0);
    player.0.read_exact(rest).unwrap();
    assert!(body == bytes);
}
