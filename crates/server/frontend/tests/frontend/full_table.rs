//! Who gets in when bots hold every connection that an edge takes.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::thread::sleep;

use ridgeline_frontend::ServeSettings;
use ridgeline_frontend::limits::SWEEP_EVERY;

use crate::harness::{Client, Edge, dial_from, eventually};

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

#[track_caller]
fn assert_served(edge: &Edge, source: [u8; 4]) {
    let mut player = Client::over(dial_from(source, edge.http()));
    assert_eq!(player.fetch("GET", PATCH, &[]).body.len(), 100_000);
    assert_eq!(edge.cuts("no_room"), 0);
}

#[test]
fn three_addresses_that_download_keep_nobody_else_out() {
    let (edge, _bots) = filled(|number| [127, 1 + number % 3, 0, 1], "Range: bytes=0-");
    assert_served(&edge, [127, 9, 0, 1]);
}

#[test]
fn an_address_that_downloads_keeps_no_neighbour_out() {
    let (edge, _bots) = filled(|number| [127, 1 + number % 3, 0, 1], "Range: bytes=0-");
    assert_served(&edge, [127, 1, 0, 2]);
}

#[test]
fn a_byte_now_and_then_holds_no_place() {
    let (edge, _bots) = filled(|number| [127, 1, number, 1], "Range: bytes=0-0");
    assert_served(&edge, [127, 1, 0, 1]);
}

#[test]
fn short_visits_close_no_download_that_has_come_far() {
    let source = |number: u8| [127, 1 + number % 4, 0, 1 + number];
    let (edge, mut players) = filled(source, "Range: bytes=0-");
    let (far, near) = players.split_at_mut(usize::from(PLACES / 4));
    edge.publish("/studio/game", 500_000);
    for player in &mut *far {
        assert_eq!(player.fetch("GET", "/studio/game", &[]).status, 200);
    }
    // Those who have just begun were also the last to be sent anything.
    for player in near {
        assert_eq!(player.fetch("GET", PATCH, &["Range: bytes=0-0"]).status, 206);
    }
    let mut others = Vec::new();
    for number in 0..16 {
        let mut visitor = Client::over(dial_from([127, 9, number, 1], edge.http()));
        assert_eq!(visitor.fetch("GET", PATCH, &["Range: bytes=0-0"]).status, 206);
        drop(visitor);
        eventually(|| edge.metric("http_connections") < PLACES.into());
        // A player who was waiting takes the place that the visitor leaves.
        let mut next = Client::over(dial_from(source(PLACES + number), edge.http()));
        assert_eq!(next.fetch("GET", PATCH, &[]).status, 200);
        others.push(next);
        sleep(SWEEP_EVERY * 5 / 4);
    }
    let is_open = |player: &&Client<TcpStream>| {
        let link = player.0.get_ref();
        link.set_nonblocking(true).unwrap();
        link.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let open = far.iter().filter(is_open).count();
    assert_eq!(open, far.len());
}
