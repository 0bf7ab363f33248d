//! One relay: the product's state machines, and the least driver that they need.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use fastrand::Rng;
use ridgeline_follower::{Action, Attempt, Lease, Pace, Rounds, parents_of};
use ridgeline_proof::{KeyId, NameId, Time};
use ridgeline_relay::limits::TICK;
use ridgeline_wire::follow::{Elsewhere, Round, RoundRequest};
use ridgeline_wire::frame::{self, Header};
use ridgeline_wire::{Ask, Refusal};

use crate::content::{Content, Given, Node, StoredRuns, Waiter};
use crate::lies::Liar;
use crate::network::{Event, Network, Process, Reply, Request};
use crate::registry::{CAST, Registry};

/// What outlives a process.
#[derive(Default)]
pub struct Machine {
    pub clock: Clock,
    pub disk: Disk,
    pub old_disk: Disk,
    pub bad_disk: bool,
    pub down: bool,
    pub paused: bool,
    /// What arrived during a pause.
    pub held: Vec<Event>,
    pub liar: Option<Liar>,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub runs: StoredRuns,
    revoked: BTreeSet<KeyId>,
}

/// It shows any time, and runs up to 1% fast or slow.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    offset: Duration,
    rate: f64,
}

impl Clock {
    fn draw(random: &mut Rng) -> Self {
        let rate = [0.99, 1.0, 1.01][random.usize(..3)];
        Self { offset: Duration::from_secs(random.u64(1..7200)), rate }
    }

    pub fn read(self, now: Duration) -> Time {
        Time::ZERO + self.offset + now.mul_f64(self.rate)
    }

    /// The true time at which it shows `time`.
    pub fn when(self, time: Time) -> Duration {
        (time - (Time::ZERO + self.offset)).div_f64(self.rate)
    }
}

/// What a relay gave out or kept, for the invariants to see.
pub enum Deed {
    Answered(Waiter, NameId, Result<Given, Refusal>),
    Stored(NameId, Given),
    Round { succeeded: bool },
}

pub struct Relay {
    pub process: Process,
    pub machine: Machine,
    pub rounds: Rounds<(Process, Attempt, RoundRequest)>,
    pub content: Content,
    /// The connections from children that this life knows.
    accepted: BTreeSet<u64>,
    purging: bool,
    wake_at: Duration,
}

/// The requests in `bytes`: the id of each, and what it asks for unless it cancels.
pub fn requests(bytes: &[u8]) -> impl Iterator<Item = (u32, Option<Ask>)> + use<> {
    let mut bytes = BytesMut::from(bytes);
    std::iter::from_fn(move || {
        match frame::Request::decode(&mut bytes).expect("a relay made them")? {
            frame::Request::Ask(id, ask) => Some((id, Some(ask))),
            frame::Request::Cancel(id) => Some((id, None)),
            other => unreachable!("no relay sends {other:?}"),
        }
    })
}

impl Relay {
    pub fn boot(process: Process, machine: Machine, random: &mut Rng) -> Self {
        let (me, mut secret) = (&CAST.members[process.node], [0; 32]);
        random.fill(&mut secret);
        let mut lease = Lease::new(CAST.anchor, None, machine.disk.revoked.clone());
        lease.require(&CAST.seating);
        let mut rounds = Rounds::new(lease, Pace::of(me.role), secret);
        rounds.set_parents(parents_of(me, &CAST.tables));
        Self {
            process,
            machine: Machine { clock: Clock::draw(random), down: false, ..machine },
            rounds,
            content: Content::new(me, random),
            accepted: BTreeSet::new(),
            purging: false,
            wake_at: Duration::ZERO,
        }
    }

    pub fn restart(&mut self, random: &mut Rng) {
        let process = Process { life: self.process.life + 1, ..self.process };
        *self = Self::boot(process, std::mem::take(&mut self.machine), random);
    }

    pub fn handle_request(
        &mut self,
        network: &mut Network,
        registry: &Registry,
        from: Process,
        request: Request,
    ) {
        match request {
            Request::Round(attempt, request) => {
                let (me, child) = (&CAST.members[self.process.node], &CAST.members[from.node]);
                let now = self.machine.clock.read(network.now);
                if !self.rounds.takes_nonce_of(now, me, child) {
                    let refusal = Reply::Round(attempt, Some(Err(Elsewhere::default())));
                    return self.reply(network, from, refusal);
                }
                if request.urgent {
                    self.rounds.hurry(attempt.scope);
                }
                self.rounds.join(attempt.scope, request.nonce, (from, attempt, request));
            }
            Request::Asks { connection, is_first, bytes } => {
                if is_first {
                    self.accepted.insert(connection);
                    self.frames(
                        network,
                        from,
                        connection,
                        Some(Header::greeting().encode().into()),
                    );
                } else if !self.accepted.contains(&connection) {
                    return self.frames(network, from, connection, None);
                }
                for (id, ask) in requests(&bytes) {
                    let (waiter, liar) =
                        (Waiter::Child(from, connection, id), self.machine.liar.as_ref());
                    let ask = ask.and_then(|ask| ask.as_run());
                    let lie = |(name, span, _)| liar?.answer(id, (name, span), &mut network.random);
                    match (ask, ask.and_then(lie)) {
                        (_, Some(lie)) => self.frames(network, from, connection, Some(lie)),
                        (Some(ask), None) => {
                            self.content.want(&self.rounds.lease, registry, ask, waiter)
                        }
                        (None, None) => self.content.cancel(waiter),
                    }
                }
            }
        }
    }

    pub fn handle_reply(&mut self, network: &mut Network, reply: Reply) {
        let now = self.machine.clock.read(network.now);
        match reply {
            // A refused reply is counted by the product's driver, and changes nothing else.
            Reply::Round(attempt, reply) => _ = self.rounds.handle_reply(now, attempt, reply),
            Reply::Frames(connection, bytes) => {
                self.content.receive(now, connection, bytes, &mut network.random)
            }
            Reply::Purged(keys) => {
                self.content.purge(&keys);
                self.machine.disk.runs.retain(|(key, ..), _| !keys.contains(key));
                self.machine.disk.revoked.extend(&keys);
                self.rounds.lease.purged(&keys);
                self.purging = false;
            }
            Reply::Wake => {}
        }
    }

    /// Carries out whatever the state machines ask for.
    pub fn drive(&mut self, network: &mut Network) -> Vec<Deed> {
        let (now, mut deeds) = (self.machine.clock.read(network.now), Vec::new());
        self.drive_rounds(now, network, &mut deeds);
        let (process, lease) = (self.process, &self.rounds.lease);
        self.content.drive(
            &mut Node { process, now, lease, machine: &mut self.machine },
            network,
            &mut deeds,
        );
        for deed in &deeds {
            if let Deed::Answered(Waiter::Child(child, connection, id), _, answer) = deed {
                let refused = |why: &Refusal| Header::refused(*id, *why).encode().into();
                let frames = answer.as_ref().map_or_else(refused, |given| given.frames(*id));
                self.frames(network, *child, *connection, Some(frames));
            }
        }

        let tick = self.content.is_busy().then_some(now + TICK);
        let next = tick.into_iter().fold(self.rounds.wake_at(now), Time::min);
        let next = self.machine.clock.when(next).max(network.now) + Duration::from_micros(1);
        if self.wake_at <= network.now || next < self.wake_at {
            self.wake_at = next;
            network.after(next - network.now, Event::Reply(self.process, Reply::Wake));
        }
        deeds
    }

    fn drive_rounds(&mut self, now: Time, network: &mut Network, deeds: &mut Vec<Deed>) {
        while let Some(action) = self.rounds.poll_action(now) {
            let finished = match action {
                Action::Send(attempt, request) => {
                    self.request(
                        network,
                        attempt.parent.port().into(),
                        Request::Round(attempt, request),
                    );
                    continue;
                }
                Action::Finish(finished) => finished,
            };
            deeds.push(Deed::Round { succeeded: finished.view().is_some() });
            finished.answer(|(child, attempt, asked), outcome| {
                let mut round = outcome.map(|(attestation, tables)| Round {
                    attestation,
                    changes: tables.changes_since(&asked.have),
                });
                if let (Some(liar), Some(round)) = (&mut self.machine.liar, &mut round) {
                    liar.twist_round(self.process.node, &asked, round, &mut network.random);
                }
                let reply = Some(round.ok_or_else(Elsewhere::default));
                self.reply(network, child, Reply::Round(attempt, reply));
            });
        }
        let unpurged = self.rounds.lease.unpurged();
        if !unpurged.is_empty() && !std::mem::replace(&mut self.purging, true) {
            let time = network.millis(0..if self.machine.bad_disk { 5000 } else { 20 });
            let purged = Reply::Purged(unpurged.iter().copied().collect());
            network.after(time, Event::Reply(self.process, purged));
        }
    }

    fn frames(&self, network: &mut Network, to: Process, connection: u64, bytes: Option<Vec<u8>>) {
        let reply = Reply::Frames(connection, bytes.map(Bytes::from));
        network.stream(connection, (self.process.node, to.node), Event::Reply(to, reply));
    }

    fn request(&self, network: &mut Network, to: usize, request: Request) {
        network.send(self.process.node, to, Event::Request { from: self.process, to, request });
    }

    fn reply(&self, network: &mut Network, to: Process, reply: Reply) {
        network.send(self.process.node, to.node, Event::Reply(to, reply));
    }
}
