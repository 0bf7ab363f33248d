//! Who may read a download's hidden file. Its name can be foreseen, so another user may have made it first.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgeline_durable::if_present;

pub(super) use self::system::inherit;

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Gathering,
    Complete,
}

#[derive(PartialEq, Eq)]
pub(super) enum Finding {
    /// Nobody can read it who could not read a new one.
    Private,
    /// It must be removed, once no download is writing it.
    Exposed,
}

/// Opens or makes the hidden file at `path`, for `target`. `None` if something else was there, and has gone.
pub(super) fn open(path: &Path, target: &Path) -> io::Result<Option<(File, Finding)>> {
    let mut new = OpenOptions::new();
    system::limit_mode(new.read(true).write(true).create_new(true), target);
    match new.open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => return Ok(Some((made?, Finding::Private))),
    }
    if if_present(path.symlink_metadata())?.is_some_and(|found| !found.is_file()) {
        return remove(path).map(|()| None);
    }
    match if_present(File::options().read(true).write(true).open(path)) {
        Ok(Some(file)) => {
            let finding = system::judge(&file, path, target, &new)?;
            Ok(Some((file, finding)))
        }
        Err(error) if error.kind() == ErrorKind::PermissionDenied => match File::open(path) {
            Ok(file) => Ok(Some((file, Finding::Exposed))),
            Err(_) => remove(path).map(|()| None),
        },
        other => other.map(|_| None),
    }
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    if_present(fs::remove_file(path)).map(drop).map_err(|cause| {
        let name = path.file_name().unwrap_or_default().display();
        let text = format!("another user's {name} is in the way, so choose another name: {cause}");
        io::Error::new(cause.kind(), text)
    })
}

#[cfg(unix)]
mod system {
    use std::fs::{self, File, Metadata, OpenOptions};
    use std::io;
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
    use std::path::Path;

    use ridgeline_durable::other_users::is_planted;

    use super::{Finding, Stage};

    fn replaced(target: &Path) -> Option<Metadata> {
        target.symlink_metadata().ok().filter(Metadata::is_file)
    }

    /// The file whose mode and owner a download takes.
    fn model(target: &Path) -> Option<Metadata> {
        replaced(target).filter(|old| !is_planted(target, old))
    }

    pub fn limit_mode(new: &mut OpenOptions, target: &Path) {
        new.mode(replaced(target).map_or(0o666, |old| old.mode() & 0o777 | 0o600));
    }

    /// Compares `file` with a `new` one, since some disks give every file the same owner and mode.
    pub fn judge(
        file: &File,
        path: &Path,
        target: &Path,
        new: &OpenOptions,
    ) -> io::Result<Finding> {
        let trial = path.with_extension(format!("{:x}", fastrand::u64(..)));
        let fresh = new.open(&trial)?.metadata();
        fs::remove_file(trial)?;
        let fresh = fresh?;
        let found = file.metadata()?;
        let allowed = model(target).map_or(fresh.mode(), |old| old.mode());
        let is_itself = |named: Metadata| (named.dev(), named.ino()) == (found.dev(), found.ino());
        let is_private = found.uid() == fresh.uid()
            && found.mode() & !allowed & 0o066 == 0
            && found.nlink() <= 1
            && path.symlink_metadata().is_ok_and(is_itself);
        Ok(if is_private { Finding::Private } else { Finding::Exposed })
    }

    /// Takes the mode, group and owner of the file that it replaces. New content is never set-user-ID.
    pub fn inherit(file: &File, target: &Path, stage: Stage) -> io::Result<()> {
        let Some(old) = model(target) else { return Ok(()) };
        let mut mode = old.mode() & 0o777;
        // Only a member can give a file to a group, and only root to another user.
        let _ = fchown(file, None, Some(old.gid()));
        match stage {
            // The next attempt must be able to open it.
            Stage::Gathering => mode |= 0o600,
            Stage::Complete => _ = fchown(file, Some(old.uid()), None),
        }
        // Disks that have no modes show the same for all files, and refuse any change.
        let has_mode = [mode, old.mode() & 0o777].contains(&(file.metadata()?.mode() & 0o777));
        let changed = file.set_permissions(fs::Permissions::from_mode(mode));
        if has_mode { Ok(()) } else { changed }
    }
}

/// A file takes its access rights from its folder.
#[cfg(not(unix))]
mod system {
    use std::fs::{File, OpenOptions};
    use std::io;
    use std::path::Path;

    use super::{Finding, Stage};

    pub fn limit_mode(_: &mut OpenOptions, _: &Path) {}

    pub fn judge(_: &File, _: &Path, _: &Path, _: &OpenOptions) -> io::Result<Finding> {
        Ok(Finding::Private)
    }

    pub fn inherit(_: &File, _: &Path, _: Stage) -> io::Result<()> {
        Ok(())
    }
}
