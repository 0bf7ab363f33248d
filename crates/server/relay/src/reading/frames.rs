//! What a reading offers a sender of datagrams: the run's ready frames, or the pieces to cut them from.
//!
//! None of it waits or fetches. A reading remembers what it has found, so dozens of bursts make one
//! look-up, and one use in the cache's counts.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::BoundFile;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_wire::Span;

use super::Reading;
use crate::{FramedRun, Listed, Reader, Run};

/// The bursts after which a reading looks again for ready frames that were not there.
const LOOK_EVERY: u8 = 4;

impl Reader {
    /// A reading of run `number`, which the file must have. It starts no fetch.
    pub fn look_at(self: &Rc<Self>, file: &Arc<BoundFile>, number: u32) -> Reading {
        let span = Span::starting(file.run_indexes(number));
        Reading::new(&self.worker, Rc::downgrade(self), file, span)
    }
}

impl Reading {
    /// Whether it is of this run, under this binding.
    pub fn is_at(&self, file: &Arc<BoundFile>, number: u32) -> bool {
        self.number == number && Arc::ptr_eq(&self.file, file)
    }

    /// The run's ready frames. A popular run that has none gets them soon.
    pub fn framed(&mut self) -> Option<Arc<FramedRun>> {
        if let Some(framed) = self.framed.upgrade() {
            return Some(framed);
        }
        self.next_look = self.next_look.checked_sub(1).unwrap_or(LOOK_EVERY);
        // Each framed run takes the room of a whole one.
        let bytes = self.file.length - u64::from(self.number) * RUN_BYTES as u64;
        if self.next_look < LOOK_EVERY || bytes < RUN_BYTES as u64 / 2 {
            return None;
        }
        let cache = &self.worker.relay.cache;
        let Some(framed) = cache.framed(&self.file, self.number) else {
            cache.want_framed(&self.file, self.number);
            return None;
        };
        self.framed = Arc::downgrade(&framed);
        Some(framed)
    }

    /// Where those were last found, for a prefetch.
    pub fn framed_address(&self) -> *const FramedRun {
        self.framed.as_ptr()
    }

    /// The run's encoded proof, if it is here.
    pub fn proof_here(&self) -> Option<Bytes> {
        let piece = self.worker.relay.cache.proven(&self.file, self.number)?;
        Some(piece.proof()?.encoded().clone())
    }

    /// The verified segments at the front of `indexes` and their piece, if the first is here. `is_repeat`
    /// says that its reader has had them before, so that it shows no popularity.
    pub fn find(
        &mut self,
        listed: &Listed,
        indexes: Range<u32>,
        is_repeat: bool,
    ) -> Option<(Arc<Run>, Range<u32>)> {
        let has_first = |piece: &Arc<Run>| !piece.verified(&indexes).is_empty();
        let known = self.run.upgrade().filter(|piece| !piece.is_discarded() && has_first(piece));
        let is_new = known.is_none();
        let look_up = || self.worker.relay.cache.get(&self.file, indexes.start).filter(has_first);
        let piece = known.or_else(look_up)?;
        if is_new {
            self.run = Arc::downgrade(&piece);
            if !is_repeat && self.note_use_of(&piece, &(indexes.start..indexes.start + 1), listed) {
                self.next_look = 0;
            }
        }
        let found = piece.verified(&indexes);
        self.misses += piece.note_taken(&found);
        Some((piece, found))
    }
}
