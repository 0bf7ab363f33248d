//! Copies bytes of the install into a staged file, reading each once.
//!
//! It checks no chunk. The staged file's digest shows whether all were what the survey took them for.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use rayon::prelude::*;
use ridgeline_release::{Chunk, ChunkId, ChunkReader, Content, placed};

use super::file::StagedFile;
use super::reflink::reflink;
use crate::base::error::{Error, at};
use crate::base::limits::{BATCH_BYTES, BLOCK_BYTES, COPIERS_MAX, SECTION_BYTES};
use crate::base::progress::Meter;
use crate::base::sections::{cut, read_range};
use crate::base::threads::in_order;

/// Bytes of another file that go to one place.
#[derive(Clone, Debug)]
struct Extent {
    file: Arc<Path>,
    from: u64,
    to: Range<u64>,
}

impl Extent {
    /// The part of it that goes to `to`.
    fn part(&self, to: Range<u64>) -> Self {
        Self { file: self.file.clone(), from: self.from + (to.start - self.to.start), to }
    }

    fn length(&self) -> u64 {
        self.to.end - self.to.start
    }

    fn source(&self) -> Range<u64> {
        self.from..self.from + self.length()
    }
}

/// All that one staged file takes from other files.
#[derive(Debug, Default)]
pub(crate) struct Copies(Vec<Extent>);

impl Copies {
    pub fn add(&mut self, file: &Path, from: u64, to: Range<u64>) {
        let last = self.0.last_mut().filter(|last| last.file.as_os_str() == file.as_os_str());
        match last {
            Some(last) if last.source().end == from && last.to.end == to.start => {
                last.to.end = to.end
            }
            _ => {
                let file = last.map_or_else(|| file.into(), |last| last.file.clone());
                self.0.push(Extent { file, from, to });
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Extent::length).sum()
    }

    /// Makes the copies.
    pub fn make(&self, staged: &StagedFile, meter: &Meter) -> Result<(), Error> {
        let unshared = self.share_blocks(staged, meter)?;
        let mut parts = Vec::new();
        for extent in &unshared {
            parts.extend(cut(extent.to.clone(), BATCH_BYTES).map(|(_, to)| extent.part(to)));
        }
        parts.sort_unstable_by_key(|part| part.to.start);
        let batches = parts.chunk_by(|a, b| a.to.start / BATCH_BYTES == b.to.start / BATCH_BYTES);
        in_order(&Vec::from_iter(batches), COPIERS_MAX, |bytes: &mut Vec<u8>, batch| {
            let file = staged.open()?;
            for part in *batch {
                File::open(&part.file)
                    .and_then(|source| read_range(&source, part.source(), bytes))
                    .map_err(|cause| Error::Changed { path: part.file.to_path_buf(), cause })?;
                staged
                    .write(&file, part.to.start, bytes)
                    .and_then(|()| meter.add(part.length()))
                    .map_err(at(&staged.path))?;
            }
            Ok(())
        })
    }

    /// Shares the blocks that have moved by a whole number of blocks, if the disk can. Gives the rest.
    fn share_blocks(&self, staged: &StagedFile, meter: &Meter) -> Result<Vec<Extent>, Error> {
        let mut rest = Vec::new();
        let mut can_share = true;
        for extent in &self.0 {
            let Range { start, end } = extent.to;
            let blocks = start.next_multiple_of(BLOCK_BYTES)..end - end % BLOCK_BYTES;
            if can_share
                && extent.from % BLOCK_BYTES == start % BLOCK_BYTES
                && blocks.start + SECTION_BYTES <= blocks.end
                && let Ok(source) = File::open(&extent.file)
            {
                let shared = extent.part(blocks.clone());
                let file = staged.open()?;
                can_share = reflink(&source, shared.source(), &file, blocks.start);
                if can_share {
                    meter.add(shared.length()).map_err(at(&staged.path))?;
                    staged.skip(shared.to);
                    rest.extend([extent.part(start..blocks.start), extent.part(blocks.end..end)]);
                    continue;
                }
            }
            rest.push(extent.clone());
        }
        Ok(rest)
    }

    /// Reads the chunks of the file at `path` that are not copied, and fails unless they are those of
    /// `content`. With the staged file's digest, that shows that deleting the file loses nothing.
    pub fn check_the_rest(
        &self,
        path: &Path,
        content: &Content,
        meter: &Meter,
    ) -> Result<(), Error> {
        let copied = self.0.iter().filter(|extent| *extent.file == *path).map(Extent::source);
        let mut copied = Vec::from_iter(copied);
        copied.sort_unstable_by_key(|range| range.start);
        let mut copied = copied.into_iter().peekable();
        let mut reached = 0;
        let mut rest = Vec::new();
        for (offset, chunk) in placed(&content.chunks) {
            while let Some(range) = copied.next_if(|range| range.start <= offset) {
                reached = range.end.max(reached);
            }
            if offset + u64::from(chunk.length) > reached {
                rest.push((offset, chunk));
            }
        }
        rest.chunks(256).par_bridge().try_for_each(|chunks| {
            meter.add(0).map_err(at(path))?;
            let mut reader = ChunkReader::default();
            if chunks.iter().all(|(offset, chunk)| reader.read(path, *offset, chunk).is_some()) {
                Ok(())
            } else {
                Err(Error::changed(path))
            }
        })
    }
}

/// Finds chunks in the earlier version of a file. Of equal chunks it prefers the one that follows the
/// last found, so that copies are long.
pub(crate) struct Earlier<'a> {
    chunks: &'a [Chunk],
    offsets: Vec<u64>,
    numbers: HashMap<ChunkId, u32>,
    next: usize,
}

impl<'a> Earlier<'a> {
    pub fn new(content: Option<&'a Content>) -> Self {
        let chunks = content.map_or(&[][..], |content| &content.chunks);
        let offsets = placed(chunks).map(|(offset, _)| offset).collect();
        let numbers = chunks.iter().map(Chunk::id).zip(0..).collect();
        Self { chunks, offsets, numbers, next: 0 }
    }

    /// The chunk's offset there.
    pub fn find(&mut self, chunk: &Chunk) -> Option<u64> {
        if self.chunks.get(self.next).is_none_or(|next| next.id() != chunk.id()) {
            self.next = *self.numbers.get(&chunk.id())? as usize;
        }
        self.next += 1;
        Some(self.offsets[self.next - 1])
    }
}
