//! The file systems that an install spans.
//!
//! A rename cannot leave its file system. So each folder of an install that is a mount point, or
//! that the player has moved and linked, gets a place of its own for staged and displaced files.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rayon::prelude::*;
use ridgeline_durable::{folder_of, if_present};
use ridgeline_release::{LOCAL_FOLDER, Node};
use tempfile::{Builder, TempDir};
use walkdir::WalkDir;

use crate::base::names::DISPLACED;
use crate::base::ownership;

/// Ends the name of a new folder that is staged with all that it holds.
pub(crate) const TREE_EXTENSION: &str = "tree";

/// A part of an install within which files can be renamed.
#[derive(Debug)]
pub(crate) struct Volume {
    own: PathBuf,
    holds_modes: OnceLock<bool>,
    ignores_case: OnceLock<bool>,
}

impl Volume {
    /// A volume whose own files go under `own`, which need not exist yet.
    pub fn new(own: PathBuf) -> Self {
        Self { own, holds_modes: OnceLock::new(), ignores_case: OnceLock::new() }
    }

    pub fn own(&self) -> &Path {
        &self.own
    }

    /// Where new files are built.
    pub fn stage(&self) -> PathBuf {
        self.own.join("stage")
    }

    /// Where the player's files are kept.
    pub fn displaced(&self) -> PathBuf {
        self.own.join(DISPLACED)
    }

    /// A new folder for trials and for replaced files. [`Volume::tidy`] deletes it.
    pub fn scratch(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(self.all_scratch())?;
        let made = Builder::new()
            .disable_cleanup(true)
            .make_in(self.all_scratch(), |path| fs::create_dir(path))?;
        Ok(made.path().to_owned())
    }

    /// Removes what does not belong in our own folders, and follows no link. Earlier versions let a
    /// release put anything there.
    pub fn clear_strays(&self) -> io::Result<()> {
        // The player may have moved the first volume's folder, and linked it.
        if self.own.ends_with(LOCAL_FOLDER) {
            clear_unless(&self.own, Metadata::is_dir)?;
        }
        clear_unless(&self.displaced(), Metadata::is_dir)?;
        clear_unless(&self.all_scratch(), Metadata::is_dir)?;
        clear_unless(&self.stage(), Metadata::is_dir)?;
        for found in if_present(fs::read_dir(self.stage()))?.into_iter().flatten() {
            let path = found?.path();
            // What does not belong in a tree is deleted before anything is written there.
            let is_tree = path.extension().is_some_and(|extension| extension == TREE_EXTENSION);
            clear_unless(&path, if is_tree { Metadata::is_dir } else { Metadata::is_file })?;
        }
        Ok(())
    }

    /// Windows cannot delete a running launcher's old program, so a later call does.
    pub fn tidy(&self) {
        if !(self.own.ends_with(LOCAL_FOLDER) && self.own.is_symlink()) {
            // Most of a deletion is freeing the file's pages and blocks, which needs no lock on its folder.
            let found = WalkDir::new(self.all_scratch()).follow_root_links(false).min_depth(1);
            let files =
                Vec::from_iter(found.into_iter().flatten().filter(|it| it.file_type().is_file()));
            files.par_iter().for_each(|file| _ = fs::remove_file(file.path()));
            let _ = fs::remove_dir_all(self.all_scratch());
        }
    }

    /// Removes its own folder, unless anything is staged or displaced there.
    pub fn remove_if_empty(&self) {
        if !self.own.is_symlink() {
            let _ = fs::remove_dir(self.stage());
            let _ = fs::remove_dir(&self.own);
        }
    }

    /// Whether a file's executable bit can be both set and cleared here. On NTFS and FAT it cannot.
    pub fn holds_modes(&self) -> bool {
        use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
        *self.holds_modes.get_or_init(|| {
            // A disk that we cannot write to is believed.
            let Ok((_folder, file)) = self.trial_file() else { return true };
            [true, false].into_iter().all(|run| {
                match set_executable(&file, run).and_then(|()| file.metadata()) {
                    Ok(read) => ridgeline_release::is_executable(&read) == Some(run),
                    // A fault says nothing of what the disk can hold.
                    Err(error) => {
                        !matches!(error.kind(), PermissionDenied | Unsupported | InvalidInput)
                    }
                }
            })
        })
    }

    /// Gives one of its files the mode of `node`, if it can hold that.
    pub fn give_mode(&self, path: &Path, node: &Node) -> io::Result<()> {
        if !self.holds_modes() {
            return Ok(());
        }
        set_executable(path, matches!(node, Node::File { executable: true, .. }))
    }

    pub fn ignores_case(&self) -> bool {
        let trial =
            || self.trial_file().is_ok_and(|(_folder, file)| file.with_file_name("TRIAL").exists());
        *self.ignores_case.get_or_init(trial)
    }

    /// An empty file, in a folder that goes when it is dropped. A dry run must leave nothing behind.
    fn trial_file(&self) -> io::Result<(TempDir, PathBuf)> {
        let settled = |folder| ownership::settled(folder).map_err(io::Error::other);
        let place = match settled(&self.own)? {
            Some(own) => own,
            None => settled(folder_of(&self.own))?.ok_or(ErrorKind::NotFound)?,
        };
        let mut builder = Builder::new();
        // Whatever the umask, nobody else may put a link in the file's place.
        #[cfg(unix)]
        builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
        let folder = builder.prefix(".ridgeline-trial-").tempdir_in(place)?;
        let file = folder.path().join("trial");
        File::create_new(&file).map(|_| (folder, file))
    }

    fn all_scratch(&self) -> PathBuf {
        self.own.join("scratch")
    }
}

/// Removes what is at `path` unless it `belongs`. Of a link, only the link goes.
pub(crate) fn clear_unless(path: &Path, belongs: fn(&Metadata) -> bool) -> io::Result<()> {
    match if_present(path.symlink_metadata())? {
        // It also removes a link, which on Windows may be of either kind.
        Some(found) if !belongs(&found) && (found.is_dir() || found.is_symlink()) => {
            fs::remove_dir_all(path).or_else(|_| fs::remove_file(path))
        }
        Some(found) if !belongs(&found) => fs::remove_file(path),
        _ => Ok(()),
    }
}

/// Leaves at `folder` nothing, or a folder of regular files.
pub(crate) fn keep_only_files(folder: &Path) -> io::Result<()> {
    clear_unless(folder, Metadata::is_dir)?;
    let mut found = if_present(fs::read_dir(folder))?.into_iter().flatten();
    found.try_for_each(|entry| clear_unless(&entry?.path(), Metadata::is_file))
}

/// Whoever may read an executable may run it, so the umask still decides.
#[cfg(unix)]
pub(crate) fn set_executable(path: &Path, run: bool) -> io::Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let mode = path.symlink_metadata()?.permissions().mode();
    let wanted = if run { mode | (mode & 0o444) >> 2 } else { mode & !0o111 };
    if wanted != mode {
        fs::set_permissions(path, fs::Permissions::from_mode(wanted))?;
    }
    Ok(())
}

#[cfg(not(unix))]
pub(crate) fn set_executable(_: &Path, _: bool) -> io::Result<()> {
    Ok(())
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_trial_folder_is_closed_to_other_users() {
        let install = TempDir::new().unwrap();
        let (folder, _) = Volume::new(install.path().join(LOCAL_FOLDER)).trial_file().unwrap();
        assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }
}
