//! The real registry under seeded faults: openraft, the start-up rule, the state machine and its
//! files, the request handlers and the client library. Only sockets, threads and time are replaced.

mod clients;
mod faults;
#[cfg(test)]
mod stories;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use ridgeline_control::Purpose;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Bulletin, Member, Role, Time};
use ridgeline_registry::simulated::SimulatedReplica;
use tokio::runtime::Runtime;

use self::clients::Clients;
use self::faults::{Damage, Step};
use crate::Run;
use crate::hosts::{self, Isolation, Program, TICK, Wires};
use crate::world::Verdict;

type Host = hosts::Host<SimulatedReplica>;

/// Faults begin within this span. A slow registry is still being set up when it starts.
const TROUBLE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(20);

/// How long after the last fault every replica must be healthy. A call may hang for 10 s.
const RECOVERY: Duration = Duration::from_secs(20);

/// From this seed on, hosts are 400 ms apart. Faults then begin later, and go on for longer.
const FAR_SEEDS: u64 = 1_000_000;
const FAR_TROUBLE: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(45);

/// Simulates three replicas for an even seed, and five for an odd one.
pub fn simulate_registry(seed: u64, trace: Option<&mut dyn FnMut(String)>) -> Run {
    let isolation = Isolation::begin(seed);
    let (replicas, is_far) = (if seed.is_multiple_of(2) { 3 } else { 5 }, seed >= FAR_SEEDS);
    let mut world = World::new(replicas, is_far, isolation.disks(), trace);
    world.start_clients(fastrand::u8(..3) == 0);
    let violation = world.run(if is_far { FAR_TROUBLE } else { TROUBLE }).err();
    let at = world.now.as_secs_f64();
    let (events, operations) =
        (world.wires.borrow().frames, world.clients.record.lock().operations.clone());
    let violation = violation.map(|detail| format!("at {at:.3} s: {detail}"));
    Run { seed, events, operations, faults: world.faults, violation }
}

struct World<'a> {
    now: Duration,
    members: Vec<Member>,
    hosts: Vec<Host>,
    wires: Rc<RefCell<Wires>>,
    clients: Clients,
    users: Runtime,
    /// By time, and then in the order that they were drawn.
    steps: BTreeMap<(Duration, usize), Step>,
    drawn: usize,
    /// The first state that any replica had at each sequence number.
    states: BTreeMap<u64, Bulletin>,
    faults: crate::Tally,
    trace: Option<&'a mut dyn FnMut(String)>,
}

impl<'a> World<'a> {
    fn new(
        replicas: usize,
        is_far: bool,
        scratch: &std::path::Path,
        trace: Option<&'a mut dyn FnMut(String)>,
    ) -> Self {
        let roles = (0..replicas).map(|at| (Role::Registry, at));
        let members = hosts::members(roles.chain([(Role::Origin, 0), (Role::Core, 0)]));
        let hosts = members[..replicas].iter().map(|it| Host::new(it.clone(), scratch)).collect();

        let wires = Wires::lay(if is_far { &[180..220, 0..400] } else { &[0..1, 0..20, 0..80] });
        let clients = Clients::new(&members[..replicas], &members[replicas], is_far);
        clients.record.lock().shortest_round_trip = 2 * wires.borrow().latency.start;
        let (users, (now, steps, drawn, states, faults)) = (hosts::runtime(), Default::default());
        Self { now, members, hosts, wires, clients, users, steps, drawn, states, faults, trace }
    }

    fn start_clients(&self, changes_voters: bool) {
        let (Self { users, clients, .. }, replicas) = (self, &self.members[..self.hosts.len()]);
        (0..3).for_each(|writer| drop(users.spawn(clients.clone().write(writer))));
        if changes_voters {
            users.spawn(clients.clone().change_voters(replicas.to_vec()));
        }
        let stored = std::sync::Arc::<parking_lot::Mutex<_>>::default();
        for replica in replicas {
            let origin = self.members[replicas.len()].clone();
            users.spawn(Clients::report_seatings(
                origin,
                replica.addresses.control,
                stored.clone(),
            ));
        }
        for purpose in [Purpose::Rounds, Purpose::LocalRounds] {
            for replica in replicas {
                let core = self.members[replicas.len() + 1].clone();
                users.spawn(clients.clone().follow(core, replica.addresses.control, purpose));
            }
        }
    }

    fn run(&mut self, trouble: Range<Duration>) -> Verdict {
        (0..self.hosts.len()).try_for_each(|host| self.take(Step::Start(host)))?;
        self.suffer(trouble.clone())?;
        // Faults that began during the founding may have left no commit to lose. More follow the first.
        if !self.has_committed() {
            self.recover()?;
            let deadline = self.now + trouble.end;
            while !self.has_committed() {
                if self.now > deadline {
                    return Err("a healthy registry takes no commit".into());
                }
                self.tick()?;
            }
            self.suffer(self.now..self.now + (trouble.end - trouble.start))?;
        }

        self.clients.record.lock().closing = true;
        self.recover()?;
        let read_back = self.users.spawn(self.clients.clone().read_back());
        while !read_back.is_finished() {
            self.tick()?;
        }
        self.users.block_on(read_back).map_err(|error| error.to_string())?
    }

    /// Draws faults that begin in this span, and runs until the last has ended.
    fn suffer(&mut self, trouble: Range<Duration>) -> Verdict {
        let mut next_fault = trouble.start;
        let calm_max = [800, 2500, 6000][fastrand::usize(..3)];
        while self.now < trouble.end || !self.steps.is_empty() {
            if self.now >= next_fault && trouble.contains(&self.now) {
                self.draw_fault();
                next_fault = self.now + hosts::millis(1..calm_max);
            }
            self.tick()?;
        }
        Ok(())
    }

    fn recover(&mut self) -> Verdict {
        let deadline = self.now + RECOVERY;
        while let Some((id, why)) = self.unhealthy() {
            if self.now > deadline {
                return Err(format!("{id} did not recover: {why}"));
            }
            self.tick()?;
        }
        Ok(())
    }

    fn has_committed(&self) -> bool {
        self.clients.record.lock().operations.of("commit") > 0
    }

    fn unhealthy(&self) -> Option<(String, String)> {
        self.hosts.iter().find_map(|host| Some((host.member.id.to_string(), host.health().err()?)))
    }

    fn draw_fault(&mut self) {
        let mut order: Vec<_> = (0..self.hosts.len()).collect();
        fastrand::shuffle(&mut order);
        let term = |host: &Host| host.process.as_ref().and_then(|(replica, _)| replica.leads());
        order.sort_by_key(|&at| std::cmp::Reverse(term(&self.hosts[at])));
        let (kind, script) = faults::draw(&order);
        self.faults.add(kind, 1);
        for (delay, step) in script {
            self.drawn += 1;
            self.steps.insert((self.now + delay, self.drawn), step);
        }
    }

    fn tick(&mut self) -> Verdict {
        while let Some(due) = self.steps.first_entry().filter(|next| next.key().0 <= self.now) {
            let step = due.remove();
            self.note(|| format!("{step:?}"));
            self.take(step)?;
        }
        for at in 0..self.hosts.len() {
            self.switch_to(at);
            self.hosts[at].tick(TICK);
            self.inspect(at)?;
        }
        self.switch_to(self.hosts.len());
        for (replica, _) in self.hosts.iter().filter_map(|host| host.process.as_ref()) {
            self.clients.record.lock().reach(replica.acknowledged());
        }
        hosts::run_for(&self.users, TICK);
        self.now += TICK;
        self.wires.borrow_mut().carry(self.now);
        self.clients.record.lock().violation.take().map_or(Ok(()), Err)
    }

    /// Each host has a clock of its own. The clients' is 1% fast, and the replicas' up to 1% slow.
    fn switch_to(&self, host: usize) {
        self.wires.borrow_mut().running = host;
        let percent = if host == self.hosts.len() { 101 } else { 99 + host as u32 % 3 };
        Time::simulate(Some(Time::ZERO + LEASE * (1 + host as u32) + self.now * percent / 100));
    }

    /// No replica may stop by itself, and no two may differ after the same entry.
    fn inspect(&mut self, at: usize) -> Verdict {
        let host = &mut self.hosts[at];
        host.lacks_data = host.lacks_data && host.health().is_err();
        let Some((replica, _)) = &host.process else { return Ok(()) };
        let state = replica.state();
        if let Some(cause) = replica.failure() {
            return Err(format!("registry-{at} stopped: {cause}"));
        }
        if let Some(now) = self.trace.as_ref().map(|_| replica.describe())
            && std::mem::replace(&mut host.described, now.clone()) != now
        {
            self.note(|| format!("registry-{at}: {now}"));
        }
        if state.sequence > 0 && !self.states.contains_key(&state.sequence) {
            self.states.insert(state.sequence, state);
            self.note(|| format!("registry-{at} applies entry {}", state.sequence));
        }
        match self.states.get(&state.sequence) {
            Some(first) if *first != state => {
                Err(format!("broke P2: registry-{at} has forked at entry {}", state.sequence))
            }
            _ => Ok(()),
        }
    }

    fn take(&mut self, step: Step) -> Verdict {
        let mut outcome = Ok(());
        match step {
            Step::Cut(cut) => self.wires.borrow_mut().cuts.push(cut),
            Step::Mend(cut) => self.wires.borrow_mut().mend(cut),
            Step::Freeze(at) => _ = self.hosts[at].frozen.get_or_insert_default(),
            Step::Thaw(at) => {
                self.switch_to(at);
                self.hosts[at].thaw();
            }
            Step::Snapshot(at) | Step::Crash(at, _) if self.hosts[at].process.is_none() => {}
            Step::Snapshot(at) => outcome = self.hosts[at].take_snapshot(),
            Step::Crash(at, damage) => outcome = self.crash(at, damage),
            Step::Start(at) if self.hosts[at].process.is_some() => {}
            Step::Start(at) => outcome = self.start(at),
        }
        outcome.map_err(|error| format!("{step:?} failed: {error}"))
    }

    fn crash(&mut self, at: usize, damage: Damage) -> std::io::Result<()> {
        // The promises hold while only a minority lacks data.
        let lacking = self.hosts.iter().filter(|host| host.lacks_data).count();
        let may_lose_data = 2 * (lacking + 1) < self.hosts.len();
        self.wires.borrow_mut().close_ports(at);
        let host = &mut self.hosts[at];
        (host.process, host.frozen) = (None, None);
        match damage {
            Damage::Crash => Ok(()),
            Damage::OldDisk | Damage::EmptyDisk if may_lose_data => {
                host.lose_disk(damage == Damage::EmptyDisk)
            }
            _ => host.reboot(),
        }
    }

    fn start(&mut self, host: usize) -> std::io::Result<()> {
        self.switch_to(host);
        let ports = self.hosts[host].start(self.members.clone())?.ports();
        self.wires.borrow_mut().listen(host, &self.members[host], ports);
        Ok(())
    }

    fn note(&mut self, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace(format!("{:7.3} {}", self.now.as_secs_f64(), describe()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_seed_loses_a_write_or_forks_the_registry() {
        for seed in (0..14).chain(FAR_SEEDS..FAR_SEEDS + 4) {
            let run = simulate_registry(seed, None);
            let replay =
                format!("replay with `ridgeline lab sim --registry --seed {seed} --trace`");
            assert_eq!(run.violation, None, "{replay}");
            assert!(run.operations.of("commit") > 0 && run.faults.total() > 0);
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        let traced = |seed| {
            let mut lines = Vec::new();
            (simulate_registry(seed, Some(&mut |line| lines.push(line))), lines)
        };
        assert!((0..4).all(|seed| traced(seed) == traced(seed)));
    }
}
