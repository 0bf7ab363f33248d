//! Real origins whose names share bytes: the store with its files, uploads, the indexer, holds, the
//! collector and repair, following a real registry of one replica.
//!
//! No pack is lost, so an origin that lacks what it gave a receipt for has deleted it.

mod neighbours;
mod races;
mod studio;
mod title;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;
use std::{fs, io};

use ridgeline_proof::{Member, Role, Time};
use ridgeline_registry::simulated::SimulatedReplica;
use ridgeline_registry_client::Error;
use ridgeline_relay::Store;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use self::races::Race;
use self::studio::Studio;
use self::title::Title;
use crate::hosts::{self, Cut, Host, Isolation, Program, SimulatedOrigin, TICK, Wires, millis};
use crate::world::Verdict;
use crate::{Run, Tally};

/// Races and faults begin within this span.
const TROUBLE: Duration = Duration::from_secs(12);

/// How often every origin's copy of every kept name is read.
const INSPECTION: Duration = Duration::from_millis(400);

/// How long races may take to end, origins to repair, and then to delete everything.
const RECOVERY: Duration = Duration::from_secs(30);

/// Simulates one origin for an even seed, so that no repair can hide a loss, and three for an odd.
pub fn simulate_origins(seed: u64, trace: Option<&mut dyn FnMut(String)>) -> Run {
    let isolation = Isolation::begin(seed);
    let mut world =
        World::new(if seed.is_multiple_of(2) { 1 } else { 3 }, isolation.disks(), trace);
    let violation = world.run().err();
    let at = world.now.as_secs_f64();
    let (events, operations) =
        (world.wires.borrow().frames, world.studio.record.lock().operations.clone());
    let violation = violation.map(|detail| format!("at {at:.3} s: {detail}"));
    Run { seed, events, operations, faults: world.faults, violation }
}

/// What can ail one origin, one thing at a time.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
enum Fault {
    Crash,
    /// It crashes, and must find its trees in the packs again.
    LoseIndex,
    Pause,
    /// It takes uploads while its catalogue falls behind.
    CutFromRegistry,
}

/// On the wires, the origins come first, then the registry and then the studio.
struct World<'a> {
    now: Duration,
    members: Vec<Member>,
    origins: Vec<Host<SimulatedOrigin>>,
    registry: Host<SimulatedReplica>,
    wires: Rc<RefCell<Wires>>,
    studio: Studio,
    users: Runtime,
    tasks: Vec<JoinHandle<Result<(), Error>>>,
    /// By origin, with its end.
    ailing: BTreeMap<usize, (Fault, Duration)>,
    /// Whether every origin had every kept name at the last inspection.
    is_whole: bool,
    faults: Tally,
    trace: Option<&'a mut dyn FnMut(String)>,
}

impl<'a> World<'a> {
    fn new(origins: usize, disks: &Path, trace: Option<&'a mut dyn FnMut(String)>) -> Self {
        let origins = (0..origins).map(|at| (Role::Origin, at));
        let members = hosts::members([(Role::Registry, 0)].into_iter().chain(origins));
        Self {
            now: Duration::ZERO,
            origins: members[1..].iter().map(|it| Host::new(it.clone(), disks)).collect(),
            registry: Host::new(members[0].clone(), disks),
            wires: Wires::lay(&[0..1, 0..20, 0..80]),
            studio: Studio::new(&members),
            users: hosts::runtime(),
            tasks: Vec::new(),
            ailing: BTreeMap::new(),
            is_whole: true,
            faults: Tally::default(),
            members,
            trace,
        }
    }

    fn run(&mut self) -> Verdict {
        Time::simulate(Some(Time::ZERO + TICK));
        self.start_all().map_err(|error| format!("a node does not start: {error}"))?;
        let studio = self.studio.clone();
        self.tasks.push(self.users.spawn(async move { studio.open_account().await }));
        self.until("the overlay is not ready", |world| world.is_calm())?;

        let (end, calm_max) = (self.now + TROUBLE, [1500, 5000, 30_000][fastrand::usize(..3)]);
        let mut next_fault = self.now + millis(0..calm_max);
        for number in 0.. {
            let (race, next_race) = (Race::draw(), self.now + millis(0..600));
            self.note(|| format!("race {number}: {race:?}"));
            self.tasks.push(self.users.spawn(race.run(self.studio.clone(), number)));
            if number % 3 == 0 {
                self.tasks.push(self.users.spawn(neighbours::race(self.studio.clone(), number)));
            }
            if self.now >= next_fault {
                self.begin_fault().map_err(|error| format!("a fault failed: {error}"))?;
                next_fault = self.now + millis(0..calm_max);
            }
            if next_race > end {
                break;
            }
            self.until("time stands still", |world| world.now >= next_race)?;
        }
        self.until("a race or a restart does not end", |world| world.is_calm())?;
        self.inspect()?;
        self.until("broke P2: an origin does not regain every name", |world| world.is_whole)?;
        self.until("a shared tree keeps the bytes of a name that has ended", |world| {
            world.is_inspection_due() && world.has_erased_all()
        })?;

        let studio = self.studio.clone();
        self.tasks.push(self.users.spawn(async move { studio.retire_everything().await }));
        let is_empty = |host: &Host<_>| {
            fs::read_dir(host.disk().join("store/packs")).is_ok_and(|packs| packs.count() == 0)
        };
        self.until("bytes outlive their last name", |world| world.origins.iter().all(is_empty))
    }

    fn is_inspection_due(&self) -> bool {
        self.now.as_millis().is_multiple_of(INSPECTION.as_millis())
    }

    fn has_erased_all(&self) -> bool {
        let record = self.studio.record.lock();
        let starts = HashSet::<_>::from_iter(record.erased.iter().map(|title| &title.bytes[..16]));
        let first_bytes = Vec::from_iter(starts.iter().map(|start| start[0]));
        let folders =
            self.origins.iter().flat_map(|host| fs::read_dir(host.disk().join("store/packs")));
        let mut packs = folders.flatten().flatten().flat_map(|pack| fs::read(pack.path()));
        let is_a_start =
            |window: &[u8]| first_bytes.contains(&window[0]) && starts.contains(window);
        !packs.any(|pack| pack.windows(16).any(is_a_start))
    }

    fn is_calm(&self) -> bool {
        self.tasks.is_empty()
            && self.ailing.is_empty()
            && self.origins.iter().all(|origin| origin.health().is_ok())
    }

    fn until(&mut self, failure: &str, is_done: impl Fn(&Self) -> bool) -> Verdict {
        let deadline = self.now + RECOVERY;
        while !is_done(self) {
            if self.now > deadline {
                return Err(failure.to_owned());
            }
            self.tick()?;
        }
        Ok(())
    }

    fn tick(&mut self) -> Verdict {
        let over: Vec<_> = self.ailing.extract_if(.., |_, (_, end)| *end <= self.now).collect();
        for (at, (fault, _)) in over {
            self.end_fault(at, fault).map_err(|error| format!("origin-{at} is lost: {error}"))?;
        }
        let count = self.origins.len();
        for at in 0..count + 2 {
            self.wires.borrow_mut().running = at;
            match self.origins.get_mut(at) {
                Some(origin) => origin.tick(TICK),
                None if at == count => self.registry.tick(TICK),
                None => hosts::run_for(&self.users, TICK),
            }
        }
        self.now += TICK;
        Time::simulate(Some(Time::ZERO + TICK + self.now));
        self.wires.borrow_mut().carry(self.now);
        for task in self.tasks.extract_if(.., |task| task.is_finished()) {
            let outcome = self.users.block_on(task).map_err(|error| error.to_string())?;
            outcome.map_err(|error| format!("the registry failed the studio: {error}"))?;
        }
        if self.is_inspection_due() {
            self.inspect()?;
        }
        Ok(())
    }

    /// Only a minority of the origins may lack a kept name, and none may have other bytes for it.
    fn inspect(&mut self) -> Verdict {
        let record = self.studio.record.clone();
        let (record, now, mut absent) = (record.lock(), Time::now(), 0);
        for (name, (title, until)) in &record.kept {
            if until.is_some_and(|until| now >= until) {
                continue;
            }
            let mut lacking = 0;
            for host in &self.origins {
                let Some((program, _)) = &host.process else { continue };
                let has = has(&program.origin, title);
                let id = &host.member.id;
                lacking += usize::from(!has.map_err(|why| format!("broke P2: {id} {why} {name}"))?);
            }
            if 2 * lacking > self.origins.len() {
                return Err(format!("broke P2: {lacking} of the origins lack {name}"));
            }
            absent += lacking;
        }
        self.is_whole = absent == 0;
        let frames = self.wires.borrow().frames;
        self.note(|| {
            format!("{} names, {absent} copies to repair, {frames} frames", record.kept.len())
        });
        Ok(())
    }

    fn begin_fault(&mut self) -> io::Result<()> {
        let at = fastrand::usize(..self.origins.len());
        if self.ailing.contains_key(&at) {
            return Ok(());
        }
        let fault = [Fault::Crash, Fault::LoseIndex, Fault::Pause, Fault::CutFromRegistry]
            [fastrand::usize(..4)];
        self.ailing.insert(at, (fault, self.now + millis(1..4000)));
        self.faults.add(fault.into(), 1);
        self.note(|| format!("origin-{at}: {fault:?}"));
        let (cut, host) = (self.cut(at), &mut self.origins[at]);
        match fault {
            Fault::Crash | Fault::LoseIndex => {
                self.wires.borrow_mut().close_ports(at);
                // The disk moves first, so that no destructor can tidy it.
                host.reboot()?;
                host.process = None;
                if let Fault::LoseIndex = fault {
                    fs::remove_file(host.disk().join("store/index.redb"))?;
                }
            }
            Fault::Pause => host.frozen = Some(Duration::ZERO),
            Fault::CutFromRegistry => self.wires.borrow_mut().cuts.push(cut),
        }
        Ok(())
    }

    fn end_fault(&mut self, at: usize, fault: Fault) -> io::Result<()> {
        self.note(|| format!("origin-{at}: {fault:?} ends"));
        self.wires.borrow_mut().running = at;
        match fault {
            Fault::Crash | Fault::LoseIndex => self.start_origin(at)?,
            Fault::Pause => self.origins[at].thaw(),
            Fault::CutFromRegistry => self.wires.borrow_mut().mend(self.cut(at)),
        }
        Ok(())
    }

    fn cut(&self, origin: usize) -> Cut {
        Cut { from: self.origins.len(), to: origin, passes: 0 }
    }

    fn start_all(&mut self) -> io::Result<()> {
        let ports = self.registry.start(self.members.clone())?.ports();
        self.wires.borrow_mut().listen(self.origins.len(), &self.registry.member, ports);
        (0..self.origins.len()).try_for_each(|at| self.start_origin(at))
    }

    fn start_origin(&mut self, at: usize) -> io::Result<()> {
        self.wires.borrow_mut().running = at;
        let ports = self.origins[at].start(self.members.clone())?.ports();
        self.wires.borrow_mut().listen(at, &self.origins[at].member, ports);
        Ok(())
    }

    fn note(&mut self, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace(format!("{:7.3} {}", self.now.as_secs_f64(), describe()));
        }
    }
}

/// Reads a file as the relay engine would, but compares the bytes themselves.
fn has(store: &impl Store, title: &Title) -> Result<bool, String> {
    let (file, mut read) = (&title.file, vec![0; title.bytes.len()]);
    match store.payloads(file, 0..file.segments(), &mut read, true) {
        Ok(true) if read != title.bytes => Err("has other bytes for".to_owned()),
        outcome => outcome.map_err(|error| format!("fails with \"{error}\" on")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Summary;

    #[test]
    fn no_seed_loses_shared_bytes_or_keeps_them_past_their_last_name() {
        let summary: Summary = (0..12).map(|seed| simulate_origins(seed, None)).collect();
        assert!(summary.failed.is_empty(), "replay with `lab sim --origins --seed`: {summary}");
        let outcomes = [
            "tree that borrows",
            "tree already there",
            "borrowed bytes had gone",
            "erased from a shared tree",
            "bound again in a shared tree",
        ];
        for kind in outcomes.into_iter().chain(["undo", "undo too late", "revoke", "abort"]) {
            assert!(summary.operations.of(kind) > 0, "no {kind} in {summary}");
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        let traced = |seed| {
            let mut lines = Vec::new();
            (simulate_origins(seed, Some(&mut |line| lines.push(line))), lines)
        };
        assert!((0..4).all(|seed| traced(seed) == traced(seed)));
    }
}
