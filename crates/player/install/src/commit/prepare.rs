//! Does the slow part of a commit ahead, so that the release's key can be checked just before the first change.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_durable::folder_of;
use ridgeline_release::{Content, placed};
use tempfile::TempPath;

use crate::base::error::{Error, at};
use crate::base::exclusive::Exclusive;
use crate::base::limits::{CLOCK_TICK, SECTION_BYTES};
use crate::base::progress::Meter;
use crate::base::sections;
use crate::commit::in_place::UndoLog;
use crate::record::rows::Stamp;
use crate::record::syncing::{sync_folders, sync_staged};
use crate::stage::{Copies, Earlier, Sound, Stage, StagedFile, Trees};
use crate::survey::local::Local;
use crate::survey::method::Method;
use crate::survey::work::Work;

/// Staged files that are sound and on the disk, with what undoes those that go in place. A commit needs one.
pub(crate) struct Prepared {
    /// In the manifest's order.
    files: Vec<Sound>,
    /// By entry.
    logs: BTreeMap<usize, UndoLog>,
    /// The staged files that the commit does not rename.
    spent: Vec<PathBuf>,
    local: Arc<Local>,
    pub trees: Trees,
}

impl Prepared {
    pub fn new(work: &Work, mut files: Vec<Sound>, stage: &Stage) -> Result<Self, Error> {
        let local = stage.local.clone();
        let site = &work.site;
        files.sort_unstable_by_key(|file| file.entry);
        let mut logs = BTreeMap::new();
        let mut spent = Vec::new();
        for file in files.iter_mut().filter(|file| file.method != Method::Whole) {
            let (path, new) = work.file(file.entry);
            let old = local.content(path).expect("only a file that is there is staged in part");
            spent.push(file.path.clone());
            work.watcher.check().map_err(at(&file.path))?;
            if Exclusive::open(&site.root.join(path)).is_none() {
                // The game has been started meanwhile.
                let (mut built, stamp) = build_whole(work, file, old, &work.watcher.unheard())?;
                built.disable_cleanup(true);
                file.path = built.to_path_buf();
                file.stamp = stamp;
                file.method = Method::Whole;
            } else if let Method::InPlace(changed) = &file.method {
                let hashes = [&mut file.old_hashes, &mut file.hashes].map(std::mem::take);
                let log = UndoLog::new(path, [old, new], changed, &file.path, hashes);
                log.write(site)?;
                spent.extend(log.files());
                logs.insert(file.entry, log);
            }
        }
        let trees = stage.trees.clone();
        let paths = files.iter().map(|file| &file.path).chain(&spent);
        sync_staged(site, &Vec::from_iter(paths))?;
        sync_folders(site, &spent.iter().map(|path| folder_of(path).to_owned()).collect())?;
        Ok(Self { files, logs, spent, local, trees })
    }

    /// What is staged for an entry, if that is a file.
    pub fn file(&self, entry: usize) -> Option<&Sound> {
        Some(&self.files[self.files.binary_search_by_key(&entry, |file| file.entry).ok()?])
    }

    /// The log of an entry that is to be patched in place.
    pub fn log(&self, entry: usize) -> Option<&UndoLog> {
        self.logs.get(&entry)
    }

    /// Those of all such entries.
    pub fn logs(&self) -> impl Iterator<Item = &UndoLog> {
        self.logs.values()
    }

    /// What the survey found in a file that is staged in part.
    pub fn old_content(&self, path: &str) -> &Content {
        self.local.content(path).expect("only a file that is there is staged in part")
    }

    /// Once the commit has ended, deletes what it has used up.
    pub fn clear_away(&self) {
        for path in &self.spent {
            let _ = fs::remove_file(path);
        }
    }
}

/// Builds a whole file in a scratch folder, from the staged `part` and the `old` file. Fails unless it
/// has its digest, and gives its stamp from then. It is deleted when dropped, since the way back may need its room.
pub(crate) fn build_whole(
    work: &Work,
    part: &Sound,
    old: &Content,
    meter: &Meter,
) -> Result<(TempPath, Stamp), Error> {
    let (path, new) = work.file(part.entry);
    let old_path = work.site.root.join(path);
    let mut earlier = Earlier::new(Some(old));
    let mut copies = Copies::default();
    for (offset, chunk) in placed(&new.chunks) {
        let found = earlier.find(chunk);
        for (_, to) in sections::cut(offset..offset + u64::from(chunk.length), SECTION_BYTES) {
            match (part.method.staged_offset(to.start), found) {
                (Some(from), _) => copies.add(&part.path, from, to),
                (None, Some(from)) => copies.add(&old_path, from + (to.start - offset), to),
                (None, None) => unreachable!("every method stages what the old file lacks"),
            }
        }
    }
    let volume = work.site.volume(path);
    let built = volume.scratch().map_err(at(volume.own()))?.join("new");
    let whole = StagedFile::new(part.entry, built.clone(), Method::Whole, new.length());
    let built = TempPath::try_from_path(built).map_err(at(&whole.path))?;
    copies.make(&whole, meter)?;
    copies.check_the_rest(&old_path, old, meter)?;
    volume.give_mode(&built, &work.manifest.entries()[part.entry].node).map_err(at(&built))?;
    std::thread::sleep(CLOCK_TICK);
    match whole.hashes(meter).map_err(at(&whole.path))? {
        Some((hashes, stamp)) if sections::digest(&hashes) == new.digest => Ok((built, stamp)),
        _ => Err(Error::changed(&old_path)),
    }
}
