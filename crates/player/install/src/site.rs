//! An install's own folder, `.ridgeline`: the lock, the record of which paths are ours, the
//! channels followed, the last manifest and its signer, staged files, and files of the player's that were moved.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_client::Turn;
use ridgeline_durable::{folder_of, if_present, state_file};
use ridgeline_proof::{Hash, KeyId, Name};
use ridgeline_release::{LOCAL_FOLDER, STATE_FOLDER};

use crate::error::{Error, at};
use crate::inode::identity;
use crate::kept::{Base, Kept};
use crate::limits::CHANNELS_REMEMBERED_MAX;
use crate::preload;
use crate::record::{Record, read_or_default};
use crate::volume::{Volume, clear_unless, keep_only_files};

pub(crate) const FORMAT: u8 = 1;
pub(crate) const RECORD: &str = "install";
pub(crate) const DETAILS: &str = "install.details";
pub(crate) const MANIFEST: &str = "manifest";
const LOCK: &str = "install.lock";
const NEW_MANIFEST: &str = "manifest.new";
const PREVIOUS_MANIFEST: &str = "manifest.previous";
const CHANNELS: &str = "channels";
const SIGNER: &str = "signer";
const PREVIOUS_SIGNER: &str = "signer.previous";
/// An empty file, which says that the record is only that of an unfinished download.
const PASSING: &str = "passing";
/// In the order to delete them.
const FILES: [&str; 10] = [
    MANIFEST,
    RECORD,
    DETAILS,
    CHANNELS,
    SIGNER,
    PREVIOUS_SIGNER,
    NEW_MANIFEST,
    PREVIOUS_MANIFEST,
    PASSING,
    LOCK,
];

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
    lock: Option<(File, Turn)>,
}

impl Site {
    pub fn open(root: &Path, turn: Turn) -> Result<Self, Error> {
        let mut site = Self::view(root);
        let own = site.own.clone();
        let lock = fs::create_dir_all(&own)
            .and_then(|()| clear_unless(&own.join(LOCK), Metadata::is_file))
            .and_then(|()| File::create(own.join(LOCK)))
            .map_err(at(&own))?;
        match lock.try_lock() {
            Ok(()) => site.lock = Some((lock, turn)),
            Err(TryLockError::WouldBlock) => return Err(Error::Busy(root.to_owned())),
            Err(TryLockError::Error(cause)) => return Err(at(&own)(cause)),
        }
        site.clear_strays()
            .and_then(|()| fs::create_dir_all(site.first.stage()))
            .map_err(at(&own))?;
        Ok(site)
    }

    /// Whether a call has worked on the folder before.
    pub fn exists(root: &Path) -> bool {
        [LOCK, RECORD].iter().any(|name| root.join(STATE_FOLDER).join(name).exists())
    }

    /// As [`Volume::clear_strays`]. What has none of our names stays, since it may be a cluster's.
    fn clear_strays(&self) -> io::Result<()> {
        for found in fs::read_dir(&self.own)? {
            let (path, name) = found.map(|it| (it.path(), it.file_name()))?;
            let name = name.to_string_lossy();
            if FILES.contains(&&*name) {
                clear_unless(&path, Metadata::is_file)?;
            } else if name.starts_with(preload::PREFIX) {
                clear_unless(&path, |found| !found.is_symlink())?;
            }
        }
        keep_only_files(&self.chain_folder())?;
        self.first.clear_strays()
    }

    /// The folder, to look at only. It need not exist, and is not locked.
    pub fn view(root: &Path) -> Self {
        let own = root.join(STATE_FOLDER);
        let first = Volume::new(own.clone());
        let (others, own_disk_is_full, lock) = Default::default();
        Self { root: root.to_owned(), own, first, others, own_disk_is_full, lock }
    }

    /// What may save downloading a manifest.
    pub fn read_kept(root: &Path) -> Result<Kept, Error> {
        let site = Self::view(root);
        let base = |name| Base { name, encoded: fs::read(site.old_manifest()).unwrap_or_default() };
        Ok(Kept {
            installed: Record::read(root)?.release.map(base),
            preloaded: None,
            others: vec![site.new_manifest(), site.previous_manifest()],
            given: None,
        })
    }

    /// The channels that this install has followed since it last became another game.
    pub fn channels(&self) -> Result<Vec<Name>, Error> {
        read_or_default(&self.own.join(CHANNELS))
    }

    /// Adds `channel` to [`Site::channels`]. If the game is `new`, forgets the others.
    pub fn follow(&self, channel: Option<&Name>, new: bool) -> Result<(), Error> {
        let before = self.channels()?;
        let others = before.iter().filter(|known| !new && Some(*known) != channel);
        let after = channel.into_iter().chain(others).take(CHANNELS_REMEMBERED_MAX);
        self.set_channels(&Vec::from_iter(after.cloned()))
    }

    pub fn set_channels(&self, channels: &[Name]) -> Result<(), Error> {
        let path = self.own.join(CHANNELS);
        if self.channels()? != channels {
            state_file::write(&path, FORMAT, &channels).map_err(at(&path))?;
        }
        Ok(())
    }

    /// The key that had signed `release` when it was last installed. Version 0.2.0 did not record it.
    /// A commit that did not end may have left two, of which the earlier comes first.
    pub fn signers(&self, release: &Name) -> Result<Vec<KeyId>, Error> {
        let recorded = [self.signer(PREVIOUS_SIGNER)?, self.signer(SIGNER)?].into_iter().flatten();
        Ok(recorded.filter(|(name, _)| name == release).map(|(_, key)| key).collect())
    }

    fn signer(&self, file: &str) -> Result<Option<(Name, KeyId)>, Error> {
        read_or_default(&self.own.join(file))
    }

    /// Records the key of a release that is about to be committed, and keeps the installed one's
    /// until [`Site::forget_previous_signer`].
    pub fn set_signer(&self, release: &Name, key: KeyId) -> Result<(), Error> {
        let write = |file, signer: (&Name, KeyId)| {
            let path = self.own.join(file);
            state_file::write(&path, FORMAT, &Some(signer)).map_err(at(&path))
        };
        if self.signer(SIGNER)? == Some((release.clone(), key)) {
            return Ok(());
        }
        if let Some(installed) = Record::read(&self.root)?.release
            && let Some(&key) = self.signers(&installed)?.first()
        {
            write(PREVIOUS_SIGNER, (&installed, key))?;
        }
        write(SIGNER, (release, key))
    }

    pub fn forget_previous_signer(&self) -> Result<(), Error> {
        let path = self.own.join(PREVIOUS_SIGNER);
        if_present(fs::remove_file(&path)).map(drop).map_err(at(&path))
    }

    /// Whether the last commit was that of a download, which meant to [leave](Site::leave).
    pub fn is_passing(&self) -> bool {
        self.own.join(PASSING).exists()
    }

    pub fn set_passing(&self, is_passing: bool) -> Result<(), Error> {
        let path = self.own.join(PASSING);
        let set = match is_passing {
            true => File::create(&path).map(drop),
            false => if_present(fs::remove_file(&path)).map(drop),
        };
        set.map_err(at(&path))
    }

    /// Says which folders begin another volume. The install's top, `""`, is one if our own
    /// folder is on another. Only the first call counts.
    pub fn set_volumes(&self, tops: impl Iterator<Item = String>) {
        // By its real path, since the commit may take the player's link away.
        let volume = |top: &str| Volume::new(self.real(top).join(LOCAL_FOLDER));
        self.others.get_or_init(|| tops.map(|top| (top.clone(), volume(&top))).collect());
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
    pub fn store_manifests(&self, new: &[u8], previous: Option<&[u8]>) -> Result<(), Error> {
        let write = |path: PathBuf, bytes| {
            let synced = |mut file: File| file.write_all(bytes).and_then(|()| file.sync_all());
            File::create(&path).and_then(synced).map_err(at(&path))
        };
        write(self.new_manifest(), new)?;
        previous.map_or(Ok(()), |bytes| write(self.previous_manifest(), bytes))
    }

    /// Where a chain of deltas keeps what one makes for the next.
    pub fn chain_folder(&self) -> PathBuf {
        self.own.join("chain")
    }

    /// Where the next version of `path` is built.
    pub fn staged(&self, path: &str) -> PathBuf {
        self.volume(path).stage().join(&Hash::of(path.as_bytes()).to_string()[..32])
    }

    /// The files that are staged now, on every volume.
    pub fn staged_files(&self) -> Result<HashSet<PathBuf>, Error> {
        let mut files = HashSet::new();
        for stage in self.volumes().map(Volume::stage) {
            for file in if_present(fs::read_dir(&stage)).map_err(at(&stage))?.into_iter().flatten()
            {
                files.insert(file.map_err(at(&stage))?.path());
            }
        }
        Ok(files)
    }

    /// Makes the folders for these staged files, and checks that each has room for so many bytes.
    pub fn make_room<'a>(&self, files: impl Iterator<Item = (&'a Path, u64)>) -> Result<(), Error> {
        let mut stages = HashMap::<_, u64>::new();
        files.for_each(|(staged, bytes)| *stages.entry(folder_of(staged)).or_default() += bytes);
        for (stage, needed) in stages {
            let free = fs::create_dir_all(stage).and_then(|()| fs4::available_space(stage));
            let free = free.map_err(at(stage))?;
            if needed > free {
                let disk = |path: &Path| identity(path).map(|(disk, _)| disk);
                let is_own = disk(stage) == disk(&self.first.stage());
                self.own_disk_is_full.store(is_own, Ordering::Relaxed);
                return Err(Error::NoSpace { needed, free });
            }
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
        // An earlier link with a parent's name must not be followed.
        let is_free = |home: &PathBuf| {
            let to = home.join(path);
            let mut parents = to.ancestors().skip(1).take_while(|part| *part != displaced);
            let blocked = |part: &Path| part.symlink_metadata().is_ok_and(|it| !it.is_dir());
            !parents.any(blocked) && to.symlink_metadata().is_err()
        };
        let to = homes.find(is_free).expect("the numbers never end").join(path);
        fs::create_dir_all(folder_of(&to)).map(|()| to)
    }

    /// Deletes replaced files, and what trials have left.
    pub fn tidy(&self) {
        self.volumes().for_each(Volume::tidy);
    }

    /// Removes our own files, apart from displaced ones.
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
        if let Some((lock, _)) = &self.lock {
            self.tidy();
            // A process that the launcher is just starting has a copy of the descriptor.
            let _ = lock.unlock();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signers_and_the_mark_of_a_download_keep_their_files_and_bytes() {
        let root = tempfile::tempdir().unwrap();
        let (site, own) = (Site::view(root.path()), root.path().join(".ridgeline"));
        let (release, keys): (Name, _) = ("/s/1".parse().unwrap(), [1, 2].map(|n| KeyId([n; 16])));
        fs::create_dir(&own).unwrap();
        Record { release: Some(release.clone()), ..Record::default() }.write(root.path()).unwrap();
        keys.iter().for_each(|key| site.set_signer(&release, *key).unwrap());
        site.set_passing(true).unwrap();

        for (file, key) in ["signer.previous", "signer"].into_iter().zip(keys) {
            let after_checksum = fs::read(own.join(file)).unwrap().split_off(32);
            assert_eq!(after_checksum, [&b"\x01\x01\x04/s/1\x10"[..], &key.0].concat());
        }
        assert_eq!(fs::read(own.join("passing")).unwrap(), b"");
        assert!(site.signers(&release).unwrap() == keys && site.is_passing());
    }
}
