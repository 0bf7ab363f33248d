//! Real followers whose catalogues are compacted by a real registry, while they crash, pause, lose
//! their disks and are cut off, and one core lies.
//!
//! An origin's copy, which is never compacted, is what the relays' answers are compared with.

mod relay;
mod studio;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use ridgeline_follower::Follower;
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Member, Name, Role, Time};
use ridgeline_registry::simulated::SimulatedReplica;

use self::relay::SimulatedRelay;
use self::studio::Studio;
use crate::hosts::{self, Cut, Host, Isolation, Program, TICK, Wires, millis};
use crate::world::Verdict;
use crate::{Run, Tally};

/// How often one relay's every name is looked up.
const INSPECTION: Duration = Duration::from_millis(300);

/// How long relays may take to catch up and to compact, once the studio and the faults have ended.
const RECOVERY: Duration = Duration::from_secs(60);

/// Enough for the origin to hear of the last change.
const SETTLING_TICKS: u32 = 500;

/// On the wires the origin comes first, then the relays, the registry and the studio.
const FOLLOWERS: [(Role, usize); 5] =
    [(Role::Origin, 0), (Role::Core, 0), (Role::Core, 1), (Role::Edge, 0), (Role::Edge, 1)];
const REGISTRY: usize = FOLLOWERS.len();

/// Simulates one seed.
pub fn simulate_history(seed: u64, trace: Option<&mut dyn FnMut(String)>) -> Run {
    let isolation = Isolation::begin(seed);
    let members = hosts::members([(Role::Registry, 0)].into_iter().chain(FOLLOWERS));
    let mut world = World {
        now: Duration::ZERO,
        followers: members[1..].iter().map(|it| Host::new(it.clone(), isolation.disks())).collect(),
        registry: Host::new(members[0].clone(), isolation.disks()),
        wires: Wires::lay(&[0..1, 0..20, 0..80]),
        members,
        ailing: BTreeMap::new(),
        is_over: false,
        operations: Tally::default(),
        faults: Tally::default(),
        trace,
    };
    let violation = world.run().err();
    let violation =
        violation.map(|detail| format!("at {:.3} s: {detail}", world.now.as_secs_f64()));
    let events = world.wires.borrow().frames;
    Run { seed, events, operations: world.operations, faults: world.faults, violation }
}

#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
enum Fault {
    Crash,
    Wipe,
    Pause,
    /// Rounds pass, but pages do not.
    NoPages,
}

struct World<'a> {
    now: Duration,
    members: Vec<Member>,
    followers: Vec<Host<SimulatedRelay>>,
    registry: Host<SimulatedReplica>,
    wires: Rc<RefCell<Wires>>,
    /// By relay, with its end.
    ailing: BTreeMap<usize, (Fault, Duration)>,
    /// Whether the studio has made its last change, and the origin has it.
    is_over: bool,
    operations: Tally,
    faults: Tally,
    trace: Option<&'a mut dyn FnMut(String)>,
}

impl World<'_> {
    fn run(&mut self) -> Verdict {
        Time::simulate(Some(Time::ZERO + TICK));
        let failed = |error: io::Error| format!("a node does not start or stop: {error}");
        let ports = self.registry.start(self.members.clone()).map_err(failed)?.ports();
        self.wires.borrow_mut().listen(REGISTRY, &self.registry.member, ports);
        (0..REGISTRY).try_for_each(|at| self.start(at)).map_err(failed)?;
        let users = hosts::runtime();
        let studio = Studio::new(self.members[0].addresses.publish.expect("it has one"));
        let (work, mut next_fault) = (users.spawn(studio.work()), millis(0..8000));
        while !work.is_finished() || !self.ailing.is_empty() {
            if self.now >= next_fault && !work.is_finished() {
                self.begin_fault().map_err(failed)?;
                next_fault = self.now + millis(0..12_000);
            }
            self.end_faults().map_err(failed)?;
            self.wires.borrow_mut().running = REGISTRY + 1;
            hosts::run_for(&users, TICK);
            self.tick()?;
        }
        let outcome = users.block_on(work).map_err(|error| error.to_string())?;
        outcome.map_err(|error| format!("the registry failed the studio: {error}"))?;

        let deadline = self.now + RECOVERY;
        (0..SETTLING_TICKS).try_for_each(|_| self.tick())?;
        while let Some(laggard) = self.laggard() {
            if self.now > deadline {
                return Err(format!("{laggard} does not catch up and compact"));
            }
            self.tick()?;
        }
        self.is_over = true;
        (1..REGISTRY).try_for_each(|at| self.inspect(at))
    }

    /// A relay that is behind, or still has most of the history.
    fn laggard(&self) -> Option<String> {
        let size = self.follower(0)?.catalogue().size();
        let lags = |at: &usize| {
            self.follower(*at).is_some_and(|it| {
                it.applied() < size || 2 * it.catalogue().current().kept(size) > size
            })
        };
        (1..REGISTRY).find(lags).map(|at| self.followers[at].member.id.to_string())
    }

    fn follower(&self, at: usize) -> Option<&Follower> {
        self.followers[at].process.as_ref().map(|(program, _)| &program.follower)
    }

    fn tick(&mut self) -> Verdict {
        for at in 0..=REGISTRY {
            self.wires.borrow_mut().running = at;
            match self.followers.get_mut(at) {
                Some(follower) => follower.tick(TICK),
                None => self.registry.tick(TICK),
            }
        }
        self.now += TICK;
        Time::simulate(Some(Time::ZERO + TICK + self.now));
        self.wires.borrow_mut().carry(self.now);
        if self.now.as_millis().is_multiple_of(INSPECTION.as_millis()) {
            self.inspect(fastrand::usize(1..REGISTRY))?;
        }
        Ok(())
    }

    fn inspect(&mut self, at: usize) -> Verdict {
        let (Some(origin), Some(relay)) = (self.follower(0), self.follower(at)) else {
            return Ok(());
        };
        let (size, kept) = (relay.applied(), relay.catalogue().current().kept(relay.applied()));
        if size == 0 || size != relay.catalogue().size() || size > origin.applied() {
            return Ok(());
        }
        let id = self.followers[at].member.id.clone();
        let verdict = compare(origin, relay, size, self.is_over)
            .unwrap_or_else(|error| Err(error.to_string()));
        verdict.map_err(|what| format!("{id} {what}"))?;
        self.operations.add(if kept < size { "compacted copy read" } else { "whole copy read" }, 1);
        self.note(|| format!("{id} keeps {kept} of {size} entries"));
        Ok(())
    }

    fn begin_fault(&mut self) -> io::Result<()> {
        let at = fastrand::usize(1..REGISTRY);
        if self.ailing.contains_key(&at) {
            return Ok(());
        }
        let fault = [Fault::Crash, Fault::Wipe, Fault::Pause, Fault::NoPages][fastrand::usize(..4)];
        self.ailing.insert(at, (fault, self.now + millis(1..25_000)));
        self.faults.add(fault.into(), 1);
        let id = self.followers[at].member.id.clone();
        self.note(|| format!("{id}: {fault:?}"));
        match fault {
            Fault::Crash => self.crash(at)?,
            Fault::Wipe => self.crash(at).and_then(|()| self.followers[at].lose_disk(true))?,
            Fault::Pause => self.followers[at].frozen = Some(Duration::ZERO),
            Fault::NoPages => self.wires.borrow_mut().cuts.extend(long_frames_to(at)),
        }
        Ok(())
    }

    fn end_faults(&mut self) -> io::Result<()> {
        let over: Vec<_> = self.ailing.extract_if(.., |_, (_, end)| *end <= self.now).collect();
        for (at, (fault, _)) in over {
            self.wires.borrow_mut().running = at;
            match fault {
                Fault::Crash | Fault::Wipe => self.start(at)?,
                Fault::Pause => self.followers[at].thaw(),
                Fault::NoPages => {
                    long_frames_to(at).for_each(|cut| self.wires.borrow_mut().mend(cut))
                }
            }
        }
        Ok(())
    }

    fn crash(&mut self, at: usize) -> io::Result<()> {
        self.wires.borrow_mut().close_ports(at);
        self.followers[at].reboot().map(|()| self.followers[at].process = None)
    }

    fn start(&mut self, at: usize) -> io::Result<()> {
        self.wires.borrow_mut().running = at;
        let ports = self.followers[at].start(self.members.clone())?.ports();
        self.wires.borrow_mut().listen(at, &self.followers[at].member, ports);
        Ok(())
    }

    fn note(&mut self, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace(format!("{:7.3} {}", self.now.as_secs_f64(), describe()));
        }
    }
}

fn long_frames_to(to: usize) -> impl Iterator<Item = Cut> {
    (0..=REGISTRY).map(move |from| Cut { from, to, passes: 4000 })
}

/// Checks what `relay` says of every name in the first `size` entries, which may be the last.
fn compare(origin: &Follower, relay: &Follower, size: u64, is_last: bool) -> io::Result<Verdict> {
    let whole = origin.catalogue().current();
    if whole.kept(size) < size {
        return Ok(Err("follows an origin that has dropped entries".to_owned()));
    }
    let (head, mut latest) = (Head::of(&whole.frontier(size)?), HashMap::<Name, _>::new());
    let mut next = 0;
    while next < size {
        for encoded in whole.page(next, size)?.entries {
            let entry: Entry =
                ridgeline_proof::codec::decode(&encoded).map_err(io::Error::other)?;
            latest.extend(entry.name().cloned().zip(Some((next, entry.clone()))));
            next += 1;
        }
    }
    let mut latest = Vec::from_iter(latest);
    latest.sort_by_key(|(_, (position, _))| *position);
    for (name, (position, entry)) in latest {
        let found = relay.catalogue().latest(&name.id(), true)?;
        if matches!(entry, Entry::Bind(_) | Entry::Hold { .. }) {
            if found != Some((position, entry)) {
                return Ok(Err(format!("broke P6: it lacks entry {position}, for {name}")));
            }
            // A relay may know of a compaction that is ahead of its own entries.
            if is_last && relay.prove_gap(position).is_some() {
                return Ok(Err(format!("can prove that {name} is gone")));
            }
            if relay.catalogue().prove(position, size, true)?.check_any(&name.id(), &head).is_err()
            {
                return Ok(Err(format!("gives a false proof of {name}")));
            }
        } else if matches!(found, Some((_, Entry::Bind(_)))) {
            return Ok(Err(format!("would serve {name}, which is retired")));
        }
    }
    Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Summary;

    #[test]
    fn no_seed_hides_a_live_name_or_a_retire() {
        let summary: Summary = (0..4).map(|seed| simulate_history(seed, None)).collect();
        assert!(summary.failed.is_empty(), "replay with `lab sim --history --seed`: {summary}");
        assert!(summary.operations.of("compacted copy read") > 0, "{summary}");
    }

    #[test]
    fn a_seed_replays_exactly() {
        assert_eq!(simulate_history(9, None), simulate_history(9, None));
    }
}
