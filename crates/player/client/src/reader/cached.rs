//! A reader's dealings with a cache. Its window is all of one cache or all of edges, so that the races
//! among edges never meet a cache.

use std::sync::Arc;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_wire::{Ask, Refusal, Span};
use tokio::time::timeout;

use super::Reader;
use super::paid::NOT_ENTITLED;
use crate::caches::{Probe, Wait};
use crate::error::Fault;
use crate::limits::{CACHE_PATIENCE, CACHE_READ_AHEAD, READ_AHEAD_MIN, REVIEW_EVERY};
use crate::link::EdgeLink;
use crate::ticket;
use crate::window::Pending;

#[derive(Debug)]
pub(super) struct FromCache {
    link: Arc<EdgeLink>,
    wait: Wait,
    probe: Option<Arc<Probe>>,
}

impl Reader {
    /// Fills the window from the cache that is in use. False if edges are to be asked instead.
    pub(super) fn ask_cache(&mut self) -> bool {
        let shared = self.file.shared.clone();
        let may_ask = shared.caches.are_wanted() && self.cache_refusal.is_none();
        let Some(next) = self.unasked.front().filter(|_| may_ask) else {
            return false;
        };
        let name = self.file.bound.name_id();
        let sample_end = next.end.min(next.start + (READ_AHEAD_MIN / SEGMENT_BYTES) as u32);
        let sample = Ask::Run { name, span: Span::starting(next.start..sample_end) };
        let link = shared.caches.link(Time::now(), sample);
        let used = self.cache.as_ref().map(|cache| Arc::as_ptr(&cache.link));
        if link.as_ref().map(Arc::as_ptr) != used {
            // The window first runs dry.
            if !self.window.pending.is_empty() {
                return true;
            }
            self.cache =
                link.clone().map(|link| FromCache { link, wait: Wait::default(), probe: None });
        }
        let Some(link) = link else { return false };
        self.ahead_wanted = self.share_of(CACHE_READ_AHEAD) / SEGMENT_BYTES;
        while self.is_running_low()
            && let Some((want, segments)) = self.next_unasked(RUN_SEGMENTS)
        {
            self.window.pending.push_back(Pending::ask(&link, &self.file.bound, want, segments));
        }
        true
    }

    /// Call it after each [`REVIEW_EVERY`] of waiting. Counting those, and not the time, keeps a pause
    /// of this process from being held against the cache.
    pub(super) fn review_cache(&mut self, now: Time) {
        let Some(FromCache { link, wait, probe }) = &mut self.cache else { return };
        let awaited = self.window.pending[0].segments.clone();
        let line_rate = self.file.shared.config.line_rate;
        let is_edge_slow_too = probe.as_ref().is_some_and(|probe| !probe.has_ended());
        let more = if is_edge_slow_too { Duration::ZERO } else { REVIEW_EVERY };
        let traffic = link.traffic(now);
        // Runs are answered in order, so nothing counts that is sent while the first is withheld.
        let received = if traffic.stalled < CACHE_PATIENCE { traffic.received } else { 0 };
        if wait.is_too_long(awaited.end, more, received, line_rate) {
            self.leave_cache(Fault::Slow);
        } else if !wait.is_long() {
            *probe = None;
        } else if probe.is_none() {
            *probe = Some(Probe::join(&self.file, awaited.start));
        }
    }

    /// Call it when a run's proof has come. A cache that has refused the name was wrong, and one that
    /// is in use has ended the wait.
    pub(super) fn note_served(&mut self) {
        if let Some((link, fault)) = self.cache_refusal.take() {
            self.file.shared.caches.give_up(&link, fault);
        }
        if let Some(cache) = &mut self.cache {
            cache.probe = None;
        }
    }

    /// Lends the cache the ticket if that is what it lacks, and otherwise leaves it. A refusal of the
    /// name may be right, so other readers stay until edges have had their say.
    pub(super) async fn recover_from_cache(&mut self, mut fault: Fault) {
        let Some(link) = self.cache.as_ref().map(|cache| cache.link.clone()) else { return };
        self.take_back_window();
        if fault == NOT_ENTITLED && self.may_prove_on(&link) {
            let lent = timeout(CACHE_PATIENCE / 3, ticket::lend(&link, &self.file.bound.name));
            match lent.await.unwrap_or(Err(Fault::Slow)) {
                Ok(()) => return,
                Err(other) => fault = other,
            }
        }
        match fault.refusal() {
            Some(Refusal::NotEntitled | Refusal::NotFound | Refusal::Revoked) => {
                self.cache = None;
                self.cache_refusal = Some((link, fault));
            }
            _ => self.leave_cache(fault),
        }
    }

    fn leave_cache(&mut self, fault: Fault) {
        if let Some(cache) = self.cache.take() {
            self.file.shared.caches.give_up(&cache.link, fault);
        }
        self.take_back_window();
    }

    fn take_back_window(&mut self) {
        while let Some(pending) = self.window.pending.pop_back() {
            self.unasked.push_front(pending.segments.clone());
        }
        self.ahead = 0;
    }
}
