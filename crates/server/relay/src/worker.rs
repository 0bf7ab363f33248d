//! One thread's part of the relay. A miss stays on the thread that met it, from ask to answer.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_wire::Refusal;
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::disk_reads::Batches;
use crate::fetch::{Event, Fetcher, ParentId};
use crate::limits::{
    EAGER_PARENTS_MAX, FULL_PAUSE, IDLE_TICK, MEMORY_WAIT_MAX, SHED_AFTER, TICK, WAKES_WHEN_FULL,
};
use crate::link::ParentLink;
use crate::memory::Standing;
use crate::memory_line::{MemoryLine, Place};
use crate::{Claim, Relay, RunRoots, Unverified};

/// Reads runs for the tasks of one thread, with its own connections to parents.
pub struct Worker {
    pub(crate) relay: Arc<Relay>,
    pub(crate) fetcher: RefCell<Fetcher>,
    links: RefCell<HashMap<ParentId, Rc<ParentLink>>>,
    /// One for each [`Standing`].
    memory_lines: [MemoryLine; 2],
    /// Held by the first in line for the ration of signature checks.
    signature_line: Mutex<()>,
    /// Since when some reader in good standing has always been waiting for memory.
    short_of_memory_since: Cell<Option<Time>>,
    /// Reads of the disk cache that were given up, and have not ended.
    pub(crate) hung_reads: Cell<usize>,
    pub(crate) batches: Batches,
    /// Tells [`Worker::tend`] that it has something to watch.
    stirred: Notify,
    /// Whether it stays connected to its parents however many they are, so that the node's health
    /// rests on recent answers. One worker of each relay does.
    watches_parents: bool,
    /// Whether it also watches other regions' cores, because none of its own can be reached.
    watches_foreign: Cell<bool>,
    /// Its parts of the gauges of shunned and lost parents, and of lost groups.
    counted: Cell<[usize; 3]>,
}

impl Worker {
    /// Starts a worker on this thread's `LocalSet`.
    pub fn start(relay: Arc<Relay>) -> Rc<Self> {
        let worker = Rc::new(Self {
            fetcher: Fetcher::new(relay.me.clone(), relay.metrics.clone()).into(),
            watches_parents: !relay.has_watcher.swap(true, Relaxed),
            watches_foreign: Cell::default(),
            relay,
            links: RefCell::default(),
            memory_lines: Default::default(),
            signature_line: Mutex::default(),
            short_of_memory_since: Cell::default(),
            hung_reads: Cell::default(),
            batches: Batches::default(),
            stirred: Notify::new(),
            counted: Cell::default(),
        });
        spawn_local(worker.clone().tend());
        spawn_local(worker.clone().prewarm());
        worker
    }

    /// The relay that it belongs to.
    pub fn relay(&self) -> &Arc<Relay> {
        &self.relay
    }

    /// Whether a miss would wait so long that a download had better not begin with one.
    pub fn is_overloaded(&self) -> bool {
        self.fetcher.borrow().is_overloaded() || self.is_short_of_memory()
    }

    /// How long a miss would wait for a parent or for memory. Zero unless a queue stands.
    pub fn backlog(&self) -> Duration {
        let since = self.short_of_memory_since.get().filter(|_| self.is_short_of_memory());
        let for_memory = since.map_or(Duration::ZERO, |since| Time::now() - since);
        self.fetcher.borrow().backlog().max(for_memory)
    }

    pub(crate) fn is_short_of_memory(&self) -> bool {
        self.short_of_memory_since.get().is_some_and(|since| Time::now() - since > MEMORY_WAIT_MAX)
    }

    /// Has `claim` filled from the disk or a parent, or fails it.
    pub(crate) fn fill(self: &Rc<Self>, now: Time, claim: Claim) {
        self.relay.metrics.pending_created.inc();
        match self.roots(now, &claim) {
            Ok(roots) => self.read_stored(now, claim, roots),
            Err(Unverified::Refused(why)) => claim.fail(why),
            Err(Unverified::Wait(_)) => drop(spawn_local(self.clone().fill_in_turn(claim))),
        }
    }

    /// Puts a reading in line for memory. It is woken in its turn.
    pub(crate) fn wait_for_memory(&self, standing: Standing, place: &Rc<Place>, waker: &Waker) {
        if self.memory_line(standing).join(place, waker) {
            self.stirred.notify_one();
        }
    }

    pub(crate) fn memory_line(&self, standing: Standing) -> &MemoryLine {
        &self.memory_lines[standing as usize]
    }

    fn is_memory_awaited(&self) -> bool {
        self.memory_lines.iter().any(|line| !line.is_empty())
    }

    /// Changes the fetcher, and carries out what it then asks for.
    pub(crate) fn drive<T>(self: &Rc<Self>, change: impl FnOnce(&mut Fetcher) -> T) -> T {
        let result = change(&mut self.fetcher.borrow_mut());
        while let Some(event) = { self.fetcher.borrow_mut().poll_event() } {
            match event {
                Event::Output(id) => {
                    self.link(id).wake();
                    self.stirred.notify_one();
                }
                Event::Fetched(claim, roots) => self.go_on(Time::now(), claim, roots),
            }
        }
        result
    }

    fn roots(&self, now: Time, claim: &Claim) -> Result<RunRoots, Unverified> {
        let (relay, file) = (&self.relay, claim.run().file());
        relay.roots.over(now, file, claim.run().number(), || relay.directory.granted(now, file.key))
    }

    async fn fill_in_turn(self: Rc<Self>, claim: Claim) {
        self.relay.metrics.signature_waits.inc();
        let _first = self.signature_line.lock().await;
        while claim.is_wanted() {
            match self.roots(Time::now(), &claim) {
                Ok(roots) => return self.read_stored(Time::now(), claim, roots),
                Err(Unverified::Refused(why)) => return claim.fail(why),
                Err(Unverified::Wait(time)) => sleep(time).await,
            }
        }
    }

    /// Finishes a claim, or asks a parent for what it still lacks.
    pub(crate) fn go_on(self: &Rc<Self>, now: Time, mut claim: Claim, roots: RunRoots) {
        let relay = &self.relay;
        if claim.is_in_place() && claim.run().proof().is_some() {
            let segments = claim.rest().len() as u64;
            match claim.commit(now, usize::MAX) {
                Ok(_) => _ = relay.metrics.shared_segments.inc_by(segments),
                Err(_) if claim.is_shared() => return relay.cache.discard(claim.run()),
                Err(_) => {
                    relay.metrics.count_drop("disk_damaged");
                    let run = claim.run();
                    relay.store.iter().for_each(|store| store.damaged(run.file(), run.number()));
                    claim.set_in_place(false);
                }
            }
        }
        if claim.is_done() {
            match &relay.disk {
                Some(disk) => disk.offer(now, claim.run(), claim.filled()),
                None if relay.store.is_some() => claim.run().note_on_disk(),
                None => {}
            }
        } else if let Err(why) = relay.directory.may_use(now, claim.run().file().key) {
            claim.fail(why);
        } else if relay.is_origin() {
            claim.fail(Refusal::Unavailable);
        } else if let Some(upstream) = &relay.upstream {
            claim.note_fetched();
            spawn_local(self.clone().fetch_from(upstream.clone(), claim, roots));
        } else {
            claim.note_fetched();
            self.follow_tables(now);
            self.drive(|fetcher| fetcher.fetch(now, claim, roots));
        }
    }

    fn link(self: &Rc<Self>, id: ParentId) -> Rc<ParentLink> {
        let start = || {
            let (link, worker) = (Rc::<ParentLink>::default(), self.clone());
            let kept = link.clone().keep(self.clone(), id);
            spawn_local(async move {
                kept.await;
                worker.links.borrow_mut().remove(&id);
            });
            link
        };
        self.links.borrow_mut().entry(id).or_insert_with(start).clone()
    }

    fn follow_tables(self: &Rc<Self>, now: Time) {
        let Some(tables) = self.relay.directory.tables() else { return };
        if self.drive(|fetcher| fetcher.set_tables(now, &tables)) {
            self.choose_eager_links();
        }
    }

    fn watch_foreign_if_cut_off(self: &Rc<Self>) {
        let fetcher = self.fetcher.borrow();
        let reaches_own = fetcher.parents().any(|(id, _, own)| own && fetcher.is_reachable(id));
        let is_needed = self.watches_parents && !reaches_own;
        if self.watches_foreign.replace(is_needed) != is_needed {
            self.choose_eager_links();
        }
    }

    fn choose_eager_links(self: &Rc<Self>) {
        let fetcher = self.fetcher.borrow();
        let chosen = fetcher.parents().filter(|(.., own)| *own || self.watches_foreign.get());
        let chosen = Vec::from_iter(chosen.map(|(id, ..)| id));
        self.links.borrow().values().for_each(|link| link.eager.set(false));
        if self.watches_parents || chosen.len() <= EAGER_PARENTS_MAX {
            for id in chosen {
                self.link(id).eager.set(true);
            }
        }
        self.links.borrow().values().for_each(|link| link.wake());
    }

    /// Does what depends on time. An idle worker wakes once a second.
    async fn tend(self: Rc<Self>) {
        let mut next_tick = Time::ZERO;
        loop {
            let now = Time::now();
            let is_short = !self.memory_line(Standing::Good).is_empty();
            let was_awaited = self.is_memory_awaited();
            self.short_of_memory_since.update(|since| since.or(Some(now)).filter(|_| is_short));
            if self.short_of_memory_since.get().is_some_and(|since| now - since > SHED_AFTER) {
                self.relay.disk.iter().for_each(|disk| disk.shed());
            }
            self.memory_lines.iter().for_each(|line| line.wake(WAKES_WHEN_FULL));
            if now >= next_tick {
                next_tick = now + TICK;
                self.relay.watch_lag(now);
                self.follow_tables(now);
                self.watch_foreign_if_cut_off();
                self.drive(|fetcher| fetcher.handle_timeout(now));
                self.links.borrow().values().for_each(|link| link.wake());
                self.count_parents(now);
                if self.watches_parents {
                    self.relay
                        .metrics
                        .evicted_unsent_bytes
                        .inc_by(self.relay.cache.take_unsent_bytes());
                }
            }
            let is_busy = self.fetcher.borrow().is_busy();
            if was_awaited {
                sleep(FULL_PAUSE).await;
            } else if is_busy || timeout(IDLE_TICK, self.stirred.notified()).await.is_ok() {
                sleep(if self.is_memory_awaited() { FULL_PAUSE } else { TICK / 4 }).await;
            }
        }
    }

    pub(crate) fn count_parents(&self, now: Time) {
        let (fetcher, metrics) = (self.fetcher.borrow(), &self.relay.metrics);
        let lost = fetcher.parents().filter(|(id, ..)| !fetcher.is_reachable(*id)).count();
        let counts = [
            (&metrics.shunned_parents, fetcher.shunned(now)),
            (&metrics.lost_parents, lost),
            (&metrics.lost_groups, fetcher.lost_groups()),
        ];
        let before = self.counted.replace(counts.map(|(_, count)| count));
        for ((gauge, count), before) in counts.into_iter().zip(before) {
            gauge.inc_by(count as i64 - before as i64);
        }
    }
}
