//! Tells files that are still being written from finished ones, since a name keeps its first content.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::fs;
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use ridgeline_durable::has_writer;

/// A file that nobody has open for writing is finished once it has not changed for this long.
const STILL_TIME: Duration = Duration::from_secs(2);

/// Those that a process has open for writing, or that change within [`STILL_TIME`]. Blocks for up to that
/// long. A file that may have an unseen writer must have been `unchanged_for` so long.
pub fn unfinished(files: &[PathBuf], unchanged_for: Duration) -> HashSet<PathBuf> {
    unfinished_by(has_writer, files, unchanged_for)
}

fn unfinished_by(
    has_writer: fn(&Path) -> Option<bool>,
    files: &[PathBuf],
    unchanged_for: Duration,
) -> HashSet<PathBuf> {
    let age = |changed: SystemTime| changed.elapsed().unwrap_or_default();
    let before = Vec::from_iter(files.iter().map(|file| look(file)));
    if let Some((newest, _)) = before.iter().flatten().max() {
        std::thread::sleep(STILL_TIME.saturating_sub(age(*newest)));
    }
    let is_seen_open = LazyCell::new(|| open_for_writing(files));
    let mut unfinished = HashSet::new();
    for (file, before) in files.iter().zip(before) {
        let is_recent = before.is_some_and(|(changed, _)| age(changed) < unchanged_for);
        let may_be_open = has_writer(file).unwrap_or_else(|| is_recent || is_seen_open(file));
        if may_be_open || look(file) != before {
            unfinished.insert(file.clone());
        }
    }
    unfinished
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

/// On Windows, [`has_writer`] always knows.
#[cfg(windows)]
fn open_for_writing(_: &[PathBuf]) -> impl Fn(&Path) -> bool {
    |_| false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_whose_writers_are_not_all_known_must_be_old_and_not_seen_open() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["recent", "open", "old"].map(|name| folder.path().join(name));
        let create = |path: &Path, minutes| {
            let file = fs::File::create(path).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_mins(minutes)).unwrap();
            file
        };
        create(&files[0], 1);
        let _open = create(&files[1], 20);
        create(&files[2], 20);
        let unfinished = unfinished_by(|_| None, &files, Duration::from_mins(10));
        assert_eq!(files.map(|file| unfinished.contains(&file)), [true, true, false]);
    }
}
