//! Published bytes that were downloaded ahead of their update, kept as they came.
//!
//! Each preloaded release has a file, `preload-HEX`, named by its manifest's digest, in which bytes
//! are kept by the digest of what they are from. So a name that is bound anew finds nothing of its
//! old content, and equal content is found under any name. Even so nothing here is believed: what
//! is made from these bytes is checked against the release as it is bound now.

mod log;
mod spared;

use std::fs;
use std::ops::Range;
use std::path::Path;

pub(crate) use log::Log;
pub use log::{Blob, Note, RecordHeader, Subject};
use ridgeline_durable::{folder_of, if_present, sync_folder_if_able};
use ridgeline_proof::{Binding, Hash, Name, lab};
use ridgeline_release::{STATE_FOLDER, delta_name};

use crate::base::error::{Error, at};
use crate::base::files::sync_one;

pub(crate) const PREFIX: &str = "preload-";

/// The planted bug: a preload is found, and its manifest believed, by the release's name.
pub(crate) fn is_trusted_by_name() -> bool {
    lab::planted("trust-preload-by-name")
}

/// An install's preloads, as seen by a call for one release.
#[derive(Debug)]
pub(crate) struct Preload {
    /// That release's.
    pub own: Log,
    /// What format 1 has kept under that release's name.
    named: Log,
    /// Those of other releases, oldest first.
    pub others: Vec<Log>,
    /// Whether any of them was on the disk when the call began.
    pub existed: bool,
}

impl Preload {
    /// Reads what there is, and changes nothing.
    pub fn open(root: &Path, release: &Binding) -> Self {
        let folder = root.join(STATE_FOLDER);
        let path = |hash: Hash| folder.join(format!("{PREFIX}{:.16}", hash.to_string()));
        let mut paths = [release.digest, name_hash(&release.name)].map(path);
        if is_trusted_by_name() {
            paths.reverse();
        }
        let found = fs::read_dir(&folder).into_iter().flatten().flatten();
        let found = found.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
        let others = found.map(|it| it.path()).filter(|path| !paths.contains(path));
        let mut others: Vec<_> = others.map(Log::open).collect();
        others.sort_by_key(|log| log.subject().map(|it| it.number));
        let existed = !others.is_empty() || paths.iter().any(|path| path.exists());
        let [own, named] = paths.map(Log::open);
        Self { own, named, others, existed }
    }

    /// The key to the bytes of one of the release's names, if they were preloaded for it. It spares
    /// a look-up.
    pub fn key_of(&self, name: &Name) -> Option<Hash> {
        let noted = self.own.part(name).map(|blob| blob.digest);
        noted.or_else(|| self.named.has_any(name_hash(name)).then(|| name_hash(name)))
    }

    /// The key to a file's bytes.
    pub fn key_of_bound(&self, file: &Binding) -> Hash {
        let named = name_hash(&file.name);
        if self.named.has_any(named) { named } else { file.digest }
    }

    /// Whether all of `range` is here.
    pub fn holds(&self, key: Hash, mut range: Range<u64>) -> bool {
        while let Some(end) = self.logs().find_map(|log| log.reach(key, range.start)) {
            range.start = end;
            if range.is_empty() {
                return true;
            }
        }
        false
    }

    /// A sound record that has the byte at `offset`, with its own offset.
    pub fn read_record(&self, key: Hash, offset: u64) -> Option<(u64, Vec<u8>)> {
        self.logs().find_map(|log| log.read(key, offset))
    }

    /// The first `length` bytes, if they are all here.
    pub fn read_start(&self, key: Hash, length: u64) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < length {
            let (offset, record) = self.read_record(key, bytes.len() as u64)?;
            bytes.extend_from_slice(&record[bytes.len() - offset as usize..]);
        }
        bytes.truncate(length as usize);
        Some(bytes)
    }

    /// The manifest that `log` has a copy of.
    pub fn manifest_in(&self, log: &Log) -> Option<Vec<u8>> {
        let Blob { digest, length } = log.notes(|it| it.manifest)?;
        self.read_start(digest, length)
    }

    /// Says what is being preloaded, unless that is known. The caller holds the install's lock, as
    /// for all that follow.
    pub fn begin(&self, name: &Name, channel: &Name, secret: Option<Hash>) -> Result<(), Error> {
        if self.own.subject().is_some_and(|it| it.channel == *channel && it.name == *name) {
            return Ok(());
        }
        let number = self.others.iter().filter_map(Log::subject).map(|it| it.number).max();
        let number = number.map_or(0, |number| number.saturating_add(1));
        let subject = Subject { name: name.clone(), channel: channel.clone(), number, secret };
        self.note(Note::Release(subject))
    }

    /// Keeps these bytes of `file`.
    pub fn append(&self, file: &Binding, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        // Format 1 has some of this name, and one key must find both.
        let digest = self.key_of_bound(file);
        self.own.append(digest, offset, bytes).map_err(at(&self.own.path))
    }

    /// Remembers what `file`'s name is bound to.
    pub fn note_part(&self, file: &Binding) -> Result<(), Error> {
        let blob = Blob { digest: self.key_of_bound(file), length: file.length };
        if self.own.part(&file.name) == Some(blob) {
            return Ok(());
        }
        self.note(Note::Part(file.name.clone(), blob))
    }

    /// Keeps a copy of the release's manifest, by which a later release can use this preload.
    pub fn keep_manifest(&self, encoded: &[u8]) -> Result<(), Error> {
        if self.manifest_in(&self.own).is_some_and(|kept| kept == encoded) {
            return Ok(());
        }
        let blob = Blob { digest: Hash::of(encoded), length: encoded.len() as u64 };
        self.own.append(blob.digest, 0, encoded).map_err(at(&self.own.path))?;
        self.note(Note::Manifest(blob))
    }

    /// Keeps a copy of the manifest that the delta from `base` applies to, since a hotfix replaces the install's.
    pub fn keep_base(&self, base: &Name, encoded: &[u8]) -> Result<(), Error> {
        let blob = Blob { digest: Hash::of(encoded), length: encoded.len() as u64 };
        if self.own.part(base) == Some(blob) && self.read_start(blob.digest, blob.length).is_some()
        {
            return Ok(());
        }
        self.own.append(blob.digest, 0, encoded).map_err(at(&self.own.path))?;
        self.note(Note::Part(base.clone(), blob))
    }

    /// Says that nothing is left to fetch, and makes it all outlast a power cut.
    pub fn finish(&self) -> Result<(), Error> {
        if !self.own.notes(|it| it.is_complete) {
            self.note(Note::Complete)?;
        }
        let path = &self.own.path;
        sync_one(path).and_then(|()| sync_folder_if_able(folder_of(path))).map_err(at(path))
    }

    /// The files that are for this release.
    pub fn of_release(&self) -> [&Log; 2] {
        [&self.own, &self.named]
    }

    fn note(&self, note: Note) -> Result<(), Error> {
        self.own.note(note).map_err(at(&self.own.path))
    }

    /// All the files, that release's first and then the newest.
    pub fn logs(&self) -> impl Iterator<Item = &Log> {
        self.of_release().into_iter().chain(self.others.iter().rev())
    }
}

impl Log {
    /// The release that it is for. Format 1 does not say.
    pub fn subject(&self) -> Option<Subject> {
        self.notes(|it| it.subject.clone())
    }

    /// What `name` was bound to when it was preloaded.
    pub fn part(&self, name: &Name) -> Option<Blob> {
        self.notes(|it| it.parts.get(name).map(|&(_, blob)| blob))
    }

    /// The releases that its deltas start from, each with its manifest, which may be among the records.
    pub fn bases(&self) -> Vec<(Name, Blob)> {
        self.notes(|notes| {
            let has_delta_from = |base: &Name| {
                let delta = notes.subject.as_ref().map(|it| delta_name(&it.name, Some(base)));
                matches!(delta, Some(Ok(delta)) if notes.parts.contains_key(&delta))
            };
            let bases = notes.parts.iter().filter(|(name, _)| has_delta_from(name));
            bases.map(|(name, &(_, blob))| (name.clone(), blob)).collect()
        })
    }

    /// Whether it was for a release of this name.
    pub fn is_for(&self, release: &Name) -> bool {
        let as_format_1 = format!("{PREFIX}{:.16}", name_hash(release).to_string());
        self.subject().map_or(self.path.ends_with(as_format_1), |it| it.name == *release)
    }

    /// Deletes it.
    pub fn remove(&self) -> Result<(), Error> {
        self.forget();
        if_present(fs::remove_file(&self.path)).map(drop).map_err(at(&self.path))
    }
}

fn name_hash(name: &Name) -> Hash {
    Hash::of(name.as_str().as_bytes())
}
