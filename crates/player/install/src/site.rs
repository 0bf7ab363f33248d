//! An install's own folder, `.ridgeline`: the lock, the record of which paths are ours, the
//! channels followed, the last manifest and its signer, staged files, and files of the player's that were moved.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::UNIX_EPOCH;

use ridgeline_durable::{folder_of, if_present, state_file};
use ridgeline_proof::{Hash, KeyId, Name};
use ridgeline_release::STATE_FOLDER;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, at};
use crate::kept::{Base, Kept};
use crate::limits::CHANNELS_REMEMBERED_MAX;
use crate::volume::{LOCAL_FOLDER, Volume};

const FORMAT: u8 = 1;
const LOCK: &str = "install.lock";
const RECORD: &str = "install";
const MANIFEST: &str = "manifest";
const PREVIOUS_MANIFEST: &str = "manifest.previous";
const CHANNELS: &str = "channels";
const SIGNER: &str = "signer";

/// A file with the stamp that it had when it was last checked is not read again by an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub length: u64,
    modified_nanos: u128,
}

impl Stamp {
    pub fn of(file: &Metadata) -> Self {
        let since = file.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { length: file.len(), modified_nanos: since.unwrap_or_default().as_nanos() }
    }
}

/// What we put at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shipped {
    Folder,
    Link,
    File(Hash, Option<Stamp>),
}

/// Which paths are ours. All others are the player's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The release of the latest commit that began.
    pub release: Option<Name>,
    pub placed: BTreeMap<String, Shipped>,
    /// What an unfinished commit meant to place. A file here is ours only if it has that digest.
    pub incoming: BTreeMap<String, Shipped>,
}

/// An install's folder, locked for as long as this lives.
#[derive(Debug)]
pub(crate) struct Site {
    pub root: PathBuf,
    own: PathBuf,
    first: Volume,
    /// The other volumes, each by the path of its top folder. The survey finds them.
    others: OnceLock<BTreeMap<String, Volume>>,
    /// A view has none, and changes nothing.
    lock: Option<File>,
}

impl Site {
    pub fn open(root: &Path) -> Result<Self, Error> {
        let mut site = Self::view(root);
        let own = site.own.clone();
        fs::create_dir_all(site.first.stage()).map_err(at(&own))?;
        let lock = File::create(own.join(LOCK)).map_err(at(&own))?;
        match lock.try_lock() {
            Ok(()) => {
                site.lock = Some(lock);
                Ok(site)
            }
            Err(TryLockError::WouldBlock) => Err(Error::Busy(root.to_owned())),
            Err(TryLockError::Error(cause)) => Err(at(&own)(cause)),
        }
    }

    /// The folder, to look at only. It need not exist, and is not locked.
    pub fn view(root: &Path) -> Self {
        let own = root.join(STATE_FOLDER);
        let first = Volume::new(own.clone());
        Self { root: root.to_owned(), own, first, others: OnceLock::new(), lock: None }
    }

    /// What may save downloading a manifest.
    pub fn read_kept(root: &Path) -> Result<Kept, Error> {
        let site = Self::view(root);
        let base = |name| Base { name, encoded: fs::read(site.old_manifest()).unwrap_or_default() };
        Ok(Kept {
            installed: Self::read_record(root)?.release.map(base),
            preloaded: None,
            others: vec![site.new_manifest(), site.previous_manifest()],
            given: None,
        })
    }

    /// A damaged record counts as none, which loses nothing: every file is then the player's.
    pub fn read_record(root: &Path) -> Result<Record, Error> {
        read_or_default(&root.join(STATE_FOLDER).join(RECORD))
    }

    pub fn write_record(&self, record: &Record) -> Result<(), Error> {
        let path = self.own.join(RECORD);
        state_file::write(&path, FORMAT, record).map_err(at(&path))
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
    pub fn signer(&self, release: &Name) -> Result<Option<KeyId>, Error> {
        let recorded: Option<(Name, KeyId)> = read_or_default(&self.own.join(SIGNER))?;
        Ok(recorded.filter(|(name, _)| name == release).map(|(_, key)| key))
    }

    pub fn set_signer(&self, release: &Name, key: KeyId) -> Result<(), Error> {
        let path = self.own.join(SIGNER);
        if self.signer(release)? != Some(key) {
            state_file::write(&path, FORMAT, &Some((release, key))).map_err(at(&path))?;
        }
        Ok(())
    }

    /// Says which folders begin another volume. The install's top, `""`, is one if our own
    /// folder is on another. Only the first call counts.
    pub fn set_volumes(&self, tops: impl Iterator<Item = String>) {
        // By its real path, since the commit may take the player's link away.
        let real = |top: PathBuf| top.canonicalize().unwrap_or(top);
        let volume = |top: &str| Volume::new(real(self.root.join(top)).join(LOCAL_FOLDER));
        self.others.get_or_init(|| tops.map(|top| (top.clone(), volume(&top))).collect());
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
        self.own.join(MANIFEST).with_extension("new")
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
                return Err(Error::NoSpace { needed, free });
            }
        }
        Ok(())
    }

    /// A free path, in a folder that exists, where the player's version of `path` can be kept.
    pub fn home_for(&self, path: &str) -> io::Result<PathBuf> {
        let displaced = self.volume(path).displaced();
        let mut homes = (1..).map(|number: u64| displaced.join(number.to_string()));
        // An earlier link with a parent's name must not be followed.
        let is_free = |home: &PathBuf| {
            let mut parents = Path::new(path).ancestors().skip(1).map(|part| home.join(part));
            let blocked = |part: PathBuf| part.symlink_metadata().is_ok_and(|it| !it.is_dir());
            !parents.any(blocked) && home.join(path).symlink_metadata().is_err()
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
        for name in [RECORD, CHANNELS, SIGNER, MANIFEST, PREVIOUS_MANIFEST, LOCK] {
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
        }
    }
}

fn read_or_default<T: DeserializeOwned + Default>(path: &Path) -> Result<T, Error> {
    match state_file::read(path, FORMAT) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(T::default()),
        value => Ok(value.map_err(at(path))?.unwrap_or_default()),
    }
}
