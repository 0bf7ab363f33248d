//! Changes to an install that can be [taken back](crate::commit::way_back), so that a commit that fails leaves
//! the old release.
//!
//! The list is kept in memory only. After a kill, the next update goes forward instead.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ridgeline_release::{Content, Places, placed};

use crate::base::error::Error;
use crate::base::exclusive::Exclusive;
use crate::base::files::is_layered;
use crate::base::volume::{Volume, set_executable};
use crate::commit::in_place::UndoLog;
use crate::commit::replaced::write_chunks;
use crate::commit::way_back::{self, Difference, Done, remove_if_empty};
use crate::record::rows::Shipped;
use crate::record::site::Site;
use crate::survey::layers;
use crate::survey::method::dropped;

/// The way back to a file that is about to be replaced.
enum Replaced<'a> {
    Whole(Done<'a>),
    Difference(Box<Difference<'a>>),
}

/// Makes changes, and remembers them.
#[derive(Default)]
pub(crate) struct Undo<'a> {
    done: Vec<(PathBuf, Done<'a>)>,
    /// What the next [`Undo::place`] replaces.
    replaced: Option<Replaced<'a>>,
    /// How many of the changes are [`Done::Held`].
    held: usize,
    /// The scratch folder of each volume, by its own folder.
    scratch: HashMap<PathBuf, PathBuf>,
}

impl<'a> Undo<'a> {
    /// Remembers a change that has been made at `path`.
    pub fn note(&mut self, path: &Path, done: Done<'a>) {
        self.done.push((path.into(), done));
    }

    pub fn patch(&mut self, path: &Path, log: &'a UndoLog, file: &mut Exclusive) -> io::Result<()> {
        self.note(path, Done::Patched(log));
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
        let difference = Difference { old, new, permissions, saved };
        self.replaced = Some(Replaced::Difference(Box::new(difference)));
        Ok(())
    }

    /// Whether it is prepared for a rename over a file.
    pub fn is_replacing(&self) -> bool {
        self.replaced.is_some()
    }

    /// Renames a file or link of ours to `path`.
    pub fn place(&mut self, from: &Path, path: &Path, mut shipped: Shipped) -> io::Result<()> {
        fs::rename(from, path)?;
        if let Shipped::File(_, Some(stamp)) = &mut shipped {
            *stamp = stamp.renewed(path);
        }
        match self.replaced.take() {
            Some(Replaced::Difference(difference)) => {
                self.note(path, Done::Converted(difference, shipped));
                return Ok(());
            }
            Some(Replaced::Whole(kept)) => self.note(path, kept),
            None => {}
        }
        self.note(path, Done::Placed { from: from.into(), shipped });
        Ok(())
    }

    fn set_aside(&mut self, path: &Path, aside: &Path) -> io::Result<()> {
        fs::rename(path, aside).map(|()| self.note(path, Done::SetAside(aside.into())))
    }

    /// Renames a folder entry by entry where it cannot be whole, as one of a container's image cannot.
    pub fn move_all(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        match self.set_aside(from, to) {
            Err(error)
                if error.kind() == ErrorKind::CrossesDevices
                    && from.symlink_metadata()?.is_dir() => {}
            renamed => return renamed,
        }
        fs::create_dir(to)?;
        for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
            self.move_all(&entry.path(), &to.join(entry.file_name()))?;
        }
        fs::set_permissions(to, from.metadata()?.permissions())?;
        fs::remove_dir(from).map(|()| self.note(from, Done::RemovedFolder))
    }

    /// The way back to a file, if it is one that [`layers`] would copy.
    fn hold(&mut self, path: &Path, volume: &Volume) -> io::Result<Option<Done<'a>>> {
        if !is_layered(volume.own()) {
            return Ok(None);
        }
        let found = path.symlink_metadata()?;
        if !found.is_file() || !layers::is_held(found.len(), self.held) {
            return Ok(None);
        }
        let spare = self.spare_name(volume)?;
        // Undoing would have no room for a copy. A file of the writable layer is linked without one.
        if found.len() > fs4::available_space(volume.own())? && fs::hard_link(path, &spare).is_ok()
        {
            return Ok(Some(Done::SetAside(spare)));
        }
        let old = File::open(path)?;
        self.held += 1;
        Ok(Some(Done::Held { old, spare, stage: volume.stage() }))
    }

    /// Takes a file or a link away. It is deleted when the volume is tidied. Windows allows this
    /// for a running program, which it would not let us delete or replace.
    pub fn remove(&mut self, path: &Path, volume: &Volume) -> io::Result<()> {
        if let Some(held) = self.hold(path, volume)? {
            return fs::remove_file(path).map(|()| self.note(path, held));
        }
        let aside = self.spare_name(volume)?;
        self.set_aside(path, &aside)
    }

    /// Prepares for a rename over `path`. With hard links the path never goes missing, so a kill
    /// cannot leave the player without a launcher.
    pub fn will_replace(&mut self, path: &Path, volume: &Volume) -> io::Result<()> {
        self.replaced = self.hold(path, volume)?.map(Replaced::Whole);
        if self.is_replacing() {
            return Ok(());
        }
        let old = self.spare_name(volume)?;
        if cfg!(unix) && fs::hard_link(path, &old).is_ok() {
            self.replaced = Some(Replaced::Whole(Done::SetAside(old)));
            return Ok(());
        }
        self.set_aside(path, &old)
    }

    pub fn make_folder(&mut self, path: &Path) -> io::Result<()> {
        fs::create_dir(path).map(|()| self.note(path, Done::MadeFolder))
    }

    /// As [`remove_if_empty`].
    pub fn remove_folder(&mut self, path: &Path) -> io::Result<bool> {
        let is_gone = remove_if_empty(path)?;
        if is_gone {
            self.note(path, Done::RemovedFolder);
        }
        Ok(is_gone)
    }

    pub fn set_executable(&mut self, path: &Path, run: bool) -> io::Result<()> {
        let before = path.symlink_metadata()?.permissions();
        set_executable(path, run).map(|()| self.note(path, Done::SetMode(before)))
    }

    /// A path in the volume's scratch folder that nothing has, until the next change.
    pub fn spare_name(&mut self, volume: &Volume) -> io::Result<PathBuf> {
        if !self.scratch.contains_key(volume.own()) {
            self.scratch.insert(volume.own().into(), volume.scratch()?);
        }
        Ok(self.scratch[volume.own()].join(self.done.len().to_string()))
    }

    /// As [`way_back::take_back`].
    pub fn take_back(self, site: &Site) -> Result<(), Error> {
        way_back::take_back(site, self.done)
    }
}
