//! Proof that a process has restarted and its disk is as it left it.
//!
//! Each write stores a new random stamp, which is then copied to a small file in the kernel's
//! memory. That file outlives the process, but no disk snapshot holds it and a reboot clears it. So
//! a folder with the same stamp has lost nothing.

use std::fs::{self, DirBuilder, DirEntry, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use ridgeline_proof::{Hash, codec, random_bytes};
use serde::{Deserialize, Serialize};

use crate::{folder_of, if_present};

/// Names one state of the folder.
pub type Stamp = [u8; 16];

/// The owner's name for the span of its life in which it has forgotten nothing.
pub type Incarnation = [u64; 2];

#[derive(Serialize, Deserialize)]
struct Contents {
    /// First and of fixed length, so that it can be overwritten in place.
    stamp: Stamp,
    incarnation: Incarnation,
    data_dir: PathBuf,
}

/// The seal of one data folder.
#[derive(Debug)]
pub struct Seal {
    data_dir: PathBuf,
    /// `None` if this machine has no place for seals.
    path: Option<PathBuf>,
    file: Option<File>,
}

impl Seal {
    /// Also returns the incarnation that goes on, if the seal matches the folder. A crash can come
    /// between a commit and its seal, before anyone is told, so the stamp before is as good.
    pub fn open(
        data_dir: &Path,
        [before, last]: [Stamp; 2],
    ) -> io::Result<(Self, Option<Incarnation>)> {
        let data_dir = data_dir.canonicalize()?;
        let name = Hash::of(data_dir.as_os_str().as_encoded_bytes()).to_string();
        let folder = folder(&shared_memory()).inspect_err(|error| {
            tracing::warn!(%error, "every restart of this node will count as a lost disk");
        });
        let path = folder.ok().map(|folder| folder.join(name));
        let found = path.as_deref().and_then(read);
        let unbroken = found.filter(|found| [before, last].contains(&found.stamp));
        let incarnation = unbroken.map(|found| found.incarnation);
        let mut seal = Self { data_dir, path, file: None };
        seal.set(incarnation, last)?;
        Ok((seal, incarnation))
    }

    /// Seals the folder for an incarnation, or with `None` breaks the seal.
    pub fn set(&mut self, incarnation: Option<Incarnation>, stamp: Stamp) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let _no_sweep = lock(folder_of(path))?;
        if_present(fs::remove_file(path))?;
        self.file = incarnation.and_then(|incarnation| {
            let contents = Contents { stamp, incarnation, data_dir: self.data_dir.clone() };
            let write = |mut file: File| file.write_all(&codec::encode(&contents)).map(|()| file);
            let written = File::create_new(path).and_then(write);
            written.inspect_err(|error| tracing::warn!(%error, "cannot seal the data folder")).ok()
        });
        Ok(())
    }

    /// Must succeed before a commit is acknowledged, or an older copy of the folder would match.
    pub fn update(&self, stamp: Stamp) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.write_all_at(&stamp, 0))
    }
}

#[cfg(feature = "testing")]
thread_local! {
    /// Where a simulation keeps its seals. In the machine's own folder, any process may sweep away that of a
    /// disk which is gone for a moment.
    pub static SIMULATED_MEMORY: std::cell::RefCell<Option<PathBuf>> = const { std::cell::RefCell::new(None) };
}

fn shared_memory() -> PathBuf {
    #[cfg(feature = "testing")]
    if let Some(simulated) = SIMULATED_MEMORY.with_borrow(Clone::clone) {
        return simulated;
    }
    PathBuf::from("/dev/shm")
}

fn read(path: &Path) -> Option<Contents> {
    codec::decode(&fs::read(path).ok()?).ok()
}

/// This user's private folder in `shared` memory, cleared of seals whose data folder is gone. Any user
/// can take its usual name first, and it then has an ending that nobody can foresee.
fn folder(shared: &Path) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let usual = format!("ridgeline-{user}");
    let is_ours = |entry: &DirEntry| {
        let is_private = |it: Metadata| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0;
        entry.file_name().to_string_lossy().split('.').next() == Some(&usual)
            && entry.metadata().is_ok_and(is_private)
    };
    let find = || {
        let ours = fs::read_dir(shared)?.flatten().filter(is_ours);
        io::Result::Ok(ours.map(|entry| entry.path()).min())
    };
    for name in [usual.clone(), format!("{usual}.{}", Hash(random_bytes()))] {
        if find()?.is_none() {
            match DirBuilder::new().mode(0o700).create(shared.join(name)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
    }
    let lacking = || io::Error::other(format!("{} has no private memory", shared.display()));
    let folder = find()?.filter(|folder| is_memory(folder)).ok_or_else(lacking)?;
    for path in fs::read_dir(&folder)?.flatten().map(|entry| entry.path()) {
        if is_orphan(&path) {
            // Its folder may be back by now, and have a new seal.
            let _no_sealing = lock(&folder)?;
            if is_orphan(&path) {
                if_present(fs::remove_file(path))?;
            }
        }
    }
    Ok(folder)
}

fn is_orphan(seal: &Path) -> bool {
    read(seal).is_some_and(|seal| matches!(seal.data_dir.try_exists(), Ok(false)))
}

fn lock(folder: &Path) -> io::Result<File> {
    let folder = File::open(folder)?;
    folder.lock().map(|()| folder)
}

fn is_memory(folder: &Path) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    rustix::fs::statfs(folder).is_ok_and(|found| found.f_type as u32 == TMPFS_MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_replicas_sweep_takes_no_seal_of_a_folder_that_has_just_come_back() {
        let shared = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder(shared.path()).unwrap().join("seal");
        let data_dir = shared.path().join("data");
        let mut seal = Seal { data_dir: data_dir.clone(), path: Some(path.clone()), file: None };
        let is_done = std::sync::atomic::AtomicBool::new(false);
        let lost = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(std::sync::atomic::Ordering::Relaxed) {
                    folder(shared.path()).unwrap();
                }
            });
            let mut lost = 0;
            for _ in 0..5000 {
                fs::create_dir(&data_dir).unwrap();
                let sealed = seal.set(Some(Incarnation::default()), Stamp::default());
                std::thread::yield_now();
                lost += usize::from(sealed.is_err() || read(&path).is_none());
                fs::remove_dir(&data_dir).unwrap();
            }
            is_done.store(true, std::sync::atomic::Ordering::Relaxed);
            lost
        });
        assert_eq!(lost, 0);
    }

    #[test]
    fn a_stranger_who_takes_the_folder_s_name_keeps_no_log_from_being_sealed() {
        let shared = tempfile::tempdir_in("/dev/shm").unwrap();
        let usual = folder(shared.path()).unwrap();
        fs::remove_dir(&usual).unwrap();
        fs::write(&usual, "taken").unwrap();
        let own = folder(shared.path()).unwrap();
        assert!(own.is_dir());
        // The seals in it must still be found once the stranger has gone.
        fs::remove_file(&usual).unwrap();
        assert_eq!(folder(shared.path()).unwrap(), own);
    }
}
