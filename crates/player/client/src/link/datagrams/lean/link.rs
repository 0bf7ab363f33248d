//! A lean player's way to its edge: what `socket` and `journey` do, with datagrams as the only transport.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::Time;
use ridgeline_wire::datagram::{Datagram, Header, Kind};

use super::super::copies::Copies;
use super::super::limits::{COPIES_APART, HELLO_AGAIN_AFTER};
use super::super::outbox::{Outbox, hello};
use super::super::pace::Pace;
use super::super::session::{Ending, Session, Surroundings};
use crate::limits::PAUSE_MAX;
use crate::link::Transport;
use crate::link::exchange::Exchange;

#[derive(Debug)]
pub(super) struct Link {
    pub exchange: Exchange,
    /// That of the last hello that was answered.
    pub round_trip: Duration,
    pub sessions_ended: u16,
    pub is_dozing: bool,
    pace: Pace,
    way: Way,
    polled: Time,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every link has a session")]
enum Way {
    Greeting(Greeting),
    Open(Session),
}

#[derive(Debug, Default)]
struct Greeting {
    /// Each hello's session id, and when it was sent.
    hellos: Vec<(u64, Time)>,
    round: usize,
    sent_in_round: u32,
    due: Time,
}

impl Greeting {
    /// Says when the next hello is due.
    fn poll(&mut self, now: Time, mut send: impl FnMut(&[u8])) -> Time {
        if now < self.due {
            return self.due;
        }
        let session = fastrand::u64(..);
        self.hellos.push((session, now));
        send(&hello(session));
        self.sent_in_round += 1;
        self.due = now + COPIES_APART;
        if self.sent_in_round == Copies::of_hello(self.round) {
            self.due = now + HELLO_AGAIN_AFTER.mul_f64(1.5_f64.powi(self.round as i32));
            self.round += 1;
            self.sent_in_round = 0;
        }
        self.due
    }

    /// The welcome in a datagram, and how many hellos went before the one that it answers.
    fn welcome(&self, datagram: &[u8]) -> Option<(Header, usize)> {
        let Ok(Datagram::Message(header, _)) = Datagram::decode(datagram) else { return None };
        let lost = self.hellos.iter().position(|&(session, _)| session == header.session)?;
        (header.kind == Kind::Welcome).then_some((header, lost))
    }
}

impl Link {
    pub fn new() -> Self {
        Self {
            exchange: Exchange::new(&[], Duration::MAX, Arc::default()),
            round_trip: Duration::ZERO,
            sessions_ended: 0,
            is_dozing: false,
            pace: Pace::new(None),
            way: Way::Greeting(Greeting::default()),
            polled: Time::ZERO,
        }
    }

    pub fn receive(&mut self, now: Time, came: Time, datagram: &[u8]) {
        // On a fast line the wait for the player's attention counts, as it does in a socket.
        let earliest = now.checked_sub(self.pace.wait_excused()).unwrap_or_default();
        let now = came.max(earliest).max(self.polled);
        let at = &mut Surroundings { now, exchange: &mut self.exchange, pace: &mut self.pace };
        match &mut self.way {
            Way::Open(session) => {
                if let Err(ending) = session.receive(at, datagram) {
                    self.end_session(now, ending, |_| {});
                }
            }
            Way::Greeting(greeting) => {
                let Some((welcome, lost)) = greeting.welcome(datagram) else { return };
                self.round_trip = now - greeting.hellos[lost].1;
                at.exchange.restart();
                at.exchange.begin(Transport::Datagrams);
                at.exchange.traffic.handshake.get_or_insert(self.round_trip);
                let copies = Copies::after(&welcome, lost);
                let outbox = Outbox::new(now, welcome, Bytes::new(), copies);
                self.way = Way::Open(Session::new(at, outbox, self.round_trip));
            }
        }
    }

    /// Gives `send` each datagram that is due, and says when to call again.
    pub fn poll(&mut self, now: Time, send: impl FnMut(&[u8])) -> Time {
        self.polled = now;
        let session = match &mut self.way {
            Way::Greeting(greeting) => return greeting.poll(now, send),
            Way::Open(session) => session,
        };
        let at = &mut Surroundings { now, exchange: &mut self.exchange, pace: &mut self.pace };
        match session.poll(at) {
            Ok(due) => {
                self.is_dozing = session.may_doze.is_some();
                let doze = session.may_doze.map(|time| now + time);
                let echo = session.outbox.flush(now, send);
                [doze, echo].into_iter().flatten().fold(due, Time::min)
            }
            Err(ending) => {
                self.end_session(now, ending, send);
                now
            }
        }
    }

    /// Tells the edge that the session is over, if there is one.
    pub fn close(&mut self, now: Time, send: impl FnMut(&[u8])) {
        if let Way::Open(session) = &mut self.way {
            session.close(&mut self.pace);
            session.outbox.flush(now, send);
        }
        self.way = Way::Greeting(Greeting::default());
        self.is_dozing = false;
    }

    /// The open asks carry over to the next session. An edge that turned this one away gets a pause.
    fn end_session(&mut self, now: Time, ending: Ending, send: impl FnMut(&[u8])) {
        self.close(now, send);
        self.sessions_ended = self.sessions_ended.wrapping_add(1);
        if let Ending::Failed(_) = ending {
            self.way = Way::Greeting(Greeting { due: now + PAUSE_MAX, ..Greeting::default() });
        }
    }
}
