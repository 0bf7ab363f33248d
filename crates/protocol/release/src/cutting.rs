//! Cuts a long file into chunks on every core, and hashes its segments in the same pass.
//!
//! Each stretch of the file is cut as if a chunk began with it. Cuts follow the content, so the true ones
//! soon meet those, and from there on the two are the same.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use rayon::prelude::*;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Digester, PayloadHash};

use crate::chunk::first_chunk;
use crate::limits::{CHUNK_BYTES_MAX, CHUNK_BYTES_MIN, STRETCH_BYTES};
use crate::{Chunk, ChunkId, Content, placed};

const _: () = assert!(STRETCH_BYTES.is_multiple_of(SEGMENT_BYTES));

/// What [`Content::of`] gives for a file of this `length`, and the hashes of its segments. Blocks.
///
/// Where the file has the chunks of its `earlier` version, the search for their ends is spared.
/// `count` hears of the bytes that have been read.
pub fn cut_file(
    path: &Path,
    length: u64,
    earlier: &[Chunk],
    count: impl Fn(u64) + Sync,
) -> io::Result<(Content, Vec<PayloadHash>)> {
    let cutter = Cutter::new(earlier);
    let cut_stretch = |bytes: &mut Vec<u8>, number: usize| {
        let start = number as u64 * STRETCH_BYTES as u64;
        read_up_to(&File::open(path)?, start, STRETCH_BYTES + CHUNK_BYTES_MAX, length, bytes)?;
        let own = &bytes[..bytes.len().min(STRETCH_BYTES)];
        let segments = own.chunks(SEGMENT_BYTES).zip((start / SEGMENT_BYTES as u64) as u32..);
        let hashes = segments.map(|(bytes, index)| PayloadHash::of(length, index, bytes)).collect();
        count(own.len() as u64);
        Ok(Stretch { start, chunks: cutter.cut(bytes, own.len()), hashes })
    };
    let numbers = (0..length.div_ceil(STRETCH_BYTES as u64) as usize).into_par_iter();
    let stretches = numbers.with_min_len(4).map_init(Vec::new, cut_stretch);
    let stretches = stretches.collect::<io::Result<Vec<_>>>()?;

    let chunks = join(&stretches, &File::open(path)?, length)?;
    let hashes = Vec::from_iter(stretches.into_iter().flat_map(|stretch| stretch.hashes));
    let mut digester = Digester::default();
    for hash in &hashes {
        digester.push(*hash);
    }
    Ok((Content { digest: digester.finish(), chunks }, hashes))
}

struct Stretch {
    start: u64,
    /// Those that begin in it, if one begins at its start.
    chunks: Vec<Chunk>,
    hashes: Vec<PayloadHash>,
}

/// The true chunks of the file: those of each stretch from where a true one begins, and new ones between.
fn join(stretches: &[Stretch], file: &File, length: u64) -> io::Result<Vec<Chunk>> {
    let offered = stretches.iter().flat_map(|stretch| {
        placed(&stretch.chunks).map(|(offset, chunk)| (stretch.start + offset, *chunk))
    });
    let mut offered = offered.peekable();
    let mut chunks = Vec::new();
    let mut bytes = Vec::new();
    let mut reached = 0;
    while reached < length {
        while offered.next_if(|(offset, _)| *offset < reached).is_some() {}
        let chunk = match offered.next_if(|(offset, _)| *offset == reached) {
            Some((_, chunk)) => chunk,
            None => {
                read_up_to(file, reached, CHUNK_BYTES_MAX, length, &mut bytes)?;
                first_chunk(&bytes)
            }
        };
        reached += u64::from(chunk.length);
        chunks.push(chunk);
    }
    chunks.shrink_to_fit();
    Ok(chunks)
}

/// Makes `bytes` the `wanted` number from `start` on, or fewer where a file of this `length` ends.
fn read_up_to(
    mut file: &File,
    start: u64,
    wanted: usize,
    length: u64,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    bytes.resize((length - start).min(wanted as u64) as usize, 0);
    file.seek(SeekFrom::Start(start))?;
    file.read_exact(bytes)
}

/// Knows which chunk followed which in the earlier file.
struct Cutter<'a> {
    earlier: &'a [Chunk],
    numbers: HashMap<ChunkId, u32>,
}

impl<'a> Cutter<'a> {
    fn new(earlier: &'a [Chunk]) -> Self {
        // The file's end may have had a say in its last cuts.
        let earlier = &earlier[..earlier.len().saturating_sub(CHUNK_BYTES_MAX / CHUNK_BYTES_MIN)];
        Self { earlier, numbers: earlier.iter().map(Chunk::id).zip(0..).collect() }
    }

    /// The chunks that begin in the first `own` of `bytes`.
    fn cut(&self, bytes: &[u8], own: usize) -> Vec<Chunk> {
        let mut chunks = Vec::new();
        let mut at = 0;
        while at < own {
            let mut last = first_chunk(&bytes[at..]);
            let number = self.numbers.get(&last.id());
            let mut is_guessed = false;
            // A cut also depends on the byte after it, so a guess holds only once the next one has matched.
            for next in number.map_or(&[][..], |number| &self.earlier[*number as usize + 1..]) {
                let end = at + usize::from(last.length);
                let window = bytes.get(end..end + CHUNK_BYTES_MAX).filter(|_| end < own);
                let guessed = window.and_then(|window| window.get(..next.length.into()));
                if !guessed.is_some_and(|bytes| next.is(bytes)) {
                    break;
                }
                chunks.push(last);
                at = end;
                last = Chunk { packed: 0, ..*next };
                is_guessed = true;
            }
            if !is_guessed {
                chunks.push(last);
                at += usize::from(last.length);
            }
        }
        chunks
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;

    use super::*;

    #[test]
    fn it_gives_the_chunks_of_one_plain_pass_whatever_the_earlier_version_was() {
        let old = content(1, 2 * STRETCH_BYTES + 12_345);
        let earlier = Content::of(&old[..]).unwrap().chunks;
        let mut after_cuts = old.clone();
        for (offset, _) in placed(&earlier).step_by(5) {
            after_cuts[offset as usize] ^= 1;
        }
        let cases = [
            ("the same", old.clone()),
            ("the byte after a cut", after_cuts),
            ("an insert", [&old[..70_000], b"new", &old[70_000..]].concat()),
            ("zeros", [&old[..99_999], &vec![0; 2 * STRETCH_BYTES], &old[..99_999]].concat()),
            ("growth", [&old[..], &old[..100_000]].concat()),
            ("one stretch", old[..STRETCH_BYTES].to_vec()),
            ("a byte more", old[..=STRETCH_BYTES].to_vec()),
        ];
        let file = tempfile::NamedTempFile::new().unwrap();
        for (what, new) in cases {
            std::fs::write(&file, &new).unwrap();
            for earlier in [&earlier[..], &[]] {
                let (found, _) = cut_file(file.path(), new.len() as u64, earlier, |_| {}).unwrap();
                assert!(found == Content::of(&new[..]).unwrap(), "{what}");
            }
        }
    }
}
