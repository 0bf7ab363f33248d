//! The older part of an archive, compressed. A name's entries repeat their neighbours' but for its
//! digest, and the tree's lower nodes can be worked out again, so about a tenth is left.
//!
//! | File | Holds |
//! |---|---|
//! | `packs` | Packs end to end, each `BLAKE3 of its first position and the rest (32) \| zstd of its entries` |
//! | `pack-places` | For each pack, its first position (8) and where it starts (8), little-endian |
//! | `pack-nodes` | The tree's nodes from [`PACKED_LEVEL`] up, in the order of completion |
//! | `packed` | How much of those is durable. The rest is overwritten |

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::Cache;
use ridgeline_durable::{if_present, state_file, sync_folder, timed_read};
use ridgeline_proof::catalogue::leaf;
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{Hash, codec};
use serde::{Deserialize, Serialize};

use crate::files::{NODE_BYTES, open_file};
use crate::limits::{PACK_BYTES, PACKED_LEVEL, PACKS_CACHED};

const FORMAT: u8 = 1;
const PLACE_BYTES: usize = 16;

/// A position in the catalogue, and the offset in `packs` at which its pack starts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Place {
    position: u64,
    offset: u64,
}

/// Packs that are durable, and have yet to be read from.
pub(crate) struct Added(Vec<Place>);

pub(crate) struct Packs {
    packed_path: PathBuf,
    packs: File,
    places_file: File,
    nodes: File,
    /// One for each pack, and one for the end.
    places: Vec<Place>,
    /// By their number.
    unpacked: Cache<usize, Arc<[Bytes]>>,
}

impl Packs {
    pub(crate) fn open(folder: &Path) -> io::Result<Self> {
        let (packed_path, places_file) = (folder.join("packed"), open_file(folder, "pack-places")?);
        let (count, end): (usize, Place) =
            state_file::read(&packed_path, FORMAT)?.unwrap_or_default();
        let mut bytes = vec![0; count * PLACE_BYTES];
        places_file.read_exact_at(&mut bytes, 0).or(Err(damaged()))?;
        let place = |both: u128| Place { position: both as u64, offset: (both >> 64) as u64 };
        let places = bytes.as_chunks().0.iter().map(|it| place(u128::from_le_bytes(*it)));
        let places: Vec<_> = places.chain([end]).collect();
        if places[0].position != 0
            || !places.is_sorted_by(|a, b| a.position < b.position && a.offset < b.offset)
        {
            return Err(damaged());
        }
        let (packs, nodes) = (open_file(folder, "packs")?, open_file(folder, "pack-nodes")?);
        Ok(Self {
            packed_path,
            packs,
            places_file,
            nodes,
            places,
            unpacked: Cache::new(PACKS_CACHED),
        })
    }

    /// The number of entries, a multiple of the leaves under a node of [`PACKED_LEVEL`].
    pub(crate) fn size(&self) -> u64 {
        self.end().position
    }

    fn end(&self) -> Place {
        self.places[self.places.len() - 1]
    }

    /// The first of these entries, to the end of its pack or to the one that reaches `bytes_wanted`.
    pub(crate) fn read(
        &self,
        positions: Range<u64>,
        bytes_wanted: usize,
    ) -> io::Result<Vec<Bytes>> {
        let number = self.places.partition_point(|it| it.position <= positions.start) - 1;
        let pack = self.unpacked.get_or_insert_with(&number, || self.unpack(number))?;
        let rest = &pack[(positions.start - self.places[number].position) as usize..];
        let mut bytes = 0;
        let has_room = |entry: &&Bytes| {
            bytes += entry.len();
            bytes - entry.len() < bytes_wanted
        };
        let wanted = rest.iter().take((positions.end - positions.start) as usize);
        Ok(wanted.take_while(has_room).cloned().collect())
    }

    fn unpack(&self, number: usize) -> io::Result<Arc<[Bytes]>> {
        let (start, end) = (self.places[number], self.places[number + 1]);
        let mut stored = vec![0; (end.offset - start.offset) as usize];
        timed_read(|| self.packs.read_exact_at(&mut stored, start.offset))?;
        let (expected, packed) = stored.split_first_chunk().ok_or_else(damaged)?;
        if checksum(start.position, packed) != *expected {
            return Err(damaged());
        }
        let entries: Vec<Bytes> = codec::decode(&zstd::decode_all(packed)?).or(Err(damaged()))?;
        let is_whole = entries.len() as u64 == end.position - start.position;
        is_whole.then(|| entries.into()).ok_or_else(damaged)
    }

    /// A node whose leaves are all packed.
    pub(crate) fn node(&self, level: u32, index: u64) -> io::Result<Hash> {
        let (first, end) = (index << level, (index + 1) << level);
        if let Some(above) = level.checked_sub(PACKED_LEVEL) {
            let (mut hash, at) = (Hash::ZERO, nodes_before(end - 1) + u64::from(above));
            return timed_read(|| self.nodes.read_exact_at(&mut hash.0, at * NODE_BYTES))
                .map(|()| hash);
        }
        let mut under = Frontier::default();
        while first + under.size() < end {
            for entry in self.read(first + under.size()..end, usize::MAX)? {
                under.push(leaf(&entry), |_, _| {});
            }
        }
        Ok(under.root())
    }

    /// Durably packs the entries up to `size`. `read` gives the first of some entries, up to a
    /// number of bytes, and `node` a node by its level and index.
    pub(crate) fn write(
        &self,
        size: u64,
        read: impl Fn(Range<u64>, usize) -> io::Result<Vec<Bytes>>,
        node: impl Fn(u32, u64) -> io::Result<Hash>,
    ) -> io::Result<Added> {
        let (mut end, mut added, mut places) = (self.end(), Vec::new(), Vec::new());
        let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
        while end.position < size {
            let entries = read(end.position..size, PACK_BYTES)?;
            let packed = compressor.compress(&codec::encode(&entries))?;
            let stored = [&checksum(end.position, &packed)[..], &packed].concat();
            self.packs.write_all_at(&stored, end.offset)?;
            places.extend((u128::from(end.offset) << 64 | u128::from(end.position)).to_le_bytes());
            end.position += entries.len() as u64;
            end.offset += stored.len() as u64;
            added.push(end);
        }
        let mut nodes = Vec::new();
        for filled in (self.size() >> PACKED_LEVEL) + 1..=size >> PACKED_LEVEL {
            for above in 0..=filled.trailing_zeros() {
                nodes.extend(node(PACKED_LEVEL + above, (filled >> above) - 1)?.0);
            }
        }
        let count = self.places.len() - 1;
        self.nodes.write_all_at(&nodes, nodes_before(self.size()) * NODE_BYTES)?;
        self.places_file.write_all_at(&places, (count * PLACE_BYTES) as u64)?;
        self.files().try_for_each(File::sync_data)?;
        state_file::write(&self.packed_path, FORMAT, &(count + added.len(), end))?;
        Ok(Added(added))
    }

    /// Takes in what [`Packs::write`] has just written.
    pub(crate) fn extend(&mut self, Added(places): Added) {
        self.places.extend(places);
    }

    /// Durably drops every pack.
    pub(crate) fn clear(&mut self) -> io::Result<()> {
        if if_present(fs::remove_file(&self.packed_path))?.is_some() {
            sync_folder(ridgeline_durable::folder_of(&self.packed_path))?;
        }
        self.places = vec![Place::default()];
        self.unpacked.clear();
        self.files().try_for_each(|file| file.set_len(0))
    }

    fn files(&self) -> impl Iterator<Item = &File> {
        [&self.packs, &self.places_file, &self.nodes].into_iter()
    }
}

/// The number of nodes in `pack-nodes` that the first `size` entries complete.
fn nodes_before(size: u64) -> u64 {
    let lowest = size >> PACKED_LEVEL;
    2 * lowest - u64::from(lowest.count_ones())
}

fn checksum(position: u64, packed: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(&position.to_le_bytes()).update(packed).finalize().into()
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the catalogue's packs are damaged")
}
