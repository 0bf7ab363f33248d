//! Reading what memory has of one run, a few frames at a time and without waiting.
//!
//! A player that asks by datagram comes back to a run dozens of times. Its [`Cursor`] makes that one
//! look-up, and one read in the cache's counts.

use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use ridgeline_proof::BoundFile;
use ridgeline_proof::limits::RUN_BYTES;

use crate::{FramedRun, Listed, Reader, Run};

/// The bursts after which a reader looks again for ready frames that were not there.
const LOOK_EVERY: u8 = 4;

/// One reader's place in a run. It keeps no content in memory.
pub struct Cursor {
    reader: Rc<Reader>,
    listed: Rc<Listed>,
    number: u32,
    piece: Weak<Run>,
    framed: Weak<FramedRun>,
    /// The calls that are to pass before ready frames are looked for again.
    next_look: u8,
    /// Segments that were fetched for it, and have yet to be counted.
    misses: u32,
}

impl Cursor {
    /// At run `number`, which the file must have.
    pub fn new(reader: Rc<Reader>, listed: Rc<Listed>, number: u32) -> Self {
        Self {
            reader,
            listed,
            number,
            piece: Weak::new(),
            framed: Weak::new(),
            next_look: 0,
            misses: 0,
        }
    }

    /// Whether it is at this run, under this binding.
    pub fn is_at(&self, file: &Arc<BoundFile>, number: u32) -> bool {
        self.number == number && Arc::ptr_eq(&self.listed.file, file)
    }

    /// The run's ready frames. A popular run that has none gets them soon.
    pub fn framed(&mut self) -> Option<Arc<FramedRun>> {
        if let Some(framed) = self.framed.upgrade() {
            return Some(framed);
        }
        self.next_look = self.next_look.checked_sub(1).unwrap_or(LOOK_EVERY);
        let file = &self.listed.file;
        // Each framed run takes the room of a whole one.
        let bytes = file.length - u64::from(self.number) * RUN_BYTES as u64;
        if self.next_look < LOOK_EVERY || bytes < RUN_BYTES as u64 / 2 {
            return None;
        }
        let cache = &self.reader.worker.relay.cache;
        let Some(framed) = cache.framed(file, self.number) else {
            cache.want_framed(file, self.number);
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
    pub fn proof(&self) -> Option<Bytes> {
        self.reader.proof(&self.listed.file, self.number)
    }

    /// The verified segments at the front of `indexes` and their piece, if the first is here. `is_repeat`
    /// says that this reader has had them before, so that it shows no popularity.
    pub fn take(
        &mut self,
        indexes: Range<u32>,
        is_repeat: bool,
    ) -> Option<(Weak<Run>, Range<u32>)> {
        let relay = &self.reader.worker.relay;
        let first = indexes.start;
        let known = self.piece.upgrade();
        let known =
            known.filter(|piece| !piece.is_discarded() && !piece.verified(&indexes).is_empty());
        let is_new = known.is_none();
        let piece = known.or_else(|| relay.cache.get(&self.listed.file, first))?;
        let taken = Some(piece.verified(&indexes)).filter(|taken| !taken.is_empty())?;
        if is_new {
            self.piece = Arc::downgrade(&piece);
            if !is_repeat {
                match piece.note_read(&(first..first + 1)) {
                    true => self.next_look = 0,
                    false => self.reader.fetch_neighbours(&self.listed),
                }
            }
        }
        self.misses += piece.note_taken(&taken);
        Some((self.piece.clone(), taken))
    }

    /// Counts segments whose first frame has been sent as hits or misses.
    pub fn count(&mut self, segments: u32) {
        let metrics = &self.reader.worker.relay.metrics;
        let misses = std::mem::take(&mut self.misses);
        metrics.hits.inc_by(segments.saturating_sub(misses).into());
        if misses > 0 {
            metrics.misses.inc_by(misses.into());
        }
    }
}

impl Reader {
    /// The first of `indexes`, which are within one run, that is not verified in memory.
    pub fn first_missing(&self, file: &BoundFile, mut indexes: Range<u32>) -> Option<u32> {
        while !indexes.is_empty() {
            let piece = self.worker.relay.cache.get(file, indexes.start);
            match piece.map(|piece| piece.verified(&indexes)) {
                Some(verified) if !verified.is_empty() => indexes.start = verified.end,
                _ => return Some(indexes.start),
            }
        }
        None
    }

    /// The encoded proof of run `number`, if it is in memory.
    pub fn proof(&self, file: &BoundFile, number: u32) -> Option<Bytes> {
        Some(self.worker.relay.cache.proven(file, number)?.proof()?.encoded().clone())
    }

    /// Whether run `number` of `file` is held ready-framed.
    pub fn has_framed(&self, file: &BoundFile, number: u32) -> bool {
        self.worker.relay.cache.framed(file, number).is_some()
    }
}
