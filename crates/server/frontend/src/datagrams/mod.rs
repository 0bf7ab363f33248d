//! An edge's data port on UDP. `ridgeline_wire::datagram` describes the protocol.
//!
//! Each worker has a socket of its own, and one task that serves all of that socket's players in
//! *rounds*: it reads what has come, answers it, serves those whose time has come, and sends.
//!
//! | Module | Job |
//! |---|---|
//! | this one, `replies` | Rounds, tokens, and answers to those who have no session |
//! | `socket`, `sending`, `in_flight`, `outbox`, `timetable` | Reading and sending in batches, now or at the player's pace |
//! | `table`, `prefetch` | Who has a session, and when it is served |
//! | `player`, `numbers`, `challenges` | One session's requests and notices, and how much it may be sent |
//! | `asks`, `job`, `burst`, `misses`, `usage` | Its open asks, their bursts, their fetches and their counts |

mod asks;
mod burst;
mod challenges;
mod in_flight;
mod job;
mod lead;
mod misses;
mod numbers;
mod outbox;
mod player;
mod prefetch;
mod replies;
mod sending;
mod socket;
mod table;
mod timetable;
mod usage;

use std::hash::RandomState;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::rc::Rc;
use std::time::Duration;

use ridgeline_filter::{DropCount, TokenKey, Tokens};
use ridgeline_proof::Time;
use ridgeline_wire::datagram::{Datagram, Header, Kind, NO_CHALLENGE, Notice};
use ridgeline_wire::{Advice, Refusal};
use tokio::io::Interest;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use self::outbox::Outbox;
use self::replies::Replies;
pub(crate) use self::socket::bind;
use self::socket::{Inbox, Route};
use self::table::Table;
use crate::card::Queue;
use crate::limits::{
    BATCH, BURST, BUSY_WAIT, CROWD_SESSIONS, DATAGRAMS_PER_SECOND_MAX, DISMISSALS, REPLY_PARTS,
    ROUND_DATAGRAMS_MAX, SPARE_BYTES, SWEEP_EVERY, WELCOMES,
};
use crate::local::Local;

/// What every answer needs.
struct Output {
    outbox: Outbox,
    tokens: Tokens,
    /// The latest reading of the clock. It is read again after each session is served.
    clock: Time,
    /// The key from which challenges are drawn.
    secret: RandomState,
    welcomes: Replies,
    /// What those say of the packets that the edge loses.
    lost_percent: u8,
    dismissals: Replies,
    /// What this round may still give out without the line.
    spare_bytes: usize,
}

impl Output {
    fn send_notices(&mut self, to: Route, header: Header, notices: &[Notice]) -> usize {
        self.outbox.add(to, |buffer| {
            header.encode(buffer);
            for notice in notices {
                notice.encode(buffer);
            }
        })
    }

    /// Sends a notice about a session that is not open, or is about to end.
    fn tell(&mut self, to: Route, session: u64, notice: Notice) {
        let token = self.tokens.make(to.peer);
        let header = Header { kind: Kind::Notices, challenge: NO_CHALLENGE, session, token };
        if notice == Notice::TurnedAway(Refusal::Busy) {
            let advice = Notice::Advice(Advice::new(BUSY_WAIT.start, true));
            self.send_notices(to, header, &[advice, notice]);
        } else {
            self.send_notices(to, header, &[notice]);
        }
    }

    /// Sends a welcome of `length` bytes, if the worker and the uplink have time for that.
    fn welcome(&mut self, to: Route, session: u64, length: usize) -> bool {
        let has_time = self.welcomes.take(self.clock, length);
        if has_time {
            let token = self.tokens.make(to.peer);
            self.outbox.add(to, |buffer| {
                let end = buffer.len() + length;
                Header::welcome(session, token, self.lost_percent).encode(buffer);
                buffer.resize(end, 0);
            });
        }
        has_time
    }

    /// Keeps the work since the last reading of the clock from the account of the next session.
    fn charge_nobody(&mut self) {
        self.outbox.cost_of(Duration::ZERO);
        self.clock = Time::now();
    }
}

/// The datagrams of one round, or of the time since the last sweep.
#[derive(Clone, Copy, Default)]
struct Received {
    all: usize,
    /// Those that had no true token.
    unproved: usize,
}

/// One worker's socket and its players. Dropping it tells them that their sessions are closed.
pub(crate) struct Port {
    local: Rc<Local>,
    socket: Rc<UdpSocket>,
    token_key: TokenKey,
    inbox: Inbox,
    output: Output,
    table: Table,
    swept_at: Time,
    received: Received,
    drops: (DropCount, u64),
    /// What has waited for the card since the last sweep, and when it last looked.
    unsent: (Queue, Time),
    /// Whether it reads its socket each millisecond, and is not woken by datagrams.
    is_crowded: bool,
}

impl Port {
    pub fn new(local: Rc<Local>, socket: UdpSocket, token_key: TokenKey) -> Self {
        let socket = Rc::new(socket);
        let now = Time::now();
        Self {
            inbox: Inbox::new(&socket),
            output: Output {
                outbox: Outbox::new(local.clone(), socket.clone()),
                tokens: token_key.now(),
                clock: now,
                spare_bytes: 0,
                secret: RandomState::new(),
                welcomes: Replies::new(WELCOMES),
                lost_percent: 0,
                dismissals: Replies::new(DISMISSALS),
            },
            table: Table::new(local.clone()),
            swept_at: now,
            received: Received::default(),
            drops: Default::default(),
            unsent: Default::default(),
            is_crowded: false,
            local,
            socket,
            token_key,
        }
    }

    /// Serves for ever.
    pub async fn run(mut self) {
        self.fit_replies();
        let woken = self.table.woken.clone();
        // While there is none, the core that receives a datagram has nobody to wake.
        let mut watched: Option<tokio::net::UdpSocket> = None;
        let mut reading_time = Duration::ZERO;
        loop {
            let began = Instant::now();
            if let Some(socket) = &watched {
                let _ =
                    socket.try_io::<()>(Interest::READABLE, || Err(ErrorKind::WouldBlock.into()));
            }
            let received = self.round(std::mem::take(&mut reading_time));
            if self.is_crowded {
                watched = None;
            } else if watched.is_none() {
                watched = self.socket.try_clone().and_then(tokio::net::UdpSocket::from_std).ok();
            }
            let has_more = received.all >= ROUND_DATAGRAMS_MAX;
            match &watched {
                // A flood that XDP has not stopped is read no faster than a round each millisecond.
                _ if has_more && received.unproved < received.all / 2 => {
                    // Requests that wait in the socket are repeated. So however many other tasks
                    // there are, reading may have half of the time.
                    let paused = Time::now();
                    yield_now().await;
                    reading_time = Time::now() - paused;
                }
                Some(socket) if !has_more => {
                    let sweep_at = self.swept_at + SWEEP_EVERY;
                    let timers =
                        [self.table.next_timer(), self.output.outbox.timetable().next_due()];
                    let until = timers.into_iter().flatten().fold(sweep_at, Time::min);
                    let deadline = Instant::now() + (until - Time::now());
                    tokio::select! {
                        _ = socket.readable() => {}
                        _ = timeout_at(deadline, woken.notify.notified()) => {}
                    }
                }
                // The runtime's clock rounds this up to its next millisecond.
                _ => _ = timeout_at(began, woken.notify.notified()).await,
            }
            // A session that wakes itself must not keep the worker's other tasks waiting.
            tokio::task::consume_budget().await;
        }
    }

    fn round(&mut self, reading_time: Duration) -> Received {
        self.output.tokens = self.token_key.now();
        self.output.spare_bytes = SPARE_BYTES;
        if self.local.turns.uplink.is_learned() && self.output.clock - self.unsent.1 >= BURST {
            self.unsent.0.note(socket::unsent_bytes(&self.socket));
            self.unsent.1 = self.output.clock;
        }
        let mut received = Received::default();
        let read_until = Time::now() + reading_time;
        while self.receive(&mut received) == BATCH {
            if received.all >= ROUND_DATAGRAMS_MAX && self.output.clock >= read_until {
                break;
            }
        }
        self.table.serve_due(&mut self.output);
        self.output.outbox.flush();
        self.received.all += received.all;
        self.received.unproved += received.unproved;
        if self.output.clock - self.swept_at >= SWEEP_EVERY {
            self.sweep();
        }
        received
    }

    /// Reads and answers one batch, and gives its size.
    fn receive(&mut self, received: &mut Received) -> usize {
        let Self { inbox, socket, output, table, .. } = self;
        let mut count = 0;
        let mut dropped = 0;
        let batch = inbox.receive(socket);
        output.outbox.add_due(Time::now());
        table.prefetch(batch.clone().flatten().map(|(route, _)| route.peer));
        output.charge_nobody();
        for datagram in batch {
            count += 1;
            let message = datagram.and_then(|(route, bytes)| match Datagram::decode(bytes) {
                Ok(Datagram::Message(header, body)) => Some((route, header, body, bytes.len())),
                _ => None,
            });
            match message {
                Some((route, header @ Header { kind: Kind::Requests, .. }, body, length)) => {
                    if output.tokens.check(route.peer, header.token) {
                        table.take(route, header, body, output);
                        continue;
                    }
                    output.welcome(route, header.session, length - body.len());
                    dropped += 1;
                }
                Some((route, Header { kind: Kind::Hello, session, .. }, _, length)) => {
                    dropped += u64::from(!output.welcome(route, session, length));
                }
                _ => dropped += 1,
            }
            received.unproved += 1;
            output.charge_nobody();
        }
        if dropped > 0 {
            self.local.shared.filter.count_dropped(dropped);
        }
        received.all += count;
        count
    }

    /// Keeps up with the uplink's rate, and with the loss at the receive queues.
    fn fit_replies(&mut self) {
        let shared = &self.local.shared;
        let uplink = shared.uplink.bytes_per_second();
        let share = uplink.map(|rate| rate / shared.inboxes.len() as f64);
        self.output.welcomes.fit(share);
        self.output.dismissals.fit(share);
        self.output.lost_percent = shared.filter.lost_percent();
        // A player's hello looks like any other, so none is dropped while the uplink has room.
        let room = |(rate, spare): (f64, f64)| (spare * 0.75).max(rate / f64::from(REPLY_PARTS));
        shared.filter.limit_welcomes(uplink.zip(self.local.turns.spare_uplink()).map(room));
    }

    fn sweep(&mut self) {
        self.fit_replies();
        let shared = &self.local.shared;
        let elapsed = self.output.clock - std::mem::replace(&mut self.swept_at, self.output.clock);
        let received = std::mem::take(&mut self.received);
        let (count, before) = &mut self.drops;
        let total = count.read(&*self.socket);
        let dropped = total - std::mem::replace(before, total);
        shared.filter.count_dropped(dropped);
        shared.metrics.datagrams.received.inc_by(received.all as u64);
        if dropped > 0 || received.all as f64 > DATAGRAMS_PER_SECOND_MAX * elapsed.as_secs_f64() {
            shared.filter.note_overrun();
        }
        let unsent = std::mem::take(&mut self.unsent.0);
        self.local.turns.uplink.note_queue(self.output.clock, self.local.number, unsent);
        let active = self.table.sweep(&mut self.output);
        self.is_crowded = active >= CROWD_SESSIONS || received.unproved >= ROUND_DATAGRAMS_MAX;
        self.output.outbox.flush();
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.output.charge_nobody();
        self.table.close(&mut self.output);
        self.output.outbox.flush();
        self.local.report_served();
    }
}
