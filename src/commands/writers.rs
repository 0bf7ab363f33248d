//! Tells files that are still being written from finished ones, since a name keeps its first content.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// A finished file has not changed for this long.
const STILL_TIME: Duration = Duration::from_secs(2);

/// Those that a process has open for writing, or that change within [`STILL_TIME`]. Blocks for up to that long.
pub fn unfinished(files: &[PathBuf]) -> HashSet<PathBuf> {
    if files.is_empty() {
        return HashSet::new();
    }
    let before = Vec::from_iter(files.iter().map(|file| look(file)));
    if let Some((newest, _)) = before.iter().flatten().max() {
        std::thread::sleep(STILL_TIME.saturating_sub(newest.elapsed().unwrap_or_default()));
    }
    let open = open_for_writing(files);
    let is_open = |file: &Path| identity(file).is_some_and(|identity| open.contains(&identity));
    let unfinished =
        files.iter().zip(before).filter(|(file, before)| is_open(file) || look(file) != *before);
    unfinished.map(|(file, _)| file.clone()).collect()
}

fn look(file: &Path) -> Option<(SystemTime, u64)> {
    let metadata = fs::metadata(file).ok()?;
    Some((metadata.modified().ok()?, metadata.len()))
}

fn identity(file: &Path) -> Option<(u64, u64)> {
    fs::metadata(file).ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Unless this is root, it sees only its own user's processes.
fn open_for_writing(files: &[PathBuf]) -> HashSet<(u64, u64)> {
    const OWNER_MAY_WRITE: u32 = 0o200;
    let list = |folder: PathBuf| {
        fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
    };
    let descriptors = list("/proc".into()).flat_map(|process| list(process.join("fd")));
    // Other files are not touched, since their disks may hang.
    let names: HashSet<_> = files.iter().map(|file| file.file_name()).collect();
    let writes_one = |link: &PathBuf| {
        fs::symlink_metadata(link).is_ok_and(|link| link.mode() & OWNER_MAY_WRITE != 0)
            && fs::read_link(link).is_ok_and(|file| names.contains(&file.file_name()))
    };
    descriptors.filter(writes_one).filter_map(|link| identity(&link)).collect()
}
