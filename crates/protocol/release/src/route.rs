//! Chooses the cheapest published bytes that yield the chunks that someone wants.

use std::ops::Range;

use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::limits::{LOOK_UP_BYTES, RUN_BYTES_MAX};
use crate::secret::TAG_BYTES;
use crate::{Block, Chunk, Manifest, Part, Secret, Slot, unpack_chunks, unpack_frame};

/// How published bytes hold their chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Packing {
    /// As they are.
    Plain,
    /// Each compressed alone.
    Chunks,
    /// All in one frame.
    Frame,
}

/// One range to download.
#[derive(Clone, Debug)]
pub struct Run {
    /// The file that it is in.
    pub part: Part,
    /// That file's length.
    pub part_length: u64,
    /// Where it is in that file.
    pub range: Range<u64>,
    /// How it holds its chunks.
    pub packing: Packing,
    /// Its chunks. Unless it is a frame, they follow one another in one file.
    pub chunks: Vec<Chunk>,
    /// The first chunk's entry, and its offset in that file.
    pub start: (usize, u64),
}

impl Run {
    /// The chunks' bytes, end to end. `None` if what was downloaded does not fit them.
    pub fn unpack(&self, stored: Vec<u8>, secret: Option<&Secret>) -> Option<Vec<u8>> {
        match self.packing {
            Packing::Plain => Some(stored),
            Packing::Chunks => unpack_chunks(&self.chunks, &stored, secret),
            Packing::Frame => unpack_frame(&self.chunks, &stored, secret),
        }
    }

    /// The length of what is downloaded.
    pub fn stored_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The bytes that reading `ranges`, in ascending order, from a file of `length` bytes takes:
/// whole segments, and the proof of the file's name.
pub fn read_cost(length: u64, ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    let (segment, mut reached, mut cost) = (SEGMENT_BYTES as u64, 0, 0);
    for range in ranges {
        let start = (range.start / segment * segment).max(reached);
        reached = range.end.min(length).next_multiple_of(segment).min(length).max(start);
        cost += reached - start;
    }
    if cost == 0 { 0 } else { cost + LOOK_UP_BYTES }
}

/// The [`read_cost`] of `runs`, apart from those that are `held` on the disk already.
pub fn cost<'a>(runs: impl IntoIterator<Item = &'a Run>, held: &dyn Fn(&Run) -> bool) -> u64 {
    let mut runs: Vec<_> = runs.into_iter().filter(|run| !held(run)).collect();
    runs.sort_by_key(|run| (run.part, run.range.start));
    let of_part =
        |runs: &[&Run]| read_cost(runs[0].part_length, runs.iter().map(|run| run.range.clone()));
    runs.chunk_by(|a, b| a.part == b.part).map(of_part).sum()
}

/// The runs that yield each chunk for which `wanted` says true, in the manifest's order within
/// each part. They use no packing beyond `densest`, unless the release offers nothing else.
///
/// `wanted` is asked once about each of [`Manifest::slots`], in order.
pub fn route(
    manifest: &Manifest,
    densest: Packing,
    mut wanted: impl FnMut(&Slot) -> bool,
    held: &dyn Fn(&Run) -> bool,
) -> Vec<Run> {
    route_by_place(manifest, densest, |slot, _, _| wanted(slot), held)
}

/// Runs for all the chunks that lie in those ranges of the release's parts that are `held`.
pub fn held_runs(manifest: &Manifest, held: &dyn Fn(Part, Range<u64>) -> bool) -> Vec<Run> {
    let is_held = |run: &Run| held(run.part, run.range.clone());
    let mut runs = route(manifest, Packing::Frame, |_| true, &is_held);
    runs.retain(|run| run.packing == Packing::Frame && is_held(run));
    let singly = |_: &Slot, part, range: &Range<u64>| held(part, range.clone());
    runs.extend(route_by_place(manifest, Packing::Chunks, singly, &is_held));
    runs
}

/// As [`route`], but `wanted` also hears where the chunk is published alone.
fn route_by_place(
    manifest: &Manifest,
    densest: Packing,
    mut wanted: impl FnMut(&Slot, Part, &Range<u64>) -> bool,
    held: &dyn Fn(&Run) -> bool,
) -> Vec<Run> {
    let layout = manifest.layout();
    let tag = if layout.secret { TAG_BYTES as u64 } else { 0 };
    let stored =
        |slot: &Slot| if slot.chunk.packed > 0 { u64::from(slot.chunk.packed) + tag } else { 0 };
    let pack = Block { chunks: u32::MAX, ..Block::default() };
    let blocks = layout.blocks.iter().zip((0..).map(Part::Block));
    let (mut slots, mut runs) = (manifest.slots(), Vec::new());

    for (block, part) in blocks.chain(layout.blocks.is_empty().then_some((&pack, Part::Pack))) {
        let (count, frame_bytes) = (block.chunks as usize, u64::from(block.frame_bytes));
        let part_length =
            frame_bytes + slots.clone().take(count).map(|it| stored(&it)).sum::<u64>();
        let range = 0..frame_bytes;
        let mut frame = Run {
            part,
            part_length,
            range,
            packing: Packing::Frame,
            chunks: Vec::new(),
            start: (0, 0),
        };
        // The wanted chunks one by one, and those of them that the frame lacks.
        let (mut singly, mut beside_frame, mut at) =
            (Runs::default(), Runs::default(), frame_bytes);
        for (slot, in_frame) in slots.by_ref().take(count).zip(block.in_frame()) {
            let packed = at..at + stored(&slot);
            at = packed.end;
            frame.chunks.extend(in_frame.then_some(slot.chunk));
            let source = match !packed.is_empty() && (layout.secret || densest > Packing::Plain) {
                true => (part, part_length, packed, Packing::Chunks),
                false => {
                    let range = slot.offset..slot.offset + u64::from(slot.chunk.length);
                    (Part::File(slot.entry), slot.file_length, range, Packing::Plain)
                }
            };
            if !wanted(&slot, source.0, &source.2) {
                continue;
            }
            if !in_frame && frame_bytes > 0 {
                beside_frame.extend(&slot, source.clone());
            }
            singly.extend(&slot, source);
        }
        let (mut singly, mut beside_frame) = (singly.runs, beside_frame.runs);
        if densest == Packing::Frame && frame_bytes > 0 {
            beside_frame.insert(0, frame);
            if cost(&beside_frame, held) < cost(&singly, held) {
                singly = beside_frame;
            }
        }
        runs.append(&mut singly);
    }
    runs
}

#[derive(Default)]
struct Runs {
    runs: Vec<Run>,
    /// Where the last one ends in its file.
    end: u64,
}

impl Runs {
    /// Adds a chunk to the last run if it follows on and fits, or else begins a run.
    fn extend(
        &mut self,
        &Slot { entry, offset, chunk, .. }: &Slot,
        (part, part_length, range, packing): (Part, u64, Range<u64>, Packing),
    ) {
        if let Some(run) = self.runs.last_mut()
            && (run.part, run.range.end, run.start.0) == (part, range.start, entry)
            && self.end == offset
            && offset - run.start.1 < RUN_BYTES_MAX
        {
            run.range.end = range.end;
            run.chunks.push(chunk);
        } else {
            let (chunks, start) = (vec![chunk], (entry, offset));
            self.runs.push(Run { part, part_length, range, packing, chunks, start });
        }
        self.end = offset + u64::from(chunk.length);
    }
}
