//! Fetching what a reader has yet to ask for: the small files that follow in a tree that it walks
//! through, and the runs that follow a large file's first.

use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Role, Time, lab};
use ridgeline_wire::Span;

use crate::limits::{NEIGHBOURS, OPENING_RUNS, WALKS_TRACKED};
use crate::{Listed, Need, Reader, Reading, Relay, Worker};

/// Catalogue positions that were read lately, and groups of them that were fetched ahead. A new one
/// overwrites whichever has its slot.
pub(crate) struct Walks {
    read: Box<[AtomicU64]>,
    fetched: Box<[AtomicU64]>,
}

impl Default for Walks {
    fn default() -> Self {
        let table = || (0..WALKS_TRACKED).map(|_| AtomicU64::new(u64::MAX)).collect();
        Self { read: table(), fetched: table() }
    }
}

fn slot(table: &[AtomicU64], value: u64) -> &AtomicU64 {
    &table[value as usize % table.len()]
}

impl Walks {
    /// Notes a first read, and says whether the two entries before it were read lately.
    fn continues(&self, position: u64) -> bool {
        slot(&self.read, position).store(position, Relaxed);
        let was_read = |before| slot(&self.read, before).load(Relaxed) == before;
        position >= 2 && was_read(position - 1) && was_read(position - 2)
    }
}

/// A group that is being fetched. If its reader leaves first, the walk's next reader may begin it again.
struct Begun {
    relay: Arc<Relay>,
    group: u64,
    is_finished: bool,
}

impl Begun {
    async fn by(mut self, fetching: impl Future<Output = ()>) {
        fetching.await;
        self.is_finished = true;
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        if !self.is_finished {
            let fetched = slot(&self.relay.walks.fetched, self.group);
            let _ = fetched.compare_exchange(self.group, u64::MAX, Relaxed, Relaxed);
        }
    }
}

impl Worker {
    /// Only edges do this: what an edge fetches ahead, it asks its cores for together.
    fn may_guess(&self) -> bool {
        self.relay.me.role == Role::Edge && !self.is_overloaded() && !lab::switch("no-read-ahead")
    }

    /// Starts on `span` before `reader` has asked for it, unless it is here.
    fn guess(
        self: &Rc<Self>,
        now: Time,
        reader: &Weak<Reader>,
        file: &Arc<BoundFile>,
        span: Span,
    ) -> Option<Reading> {
        let reading = self
            .begin(now, reader.clone(), file, (span, Need::Later))
            .ok()
            .filter(|it| !it.was_hit())?;
        self.relay.metrics.read_ahead.inc_by(reading.bytes_left().div_ceil(SEGMENT_BYTES) as u64);
        Some(reading)
    }

    async fn fetch_group(self: Rc<Self>, reader: Weak<Reader>, after: Listed, group: u64) {
        let positions = (group * NEIGHBOURS).max(after.position + 1)..(group + 1) * NEIGHBOURS;
        let files = self.relay.directory.files_at(positions).await.unwrap_or_default();
        let (tree, mut bytes) = (after.file.trees.last().map(|tree| tree.root), 0);
        let together = files.iter().take_while(|file| {
            bytes += file.length;
            Some(file.trees[0].root) == tree && bytes <= RUN_BYTES as u64
        });
        let (now, whole) = (Time::now(), Span::starting(0..RUN_SEGMENTS));
        let readings = together.filter_map(|file| self.guess(now, &reader, file, whole));
        join_all(readings.map(Reading::arrived)).await;
    }
}

impl Reader {
    /// Follows a miss of `indexes`. A new client asks for one run until it has proved the file's
    /// length, so without this the next runs would cost a second trip to the origin.
    pub(crate) fn fetch_opening(
        self: &Rc<Self>,
        now: Time,
        file: &Arc<BoundFile>,
        indexes: &Range<u32>,
    ) {
        let (worker, reader) = (&self.worker, Rc::downgrade(self));
        if *indexes == (0..RUN_SEGMENTS)
            && file.runs() > 1
            && worker.may_guess()
            && self.allowance(now).ahead >= OPENING_RUNS as usize * RUN_BYTES
        {
            let next = Span::cover(RUN_SEGMENTS..file.segments().min(OPENING_RUNS * RUN_SEGMENTS));
            let readings: Vec<_> =
                next.filter_map(|span| worker.guess(now, &reader, file, span)).collect();
            if self.allowance(now).is_on_trust {
                self.note_trusted(now, readings.iter().map(Reading::bytes_left).sum());
            }
            self.guess(join_all(readings.into_iter().map(Reading::arrived)));
        }
    }

    pub(crate) fn fetch_neighbours(self: &Rc<Self>, listed: &Listed) {
        let (worker, walks) = (&self.worker, &self.worker.relay.walks);
        if listed.file.runs() > 1 || !walks.continues(listed.position) || !worker.may_guess() {
            return;
        }
        // The next group too, so that it is here before the reader reaches it.
        for group in [0, 1].map(|ahead| listed.position / NEIGHBOURS + ahead) {
            if slot(&walks.fetched, group).swap(group, Relaxed) != group {
                let begun = Begun { relay: worker.relay.clone(), group, is_finished: false };
                let fetching =
                    worker.clone().fetch_group(Rc::downgrade(self), listed.clone(), group);
                self.guess(begun.by(fetching));
            }
        }
    }
}
