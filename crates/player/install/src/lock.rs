//! Keeps two calls from working on one install at once.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgeline_proof::Hash;

use crate::error::{Error, at};
use crate::ownership;

/// Held until it is dropped.
#[derive(Debug)]
pub(crate) struct Lock(Option<File>);

impl Lock {
    /// Locks the file at `path`. `None` if another call has it.
    pub fn take(path: &Path) -> Result<Option<Self>, Error> {
        let file = open(path).map_err(at(path))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(Some(file)))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) if has_no_locks(&cause) => Ok(Self::elsewhere(path)),
            Err(TryLockError::Error(cause)) => Err(at(path)(cause)),
        }
    }

    /// For a disk without locks, a file in the temporary folder keeps this host's calls apart.
    fn elsewhere(path: &Path) -> Option<Self> {
        let real = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let name = format!("ridgeline-{:.16}.lock", Hash::of(real.as_os_str().as_encoded_bytes()));
        let file = open(&std::env::temp_dir().join(name)).ok();
        match file.as_ref().map(File::try_lock) {
            Some(Err(TryLockError::WouldBlock)) => None,
            _ => Some(Self(file)),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // A process that the launcher is just starting has a copy of the descriptor.
        if let Some(file) = &self.0 {
            let _ = file.unlock();
        }
    }
}

/// NFS locks only a file that is open for writing, but other disks also lock another user's.
fn open(path: &Path) -> io::Result<File> {
    match ownership::create_file(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            File::options().read(true).write(true).open(path).or_else(|_| File::open(path))
        }
        created => created,
    }
}

fn has_no_locks(error: &io::Error) -> bool {
    #[cfg(unix)]
    {
        use rustix::io::Errno;
        if matches!(Errno::from_io_error(error), Some(Errno::NOLCK | Errno::OPNOTSUPP)) {
            return true;
        }
    }
    error.kind() == ErrorKind::Unsupported
}
