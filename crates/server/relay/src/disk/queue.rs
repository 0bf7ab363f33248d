//! What waits for the disk cache's writer.
//!
//! Only a little is held for it. The rest is postponed, and written later if memory still has it. So a
//! patch that arrives faster than the disk writes ends up there whole, if it fits in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ridgeline_proof::{BoundFile, KeyId, Time, payload_bytes};

use super::pieces::Pieces;
use super::{Disk, tags};
use crate::limits::{RUN_OVERHEAD_BYTES, WRITE_BYTES_MIN};
use crate::{Cache, Run};

/// A run's proof and some of its payloads, which stay in the memory cache until they are written.
pub(super) struct Unwritten {
    pub run: Arc<Run>,
    pub tags: (u64, u64),
    pub indexes: Range<u32>,
}

impl Unwritten {
    pub fn key(&self) -> KeyId {
        self.run.file().key
    }

    pub fn weight(&self) -> usize {
        let (first, count) = (self.indexes.start, self.indexes.len() as u32);
        RUN_OVERHEAD_BYTES + payload_bytes(self.run.file().length, first, count)
    }
}

#[derive(Default)]
pub(super) struct Queue {
    pub records: Vec<Unwritten>,
    /// Their weight, and that of those being written.
    pub bytes: usize,
    pub pieces: Pieces,
    /// What did not fit, oldest first. It keeps no memory, and is looked for again in its turn.
    postponed: VecDeque<(Arc<BoundFile>, Range<u32>)>,
    pub closed: bool,
}

impl Disk {
    /// Queues verified segments to be written, unless the budget forbids it.
    /// What is here is written again only if it is about to go, which keeps content that is in use.
    pub fn offer(&self, now: Time, run: &Arc<Run>, mut indexes: Range<u32>) {
        let (tags, index) = (tags(run.file(), run.number()), &self.index);
        let stays = |place| index.will_keep(place, self.limit());
        while !indexes.is_empty()
            && let Some((_, count)) = index.payloads(tags.1, &indexes).filter(|(at, _)| stays(*at))
        {
            indexes.start += count;
        }
        if indexes.is_empty() && index.proof(tags).is_some_and(|(place, _)| stays(place)) {
            return run.note_on_disk();
        }
        let is_new = !indexes.is_empty() && index.payloads(tags.1, &indexes).is_none();
        let record = Unwritten { run: run.clone(), tags, indexes };
        if is_new && !self.budget.lock().admits(now, tags.1, &record.indexes, record.weight()) {
            self.metrics.disk_writes_deferred.inc_by(record.indexes.len() as u64);
            return;
        }
        let mut queue = self.queue.lock();
        let before = queue.bytes;
        if before > self.queue_bytes_max || queue.closed {
            // With no payloads, the piece is found by its first segment.
            let first = run.room().start;
            let indexes = if record.indexes.is_empty() { first..first } else { record.indexes };
            queue.postponed.push_back((run.file().clone(), indexes));
            let kept = if queue.closed { 0 } else { self.postponed_max };
            let excess = queue.postponed.len().saturating_sub(kept);
            for (_, indexes) in queue.postponed.drain(..excess) {
                self.metrics.disk_writes_skipped.inc_by(indexes.len() as u64);
            }
            return;
        }
        self.budget.lock().spend(now, record.weight());
        queue.bytes += record.weight();
        queue.pieces.add(&record);
        queue.records.push(record);
        if queue.records.len() == 1 || (before < WRITE_BYTES_MIN && queue.bytes >= WRITE_BYTES_MIN)
        {
            self.queue_grew.notify_one();
        }
    }

    /// Offers again what was postponed, as far as the queue has room.
    pub(super) fn catch_up(&self, now: Time, memory: &Cache) {
        let next = || {
            let mut queue = self.queue.lock();
            let has_room = queue.bytes <= self.queue_bytes_max / 2;
            queue.postponed.pop_front_if(|_| has_room)
        };
        while let Some((file, indexes)) = next() {
            let piece = memory.get(&file, indexes.start).filter(|piece| piece.proof().is_some());
            let here = piece.as_ref().map_or(0..0, |piece| piece.verified(&indexes));
            self.metrics.disk_writes_skipped.inc_by((indexes.len() - here.len()) as u64);
            if let Some(piece) = piece.filter(|_| !here.is_empty() || indexes.is_empty()) {
                self.offer(now, &piece, here);
            }
        }
    }

    /// Gives up what waits to be written, for the sake of its memory.
    pub fn shed(&self) {
        self.shed_if(|_| true);
    }

    pub(super) fn shed_if(&self, is_shed: impl Fn(&BoundFile) -> bool) {
        let Queue { records, bytes, pieces, .. } = &mut *self.queue.lock();
        for record in records.extract_if(.., |record| is_shed(record.run.file())) {
            *bytes -= record.weight();
            pieces.remove(&record);
            self.metrics.disk_writes_skipped.inc_by(record.indexes.len() as u64);
        }
    }
}
