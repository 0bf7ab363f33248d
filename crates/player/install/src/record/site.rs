//! An install's own folder, `.ridgeline`: the lock, the record, the last manifests, staged files, and
//! what is kept of the player's files.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use ridgeline_client::Turn;
use ridgeline_durable::{folder_of, if_present};
use ridgeline_proof::{Hash, Name};
use ridgeline_release::{LOCAL_FOLDER, STATE_FOLDER};
use walkdir::{DirEntry, WalkDir};

use crate::base::error::{Error, at};
use crate::base::files::{free_space, write_synced};
use crate::base::inode::identity;
use crate::base::limits::EARLY_MANIFEST_BYTES_MAX;
use crate::base::lock::Lock;
use crate::base::names::{
    BOOKMARK, FILES, LOCK, MANIFEST, NEW_MANIFEST, PREVIOUS_MANIFEST, RECORD, REPLACED,
};
use crate::base::ownership;
use crate::base::progress::Bookmark;
use crate::base::volume::{Volume, clear_unless, keep_only_files};
use crate::record::kept::{Base, Kept, KeptManifest};
use crate::record::preload;
use crate::record::rows::{FIRST_FORMAT_FILES, Record};

/// An install's folder, locked for as long as this lives.
#[derive(Debug)]
pub(crate) struct Site {
    pub root: PathBuf,
    own: PathBuf,
    first: Volume,
    /// The other volumes, each by the path of its top folder. The survey finds them.
    others: OnceLock<BTreeMap<String, Volume>>,
    /// Whether the disk that [`Site::make_room`] last found too full is that of our own folder.
    own_disk_is_full: AtomicBool,
    /// A view has none, and changes nothing.
    lock: Option<(Lock, Turn)>,
}

impl Site {
    pub fn open(root: &Path, turn: Turn) -> Result<Self, Error> {
        ownership::check(root)?;
        let mut site = Self::view(root);
        let own = site.own.clone();
        fs::create_dir_all(root).map_err(at(&own))?;
        // In a folder such as /tmp, another user may have made it just before.
        ownership::check(root)?;
        if !own.exists() {
            fs::create_dir_all(&own).map_err(at(&own))?;
        }
        if own.is_symlink() {
            check_link(&own)?;
        }
        ownership::check_own(&own)?;
        clear_unless(&own.join(LOCK), Metadata::is_file).map_err(at(&own))?;
        let lock = Lock::take(&own.join(LOCK))?.ok_or_else(|| Error::Busy(root.to_owned()))?;
        site.lock = Some((lock, turn));
        site.clear_strays()
            .and_then(|()| fs::create_dir_all(site.first.stage()))
            .map_err(at(&own))?;
        Ok(site)
    }

    /// Whether a call has worked on the folder before.
    pub fn exists(root: &Path) -> bool {
        root.join(STATE_FOLDER).join(LOCK).exists() || Record::exists(root)
    }

    /// As [`Volume::clear_strays`]. What has none of our names stays, since it may be a cluster's.
    fn clear_strays(&self) -> io::Result<()> {
        for found in fs::read_dir(&self.own)? {
            let (path, name) = found.map(|it| (it.path(), it.file_name()))?;
            let name = name.to_string_lossy();
            if FILES.contains(&&*name) || FIRST_FORMAT_FILES.contains(&&*name) {
                clear_unless(&path, Metadata::is_file)?;
            } else if name.starts_with(preload::PREFIX) {
                clear_unless(&path, |found| !found.is_symlink())?;
            }
        }
        keep_only_files(&self.chain_folder())?;
        keep_only_files(&self.own.join(REPLACED))?;
        self.first.clear_strays()
    }

    /// The folder, to look at only. It need not exist, and is not locked.
    pub fn view(root: &Path) -> Self {
        let own = root.join(STATE_FOLDER);
        let first = Volume::new(own.clone());
        let (others, own_disk_is_full, lock) = Default::default();
        Self { root: root.to_owned(), own, first, others, own_disk_is_full, lock }
    }

    /// Whether no call has left work for a later one, and no earlier version has a record here.
    pub fn has_nothing_pending(&self) -> bool {
        let is_pending = |name: &str| {
            name == NEW_MANIFEST
                || name.starts_with(preload::PREFIX)
                || FIRST_FORMAT_FILES.contains(&name)
        };
        let is_settled = |found: io::Result<fs::DirEntry>| {
            found.is_ok_and(|found| !is_pending(&found.file_name().to_string_lossy()))
        };
        fs::read_dir(&self.own).is_ok_and(|mut own| own.all(is_settled))
            && fs::read_dir(self.first.stage()).is_ok_and(|mut staged| staged.next().is_none())
    }

    pub fn record_path(&self) -> PathBuf {
        self.own.join(RECORD)
    }

    /// What may save downloading a manifest.
    pub fn read_kept(root: &Path) -> Result<Kept, Error> {
        let site = Self::view(root);
        let kept = KeptManifest::at(site.old_manifest());
        let record = rayon::in_place_scope(|scope| {
            if kept.length <= EARLY_MANIFEST_BYTES_MAX {
                scope.spawn(|_| _ = kept.decoded());
            }
            Record::read(root)
        })?;
        Ok(Kept {
            installed: record.release.clone().map(|name| Base { name, kept }),
            record: Arc::new(record),
            preloaded: None,
            others: vec![site.new_manifest(), site.previous_manifest()],
            given: None,
        })
    }

    /// Says which folders begin another volume. The install's top, `""`, is one if our own
    /// folder is on another. Only the first call counts.
    pub fn set_volumes(&self, tops: impl Iterator<Item = String>) -> Result<(), Error> {
        // By its real path, since the commit may take the player's link away.
        let volume = |top: &str| Volume::new(self.real(top).join(LOCAL_FOLDER));
        let others = BTreeMap::from_iter(tops.map(|top| (top.clone(), volume(&top))));
        // Even a view makes trial files there.
        let check = if self.lock.is_some() { ownership::claim } else { ownership::check_own };
        others.values().try_for_each(|volume| check(volume.own()))?;
        self.others.get_or_init(|| others);
        Ok(())
    }

    /// Runs [`Volume::clear_strays`] on the other volumes, unless this is a view.
    pub fn clear_other_volumes(&self) -> Result<(), Error> {
        let mut others = self.volumes().skip(1).filter(|_| self.lock.is_some());
        others.try_for_each(|volume| volume.clear_strays().map_err(at(volume.own())))
    }

    /// Whether `path` is the link that the player left for a folder that they moved.
    pub fn is_players_link(&self, path: &str) -> bool {
        let volume = self.others.get().and_then(|others| others.get(path));
        volume.is_some_and(|it| self.real(path) == folder_of(it.own()))
    }

    fn real(&self, path: &str) -> PathBuf {
        let full = self.root.join(path);
        full.canonicalize().unwrap_or(full)
    }

    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        [&self.first].into_iter().chain(self.others.get().into_iter().flat_map(BTreeMap::values))
    }

    /// The volume of our own folder.
    pub fn first_volume(&self) -> &Volume {
        &self.first
    }

    /// The volume of the folder that holds `path`.
    pub fn volume(&self, path: &str) -> &Volume {
        let mut folders = path.rmatch_indices('/').map(|(at, _)| &path[..at]).chain([""]);
        folders.find_map(|folder| self.others.get()?.get(folder)).unwrap_or(&self.first)
    }

    pub fn ignores_case(&self) -> bool {
        self.own.join(LOCK.to_uppercase()).exists()
    }

    /// The manifest of the latest commit that ended.
    pub fn old_manifest(&self) -> PathBuf {
        self.own.join(MANIFEST)
    }

    /// The manifest of the release that was installed before.
    pub fn previous_manifest(&self) -> PathBuf {
        self.own.join(PREVIOUS_MANIFEST)
    }

    /// The manifest of the release that is being staged.
    pub fn new_manifest(&self) -> PathBuf {
        self.own.join(NEW_MANIFEST)
    }

    /// Stores the manifest for the commit, and the one that it will replace.
    pub fn store_manifests(&self, new: &[u8], kept: &Kept) -> Result<(), Error> {
        let write = |path: PathBuf, bytes: &[u8]| write_synced(&path, bytes).map_err(at(&path));
        write(self.new_manifest(), new)?;
        if !kept.has_installed_manifest() {
            return Ok(());
        }
        let _ = fs::remove_file(self.previous_manifest());
        let linked = fs::hard_link(self.old_manifest(), self.previous_manifest());
        linked.or_else(|_| write(self.previous_manifest(), &kept.installed_manifest()))
    }

    /// The bookmark of a download, which a `purpose` and a release tell from others.
    pub fn bookmark(&self, purpose: &str, release: &Name) -> Bookmark {
        let subject = Hash::of(format!("{purpose} {release}").as_bytes());
        Bookmark { path: self.own.join(BOOKMARK), subject }
    }

    /// Where a chain of deltas keeps what one makes for the next.
    pub fn chain_folder(&self) -> PathBuf {
        self.own.join("chain")
    }

    /// Where the next version of `path` is built.
    pub fn staged(&self, path: &str) -> PathBuf {
        self.volume(path).stage().join(&Hash::of(path.as_bytes()).to_string()[..32])
    }

    /// The files and folders that are staged now, on every volume. Each folder comes after what it holds.
    pub fn all_staged(&self) -> Result<Vec<DirEntry>, Error> {
        let mut all = Vec::new();
        for stage in self.volumes().map(Volume::stage).filter(|stage| stage.is_dir()) {
            for found in WalkDir::new(&stage).min_depth(1).contents_first(true) {
                all.push(found.map_err(|error| at(&stage)(error.into()))?);
            }
        }
        Ok(all)
    }

    /// Makes one of our own folders, and checks that it has room for so many bytes.
    pub fn make_room(&self, folder: &Path, needed: u64) -> Result<(), Error> {
        fs::create_dir_all(folder).map_err(at(folder))?;
        let free = free_space(folder);
        if needed > free {
            let disk = |path: &Path| identity(path).map(|(disk, _)| disk);
            let is_own = disk(folder) == disk(&self.first.stage());
            self.own_disk_is_full.store(is_own, Ordering::Relaxed);
            return Err(Error::NoSpace { needed, free });
        }
        Ok(())
    }

    /// Whether deleting preloads could give the room that [`Site::make_room`] did not find.
    pub fn own_disk_is_full(&self) -> bool {
        self.own_disk_is_full.load(Ordering::Relaxed)
    }

    /// A free path, in a folder that exists, where the player's version of `path` can be kept.
    pub fn home_for(&self, path: &str) -> io::Result<PathBuf> {
        let displaced = self.volume(path).displaced();
        let mut homes = (1..).map(|number: u64| displaced.join(number.to_string()));
        // An earlier link with a parent's name must not be followed, nor one that another user could make.
        let is_free = |home: &PathBuf| {
            let to = home.join(path);
            let mut parents = to.ancestors().skip(1).take_while(|part| *part != displaced);
            let is_unfit =
                |part, it: Metadata| !it.is_dir() || ownership::is_open_to_others(part, &it);
            let blocked = |part| Path::symlink_metadata(part).is_ok_and(|it| is_unfit(part, it));
            !parents.any(blocked) && to.symlink_metadata().is_err()
        };
        let to = homes.find(is_free).expect("the numbers never end").join(path);
        fs::create_dir_all(folder_of(&to))?;
        Ok(to)
    }

    /// Has `move_to` displace what is at `full`, the install's `path`, until nothing is there. Says where to.
    pub fn vacate(
        &self,
        path: &str,
        full: &Path,
        mut move_to: impl FnMut(&Path) -> io::Result<()>,
    ) -> io::Result<Vec<PathBuf>> {
        let mut homes = Vec::new();
        while if_present(full.symlink_metadata())?.is_some() {
            let home = self.home_for(path)?;
            // With FUSE, a file that has gone under one spelling may still be found under another.
            if if_present(move_to(&home))?.is_none() {
                break;
            }
            homes.push(home);
        }
        Ok(homes)
    }

    /// Deletes replaced files, and what trials have left.
    pub fn tidy(&self) {
        self.volumes().for_each(Volume::tidy);
    }

    /// Removes our own files, apart from what is kept of the player's.
    pub fn leave(&self) -> Result<(), Error> {
        for name in FILES {
            if_present(fs::remove_file(self.own.join(name))).map_err(at(&self.own))?;
        }
        fs::remove_dir_all(self.first.stage()).map_err(at(&self.own))?;
        // It stays if it holds anything else.
        let _ = fs::remove_dir(&self.own);
        Ok(())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if self.lock.is_some() {
            self.tidy();
            self.volumes().skip(1).for_each(Volume::remove_if_empty);
        }
    }
}

/// Fails unless `link`, which stands for a folder of an install, can and may be followed.
pub(crate) fn check_link(link: &Path) -> Result<(), Error> {
    if !link.is_dir() {
        return Err(Error::BrokenLink(link.into()));
    }
    ownership::check(link)
}
