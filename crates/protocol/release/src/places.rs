//! Finding chunks on the local disk by their hashes.

use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::limits::{PLACES_TRIED_MAX, READ_BUFFER_BYTES};
use crate::{Chunk, total_length};

/// Where chunks are, or are to go. It takes 25 bytes a place.
#[derive(Debug, Default)]
pub struct Places {
    files: Vec<PathBuf>,
    /// Sorted.
    places: Vec<Place>,
    /// Hashes are spread evenly, so their first bits lead to a few places. For each value of those
    /// bits, this has the number of the first.
    starts: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    hash: u64,
    length: u16,
    /// An index into [`Places::files`].
    file: u32,
    offset: u64,
}

impl Place {
    fn id(&self) -> (u64, u16) {
        (self.hash, self.length)
    }
}

impl Places {
    /// Takes files, each with some of its chunks and their offsets.
    pub fn new<'a, C: IntoIterator<Item = (u64, &'a Chunk)>>(
        files: impl IntoIterator<Item = (PathBuf, C)>,
    ) -> Self {
        let mut places = Self::default();
        places.extend(files);
        places
    }

    /// Adds more files.
    pub fn extend<'a, C: IntoIterator<Item = (u64, &'a Chunk)>>(
        &mut self,
        files: impl IntoIterator<Item = (PathBuf, C)>,
    ) {
        for (path, chunks) in files {
            let file = self.files.len() as u32;
            self.places.extend(chunks.into_iter().map(|(offset, &Chunk { hash, length, .. })| {
                Place { hash: hash.number(), length, file, offset }
            }));
            self.files.push(path);
        }
        self.places.par_sort_unstable();
        let mut starts = Vec::new();
        for (number, place) in (0..).zip(&self.places) {
            starts.resize(self.bucket(place.hash) + 1, number);
        }
        self.starts = starts;
    }

    /// An index into [`Places::starts`], or past its end if no place has so high a hash.
    fn bucket(&self, hash: u64) -> usize {
        ((u128::from(hash) * (self.places.len() / 4) as u128) >> 64) as usize
    }

    /// The number of places.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The numbers of a chunk's places.
    pub fn find(&self, chunk: &Chunk) -> impl Iterator<Item = usize> + use<'_> {
        let id = (chunk.hash.number(), chunk.length);
        let rest = self.first_from(id)..self.count();
        rest.take_while(move |&number| self.places[number].id() == id)
    }

    /// The number of the first place whose chunk does not sort before `id`.
    fn first_from(&self, id: (u64, u16)) -> usize {
        let start_of =
            |bucket| self.starts.get(bucket).map_or(self.count(), |start: &u32| *start as usize);
        let bucket = self.bucket(id.0);
        let first = start_of(bucket);
        first + self.places[first..start_of(bucket + 1)].partition_point(|place| place.id() < id)
    }

    /// Whether the chunk has a place.
    pub fn has(&self, chunk: &Chunk) -> bool {
        self.find(chunk).next().is_some()
    }

    /// The file and offset of the place with this number.
    pub fn get(&self, number: usize) -> (&Path, u64) {
        let (file, offset) = self.get_numbered(number);
        (&self.files[file], offset)
    }

    /// The same with the file's number, in the order in which the files were given.
    pub fn get_numbered(&self, number: usize) -> (usize, u64) {
        let Place { file, offset, .. } = self.places[number];
        (file as usize, offset)
    }

    /// The bytes of `chunks`, end to end. `None` if one of them is not where it should be.
    pub fn gather(&self, chunks: &[Chunk]) -> Option<Vec<u8>> {
        let mut reader = ChunkReader::default();
        let mut bytes = Vec::with_capacity(total_length(chunks) as usize);
        for chunk in chunks {
            bytes.extend_from_slice(reader.find(self, chunk)?);
        }
        Some(bytes)
    }

    /// Whatever is now at each chunk's first place, end to end. It is several times faster than
    /// [`Places::gather`], for a caller that checks what it makes of the bytes.
    pub fn gather_unchecked(&self, chunks: &[Chunk]) -> Option<Vec<u8>> {
        let first = |chunk| Some(self.places[self.find(chunk).next()?]);
        let places: Vec<_> = chunks.iter().map(first).collect::<Option<_>>()?;
        let mut bytes = Vec::with_capacity(total_length(chunks) as usize);
        for in_file in places.chunk_by(|a, b| a.file == b.file) {
            let mut file = File::open(&self.files[in_file[0].file as usize]).ok()?;
            for run in in_file.chunk_by(|a, b| a.offset + u64::from(a.length) == b.offset) {
                let length = run.iter().map(|place| u64::from(place.length)).sum();
                file.seek(SeekFrom::Start(run[0].offset)).ok()?;
                let read = file.by_ref().take(length).read_to_end(&mut bytes).ok()?;
                (read as u64 == length).then_some(())?;
            }
        }
        Some(bytes)
    }
}

/// Reads and checks chunks, without a system call for each while they follow one another.
#[derive(Default)]
pub struct ChunkReader<'a> {
    open: Option<(&'a Path, BufReader<File>, u64)>,
    bytes: Vec<u8>,
}

impl<'a> ChunkReader<'a> {
    /// `None` if the file does not hold that chunk there, for whatever reason.
    pub fn read(&mut self, path: &'a Path, offset: u64, chunk: &Chunk) -> Option<&[u8]> {
        let (_, mut file, position) = match self.open.take() {
            Some(open) if open.0.as_os_str() == path.as_os_str() => open,
            _ => (path, BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path).ok()?), 0),
        };
        self.bytes.resize(chunk.length.into(), 0);
        file.seek_relative(offset.checked_signed_diff(position)?).ok()?;
        file.read_exact(&mut self.bytes).ok()?;
        self.open = Some((path, file, offset + u64::from(chunk.length)));
        chunk.is(&self.bytes).then_some(&self.bytes)
    }

    /// Reads a chunk from the first of its places that holds it.
    pub fn find(&mut self, places: &'a Places, chunk: &Chunk) -> Option<&[u8]> {
        let mut tried = places.find(chunk).take(PLACES_TRIED_MAX).map(|number| places.get(number));
        tried.any(|(path, offset)| self.read(path, offset, chunk).is_some()).then_some(&self.bytes)
    }
}
