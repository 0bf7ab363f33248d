//! Players and bots at one worker, under the real scheduler and ledger. The worker and the
//! connections are models: a turn takes as long as its bytes would, and nothing is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use ridgeline_frontend::limits::{
    BURST, CONNECTION_COST, FIRST_ANSWER_WITHIN, REQUEST_BYTES, SWEEP_EVERY,
};
use ridgeline_frontend::scheduler::{
    Conduct, Cost, FlowId, Ledger, Load, Payer, Progress, Scheduler,
};
use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_wire::frame::IN_LINE_FOR;

use crate::Run;

/// The worker sends a byte in a nanosecond.
const BYTES_PER_SECOND: f64 = 1e9;

/// The attack has this long to show itself, and the players' share is then measured for as long.
const RAMP: Duration = Duration::from_secs(5);

/// What each player downloads before a new one takes its place.
const FILE_BYTES: usize = 16 << 20;

/// The longest that a player may be kept waiting.
const PATIENCE: Duration = Duration::from_secs(5);

/// P5.
const KEPT_MIN: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum Kind {
    Player,
    /// A player at an address that many share.
    Carrier,
    Mimic,
    FalseNames,
    /// It has runs fetched, hangs up, and connects again.
    Dropper,
    Silent,
}

struct Connection {
    kind: Kind,
    payer: Payer,
    flow: FlowId,
    conduct: Conduct,
    sent: usize,
    settled: usize,
    since: Time,
}

struct Edge<'a> {
    rng: Rng,
    now: Time,
    scheduler: Scheduler<u64>,
    ledger: Ledger,
    connections: BTreeMap<u64, Connection>,
    /// The /24s that bots other than mimics have.
    bot_networks: u16,
    mimic_networks: u16,
    /// Those who wait to connect.
    arriving: Vec<Kind>,
    players_bytes: usize,
    run: &'a mut Run,
}

/// Simulates one seed: a crowd of players, and a mix of attacks from up to 256 networks.
pub fn simulate_crowd(seed: u64, trace: Option<&mut dyn FnMut(String)>) -> Run {
    let (mut run, mut rng) = (Run { seed, ..Run::default() }, Rng::with_seed(seed));
    let mut count = |most: usize| [0, 1, rng.usize(..most), most][rng.usize(..4)];
    let players = count(1000).max(16);
    let crowd = [
        (Kind::Player, players),
        (Kind::Carrier, count(1000)),
        (Kind::Mimic, count(1000)),
        (Kind::FalseNames, count(2000)),
        (Kind::Dropper, count(100)),
    ];
    // Mimics cannot be told from players, so they keep a share for each network.
    let (silent_per_second, mimic_networks) = (count(20_000), count(players / 8).max(1) as u16);
    let mut edge = Edge {
        bot_networks: count(256).max(1) as u16,
        mimic_networks,
        rng,
        now: Time::ZERO,
        scheduler: Scheduler::new(Time::ZERO, None),
        ledger: Ledger::default(),
        connections: BTreeMap::new(),
        arriving: crowd
            .iter()
            .flat_map(|&(kind, count)| std::iter::repeat_n(kind, count))
            .collect(),
        players_bytes: 0,
        run: &mut run,
    };
    let outcome = edge.play(silent_per_second as f64);
    if let Some(trace) = trace {
        trace(format!("{crowd:?}, {silent_per_second} silent a second: {outcome:?}"));
    }
    Run { violation: outcome.err(), ..run }
}

impl Edge<'_> {
    /// Gives the share of the worker that players kept.
    fn play(&mut self, silent_per_second: f64) -> Result<f64, String> {
        let (mut next_sweep, mut next_accept, mut silent) = (Time::ZERO, Time::ZERO, 0);
        while self.now < Time::ZERO + 2 * RAMP {
            if self.now >= next_sweep {
                self.sweep()?;
                next_sweep = self.now + SWEEP_EVERY;
            }
            if self.now >= next_accept {
                let due = ((self.now - Time::ZERO).as_secs_f64() * silent_per_second) as usize;
                self.arriving.extend(std::iter::repeat_n(Kind::Silent, due - silent));
                for kind in std::mem::take(&mut self.arriving) {
                    self.connect(kind)?;
                }
                (silent, next_accept) = (due, self.now + BURST);
            }
            match self.scheduler.next_turn(self.now, Load::Idle) {
                Some((&id, bytes)) => self.take_turn(id, bytes),
                None => self.now += BURST,
            }
        }
        let kept = self.players_bytes as f64 / BYTES_PER_SECOND / RAMP.as_secs_f64();
        if kept < KEPT_MIN { Err(format!("players kept only {kept:.2}")) } else { Ok(kept) }
    }

    fn connect(&mut self, kind: Kind) -> Result<(), String> {
        let (block, network, host) = match kind {
            Kind::Player => (1, self.rng.u16(..), 1),
            Kind::Carrier => (2, 0, 1),
            Kind::Mimic => (3, self.rng.u16(..self.mimic_networks), self.rng.u8(..)),
            _ => (4, self.rng.u16(..self.bot_networks), self.rng.u8(..)),
        };
        let [high, low] = network.to_be_bytes();
        let (now, payer) = (self.now, Payer::at([block, high, low, host].into()));
        if self.scheduler.is_short(now) && !self.ledger.admit(now, payer).is_admitted {
            self.run.operations.add("rationed", 1);
            self.arriving.extend((kind != Kind::Silent).then_some(kind));
            return if block < 3 { Err(format!("a {kind:?} was turned away")) } else { Ok(()) };
        }
        let tally = if block < 3 { &mut self.run.operations } else { &mut self.run.faults };
        tally.add(kind.into(), 1);
        self.run.events += 1;
        let (id, mut conduct) = (self.run.events, Conduct::default());
        let terms = self.ledger.terms(now, payer, conduct.standing(now), 0);
        let flow = self.scheduler.open(terms, id);
        self.scheduler.charge(now, flow, Cost { time: CONNECTION_COST, ..Cost::default() });
        self.scheduler.wait(now, flow, 0);
        self.now += CONNECTION_COST / 4;
        let connection = Connection { kind, payer, flow, conduct, sent: 0, settled: 0, since: now };
        self.connections.insert(id, connection);
        Ok(())
    }

    fn take_turn(&mut self, id: u64, bytes: usize) {
        let connection = self.connections.get_mut(&id).expect("only open connections have turns");
        let Connection { kind, flow, ref mut conduct, .. } = *connection;
        let time = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let mut cost = Cost { time, ..Cost::default() };
        match kind {
            Kind::Silent => return,
            Kind::Dropper => cost.fetched_bytes = 4 * RUN_BYTES as u64,
            Kind::FalseNames => (0..bytes / REQUEST_BYTES).for_each(|_| {
                conduct.note_request();
                conduct.note_refusal();
            }),
            Kind::Player | Kind::Carrier | Kind::Mimic => connection.sent += bytes,
        }
        if matches!(kind, Kind::Player | Kind::Carrier) && self.now >= Time::ZERO + RAMP {
            self.players_bytes += bytes;
        }
        self.now += time + Duration::from_nanos(cost.fetched_bytes);
        conduct.note_cost(time, cost.fetched_bytes);
        connection.since = self.now;
        self.scheduler.charge(self.now, flow, cost);
        if kind == Kind::Dropper || connection.sent >= FILE_BYTES {
            self.close(id);
            self.arriving.push(kind);
        } else {
            self.scheduler.wait(self.now, flow, RUN_BYTES);
        }
    }

    fn close(&mut self, id: u64) {
        let mut connection = self.connections.remove(&id).expect("it is open");
        let progress = if connection.sent > 0 { Progress::Taken } else { Progress::Stalled };
        self.ledger.post(self.now, connection.payer, connection.conduct.settle(self.now, progress));
        self.scheduler.close(connection.flow);
    }

    fn sweep(&mut self) -> Result<(), String> {
        let (now, mut timed_out) = (self.now, Vec::new());
        self.scheduler.tick(now, false);
        for (&id, connection) in &mut self.connections {
            let Connection { kind, payer, flow, sent, since, .. } = *connection;
            let progress = match kind {
                Kind::FalseNames | Kind::Silent => Progress::Stalled,
                _ if std::mem::replace(&mut connection.settled, sent) < sent => Progress::Taken,
                _ => Progress::UnderWay,
            };
            self.ledger.post(now, payer, connection.conduct.settle(now, progress));
            let terms = self.ledger.terms(now, payer, connection.conduct.standing(now), 0);
            self.scheduler.set_terms(now, flow, terms);
            let limit = match kind {
                Kind::Player if sent == 0 => IN_LINE_FOR,
                Kind::Player | Kind::Carrier => PATIENCE,
                _ => Duration::MAX,
            };
            if now - since > limit {
                return Err(format!("a {kind:?} with {sent} bytes has waited {:?}", now - since));
            }
            timed_out.extend((sent == 0 && now - since > FIRST_ANSWER_WITHIN).then_some(id));
        }
        timed_out.into_iter().for_each(|id| self.close(id));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn players_keep_their_share_under_every_mix() {
        let runs: crate::Summary = (0..10).map(|seed| simulate_crowd(seed, None)).collect();
        assert!(runs.failed.is_empty(), "{runs}");
        assert!(runs.operations.of("rationed") > 0 && runs.faults.of("dropper") > 0, "{runs}");
        assert_eq!(simulate_crowd(1, None), simulate_crowd(1, None));
    }
}
