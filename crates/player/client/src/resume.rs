//! Checking what an earlier download left, against the binding's roots and nothing else.

use std::fs;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;

use ridgeline_proof::limits::{PROOF_HEADER_BYTES, SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::merkle::Tree;
use ridgeline_proof::{BoundFile, Hash, PayloadHash, ProvenRun};

/// The whole segments that a partial file holds of one tree.
#[derive(Debug)]
pub(crate) struct Kept {
    pub segments: Range<u32>,
    root: Hash,
    /// Their leaves, if they are fewer than a full tree's.
    leaves: Vec<Hash>,
}

impl Kept {
    /// Hashes the partial file, tree by tree. A tree that begins with another file's leaves is
    /// left out, since it cannot be rebuilt.
    pub fn survey(mut part: &fs::File, file: &BoundFile) -> io::Result<Vec<Self>> {
        let length = part.metadata()?.len();
        let count = match length >= file.length {
            true => file.segments(),
            false => (length / SEGMENT_BYTES as u64) as u32,
        };
        let first = (TREE_LEAVES_MAX - file.first_leaf) % TREE_LEAVES_MAX;
        part.seek(SeekFrom::Start(offset(file, first)))?;
        let mut buffer = vec![0; SEGMENT_BYTES];
        let tree = |start: u32| {
            let (segments, mut leaves) = (start..count.min(start + TREE_LEAVES_MAX), Vec::new());
            for index in segments.clone() {
                let payload = &mut buffer[..file.payload_len(index)];
                part.read_exact(payload)?;
                let hash = PayloadHash::of(file.length, index, payload);
                leaves.push(file.file_id().leaf(index, &hash));
            }
            let root = Tree::new(leaves.clone()).root();
            if leaves.len() == TREE_LEAVES_MAX as usize {
                leaves = Vec::new();
            }
            Ok(Self { segments, root, leaves })
        };
        (first..count).step_by(TREE_LEAVES_MAX as usize).map(tree).collect()
    }

    /// Whether these are all the leaves of their tree, and the right ones.
    pub fn is_whole_tree(&self, file: &BoundFile) -> bool {
        file.place(self.segments.start).is_ok_and(|place| place.tree.root == self.root)
    }

    /// Whether these are the right leaves, by the proof of the run that holds the next segment.
    ///
    /// Those in that run are compared with its hashes. Those before it make up whole subtrees, one
    /// for each set bit of their number, whose roots must be on the proof's path. A leaf commits to
    /// its index, so a root cannot match in the wrong place.
    pub fn precedes(&self, file: &BoundFile, next: &ProvenRun) -> bool {
        let run = next.indexes();
        let count = run.start.saturating_sub(self.segments.start) as usize;
        let Some((mut before, within)) = self.leaves.split_at_checked(count) else { return false };
        let leaf =
            |(index, hash): (u32, &[u8; 32])| file.file_id().leaf(index, &PayloadHash(*hash));
        let proved = run.zip(next.payload_hashes()).filter(|(at, _)| self.segments.contains(at));
        let path = &next.encoded()[PROOF_HEADER_BYTES..].as_chunks().0[next.indexes().len()..];
        while !before.is_empty() {
            let (subtree, rest) = before.split_at(1 << before.len().ilog2());
            if !path.contains(&Tree::new(subtree.to_vec()).root().0) {
                return false;
            }
            before = rest;
        }
        !self.leaves.is_empty() && proved.map(leaf).eq(within.iter().copied())
    }
}

/// Where segment `index` starts, or the file's end.
pub(crate) fn offset(file: &BoundFile, index: u32) -> u64 {
    (u64::from(index) * SEGMENT_BYTES as u64).min(file.length)
}

/// The bytes of `file` that these sound parts, in order, do not cover.
pub(crate) fn missing(file: &BoundFile, sound: &[Kept]) -> Vec<Range<u64>> {
    let ends = sound.iter().map(|kept| offset(file, kept.segments.end));
    let starts = sound.iter().map(|kept| offset(file, kept.segments.start));
    let gaps = [0].into_iter().chain(ends).zip(starts.chain([file.length]));
    gaps.map(|(start, end)| start..end).collect()
}
