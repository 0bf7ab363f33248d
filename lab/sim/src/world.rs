//! The event loop, the players, and the nodes that are only models.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use ridgeline_wire::Span;
use ridgeline_wire::frame::Header;

use crate::content::Waiter;
use crate::limits::{EDGES, END, EVENTS_MAX, HEALED, INSPECTION, LAST_ASK, RELAYS};
use crate::network::{Event, Network, Process, Reply, Request};
use crate::registry::{CAST, PUBLISHERS, Registry};
use crate::relay::{Machine, Relay, requests};
use crate::{Run, faults};

/// A broken promise ends the run.
pub type Verdict = Result<(), String>;

/// A player's ask that has yet to be answered.
pub struct Ask {
    pub edge: usize,
    pub at: Duration,
}

pub struct World<'a> {
    pub network: Network,
    pub registry: Registry,
    pub relays: Vec<Relay>,
    pub asks: BTreeMap<u64, Ask>,
    pub report: Run,
    trace: Option<&'a mut dyn FnMut(String)>,
}

impl<'a> World<'a> {
    pub fn new(seed: u64, trace: Option<&'a mut dyn FnMut(String)>) -> Self {
        let mut network = Network::new(Rng::with_seed(seed));
        let boot =
            |node| Relay::boot(Process { node, life: 0 }, Machine::default(), &mut network.random);
        let relays: Vec<_> = RELAYS.map(boot).collect();
        let wakes = relays.iter().map(|relay| Event::Reply(relay.process, Reply::Wake));
        for event in wakes.chain([Event::Player, Event::Inspect]) {
            network.after(Duration::ZERO, event);
        }
        for _ in 0..12 {
            let at = network.millis(0..HEALED.as_millis() as u64);
            network.after(at, Event::Change);
        }
        faults::schedule(&mut network);
        let report = Run { seed, ..Run::default() };
        Self { network, registry: Registry::new(), relays, asks: BTreeMap::new(), report, trace }
    }

    pub fn run(&mut self) -> Verdict {
        while self.network.now < END {
            self.report.events += 1;
            if self.report.events > EVENTS_MAX {
                return Err("the relays spin without letting time pass".into());
            }
            let event = self.network.next_event();
            self.handle(event)?;
        }
        self.require_every_answer()
    }

    pub fn count(&mut self, operation: &'static str) {
        self.report.operations.add(operation, 1);
    }

    pub fn trace(&mut self, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace(format!("{:7.3} {}", self.network.now.as_secs_f64(), describe()));
        }
    }

    fn handle(&mut self, event: Event) -> Verdict {
        match event {
            Event::Request { from, to, request } if !RELAYS.contains(&to) => {
                self.model(from, to, request)
            }
            Event::Request { to: node, .. } | Event::Reply(Process { node, .. }, _) => {
                return self.deliver(node, event);
            }
            Event::Begin(fault) => {
                self.report.faults.add(fault.kind(), 1);
                self.trace(|| format!("begins: {fault:?}"));
                self.begin(fault);
            }
            Event::End(fault) => {
                self.trace(|| format!("ends: {fault:?}"));
                self.end(fault);
            }
            Event::Change if self.registry.leader.is_none() => {}
            Event::Change => {
                let publisher = self.network.random.usize(..PUBLISHERS);
                let change = self.registry.change(self.network.now, publisher);
                self.trace(|| format!("{change} for studio-{publisher}"));
                self.count(change);
            }
            Event::Flow(_) => unreachable!("the network takes these"),
            Event::Player => return self.play(),
            Event::Inspect => {
                self.network.after(INSPECTION, Event::Inspect);
                return self.relays.iter().try_for_each(|relay| self.inspect(relay));
            }
        }
        Ok(())
    }

    /// An origin or a registry replica answers.
    fn model(&mut self, from: Process, node: usize, request: Request) {
        let reply = match request {
            Request::Round(attempt, request) => {
                Reply::Round(attempt, Some(self.registry.round(node, &request)))
            }
            Request::Asks { connection, bytes, .. } => {
                let answer = |(id, ask): (u32, Option<ridgeline_wire::Ask>)| {
                    let (name, span, _) = ask?.as_run()?;
                    Some(
                        self.registry
                            .edition(CAST.publisher_of(&name), u64::MAX)
                            .give(span)
                            .frames(id),
                    )
                };
                let frames = requests(&bytes).filter_map(answer).flatten();
                let reply = Reply::Frames(
                    connection,
                    Some(Header::ALIVE.encode().into_iter().chain(frames).collect()),
                );
                return self.network.stream(
                    connection,
                    (node, from.node),
                    Event::Reply(from, reply),
                );
            }
        };
        self.network.send(node, from.node, Event::Reply(from, reply));
    }

    fn deliver(&mut self, node: usize, event: Event) -> Verdict {
        let (relay, network) = (&mut self.relays[node], &mut self.network);
        match event {
            Event::Request { from, request, .. } if relay.machine.down => {
                let refused = match request {
                    Request::Round(attempt, _) => Reply::Round(attempt, None),
                    Request::Asks { connection, .. } => Reply::Frames(connection, None),
                };
                network.send(node, from.node, Event::Reply(from, refused));
            }
            _ if relay.machine.down => {}
            _ if relay.machine.paused => relay.machine.held.push(event),
            Event::Request { from, request, .. } => {
                relay.handle_request(network, &self.registry, from, request);
                return self.drive(node);
            }
            Event::Reply(to, reply) if to == relay.process => {
                relay.handle_reply(network, reply);
                return self.drive(node);
            }
            _ => {}
        }
        Ok(())
    }

    fn play(&mut self) -> Verdict {
        let (pause, at) = (self.network.millis(0..80), self.network.now);
        if at + pause < LAST_ASK {
            self.network.after(pause, Event::Player);
        }
        let random = &mut self.network.random;
        let (edge, file) =
            (random.usize(EDGES), &CAST.editions[random.usize(..PUBLISHERS)][0].file);
        let first = random.u32(..file.segments());
        let ask =
            (file.name_id(), Span::starting(first..file.segments().min(first + random.u32(1..4))));
        let (relay, number) = (&mut self.relays[edge], self.report.events);
        if relay.machine.down || relay.machine.paused {
            return Ok(());
        }
        if random.u8(..20) == 0 {
            relay.rounds.hurry(ridgeline_follower::Scope::Full);
        }
        self.asks.insert(number, Ask { edge, at });
        let (name, span) = ask;
        relay.content.want(
            &relay.rounds.lease,
            &self.registry,
            (name, span, None),
            Waiter::Player(number),
        );
        self.drive(edge)
    }

    fn drive(&mut self, node: usize) -> Verdict {
        let deeds = self.relays[node].drive(&mut self.network);
        deeds.into_iter().try_for_each(|deed| self.judge(node, deed))
    }
}
