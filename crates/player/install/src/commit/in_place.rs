//! Patches a long file where it is, and takes that back after a failure, a kill or a power cut.
//!
//! Three files are synced in the stage before the first write: the new sections, the old ones that they
//! overwrite (`.old`), and a note of what both are (`.undo`). They are deleted once the commit has ended.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use ridgeline_durable::{folder_of, forget_cached, state_file, sync_folder_if_able};
use ridgeline_proof::Hash;
use ridgeline_release::Content;
use serde::{Deserialize, Serialize};

use crate::base::error::{Error, at};
use crate::base::exclusive::Exclusive;
use crate::base::files::{create_anew, sync_one};
use crate::base::limits::SECTION_BYTES;
use crate::base::sections::{self, SectionHash, read_range, write_at};
use crate::record::rows::Stamp;
use crate::record::site::Site;
use crate::survey::method::overwritten;

const FORMAT: u8 = 1;
const NOTE: &str = "undo";
const OLD: &str = "old";

#[derive(Debug, Serialize, Deserialize)]
struct Note {
    /// The file's path in the install.
    path: String,
    old_digest: Hash,
    old_length: u64,
    new_length: u64,
    changed: Vec<u32>,
}

/// The way from a file's old content to its new, and back.
#[derive(Debug)]
pub(crate) struct UndoLog {
    note: Note,
    /// The file of new sections.
    staged: PathBuf,
    /// Those of the saved sections. A log that an earlier call has left has none.
    old_hashes: Vec<SectionHash>,
    /// Likewise those of the new sections.
    new_hashes: Vec<SectionHash>,
}

/// How far a patch came.
#[derive(Debug, PartialEq, Eq)]
enum Reached {
    /// The sections that it changes are all old, or all new.
    AnEnd,
    /// The file is the old one but for some of the new bytes.
    Halfway,
    /// Someone else has changed the file since.
    Unknown,
}

/// Sections of a file, stored end to end in another.
struct Stored<'a> {
    file: File,
    sections: Vec<u32>,
    /// The length of the file that they are from.
    length: u64,
    /// What each must hash to before it is written anywhere, if that is known.
    hashes: &'a [SectionHash],
}

impl Stored<'_> {
    /// Makes `bytes` a section, or empty if that is not stored. Gives where it belongs.
    fn read(&self, section: u32, bytes: &mut Vec<u8>) -> io::Result<Range<u64>> {
        let range = sections::range(section, self.length);
        match self.sections.binary_search(&section) {
            Ok(slot) => {
                let start = slot as u64 * SECTION_BYTES;
                read_range(&self.file, start..start + (range.end - range.start), bytes)?;
            }
            Err(_) => bytes.clear(),
        }
        Ok(range)
    }

    /// Gives `write` each section, with its offset. One that has been changed is `InvalidData`.
    fn each(&self, mut write: impl FnMut(u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (slot, &section) in self.sections.iter().enumerate() {
            let offset = self.read(section, &mut bytes)?.start;
            if let Some(hash) = self.hashes.get(slot)
                && sections::hash(section, self.length, &bytes) != *hash
            {
                let cause = "another program has changed its staged bytes";
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            }
            write(offset, &bytes)?;
        }
        Ok(())
    }

    /// Gives `target` these sections and this length, for good.
    fn write_into(&self, target: &mut Exclusive) -> io::Result<()> {
        // First, since that frees room.
        if target.file()?.metadata()?.len() > self.length {
            target.file()?.set_len(self.length)?;
        }
        self.each(|offset, bytes| write_at(target.file()?, offset, bytes))?;
        target.sync()
    }
}

impl UndoLog {
    /// For the file at `path`, whose `changed` sections are in `staged`. It writes nothing yet.
    pub fn new(
        path: &str,
        [old, new]: [&Content; 2],
        changed: &[u32],
        staged: &Path,
        [old_hashes, new_hashes]: [Vec<SectionHash>; 2],
    ) -> Self {
        let note = Note {
            path: path.into(),
            old_digest: old.digest,
            old_length: old.length(),
            new_length: new.length(),
            changed: changed.into(),
        };
        Self { note, staged: staged.into(), old_hashes, new_hashes }
    }

    /// The logs that earlier calls have left.
    pub fn all(site: &Site) -> Result<Vec<Self>, Error> {
        let mut logs = Vec::new();
        // Deeper files have the names that a release gives them.
        for found in site.all_staged()?.into_iter().filter(|found| found.depth() == 1) {
            let path = found.into_path();
            if path.extension().is_some_and(|extension| extension == NOTE) {
                let note: Option<Note> = crate::record::rows::read_or_default(&path, FORMAT)?;
                logs.extend(note.map(|note| Self {
                    note,
                    staged: path.with_extension(""),
                    old_hashes: Vec::new(),
                    new_hashes: Vec::new(),
                }));
            }
        }
        Ok(logs)
    }

    /// The path in the install of the file that it patches.
    pub fn path(&self) -> &str {
        &self.note.path
    }

    /// Its files, besides the staged one. All must be synced before [`UndoLog::apply`], and their folder too.
    pub fn files(&self) -> [PathBuf; 2] {
        [NOTE, OLD].map(|extension| self.staged.with_added_extension(extension))
    }

    /// Saves the sections that will be overwritten. Fails unless they have their hashes.
    pub fn write(&self, site: &Site) -> Result<(), Error> {
        let [note_path, old_path] = self.files();
        let target = site.root.join(self.path());
        let unreadable = |cause| Error::Changed { path: target.clone(), cause };
        let source = File::open(&target).map_err(unreadable)?;
        let mut saved = create_anew(&old_path).map_err(at(&old_path))?;
        let mut bytes = Vec::new();
        let length = self.note.old_length;
        for (section, hash) in self.overwritten().zip(&self.old_hashes) {
            read_range(&source, sections::range(section, length), &mut bytes)
                .map_err(unreadable)?;
            if sections::hash(section, length, &bytes) != *hash {
                return Err(Error::changed(&target));
            }
            saved.write_all(&bytes).map_err(at(&old_path))?;
        }
        let note = state_file::encode(FORMAT, &Some(&self.note));
        create_anew(&note_path).and_then(|mut file| file.write_all(&note)).map_err(at(&note_path))
    }

    /// Gives the file its new content.
    pub fn apply(&self, target: &mut Exclusive) -> io::Result<()> {
        if cfg!(windows) {
            // A mapping can outlive its handle, and then only this is refused. The log has the last section.
            target.file()?.set_len(self.note.old_length - 1)?;
        }
        self.new_sections()?.write_into(target)
    }

    /// Gives the file its old content, however far the patch came. Fails if that would overwrite what
    /// someone else has written since.
    pub fn take_back(&self, site: &Site) -> io::Result<()> {
        match self.reached(&site.root.join(self.path()))? {
            Reached::AnEnd | Reached::Halfway => self.write_old_sections(site),
            Reached::Unknown => Err(io::Error::other("it has been changed meanwhile")),
        }
    }

    fn write_old_sections(&self, site: &Site) -> io::Result<()> {
        let path = site.root.join(self.path());
        let old = self.old_sections()?;
        // It is better not to begin than to stop halfway.
        old.each(|_, _| Ok(()))?;
        if let Some(mut target) = Exclusive::open(&path) {
            return old.write_into(&mut target);
        }
        // It has been opened or linked since, so a copy takes its place.
        let spare = site.volume(self.path()).scratch()?.join(OLD);
        let stamp_now = || path.symlink_metadata().map(|found| Stamp::of(&path, &found));
        let before = stamp_now()?;
        let mut copy = create_anew(&spare)?;
        io::copy(&mut File::open(&path)?, &mut copy)?;
        old.each(|offset, bytes| write_at(&copy, offset, bytes))?;
        copy.set_len(old.length)?;
        copy.sync_all()?;
        drop(copy);
        if path.is_symlink() || !before.shows_no_write_until(&stamp_now()?) {
            return Err(io::Error::other("it has been changed meanwhile"));
        }
        fs::rename(spare, &path)?;
        sync_folder_if_able(folder_of(&path))
    }

    /// After a kill or a power cut, takes the patch back if it is half done. A file that the player has
    /// changed since is left as it is, and the survey then finds it to be theirs.
    pub fn recover(&self, site: &Site) -> Result<(), Error> {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        let path = site.root.join(self.path());
        crate::commit::checks::check_way(site, self.path()).map_err(at(&path))?;
        // The earlier call may not have synced it, or its sync may have failed.
        let synced = sync_one(&path);
        forget_cached(&File::open(&path).map_err(at(&path))?);
        let recovered = match synced.and_then(|()| self.reached(&path)) {
            Ok(Reached::Halfway) => self.write_old_sections(site),
            Ok(Reached::AnEnd | Reached::Unknown) => Ok(()),
            // The log was not complete, so the patch had not begun, or had ended.
            Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(()),
            Err(error) => Err(error),
        };
        recovered.map_err(at(&path))
    }

    fn reached(&self, path: &Path) -> io::Result<Reached> {
        let Note { old_length, new_length, .. } = self.note;
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        let old = self.old_sections()?;
        let new = self.new_sections()?;
        let [mut found, mut old_bytes, mut new_bytes] = [const { Vec::new() }; 3];
        let mut is_old = length == old_length;
        let mut is_new = length == new_length;
        let mut is_explained = length <= old_length.max(new_length);
        let cut_off =
            old.sections.iter().filter(|section| **section >= sections::count(new_length));
        for &section in new.sections.iter().chain(cut_off) {
            read_range(&file, sections::range(section, length), &mut found)?;
            old.read(section, &mut old_bytes)?;
            new.read(section, &mut new_bytes)?;
            is_old &= found == old_bytes;
            is_new &= found == new_bytes;
            // Where a file grew, a power cut can leave zeros.
            let has = |bytes: &[u8], at: usize| found[at] == bytes.get(at).copied().unwrap_or(0);
            is_explained &= (0..found.len()).all(|at| has(&old_bytes, at) || has(&new_bytes, at));
        }
        if is_old || is_new {
            return Ok(Reached::AnEnd);
        }
        if !is_explained {
            return Ok(Reached::Unknown);
        }
        let mut hasher = blake3::Hasher::new();
        for section in 0..sections::count(old_length) {
            let range = old.read(section, &mut old_bytes)?;
            if old_bytes.is_empty() {
                read_range(&file, range, &mut old_bytes)?;
            }
            hasher.update(&old_bytes);
        }
        let would_be_old = Hash::from(hasher.finalize()) == self.note.old_digest;
        Ok(if would_be_old { Reached::Halfway } else { Reached::Unknown })
    }

    fn overwritten(&self) -> impl Iterator<Item = u32> {
        overwritten(&self.note.changed, self.note.old_length, self.note.new_length)
    }

    fn old_sections(&self) -> io::Result<Stored<'_>> {
        let file = File::open(self.staged.with_added_extension(OLD))?;
        // The note is only a file on the disk, so what it lists is bounded by what is there.
        let count = sections::count(file.metadata()?.len()) as usize;
        let sections = Vec::from_iter(self.overwritten().take(count + 1));
        if sections.len() > count {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Stored { file, sections, length: self.note.old_length, hashes: &self.old_hashes })
    }

    fn new_sections(&self) -> io::Result<Stored<'_>> {
        let file = File::open(&self.staged)?;
        Ok(Stored {
            file,
            sections: self.note.changed.clone(),
            length: self.note.new_length,
            hashes: &self.new_hashes,
        })
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const SECTION: usize = SECTION_BYTES as usize;

    /// Writes a file and the log of a patch to it. Gives the log, and the old and new bytes.
    fn any_patch(site: &Site, random: &mut Rng) -> (UndoLog, Vec<u8>, Vec<u8>) {
        let mut old = vec![0; random.usize(4 * SECTION..8 * SECTION)];
        random.fill(&mut old);
        let mut new = old.clone();
        new.resize_with(random.usize(4 * SECTION..8 * SECTION), || random.u8(..));
        random.fill(&mut new[SECTION + 100..2 * SECTION + 100]);
        let first_at_end = ((old.len().min(new.len()) - 1) / SECTION) as u32;
        let changed = Vec::from_iter(
            [1, 2].into_iter().chain(first_at_end..sections::count(new.len() as u64)),
        );
        let section = |bytes: &[u8], number: u32| {
            bytes.chunks(SECTION).nth(number as usize).unwrap().to_vec()
        };

        let staged = site.staged("pack");
        fs::create_dir_all(folder_of(&staged)).unwrap();
        fs::write(
            &staged,
            Vec::from_iter(changed.iter().flat_map(|number| section(&new, *number))),
        )
        .unwrap();
        fs::write(site.root.join("pack"), &old).unwrap();
        let contents = [&old, &new].map(|bytes| Content::of(&bytes[..]).unwrap());
        let hash = |number| sections::hash(number, old.len() as u64, &section(&old, number));
        let lost = overwritten(&changed, old.len() as u64, new.len() as u64);
        let hashes = [lost.map(hash).collect(), Vec::new()];
        let log = UndoLog::new("pack", contents.each_ref(), &changed, &staged, hashes);
        log.write(site).unwrap();
        (log, old, new)
    }

    /// What a power cut may leave: any of the sectors written, and any length between the two.
    fn torn(old: &[u8], new: &[u8], random: &mut Rng) -> Vec<u8> {
        let mut bytes = vec![0; random.usize(old.len().min(new.len())..=old.len().max(new.len()))];
        for (sector, start) in bytes.chunks_mut(512).zip((0..).step_by(512)) {
            let from = if random.bool() { old } else { new };
            for (byte, written) in sector.iter_mut().zip(from.iter().skip(start)) {
                *byte = *written;
            }
        }
        bytes
    }

    #[test]
    fn a_torn_patch_is_taken_back_unless_the_player_has_changed_the_file_since() {
        for seed in 0..60 {
            let mut random = Rng::with_seed(seed);
            let root = tempfile::tempdir().unwrap();
            let site = Site::view(root.path());
            let pack = root.path().join("pack");
            let (_, old, new) = any_patch(&site, &mut random);
            let recovered = |bytes: &[u8]| {
                fs::write(&pack, bytes).unwrap();
                UndoLog::all(&site).unwrap()[0].recover(&site).unwrap();
                fs::read(&pack).unwrap()
            };
            let mut bytes = torn(&old, &new, &mut random);
            assert!(recovered(&old) == old && recovered(&new) == new, "seed {seed}");
            assert!(recovered(&bytes) == old, "seed {seed}");

            let backup = root.path().join("backup");
            fs::hard_link(&pack, &backup).unwrap();
            assert!(recovered(&bytes) == old && fs::read(backup).unwrap() == bytes, "seed {seed}");

            let at = random.usize(..bytes.len() - 6);
            bytes[at..at + 6].copy_from_slice(b"my mod");
            assert!(recovered(&bytes) == bytes, "seed {seed}");
        }
    }

    #[test]
    fn a_damaged_log_is_never_written_into_the_file() {
        let mut random = Rng::with_seed(1);
        let root = tempfile::tempdir().unwrap();
        let site = Site::view(root.path());
        let (log, old, new) = any_patch(&site, &mut random);
        let bytes = [&new[..2 * SECTION], &old[2 * SECTION..]].concat();
        fs::write(root.path().join("pack"), &bytes).unwrap();
        let saved = File::options().write(true).open(&log.files()[1]).unwrap();
        write_at(&saved, 5000, b"rot").unwrap();
        log.recover(&site).unwrap();
        assert!(fs::read(root.path().join("pack")).unwrap() == bytes);
    }
}
