//! Where a release's chunks are published, besides the plain files.

use ridgeline_proof::{Hash, Label, Name, NameError};
use serde::{Deserialize, Serialize};

use crate::limits::BLOCK_BYTES_MAX;
use crate::{Chunk, Manifest, Node, STATE_FOLDER, Secret, placed};

/// Consecutive chunks of a release, published as one file: first a frame, then each chunk whose
/// [`Chunk::packed`] is not zero. If that makes no bytes, there is no file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// How many chunks it spans.
    pub chunks: u32,
    /// The frame's length as published, or zero if there is none.
    pub frame_bytes: u32,
    /// Which chunks the frame holds: so many that it does, so many that it does not, and so on.
    pub framed: Vec<u32>,
}

impl Block {
    /// Whether the frame holds each chunk, for ever.
    pub fn in_frame(&self) -> impl Iterator<Item = bool> {
        let runs = self.framed.iter().zip([true, false].into_iter().cycle());
        runs.flat_map(|(&count, is)| std::iter::repeat_n(is, count as usize))
            .chain(std::iter::repeat(false))
    }

    /// The value of [`Block::framed`] for these chunks.
    pub fn framing(in_frame: &[bool]) -> Vec<u32> {
        let none_first = (in_frame.first() == Some(&false)).then_some(0);
        let runs = in_frame.chunk_by(|a, b| a == b).map(|run| run.len() as u32);
        none_first.into_iter().chain(runs).collect()
    }
}

/// How a release is published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// They span all chunks in order. A release of format 1 has none, and one pack in their place.
    pub blocks: Vec<Block>,
    /// Blocks and deltas are encrypted, and the plain files are not published.
    pub secret: bool,
    /// The release stands for its only file. That is how a single file is kept secret.
    pub single_file: bool,
}

impl Layout {
    /// Whether it describes these chunks, within the limits.
    pub(crate) fn fits<'a>(&self, mut chunks: impl Iterator<Item = &'a Chunk>) -> bool {
        if self.blocks.is_empty() && !self.secret {
            return true;
        }
        let fits = |block: &Block| {
            let (mut count, mut bytes) = (0, 0);
            for chunk in chunks.by_ref().take(block.chunks as usize) {
                count += u32::from(chunk.packed > 0 || !self.secret);
                bytes += u64::from(chunk.length);
            }
            let framed = block.framed.iter().map(|&count| u64::from(count)).sum::<u64>();
            count == block.chunks
                && framed <= count.into()
                && bytes.max(block.frame_bytes.into()) <= BLOCK_BYTES_MAX
        };
        self.blocks.iter().all(fits) && chunks.next().is_none()
    }
}

/// A published file that holds chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The block with this number.
    Block(u32),
    /// The pack of a release of format 1: all packed chunks, end to end.
    Pack,
    /// The plain file of the entry with this number.
    File(usize),
}

/// The name of a release's block.
pub fn block_name(release: &Name, number: u32) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/block-{number}"))
}

/// The name of the delta that leads to `release` from `base`, or from an empty folder.
pub fn delta_name(release: &Name, base: Option<&Name>) -> Result<Name, NameError> {
    let base = base.map_or("none".into(), |base| Hash::of(base.as_str().as_bytes()).to_string());
    release.join(&format!("{STATE_FOLDER}/delta-{base:.16}"))
}

/// Whether [`delta_name`] could have made `name`.
pub fn is_delta_name(name: &Name) -> bool {
    name.as_str().contains(&format!("/{STATE_FOLDER}/delta-"))
}

/// The release that `name` leads to, if it is the name of a delta from another release.
pub fn release_of_delta(name: &Name) -> Option<Name> {
    let (release, _) = name.as_str().rsplit_once(&format!("/{STATE_FOLDER}/delta-"))?;
    release.parse().ok().filter(|release| is_short_cut(release, name))
}

/// Whether `name` is a part of `release` that players can do without, and that only a publish with a
/// base makes: a delta from another release, or the list of ancestors. Deeper down, a file of the
/// release may have such a name.
pub fn is_short_cut(release: &Name, name: &Name) -> bool {
    let part = name.as_str().strip_prefix(&format!("{release}/{STATE_FOLDER}/"));
    part.is_some_and(|it| it == "ancestors" || (it.starts_with("delta-") && it != "delta-none"))
}

/// The name of the empty file by which the registry alone can tell that `release` is secret.
pub fn secret_mark_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/secret"))
}

/// The name of the file by which the registry's names alone show that `release` has optional parts. It
/// holds the release's digest, so that one which a publish that died has left behind does not count.
pub fn parts_mark_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/parts"))
}

/// The name of the file that says which game `release` is a version of. It holds the game's label.
pub fn game_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/game"))
}

/// The name of the empty file which says that the studio gave `release` its label, or gave it to an earlier release of
/// its channel. Without it, the label may have come by way of a delta's base, which may be another game.
pub fn given_game_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/game-given"))
}

/// The name of the list of files that `release` [reclaims](crate::reclaimed).
pub fn reclaimed_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/reclaimed"))
}

/// The name of the empty file that shows holders of `secret` that `release` is one of its releases. Nobody else can
/// work the name out, so asking for it shows an edge nothing.
pub fn blind_name(release: &Name, secret: &Secret) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/known-{:.32}", secret.tag(release)))
}

/// The name of the list of releases that came before `release`.
pub fn ancestors_name(release: &Name) -> Result<Name, NameError> {
    release.join(&format!("{STATE_FOLDER}/ancestors"))
}

/// The name of the empty file by which `publisher` says that the release with this mark was its own, and no thief's.
/// It lies outside that release, which may be retired.
pub fn voucher_name(publisher: &Label, mark: &crate::ancestors::Mark) -> Result<Name, NameError> {
    format!("/{publisher}/{STATE_FOLDER}/own-{:032x}", u128::from_be_bytes(*mark)).parse()
}

/// A chunk, and where it is in the release's files.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// The number of its file's entry.
    pub entry: usize,
    /// Its file's length.
    pub file_length: u64,
    /// Where it is in the file.
    pub offset: u64,
    /// The chunk.
    pub chunk: Chunk,
}

impl Manifest {
    /// Every chunk of every file, in order.
    pub fn slots(&self) -> impl Iterator<Item = Slot> + Clone {
        self.entries().iter().enumerate().flat_map(|(entry, found)| {
            let (chunks, file_length) = match &found.node {
                Node::File { content, .. } => (&content.chunks[..], content.length()),
                _ => (&[][..], 0),
            };
            placed(chunks).map(move |(offset, &chunk)| Slot { entry, file_length, offset, chunk })
        })
    }

    /// How many [`Manifest::slots`] there are.
    pub fn chunk_count(&self) -> usize {
        self.files().map(|(_, content)| content.chunks.len()).sum()
    }

    /// The name of one of the parts of `release`.
    pub fn name_of(&self, release: &Name, part: Part) -> Result<Name, NameError> {
        match part {
            Part::Block(number) => block_name(release, number),
            Part::Pack => release.join(&format!("{STATE_FOLDER}/pack")),
            Part::File(entry) => release.join(&self.entries()[entry].path),
        }
    }
}
