//! A core's [`History`], and those of its earlier runs that some replica has yet to hear.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_wire::served::{Served, Stretch};
use tokio::time::Instant;

use super::history::{History, StoredHistory};
use crate::limits::EARLIER_RUNS_MAX;

#[derive(Default)]
pub(super) struct Runs {
    /// Oldest first. They take no more rows, since a replica may have counted more than they have.
    earlier: VecDeque<History>,
    own: History,
}

impl Runs {
    fn all(&self) -> impl Iterator<Item = &History> {
        self.earlier.iter().chain([&self.own])
    }

    pub(super) fn replicas(&self) -> BTreeSet<SocketAddr> {
        self.all().flat_map(History::replicas).collect()
    }

    pub(super) fn add(&mut self, now: Instant, rows: Vec<Served>, replicas: &[SocketAddr]) {
        self.earlier.iter_mut().for_each(|run| run.set_replicas(replicas));
        self.earlier.retain(History::has_news);
        self.own.add(now, rows, replicas);
    }

    pub(super) fn has_news_for(&self, replica: SocketAddr) -> bool {
        self.all().any(|run| run.has_news_for(replica))
    }

    pub(super) fn report(
        &mut self,
        now: Instant,
        to: SocketAddr,
    ) -> Option<(Vec<Served>, Stretch)> {
        let earlier = self.earlier.iter_mut().find(|run| run.has_news_for(to));
        earlier.unwrap_or(&mut self.own).report(now, to)
    }

    /// Takes a replica's answer to a report of that `run`.
    pub(super) fn answered(&mut self, by: SocketAddr, run: u64, counted: u64) {
        let mut all = self.earlier.iter_mut().chain([&mut self.own]);
        if let Some(history) = all.find(|history| history.run() == run) {
            history.answered(by, counted);
        }
    }

    /// Those that have news for some replica.
    pub(super) fn store(&self, now: Instant) -> Vec<StoredHistory> {
        self.all().filter(|run| run.has_news()).map(|run| run.store(now)).collect()
    }

    pub(super) fn take_over(&mut self, stored: Vec<StoredHistory>, now: Instant, age: Duration) {
        self.earlier.extend(stored.into_iter().map(|run| run.load(now, age)));
        self.earlier.drain(..self.earlier.len().saturating_sub(EARLIER_RUNS_MAX));
    }
}
