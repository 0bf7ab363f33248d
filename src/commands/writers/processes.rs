//! Looks for the writers of files in `/proc`. Unless this is root, it sees only its own user's processes.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ridgeline_publisher::Opened;

/// The files that were seen open or mapped for writing, by inode and last name. A mapping on overlayfs
/// may show another device than its file, so the name stands in for that.
pub struct Written(HashSet<(u64, OsString)>);

impl Written {
    /// Searches for those among `files`. Blocks.
    pub fn search(files: &[&Opened]) -> Self {
        let names = HashSet::<_>::from_iter(files.iter().filter_map(|it| it.path().file_name()));
        let mut written = HashSet::new();
        for process in list(Path::new("/proc")) {
            for link in list(&process.join("fd")) {
                // Other files are not touched, since their disks may hang.
                if let Some(name) = name_if_writable(&link).filter(|it| names.contains(&**it))
                    && let Ok(file) = fs::metadata(link)
                {
                    written.insert((file.ino(), name));
                }
            }
            let mappings = fs::read(process.join("maps")).unwrap_or_default();
            written.extend(String::from_utf8_lossy(&mappings).lines().filter_map(writable_mapping));
        }
        Self(written)
    }

    pub fn contains(&self, file: &Opened) -> bool {
        let name = file.path().file_name().unwrap_or_default();
        file.file().metadata().is_ok_and(|found| self.0.contains(&(found.ino(), name.into())))
    }
}

fn list(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn name_if_writable(descriptor: &Path) -> Option<OsString> {
    const OWNER_MAY_WRITE: u32 = 0o200;
    if fs::symlink_metadata(descriptor).ok()?.mode() & OWNER_MAY_WRITE == 0 {
        return None;
    }
    Some(fs::read_link(descriptor).ok()?.file_name()?.into())
}

/// A line has the addresses, the permissions, an offset, the device, the inode and the path.
fn writable_mapping(line: &str) -> Option<(u64, OsString)> {
    let mut fields = line.splitn(6, ' ');
    let permissions = fields.nth(1)?;
    if !(permissions.contains('w') && permissions.ends_with('s')) {
        return None;
    }
    let inode = fields.nth(2)?.parse().ok()?;
    Some((inode, fields.next()?.rsplit('/').next()?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shared_mapping_that_may_be_written_counts() {
        let found = ["rw-s", "r--s", "rw-p"].map(|permissions| {
            writable_mapping(&format!("7f00-7f10 {permissions} 00000000 00:2b 41     /a b/c d.dem"))
        });
        assert_eq!(found, [Some((41, "c d.dem".into())), None, None]);
    }
}
