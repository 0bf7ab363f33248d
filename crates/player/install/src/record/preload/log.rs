//! The file that holds one release's preload.
//!
//! It is `format (1)` and then records, each `key (16) | offset (8) | length (4) | checksum (8) |
//! bytes`. The key is the start of the digest of the published file that the bytes are from, or zero
//! for a [`Note`]. The file is synced only once it is complete: a record that is torn or damaged is downloaded again.
//!
//! Format 1 has no notes, and its keys are hashes of names. It is read, and never added to.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use ridgeline_proof::{Hash, Name, codec};
use ridgeline_release::ChunkHash;
use serde::{Deserialize, Serialize};

use crate::base::files::open_to_write;
use crate::base::limits::PRELOAD_RECORD_BYTES_MAX;

const FORMAT: u8 = 2;
const FIRST_FORMAT: u8 = 1;
const HEADER_BYTES: usize = 36;

type Key = [u8; 16];

/// What comes before a record's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    key: Key,
    offset: u64,
    length: u32,
    checksum: u64,
}

impl RecordHeader {
    /// The header for these bytes of the file that has `digest`.
    pub fn new(digest: Hash, offset: u64, bytes: &[u8]) -> Self {
        let (key, length) = (key(digest), bytes.len() as u32);
        let summed = [&key[..], &offset.to_le_bytes(), &Hash::of(bytes).0].concat();
        Self { key, offset, length, checksum: ChunkHash::of(&summed).number() }
    }

    /// As the file holds it.
    pub fn encode(&self) -> Vec<u8> {
        let Self { key, offset, length, checksum } = self;
        [&key[..], &offset.to_le_bytes(), &length.to_le_bytes(), &checksum.to_le_bytes()].concat()
    }

    /// `None` unless it is a whole header of a record within the limit.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&key, rest) = bytes.split_first_chunk()?;
        let (&offset, rest) = rest.split_first_chunk()?;
        let (&length, rest) = rest.split_first_chunk()?;
        let (offset, length) = (u64::from_le_bytes(offset), u32::from_le_bytes(length));
        let checksum = u64::from_le_bytes(rest.try_into().ok()?);
        offset.checked_add(length.into())?;
        let sound = (1..=PRELOAD_RECORD_BYTES_MAX).contains(&length.into());
        sound.then_some(Self { key, offset, length, checksum })
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// What a preload says of itself. It is only ever a hint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The first note.
    Release(Subject),
    /// What a name was bound to when it was preloaded. For the release that a delta starts from, that is its
    /// manifest as an install keeps it.
    Part(Name, Blob),
    /// The release's manifest as an install keeps it, which is among the records.
    Manifest(Blob),
    /// All that the update needs has been fetched.
    Complete,
    /// A list of chunks that an update has taken from the install since. They follow it, under the same key.
    Spared(Blob),
}

/// The release that a preload is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// Its name at the time.
    pub name: Name,
    /// The channel that pointed to it.
    pub channel: Name,
    /// Higher than that of every earlier preload in the folder.
    pub number: u64,
    /// If the release is secret, a hash that tells one secret from another.
    pub secret: Option<Hash>,
}

/// Bytes, by their digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    /// Their plain BLAKE3 hash.
    pub digest: Hash,
    /// Their length.
    pub length: u64,
}

/// One file's records.
#[derive(Debug)]
pub(crate) struct Log {
    pub path: PathBuf,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// By key and offset: each record, and where its bytes are. None lies within another.
    records: BTreeMap<(Key, u64), (RecordHeader, u64)>,
    notes: Notes,
    /// Where the next record goes.
    end: u64,
    writer: Option<File>,
}

/// What a file's notes add up to.
#[derive(Debug, Default)]
pub(crate) struct Notes {
    pub subject: Option<Subject>,
    /// Each part, with its place in the order of fetching.
    pub parts: BTreeMap<Name, (usize, Blob)>,
    pub manifest: Option<Blob>,
    pub is_complete: bool,
    pub spared: Vec<Blob>,
}

impl Log {
    /// Reads the records' headers, and changes nothing. A file that cannot be read counts as empty.
    pub fn open(path: PathBuf) -> Self {
        let mut state = State::default();
        let _ = File::open(&path).and_then(|file| state.scan(file));
        Self { path, state: Mutex::new(state) }
    }

    /// Looks at what the notes say.
    pub fn notes<T>(&self, look: impl FnOnce(&Notes) -> T) -> T {
        look(&self.state().notes)
    }

    /// Whether it has any bytes of the file that has `digest`.
    pub fn has_any(&self, digest: Hash) -> bool {
        self.state().records.range((key(digest), 0)..=(key(digest), u64::MAX)).next().is_some()
    }

    /// Where the record ends that has the byte at `offset`.
    pub fn reach(&self, digest: Hash, offset: u64) -> Option<u64> {
        self.state().find(key(digest), offset).map(|(header, _)| header.end())
    }

    /// The record that has the byte at `offset`, with its own offset. A damaged one is forgotten.
    pub fn read(&self, digest: Hash, offset: u64) -> Option<(u64, Vec<u8>)> {
        let (header, position) = self.state().find(key(digest), offset)?;
        let mut bytes = vec![0; header.length as usize];
        let read = File::open(&self.path).and_then(|mut file| {
            file.seek(SeekFrom::Start(position))?;
            file.read_exact(&mut bytes)
        });
        if read.is_err() || RecordHeader::new(digest, header.offset, &bytes) != header {
            self.state().records.remove(&(header.key, header.offset));
            return None;
        }
        Some((header.offset, bytes))
    }

    /// Keeps these bytes of the file that has `digest`. The caller holds the install's lock.
    pub fn append(&self, digest: Hash, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.state().append(&self.path, digest, offset, bytes)
    }

    /// Adds a note. The caller holds the install's lock.
    pub fn note(&self, note: Note) -> io::Result<()> {
        let mut state = self.state();
        state.append(&self.path, Hash::ZERO, 0, &codec::encode(&note))?;
        state.notes.add(note);
        Ok(())
    }

    /// Reads nothing more from the file. The next record starts it anew.
    pub fn forget(&self) {
        *self.state() = State::default();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under the lock")
    }
}

impl Notes {
    fn add(&mut self, note: Note) {
        match note {
            Note::Release(subject) => self.subject = Some(subject),
            Note::Part(name, blob) => _ = self.parts.insert(name, (self.parts.len(), blob)),
            Note::Manifest(blob) => self.manifest = Some(blob),
            Note::Complete => self.is_complete = true,
            Note::Spared(list) => self.spared.push(list),
        }
    }
}

impl State {
    fn scan(&mut self, file: File) -> io::Result<()> {
        let (length, mut file) = (file.metadata()?.len(), BufReader::new(file));
        let (mut format, mut bytes) = ([0], [0; HEADER_BYTES]);
        file.read_exact(&mut format)?;
        self.end = 1;
        while matches!(format, [FORMAT | FIRST_FORMAT])
            && file.read_exact(&mut bytes).is_ok()
            && let Some(header) = RecordHeader::decode(&bytes)
            && self.end + HEADER_BYTES as u64 + u64::from(header.length) <= length
        {
            if header.key == key(Hash::ZERO) {
                let mut note = vec![0; header.length as usize];
                file.read_exact(&mut note)?;
                if RecordHeader::new(Hash::ZERO, 0, &note) == header {
                    codec::decode(&note).into_iter().for_each(|note| self.notes.add(note));
                }
            } else {
                file.seek_relative(header.length.into())?;
            }
            self.add(header);
        }
        Ok(())
    }

    fn append(&mut self, path: &Path, digest: Hash, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = match self.writer.take() {
            Some(file) => file,
            None => {
                let mut file = open_to_write(path)?;
                self.end = self.end.max(1);
                file.set_len(self.end)?;
                file.write_all(&[FORMAT])?;
                file.seek(SeekFrom::End(0))?;
                file
            }
        };
        let step = PRELOAD_RECORD_BYTES_MAX as usize;
        for (bytes, offset) in bytes.chunks(step).zip((offset..).step_by(step)) {
            let header = RecordHeader::new(digest, offset, bytes);
            file.write_all(&[&header.encode(), bytes].concat())?;
            self.add(header);
        }
        self.writer = Some(file);
        Ok(())
    }

    /// Notes a record at the file's end. It takes the place of those that it covers.
    fn add(&mut self, header: RecordHeader) {
        let (RecordHeader { key, offset, .. }, end) = (header, header.end());
        let position = self.end + HEADER_BYTES as u64;
        self.end = position + u64::from(header.length);
        if self.find(key, offset).is_none_or(|(earlier, _)| earlier.end() <= end) {
            let within = (key, offset)..(key, end);
            self.records.extract_if(within, |_, (it, _)| it.end() <= end).for_each(drop);
            self.records.insert((key, offset), (header, position));
        }
    }

    fn find(&self, key: Key, offset: u64) -> Option<(RecordHeader, u64)> {
        let (_, found) = self.records.range((key, 0)..=(key, offset)).next_back()?;
        (offset < found.0.end()).then_some(*found)
    }
}

fn key(digest: Hash) -> Key {
    *digest.0.first_chunk().expect("a hash is longer")
}
