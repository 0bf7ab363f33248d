//! Tells files that are still being written from finished ones, since a name keeps its first content.

use std::collections::HashSet;
use std::fs;
#[cfg(unix)]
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
    let is_open = open_for_writing(files);
    let unfinished =
        files.iter().zip(before).filter(|(file, before)| is_open(file) || look(file) != *before);
    unfinished.map(|(file, _)| file.clone()).collect()
}

fn look(file: &Path) -> Option<(SystemTime, u64)> {
    let metadata = fs::metadata(file).ok()?;
    Some((metadata.modified().ok()?, metadata.len()))
}

#[cfg(unix)]
fn identity(file: &Path) -> Option<(u64, u64)> {
    fs::metadata(file).ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Tells which of `files` a process has open for writing. Unless this is root, it sees only its own user's processes.
#[cfg(unix)]
fn open_for_writing(files: &[PathBuf]) -> impl Fn(&Path) -> bool {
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
    let open: HashSet<_> =
        descriptors.filter(writes_one).filter_map(|link| identity(&link)).collect();
    move |file| identity(file).is_some_and(|identity| open.contains(&identity))
}

/// Windows refuses to open such a file for a reader that will not share it with writers.
#[cfg(windows)]
fn open_for_writing(_: &[PathBuf]) -> impl Fn(&Path) -> bool {
    use std::os::windows::fs::OpenOptionsExt;
    const FILE_SHARE_READ: u32 = 1;
    const ERROR_SHARING_VIOLATION: i32 = 32;
    |file| {
        let opened = fs::File::options().read(true).share_mode(FILE_SHARE_READ).open(file);
        opened.is_err_and(|error| error.raw_os_error() == Some(ERROR_SHARING_VIOLATION))
    }
}
