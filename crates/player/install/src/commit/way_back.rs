//! Takes a commit's changes back. The game may have run meanwhile, so this is as careful as the commit:
//! it removes only what is still as we wrote it, and displaces anything else that is in the way.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek};
use std::path::{MAIN_SEPARATOR, Path, PathBuf};

use ridgeline_durable::{folder_of, if_present};
use ridgeline_release::{Content, Places, placed};

use crate::base::error::{Error, at};
use crate::base::files::create_anew;
use crate::base::volume::clear_unless;
use crate::commit::checks::{check_way, is_still};
use crate::commit::in_place::UndoLog;
use crate::commit::replaced::write_chunks;
use crate::record::rows::Shipped;
use crate::record::site::Site;
use crate::record::syncing::sync_folders;
use crate::survey::method::dropped;

/// What has been done at a path.
pub(crate) enum Done<'a> {
    /// What was there is now at this other path.
    SetAside(PathBuf),
    /// `old` is what was there. To take that back it is copied to `spare`, perhaps in the room of `stage`.
    Held {
        old: File,
        spare: PathBuf,
        stage: PathBuf,
    },
    /// A file or a link has been put there.
    Placed {
        from: PathBuf,
        shipped: Shipped,
    },
    /// The patch has at least begun.
    Patched(&'a UndoLog),
    /// The old file is gone, and this one is in its place.
    Converted(Box<Difference<'a>>, Shipped),
    MadeFolder,
    RemovedFolder,
    /// It had this mode before.
    SetMode(Permissions),
}

/// What makes a file's old content from its new.
pub(crate) struct Difference<'a> {
    pub old: &'a Content,
    pub new: &'a Content,
    pub permissions: Permissions,
    /// Holds the chunks that only `old` has.
    pub saved: PathBuf,
}

impl Difference<'_> {
    /// Builds the old file from the new one at `path`, and says where.
    fn rebuild(self, path: &Path) -> io::Result<PathBuf> {
        let Self { old, new, permissions, saved } = self;
        let spare = saved.with_extension("rebuilt");
        let dropped = dropped(old, new);
        let sources = Places::new([(path.into(), placed(&new.chunks)), (saved, placed(&dropped))]);
        if write_chunks(&spare, &old.chunks, &sources)? != Some(old.digest) {
            return Err(io::Error::other("it has been changed meanwhile"));
        }
        if spare.metadata()?.permissions() != permissions {
            fs::set_permissions(&spare, permissions)?;
        }
        Ok(spare)
    }
}

/// Takes every change back for good, the latest first. New files return to the stage. One that cannot
/// be taken back stops no other, since the release may be a thief's.
pub(crate) fn take_back(site: &Site, changes: Vec<(PathBuf, Done)>) -> Result<(), Error> {
    let mut outcome = Ok(());
    let mut folders = BTreeSet::new();
    for (full, done) in changes.into_iter().rev() {
        let inside = full.strip_prefix(&site.root).expect("every change is to the install");
        let path = inside.to_string_lossy().replace(MAIN_SEPARATOR, "/");
        let mut spot = Spot { site, path: &path, full: &full, folders: &mut folders };
        outcome = outcome.and(spot.take_back(done).map_err(at(&full)));
        folders.insert(folder_of(&full).to_owned());
    }
    folders.retain(|folder| folder.is_dir());
    outcome.and(sync_folders(site, &folders))
}

/// One path of the install.
struct Spot<'a> {
    site: &'a Site,
    path: &'a str,
    full: &'a Path,
    /// Gathers the folders to sync.
    folders: &'a mut BTreeSet<PathBuf>,
}

impl Spot<'_> {
    fn take_back(&mut self, done: Done) -> io::Result<()> {
        let Self { site, path, full, .. } = *self;
        check_way(site, path)?;
        let found = match full.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotADirectory => None,
            found => if_present(found)?,
        };
        let is_folder = found.as_ref().is_some_and(fs::Metadata::is_dir);
        match done {
            Done::SetAside(old) => self.bring_back(&old),
            Done::Held { old, spare, stage } => {
                copy_making_room(&old, &spare, &stage)?;
                self.bring_back(&spare)
            }
            Done::Placed { from, shipped } => match found {
                Some(found) if is_still(&shipped, full, &found) => return_to_stage(full, &from),
                Some(_) => self.vacate(),
                None => Ok(()),
            },
            Done::Patched(log) => log.take_back(site),
            Done::Converted(difference, shipped) => {
                let old = difference.rebuild(full)?;
                if is_still(&shipped, full, &full.symlink_metadata()?) {
                    return fs::rename(old, full);
                }
                self.bring_back(&old)
            }
            Done::MadeFolder if is_folder => remove_if_empty(full).map(drop),
            Done::RemovedFolder if !is_folder => {
                self.vacate()?;
                fs::create_dir(full)
            }
            Done::SetMode(mode) if found.is_some_and(|found| found.is_file()) => {
                fs::set_permissions(full, mode)
            }
            Done::MadeFolder | Done::RemovedFolder | Done::SetMode(_) => Ok(()),
        }
    }

    fn bring_back(&mut self, old: &Path) -> io::Result<()> {
        self.vacate()?;
        fs::rename(old, self.full)
    }

    /// Displaces whatever is there.
    fn vacate(&mut self) -> io::Result<()> {
        let homes = self.site.vacate(self.path, self.full, |home| fs::rename(self.full, home))?;
        self.folders.extend(homes.iter().map(|home| folder_of(home).to_owned()));
        Ok(())
    }
}

/// Returns whether the folder is gone. It stays if it holds anything, or is a mount point.
pub(crate) fn remove_if_empty(folder: &Path) -> io::Result<bool> {
    use ErrorKind::{DirectoryNotEmpty, ResourceBusy};
    match fs::remove_dir(folder) {
        Err(error) if matches!(error.kind(), DirectoryNotEmpty | ResourceBusy) => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// Saves downloading our file again, if there is room for its name.
fn return_to_stage(file: &Path, staged: &Path) -> io::Result<()> {
    match fs::create_dir_all(folder_of(staged)).and_then(|()| fs::rename(file, staged)) {
        Err(error) if error.kind() == ErrorKind::StorageFull => fs::remove_file(file),
        moved => moved,
    }
}

fn copy_making_room(from: &File, to: &Path, stage: &Path) -> io::Result<()> {
    match copy(from, to) {
        Err(error) if error.kind() == ErrorKind::StorageFull => {}
        copied => return copied,
    }
    for staged in fs::read_dir(stage)? {
        clear_unless(&staged?.path(), |_| false)?;
    }
    copy(from, to)
}

fn copy(mut from: &File, to: &Path) -> io::Result<()> {
    let mut file = create_anew(to)?;
    from.rewind()?;
    io::copy(&mut from, &mut file)?;
    file.set_permissions(from.metadata()?.permissions())?;
    file.sync_all()
}
