//! Caches that anyone may run, as a launcher uses them.
//!
//! A cache is asked only for runs of files whose bindings edges have proved. So it has no say in which
//! names exist, and whatever else it does wrong, the reader takes the same segments from edges.

mod probe;
mod search;
mod trust;

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_wire::{Ask, Refusal};
use tokio::time::timeout;

pub(crate) use self::probe::Probe;
pub(crate) use self::trust::{Step, Trust, Wait};
use crate::error::Fault;
use crate::limits::{CACHE_PATIENCE, CACHE_SEARCH_EVERY, FOUND_CACHES_MAX};
use crate::link::{Asked, Dialler, EdgeLink, Plan, Tally, Throttle, Transport, Way};
use crate::{Config, Report, Via};

#[derive(Debug)]
pub(crate) struct Caches {
    config: Arc<Config>,
    throttle: Option<Arc<Throttle>>,
    /// Those of the settings, and then those that were found. Each keeps its place, which its link has.
    known: Mutex<Vec<Cache>>,
    /// When the local network may next be searched.
    next_search: tokio::sync::Mutex<Time>,
    /// The one that readers share while any of them waits.
    probe: Mutex<Weak<Probe>>,
}

#[derive(Debug)]
struct Cache {
    address: String,
    trust: Trust,
    link: Option<Arc<EdgeLink>>,
    tally: Arc<Tally>,
}

/// Only the first cache is used without a trial, so that any number of dead ones cost one wait.
fn add(known: &mut Vec<Cache>, address: String) {
    if known.iter().all(|cache| cache.address != address) {
        let trust = if known.is_empty() { Trust::in_use() } else { Trust::untried() };
        known.push(Cache { address, trust, link: None, tally: Arc::default() });
    }
}

/// Waits for all of an answer, and drops it.
async fn drain(mut asked: Asked) -> Result<(), Fault> {
    while asked.outcome() != Some(Ok(())) {
        asked.part().await?;
    }
    Ok(())
}

impl Caches {
    pub fn new(config: Arc<Config>) -> Self {
        let mut known = Vec::new();
        for host in &config.caches {
            add(&mut known, host.to_string());
        }
        Self {
            throttle: config.line_rate.map(|rate| Arc::new(Throttle::new(rate))),
            config,
            known: Mutex::new(known),
            next_search: tokio::sync::Mutex::new(Time::ZERO),
            probe: Mutex::default(),
        }
    }

    /// Whether the settings allow any cache.
    pub fn are_wanted(&self) -> bool {
        self.may_search() || !self.config.caches.is_empty()
    }

    /// A search is a datagram.
    fn may_search(&self) -> bool {
        self.config.find_caches && self.config.via != Some(Via::Tcp)
    }

    /// Looks on the local network, if that is wanted and due and no cache is in use.
    pub async fn search(&self) {
        if !self.may_search() {
            return;
        }
        let mut next_search = self.next_search.lock().await;
        let has_one = self.known.lock().iter().any(|cache| cache.trust.is_in_use());
        if has_one || Time::now() < *next_search {
            return;
        }
        *next_search = Time::now() + CACHE_SEARCH_EVERY;
        match search::broadcast(&self.config).await {
            Ok(found) => {
                let mut known = self.known.lock();
                for address in found {
                    if known.len() < self.config.caches.len() + FOUND_CACHES_MAX {
                        add(&mut known, address.to_string());
                    }
                }
            }
            Err(error) => tracing::debug!("cannot look for caches: {error}"),
        }
    }

    /// The link to the cache that is in use, if any is. Those that have rested are tried with `sample`
    /// in the background.
    pub fn link(self: &Arc<Self>, now: Time, sample: Ask) -> Option<Arc<EdgeLink>> {
        for (place, cache) in self.known.lock().iter_mut().enumerate() {
            match cache.trust.next_step(now) {
                Step::Use => return Some(self.connect(place, cache)),
                Step::Try => {
                    tokio::spawn(self.clone().try_out(self.connect(place, cache), sample));
                }
                Step::PassOver => {}
            }
        }
        if self.may_search() && self.next_search.try_lock().is_ok_and(|next| now >= *next) {
            let caches = self.clone();
            tokio::spawn(async move { caches.search().await });
        }
        None
    }

    pub fn forget_links(&self) {
        for cache in self.known.lock().iter_mut() {
            cache.link = None;
        }
    }

    /// Rests the cache, and fails all that is open with it.
    pub fn give_up(&self, link: &EdgeLink, fault: Fault) {
        if link.close() {
            let cache = &mut self.known.lock()[link.edge];
            tracing::debug!("leaving the cache {} for now: {fault}", cache.address);
            match fault {
                Fault::Slow => cache.trust.note_slow(Time::now(), cache.tally.payload()),
                _ => cache.trust.note_failure(Time::now()),
            }
        }
    }

    /// The payload bytes from each cache that has sent any.
    pub fn tallies(&self) -> Vec<(String, u64)> {
        let known = self.known.lock();
        let tally = |cache: &Cache| (format!("cache {}", cache.address), cache.tally.payload());
        known.iter().map(tally).filter(|(_, bytes)| *bytes > 0).collect()
    }

    /// Adds what each cache has sent to a report.
    pub fn add_to(&self, report: &mut Report) {
        for cache in self.known.lock().iter() {
            report.add(|| format!("cache {}", cache.address), &cache.tally);
        }
    }

    fn connect(&self, place: usize, cache: &mut Cache) -> Arc<EdgeLink> {
        if let Some(link) = cache.link.as_ref().filter(|link| link.ended().is_none()) {
            return link.clone();
        }
        let way = Way {
            transport: Transport::Direct,
            target: cache.address.clone(),
            proxy: None,
            after: Duration::ZERO,
        };
        let plan = Plan {
            spares: None,
            edge: place,
            pause: Duration::ZERO,
            datagram_ports: Vec::new(),
            datagrams_after: None,
            ways: vec![way],
            datagrams: Arc::default(),
            dialler: Dialler { source: self.config.source, round_trip: None, is_narrow: false },
            throttle: self.throttle.clone(),
            tally: cache.tally.clone(),
            news: Arc::default(),
        };
        cache.link.insert(Arc::new(EdgeLink::open(&self.config, plan))).clone()
    }

    async fn try_out(self: Arc<Self>, link: Arc<EdgeLink>, sample: Ask) {
        let answer = drain(link.ask(sample));
        match timeout(CACHE_PATIENCE, answer).await.unwrap_or(Err(Fault::Slow)) {
            // A reader lends it the ticket.
            Ok(()) | Err(Fault::Refused(Refusal::NotEntitled)) => {
                self.known.lock()[link.edge].trust.note_passed()
            }
            Err(fault) => self.give_up(&link, fault),
        }
    }
}
