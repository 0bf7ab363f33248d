//! What the relay counts.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use prometheus_client::metrics::counter::Atomic;
use ridgeline_metrics::{Counter, Gauge, Labelled, count_reason, metrics};

/// A counter that every worker may bump for every ask.
pub type HotCounter = Counter<u64, Spread>;

metrics! {
    /// The relay's counters and gauges.
    pub struct Metrics {
        /// Segments delivered that were not fetched for their reader.
        hits: HotCounter,
        /// Segments delivered to the first reader after a fetch, ahead of it or not.
        misses: HotCounter,
        /// Bytes of verified content from parents, delivered or not.
        fetched_bytes: HotCounter,
        /// Misses that found all of the memory cache in use.
        memory_waits: Counter,
        /// Bytes of pieces that were read ahead, and left the memory cache before they had been sent.
        evicted_unsent_bytes: Counter,
        /// Reads of the catalogue on disk.
        lookups: Counter,
        /// Stretches of runs that had to be read from the disk or fetched.
        pending_created: HotCounter,
        /// Segments fetched before anyone asked for them.
        read_ahead: Counter,
        /// Asks sent to parents.
        upstream_asks: Counter,
        /// Verified segments from parents.
        upstream_segments: HotCounter,
        /// Verified segments whose bytes were here already under another name.
        shared_segments: Counter,
        /// Asks for a proof alone, sent to learn whether a parent answers.
        probes: Counter,
        /// Fetches that no parent delivered.
        fetches_failed: Counter,
        /// Verified segments from the disk cache or the origin's store.
        disk_segments: HotCounter,
        /// Those of them that were checked by a MAC from an earlier read, and not hashed.
        mac_segments: HotCounter,
        /// Reads of the disk cache that were made in batches, with no thread to wait for each.
        disk_batched_reads: HotCounter,
        /// Fetches that gave no verified segment, by reason.
        drops: Labelled,
        /// Root signatures checked.
        signature_checks: Counter,
        /// Fetches that waited for the ration of signature checks.
        signature_waits: Counter,
        /// Roots in the verified-root cache.
        verified_roots: Gauge,
        /// Times that a parent was shunned for a forgery.
        shuns: Counter,
        /// Parents that are shunned for a forgery, summed over the workers.
        shunned_parents: Gauge,
        /// Connections on which a parent has agreed to serve this node.
        parent_greetings: Counter,
        /// Parents that cannot be reached, summed over the workers.
        lost_parents: Gauge,
        /// Origin groups in use with no reachable origin, or 1 for no reachable core, summed over the workers.
        lost_groups: Gauge,
        /// Times that a parent was passed over for stalling, false denials or being unreachable.
        failovers: Counter,
        /// Bytes in the memory cache.
        memory_cache_bytes: Gauge,
        /// Bytes of the memory cache that are set aside for runs that are ready to be sent as datagrams.
        framed_bytes: Gauge,
        /// Bytes of the disk cache's quota that are in use.
        disk_cache_bytes: Gauge,
        /// Bytes of the disk cache's files that have yet to be read since the start.
        disk_unread_bytes: Gauge,
        /// About the memory that the disk cache's index takes.
        disk_index_bytes: Gauge,
        /// Bytes written to the disk cache.
        disk_written_bytes: Counter,
        /// Segments left out of the disk cache until they are fetched again, since its budget of writes was used up.
        disk_writes_deferred: Counter,
        /// Segments left out of the disk cache because the disk was slow or full.
        disk_writes_skipped: Counter,
        /// Segments that pre-warming has made sure of.
        prewarmed: Counter,
    }
}

impl Metrics {
    /// Counts one fetch that failed for `reason`.
    pub(crate) fn count_drop(&self, reason: &'static str) {
        count_reason(&self.drops, reason);
    }
}

/// A count spread over cache lines, so that threads do not fight over one.
#[derive(Debug, Default)]
pub struct Spread([CachePadded<AtomicU64>; 16]);

impl Atomic<u64> for Spread {
    fn inc(&self) -> u64 {
        self.inc_by(1)
    }

    /// Returns only this thread's part of the earlier count.
    fn inc_by(&self, amount: u64) -> u64 {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD: usize = THREADS.fetch_add(1, Relaxed));
        self.0[THREAD.with(|thread| *thread) % self.0.len()].fetch_add(amount, Relaxed)
    }

    fn get(&self) -> u64 {
        self.0.iter().map(|part| part.load(Relaxed)).sum()
    }
}
