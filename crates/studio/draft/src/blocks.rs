//! Groups a release's chunks into blocks, and compresses each that the previous release lacks.
//!
//! A block ends after a chunk that its hash picks, so an edit changes only the block that it is in.

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use foldhash::{HashMap, HashSet, HashSetExt};
use rayon::prelude::*;
use ridgeline_proof::Hash;
use ridgeline_release::limits::{BLOCK_BYTES_MAX, CHUNK_BYTES_MAX, LOOK_UP_BYTES};
use ridgeline_release::{
    Block, Chunk, DraftError, Filter, Manifest, Secret, Slot, estimate_frame, pack_chunk,
    pack_frame, split, total_length,
};

use crate::draft::Gauge;
use crate::limits::{
    BLOCK_BYTES_MIN, BLOCK_BYTES_SPREAD, CHUNK_SAVING_PERCENT_MIN, FRAMED_FILE_BYTES, SAMPLE_EVERY,
    SAVING_PERMILLE_MIN, SMALL_FILE_BYTES,
};

/// A block's chunks, each with whether it is the first of its kind in the release.
type Span = Vec<(Slot, bool)>;

/// A block that is ready.
#[derive(Clone)]
pub(crate) struct Made {
    pub block: Block,
    /// Each chunk's [`Chunk::packed`].
    pub packed: Vec<u16>,
    /// The number of the base's block that is the same, if there is one.
    pub same_as: Option<u32>,
    /// That of its frame, if it has a new one that is not encrypted.
    pub filter: Option<Filter>,
}

impl Made {
    /// Whether it has any bytes to publish.
    pub fn has_file(&self) -> bool {
        self.block.frame_bytes > 0 || self.packed.iter().any(|&packed| packed > 0)
    }
}

/// Makes the blocks of `manifest`, whose files are in `folder`. `base` must have the same secret.
/// Each new block that has bytes is written to `scratch`, under its number.
pub(crate) fn make(
    (manifest, folder): (&Manifest, &Path),
    base: &Manifest,
    secret: Option<&Secret>,
    scratch: &Path,
    gauge: &Gauge,
) -> Result<Vec<Made>, DraftError> {
    let mut known = HashMap::default();
    for ((span, block), number) in spans(base).zip(&base.layout().blocks).zip(0..) {
        if span.len() != block.chunks as usize {
            break;
        }
        let packed = span.iter().map(|(slot, _)| slot.chunk.packed).collect();
        let made = Made { block: block.clone(), packed, same_as: Some(number), filter: None };
        known.insert(identity(&span), made);
    }
    let one = |(span, number): (Span, u32)| {
        let made = match known.get(&identity(&span)) {
            Some(made) => made.clone(),
            None => {
                let (made, bytes) = compress(&span, &read(&span, manifest, folder)?, secret);
                if made.has_file() {
                    fs::write(scratch.join(number.to_string()), bytes)
                        .map_err(DraftError::Temporary)?;
                }
                made
            }
        };
        gauge.add(span.iter().map(|(slot, _)| u64::from(slot.chunk.length)).sum());
        Ok((number, made))
    };
    let made: Result<Vec<_>, DraftError> = spans(manifest).zip(0..).par_bridge().map(one).collect();
    let mut made = made?;
    made.sort_unstable_by_key(|(number, _)| *number);
    Ok(made.into_iter().map(|(_, made)| made).collect())
}

fn spans(manifest: &Manifest) -> impl Iterator<Item = Span> + Send {
    let (mut slots, mut seen) = (manifest.slots(), HashSet::with_capacity(manifest.chunk_count()));
    std::iter::from_fn(move || {
        let (mut span, mut bytes) = (Span::new(), 0);
        for slot in slots.by_ref() {
            let Chunk { hash, length, .. } = slot.chunk;
            span.push((slot, seen.insert(slot.chunk.id())));
            bytes += u64::from(length);
            let is_picked = hash.number() % BLOCK_BYTES_SPREAD < length.into();
            // The margin lets a frame of bytes that do not shrink stay within the limit too.
            if (bytes >= BLOCK_BYTES_MIN && is_picked)
                || bytes + 4 * CHUNK_BYTES_MAX as u64 > BLOCK_BYTES_MAX
            {
                break;
            }
        }
        (!span.is_empty()).then_some(span)
    })
}

/// A hash of all that [`compress`] goes by.
fn identity(span: &Span) -> Hash {
    let mut bytes = Vec::with_capacity(14 * span.len());
    for (Slot { chunk, offset, file_length, .. }, is_first) in span {
        let small = [SMALL_FILE_BYTES, FRAMED_FILE_BYTES].map(|limit| *file_length <= limit);
        bytes.extend(chunk.hash.number().to_le_bytes());
        bytes.extend(chunk.length.to_le_bytes());
        bytes.extend([*is_first, *offset == 0, small[0], small[1]].map(u8::from));
    }
    Hash::of(&bytes)
}

fn read(span: &Span, manifest: &Manifest, folder: &Path) -> Result<Vec<u8>, DraftError> {
    let mut bytes =
        Vec::with_capacity(span.iter().map(|(it, _)| usize::from(it.chunk.length)).sum());
    for piece in span.chunk_by(|a, b| a.0.entry == b.0.entry) {
        let path = folder.join(&manifest.entries()[piece[0].0.entry].path);
        let start = bytes.len();
        let chunks = Vec::from_iter(piece.iter().map(|(slot, _)| slot.chunk));
        let length = total_length(&chunks);
        let read = File::open(&path).and_then(|mut file| {
            file.seek(SeekFrom::Start(piece[0].0.offset))?;
            file.take(length).read_to_end(&mut bytes)
        });
        let is_same = read.is_ok_and(|read| read as u64 == length)
            && split(&chunks, &bytes[start..]).all(|(chunk, bytes)| chunk.is(bytes));
        if !is_same {
            return Err(DraftError::Read(path, io::Error::other("it changed meanwhile")));
        }
    }
    Ok(bytes)
}

/// The block, and its file. Each file's piece of the block is packed whole or not at all, and so
/// is it framed, so that a download does not go back and forth between two names.
fn compress(span: &Span, mut bytes: &[u8], secret: Option<&Secret>) -> (Made, Vec<u8>) {
    let (mut packed, mut singles) = (Vec::new(), Vec::new());
    // What the frame is to hold, and what that would cost without it.
    let (mut in_frame, mut framed, mut cost) = (Vec::new(), Vec::new(), 0);
    for piece in span.chunk_by(|a, b| a.0.entry == b.0.entry) {
        let (whole, file_length) = (bytes, piece[0].0.file_length);
        let next = |(slot, _): &(Slot, _)| bytes.split_off(..slot.chunk.length.into());
        let chunks: Vec<_> = piece.iter().filter_map(next).collect();
        let whole = &whole[..whole.len() - bytes.len()];
        // A short file needs no sample, which would be most of it.
        let shrinks_singly = LazyCell::new(|| shrinks_singly(&chunks));
        let is_packed = secret.is_some() || file_length <= SMALL_FILE_BYTES || *shrinks_singly;
        let is_framed = file_length <= FRAMED_FILE_BYTES
            || *shrinks_singly
            || saves(estimate_frame(whole) as u64, whole.len() as u64);
        cost += if is_framed && !is_packed { LOOK_UP_BYTES } else { 0 };
        for (&plain, &(_, is_first)) in chunks.iter().zip(piece) {
            let (length, stored) =
                if is_packed { pack_chunk(plain, secret) } else { (0, plain.into()) };
            packed.push(length);
            singles.extend_from_slice(if is_packed { &stored } else { &[] });
            in_frame.push(is_framed && is_first);
            if is_framed && is_first {
                framed.extend_from_slice(plain);
                cost += stored.len() as u64;
            }
        }
    }
    let frame = (!framed.is_empty()).then(|| pack_frame(&framed, secret));
    let mut file = frame.filter(|frame| saves(frame.len() as u64, cost)).unwrap_or_default();
    let framed = if file.is_empty() { Vec::new() } else { Block::framing(&in_frame) };
    let block = Block { chunks: span.len() as u32, frame_bytes: file.len() as u32, framed };
    let filter = Filter::of_frame(&file).filter(|_| secret.is_none());
    file.append(&mut singles);
    (Made { block, packed, same_as: None, filter }, file)
}

fn shrinks_singly(chunks: &[&[u8]]) -> bool {
    let sample = || chunks.iter().step_by(SAMPLE_EVERY);
    let plain: usize = sample().map(|bytes| bytes.len()).sum();
    let packed: usize = sample().map(|bytes| usize::from(pack_chunk(bytes, None).0)).sum();
    packed * 100 <= plain * (100 - CHUNK_SAVING_PERCENT_MIN)
}

/// Whether `bytes` is far enough below `cost` to be worth storing as well.
pub(crate) fn saves(bytes: u64, cost: u64) -> bool {
    bytes * 1000 <= cost * (1000 - SAVING_PERMILLE_MIN)
}
