//! What happens to the disk of a node that is down, and what can be read from any node's.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use memchr::memmem::find_iter;
use walkdir::WalkDir;

use crate::content::{FORGED, STAMP};

/// Flips per file that holds content. Few enough that only a read or a scrub can notice.
const FLIPS: usize = 8;

/// Leaves no trace of the folder's content. The folder stays, since it may be a mount point.
pub fn wipe(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::read_dir(folder)?.try_for_each(|entry| {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    })
}

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for entry in WalkDir::new(from).min_depth(1) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips bits in and around stored segments: payloads, and the headers and paths before them.
pub fn rot(folder: &Path, random: &mut fastrand::Rng) -> io::Result<()> {
    for (path, bytes) in files(folder) {
        let segments: Vec<usize> = find_iter(&bytes, STAMP).collect();
        for stamp in (0..FLIPS).filter_map(|_| random.choice(&segments)).collect::<Vec<_>>() {
            let at = random.usize(stamp.saturating_sub(400)..bytes.len().min(stamp + 1200));
            // A flip in the stamp's seed would make a scan blame the wrong name.
            if !(*stamp..stamp + 16).contains(&at) {
                let flipped = bytes[at] ^ 1 << random.u8(..8);
                OpenOptions::new().write(true).open(&path)?.write_all_at(&[flipped], at as u64)?;
            }
        }
    }
    Ok(())
}

/// The seeds of the content found in any file under `folder`, and the number of forgeries. It
/// knows no file format, so a copy that the relay has merely forgotten is found too.
pub fn scan(folder: &Path) -> (Vec<u64>, u64) {
    let (mut seeds, mut forgeries) = (BTreeSet::new(), 0);
    for (_, bytes) in files(folder) {
        forgeries += find_iter(&bytes, FORGED).count() as u64;
        seeds.extend(seeds_in(&bytes));
    }
    (seeds.into_iter().collect(), forgeries)
}

/// The seeds of the content that lies open in `bytes`.
pub fn seeds_in(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let seed = |at: usize| bytes[at + STAMP.len()..].first_chunk().copied();
    find_iter(bytes, STAMP).filter_map(seed).map(u64::from_le_bytes)
}

/// A running node may delete a file between the listing and the read.
fn files(folder: &Path) -> impl Iterator<Item = (PathBuf, Vec<u8>)> {
    let paths = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    paths.filter_map(|entry| Some((entry.path().to_owned(), fs::read(entry.path()).ok()?)))
}
