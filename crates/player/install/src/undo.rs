//! Changes to an install that can be taken back, so that a commit that fails leaves the old release.
//!
//! The list is kept in memory only. After a kill, the next update goes forward instead.

use std::collections::HashMap;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek};
use std::path::{Path, PathBuf};

use ridgeline_release::{Content, Places, placed};

use crate::error::{Error, at};
use crate::exclusive::Exclusive;
use crate::in_place::UndoLog;
use crate::layers;
use crate::replaced::write_chunks;
use crate::site::{Site, create_anew};
use crate::stage::dropped;
use crate::volume::{Volume, clear_unless, set_executable};

enum Done<'a> {
    Renamed {
        from: PathBuf,
        to: PathBuf,
    },
    /// `old` is another name of what `path` is, or was until a rename replaced it.
    Linked {
        path: PathBuf,
        old: PathBuf,
    },
    /// `old` is what `path` was. To take that back it is copied to `spare`, perhaps in the room of `stage`.
    Held {
        path: PathBuf,
        old: File,
        spare: PathBuf,
        stage: PathBuf,
    },
    /// The patch has at least begun.
    Patched(&'a UndoLog),
    /// The old file is gone.
    Converted(Box<Difference<'a>>),
    MadeFolder(PathBuf),
    RemovedFolder(PathBuf),
    SetMode(PathBuf, Permissions),
}

/// What makes a file's old content from its new.
struct Difference<'a> {
    path: PathBuf,
    old: &'a Content,
    new: &'a Content,
    permissions: Permissions,
    /// Holds the chunks that only `old` has.
    saved: PathBuf,
}

impl Difference<'_> {
    /// Puts the old file in the new one's place.
    fn rebuild(self) -> io::Result<()> {
        let Self { path, old, new, permissions, saved } = self;
        let spare = saved.with_extension("rebuilt");
        let dropped = dropped(old, new);
        let sources = Places::new([(path.clone(), placed(&new.chunks)), (saved, placed(&dropped))]);
        if write_chunks(&spare, &old.chunks, &sources)? != Some(old.digest) {
            return Err(io::Error::other("it has been changed meanwhile"));
        }
        if spare.metadata()?.permissions() != permissions {
            fs::set_permissions(&spare, permissions)?;
        }
        fs::rename(spare, path)
    }
}

/// Makes changes, and remembers them.
#[derive(Default)]
pub(crate) struct Undo<'a> {
    done: Vec<Done<'a>>,
    /// What undoes the next rename, after [`Undo::will_rebuild`].
    difference: Option<Box<Difference<'a>>>,
    /// How many of the changes are [`Done::Held`].
    held: usize,
    /// The scratch folder of each volume, by its own folder.
    scratch: HashMap<PathBuf, PathBuf>,
}

impl<'a> Undo<'a> {
    pub fn patch(&mut self, log: &'a UndoLog, file: &mut Exclusive) -> io::Result<()> {
        self.done.push(Done::Patched(log));
        log.apply(file)
    }

    /// Prepares for a rename over `path` that frees its room. Only the chunks that `new` lacks are kept.
    pub fn will_rebuild(
        &mut self,
        path: &Path,
        [old, new]: [&'a Content; 2],
        volume: &Volume,
    ) -> io::Result<()> {
        let saved = self.spare_name(volume)?;
        let sources = Places::new([(path.to_owned(), placed(&old.chunks))]);
        if write_chunks(&saved, &dropped(old, new), &sources)?.is_none() {
            return Err(io::Error::other("it changed while it was being read; update again"));
        }
        let permissions = path.metadata()?.permissions();
        self.difference =
            Some(Box::new(Difference { path: path.into(), old, new, permissions, saved }));
        Ok(())
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)?;
        self.done.push(match self.difference.take() {
            Some(difference) => Done::Converted(difference),
            None => Done::Renamed { from: from.into(), to: to.into() },
        });
        Ok(())
    }

    /// Renames a folder entry by entry where it cannot be whole, as one of a container's image cannot.
    pub fn move_all(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        match self.rename(from, to) {
            Err(error)
                if error.kind() == ErrorKind::CrossesDevices
                    && from.symlink_metadata()?.is_dir() => {}
            renamed => return renamed,
        }
        self.make_folder(to)?;
        for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
            self.move_all(&entry.path(), &to.join(entry.file_name()))?;
        }
        fs::set_permissions(to, from.metadata()?.permissions())?;
        fs::remove_dir(from)?;
        self.done.push(Done::RemovedFolder(from.into()));
        Ok(())
    }

    /// Keeps the way back to a file that [`layers`] would copy, and says whether it is one.
    fn hold(&mut self, path: &Path, volume: &Volume) -> io::Result<bool> {
        if !layers::is_layered(volume.own()) {
            return Ok(false);
        }
        let found = path.symlink_metadata()?;
        if !found.is_file() || !layers::is_held(found.len(), self.held) {
            return Ok(false);
        }
        let spare = self.spare_name(volume)?;
        // Undoing would have no room for a copy. A file of the writable layer is linked without one.
        if found.len() > fs4::available_space(volume.own())? && fs::hard_link(path, &spare).is_ok()
        {
            self.done.push(Done::Linked { path: path.into(), old: spare });
            return Ok(true);
        }
        let old = File::open(path)?;
        self.done.push(Done::Held { path: path.into(), old, spare, stage: volume.stage() });
        self.held += 1;
        Ok(true)
    }

    /// Takes a file or a link away. It is deleted when the volume is tidied. Windows allows this
    /// for a running program, which it would not let us delete or replace.
    pub fn remove(&mut self, path: &Path, volume: &Volume) -> io::Result<()> {
        if self.hold(path, volume)? {
            return fs::remove_file(path);
        }
        let aside = self.spare_name(volume)?;
        self.rename(path, &aside)
    }

    /// Prepares for a rename over `path`. With hard links the path never goes missing, so a kill
    /// cannot leave the player without a launcher.
    pub fn will_replace(&mut self, path: &Path, volume: &Volume) -> io::Result<()> {
        if self.hold(path, volume)? {
            return Ok(());
        }
        let old = self.spare_name(volume)?;
        if cfg!(unix) && fs::hard_link(path, &old).is_ok() {
            self.done.push(Done::Linked { path: path.into(), old });
            return Ok(());
        }
        self.rename(path, &old)
    }

    pub fn make_folder(&mut self, path: &Path) -> io::Result<()> {
        fs::create_dir(path).map(|()| self.done.push(Done::MadeFolder(path.into())))
    }

    /// Returns whether it is gone. A folder stays if it holds anything, or is a mount point.
    pub fn remove_folder(&mut self, path: &Path) -> io::Result<bool> {
        use ErrorKind::{DirectoryNotEmpty, ResourceBusy};
        match fs::remove_dir(path) {
            Err(error) if matches!(error.kind(), DirectoryNotEmpty | ResourceBusy) => Ok(false),
            Err(error) => Err(error),
            Ok(()) => {
                self.done.push(Done::RemovedFolder(path.into()));
                Ok(true)
            }
        }
    }

    pub fn set_executable(&mut self, path: &Path, run: bool) -> io::Result<()> {
        let before = path.symlink_metadata()?.permissions();
        set_executable(path, run).map(|()| self.done.push(Done::SetMode(path.into(), before)))
    }

    /// A path in the volume's scratch folder that nothing has, until the next change.
    pub fn spare_name(&mut self, volume: &Volume) -> io::Result<PathBuf> {
        if !self.scratch.contains_key(volume.own()) {
            self.scratch.insert(volume.own().into(), volume.scratch()?);
        }
        Ok(self.scratch[volume.own()].join(self.done.len().to_string()))
    }

    /// Takes every change back, the latest first. New files return to the stage.
    pub fn take_back(self, site: &Site) -> Result<(), Error> {
        // A patch that must stay is in no other change's way.
        let mut unpatched = Ok(());
        self.done.into_iter().rev().try_for_each(|done| match done {
            Done::Renamed { from: path, to: moved } | Done::Linked { path, old: moved } => {
                fs::rename(moved, &path).map_err(at(&path))
            }
            // The change that it was held for has not been made.
            Done::Held { path, .. } if path.exists() => Ok(()),
            Done::Held { path, old, spare, stage } => {
                let copied = copy(&old, &spare).or_else(|error| {
                    if error.kind() != ErrorKind::StorageFull {
                        return Err(error);
                    }
                    for staged in fs::read_dir(stage)? {
                        clear_unless(&staged?.path(), |_| false)?;
                    }
                    copy(&old, &spare)
                });
                copied.and_then(|()| fs::rename(spare, &path)).map_err(at(&path))
            }
            Done::Patched(log) => {
                if let Err(error) = log.take_back(site) {
                    unpatched = Err(at(&site.root.join(log.path()))(error));
                }
                Ok(())
            }
            Done::Converted(difference) => {
                let path = difference.path.clone();
                difference.rebuild().map_err(at(&path))
            }
            Done::MadeFolder(path) => fs::remove_dir(&path).map_err(at(&path)),
            Done::RemovedFolder(path) => fs::create_dir(&path).map_err(at(&path)),
            Done::SetMode(path, mode) => fs::set_permissions(&path, mode).map_err(at(&path)),
        })?;
        unpatched
    }
}

fn copy(mut from: &File, to: &Path) -> io::Result<()> {
    let mut file = create_anew(to)?;
    from.rewind()?;
    io::copy(&mut from, &mut file)?;
    file.set_permissions(from.metadata()?.permissions())?;
    file.sync_all()
}
