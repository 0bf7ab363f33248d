//! Popular runs, cut into the frames of datagrams and ready to be sent without a copy.
//!
//! They are laid end to end in chunks of fresh memory, and leave a chunk at a time. No byte of a chunk
//! is written twice, so the kernel may go on sending pages that the relay has let go of.
//!
//! A thread of its own frames them, since the first touch of memory can take milliseconds.

use std::borrow::Cow;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use memmap2::{Advice, MmapOptions, MmapRaw};
use parking_lot::{Condvar, Mutex, RwLock};
use ridgeline_proof::{BoundFile, KeyId, Time};
use ridgeline_wire::datagram::{FRAME_BYTES, Label, RUN_FRAMES_MAX, RunLayout, encode_frames};

use super::index::Index;
use crate::id::RunId;
use crate::limits::{BLOCK_BYTES, FRAMED_CHUNK_BYTES, FRAMED_REVIEW_EVERY, FRAMING_QUEUE_MAX};

const PLACE_BYTES: usize = RUN_FRAMES_MAX as usize * FRAME_BYTES;
const PLACES: usize = FRAMED_CHUNK_BYTES / PLACE_BYTES;

/// All the frames of one verified run, under its common label.
pub struct FramedRun {
    memory: Arc<MmapRaw>,
    place: Range<usize>,
    first_frame: u16,
    file: Arc<BoundFile>,
    id: RunId,
    /// Whether it has been read since the last review.
    was_read: AtomicBool,
}

impl FramedRun {
    /// The key that it verified under.
    pub fn key(&self) -> KeyId {
        self.file.key
    }

    /// These frames of the run, one after the other. Check that its key is still valid before each send.
    pub fn frames(&self, frames: Range<u16>) -> &[u8] {
        if !self.was_read.load(Relaxed) {
            self.was_read.store(true, Relaxed);
        }
        let start = self.memory.as_ptr().wrapping_add(self.place.start);
        // SAFETY: the place lies within the map, which it keeps, and is never written again.
        let all = unsafe { std::slice::from_raw_parts(start, self.place.len()) };
        let offset = |frame: u16| usize::from(frame - self.first_frame) * FRAME_BYTES;
        &all[offset(frames.start)..offset(frames.end).min(all.len())]
    }
}

#[derive(Default)]
pub(super) struct FramedRuns {
    index: RwLock<HashMap<RunId, Arc<FramedRun>, RandomState>>,
    /// Held while a run is framed, so that a purge cannot miss it.
    chunks: Mutex<Chunks>,
    /// Whether a run has found no room, and no review has made any since.
    is_full: AtomicBool,
    wanted: Mutex<Wanted>,
    has_wanted: Condvar,
}

/// The runs that wait to be framed, each as its file and number.
#[derive(Default)]
struct Wanted {
    runs: VecDeque<(Arc<BoundFile>, u32)>,
    is_closed: bool,
}

#[derive(Default)]
struct Chunks {
    /// Oldest first. Only the last may have room.
    all: Vec<Chunk>,
    reviewed_at: Time,
}

struct Chunk {
    memory: Arc<MmapRaw>,
    runs: Vec<Arc<FramedRun>>,
}

impl Chunk {
    fn new() -> Option<Self> {
        let length = FRAMED_CHUNK_BYTES + BLOCK_BYTES;
        let map = MmapRaw::from(MmapOptions::new().len(length).no_reserve_swap().map_anon().ok()?);
        // Without huge pages all still works, at a higher cost for each byte sent.
        let _ = map.advise(Advice::HugePage);
        Some(Self { memory: Arc::new(map), runs: Vec::new() })
    }

    /// Frames a run in the next free place. `parts` are its counted proof and its segments, each with
    /// the index of its first frame.
    fn add(
        &mut self,
        file: &Arc<BoundFile>,
        number: u32,
        parts: &[(u16, Cow<[u8]>)],
    ) -> Arc<FramedRun> {
        assert!(self.runs.len() < PLACES);
        let start = self.memory.as_ptr().align_offset(BLOCK_BYTES) + self.runs.len() * PLACE_BYTES;
        let address = self.memory.as_mut_ptr().wrapping_add(start);
        // SAFETY: the place lies within the map, and no run has it yet.
        let place = unsafe { std::slice::from_raw_parts_mut(address, PLACE_BYTES) };
        let label = Label::common(file.name_id(), number);
        let first_frame = parts[0].0;
        let mut frames = Vec::new();
        let mut end = 0;
        for (first, bytes) in parts {
            frames.clear();
            encode_frames(label, (*first, bytes), &(0..RUN_FRAMES_MAX), (&mut frames, 0));
            end = usize::from(first - first_frame) * FRAME_BYTES + frames.len();
            place[end - frames.len()..end].copy_from_slice(&frames);
        }
        let run = Arc::new(FramedRun {
            memory: self.memory.clone(),
            place: start..start + end,
            first_frame,
            file: file.clone(),
            id: RunId::of(file, number),
            was_read: true.into(),
        });
        self.runs.push(run.clone());
        run
    }
}

impl FramedRuns {
    pub fn get(&self, id: &RunId) -> Option<Arc<FramedRun>> {
        self.index.read().get(id).cloned()
    }

    /// Whether it is worth asking for a run to be framed.
    pub fn takes_more(&self) -> bool {
        !self.is_full.load(Relaxed) && self.wanted.lock().runs.len() < FRAMING_QUEUE_MAX
    }

    pub fn want(&self, file: &Arc<BoundFile>, number: u32) {
        let runs = &mut self.wanted.lock().runs;
        if !runs.iter().any(|(other, run)| *run == number && Arc::ptr_eq(other, file)) {
            runs.push_back((file.clone(), number));
            self.has_wanted.notify_one();
        }
    }

    /// Waits for a run that is wanted. `None` after [`FramedRuns::close`].
    pub fn next_wanted(&self) -> Option<(Arc<BoundFile>, u32)> {
        let mut wanted = self.wanted.lock();
        self.has_wanted
            .wait_while(&mut wanted, |wanted| wanted.runs.is_empty() && !wanted.is_closed);
        if wanted.is_closed { None } else { wanted.runs.pop_front() }
    }

    pub fn close(&self) {
        self.wanted.lock().is_closed = true;
        self.has_wanted.notify_all();
    }

    /// Frames a run, if all of it is verified in `plain` and there is room. `make_room` is
    /// asked whether the chunks may grow to so many bytes.
    pub fn frame(
        &self,
        (file, number): (&Arc<BoundFile>, u32),
        plain: &Index,
        make_room: impl FnOnce(usize) -> bool,
    ) -> Option<Arc<FramedRun>> {
        let mut chunks = self.chunks.lock();
        let id = RunId::of(file, number);
        if let Some(framed) = self.get(&id) {
            return Some(framed);
        }
        let pieces = plain.whole(&id, file.run_indexes(number))?;
        let layout = RunLayout::new(file.length, number)?;
        let proof = layout.counted_proof(pieces[0].proof()?.encoded());
        if chunks.all.last().is_none_or(|chunk| chunk.runs.len() == PLACES) {
            if !make_room((chunks.all.len() + 1) * FRAMED_CHUNK_BYTES) {
                self.is_full.store(true, Relaxed);
                return None;
            }
            chunks.all.push(Chunk::new()?);
        }
        let mut parts = vec![(layout.proof_frames().start, Cow::from(proof))];
        for index in file.run_indexes(number) {
            let piece = pieces.iter().find(|piece| piece.room().contains(&index))?;
            let segment = index..index + 1;
            parts.push((layout.frames_of(segment.clone()).start, piece.bytes(&segment)));
        }
        let framed = chunks.all.last_mut()?.add(file, number, &parts);
        self.index.write().insert(id, framed.clone());
        Some(framed)
    }

    /// Removes every chunk that has a run of such a file. Its other runs are framed again when read.
    pub fn purge(&self, must_go: impl Fn(&BoundFile) -> bool) {
        self.remove(&mut self.chunks.lock(), |chunk| {
            chunk.runs.iter().any(|run| must_go(&run.file))
        });
    }

    /// Removes the chunks that are mostly unread, and the oldest of those past `bytes_max`. Tells
    /// `note_bytes` what is left.
    pub fn review(&self, now: Time, bytes_max: usize, note_bytes: impl FnOnce(usize)) {
        let Some(mut chunks) = self.chunks.try_lock() else { return };
        if now - chunks.reviewed_at >= FRAMED_REVIEW_EVERY {
            chunks.reviewed_at = now;
            self.remove(&mut chunks, |chunk| {
                let read = chunk.runs.iter().filter(|run| run.was_read.swap(false, Relaxed));
                2 * read.count() < chunk.runs.len()
            });
        }
        let mut excess = 0..chunks.all.len().saturating_sub(bytes_max / FRAMED_CHUNK_BYTES);
        self.remove(&mut chunks, |_| excess.next().is_some());
        if chunks.all.len() < bytes_max / FRAMED_CHUNK_BYTES {
            self.is_full.store(false, Relaxed);
        }
        note_bytes(chunks.all.len() * FRAMED_CHUNK_BYTES);
    }

    fn remove(&self, chunks: &mut Chunks, must_go: impl FnMut(&mut Chunk) -> bool) {
        for chunk in chunks.all.extract_if(.., must_go) {
            let mut index = self.index.write();
            for run in &chunk.runs {
                index.remove(&run.id);
            }
        }
    }
}
