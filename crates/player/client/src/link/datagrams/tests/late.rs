//! A session whose hello has waited at an edge that was paused or overloaded.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::Ask;
use ridgeline_wire::datagram::{Datagram, Header, Request};

use super::super::copies::Copies;
use super::super::outbox::Outbox;
use super::super::pace::Pace;
use super::super::session::{Session, Surroundings};
use super::line::millis;
use crate::link::exchange::Exchange;

/// How long a session whose hello took so long waits before it repeats a lost request, or ends.
fn wait_after_loss(hello_time: Duration) -> Duration {
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    exchange.traffic.handshake = Some(millis(40));
    exchange.ask(Ask::Entry { name: NameId([7; 32]), catalogue_size: 1, page: 0 });
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, hello_time);
    let mut tries = 0;
    while tries < 2 && session.poll(at).is_ok() {
        session.outbox.flush(at.now, |datagram| {
            let Ok(Datagram::Message(_, body)) = Datagram::decode(datagram) else { return };
            let requests = Request::decode_all(body).map_while(Result::ok);
            tries += requests.filter(|request| matches!(request, Request::Record(_))).count();
        });
        at.now += millis(10);
    }
    at.now - Time::ZERO
}

#[test]
fn a_lost_request_is_soon_repeated_after_a_hello_that_waited_three_seconds() {
    assert!(wait_after_loss(millis(40)) < millis(200));
    let wait = wait_after_loss(millis(3000));
    assert!(wait < millis(2000), "a hello's wait counts as distance: {wait:?}");
}

#[test]
fn a_session_outlasts_the_queue_that_its_hello_waited_in() {
    let exchange = &mut Exchange::new(&[], Duration::MAX, Arc::default());
    exchange.traffic.handshake = Some(millis(40));
    exchange.ask(Ask::Entry { name: NameId([7; 32]), catalogue_size: 1, page: 0 });
    let at = &mut Surroundings { now: Time::ZERO, exchange, pace: &mut Pace::default() };
    let outbox = Outbox::new(at.now, Header::hello(1), Bytes::new(), Copies::new(1));
    let mut session = Session::new(at, outbox, millis(3000));
    while at.now < Time::ZERO + millis(6000) {
        session.poll(at).unwrap();
        at.now += millis(10);
    }
}
