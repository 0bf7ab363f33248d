//! Keeps two calls from working on one install at once.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgeline_proof::Hash;

use crate::base::error::{Error, at};

/// Held until it is dropped.
#[derive(Debug)]
pub(crate) struct Lock(File);

impl Lock {
    /// Locks the file at `path`. `None` if another call has it.
    pub fn take(path: &Path) -> Result<Option<Self>, Error> {
        let file = open(path).map_err(at(path))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) if has_no_locks(&cause) => {
                Self::elsewhere(path, &std::env::temp_dir())
            }
            Err(TryLockError::Error(cause)) => Err(at(path)(cause)),
        }
    }

    /// For a disk without locks, a file in the `temporary` folder keeps this host's calls apart.
    fn elsewhere(path: &Path, temporary: &Path) -> Result<Option<Self>, Error> {
        let real = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let name = format!("ridgeline-{:.16}.lock", Hash::of(real.as_os_str().as_encoded_bytes()));
        let path = temporary.join(name);
        let failed = |cause: io::Error| {
            let text = format!("the install's disk has no locks, so TMPDIR must hold one: {cause}");
            at(&path)(io::Error::new(cause.kind(), text))
        };
        let file = open(&path).map_err(failed)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // A process that the launcher is just starting has a copy of the descriptor.
        let _ = self.0.unlock();
    }
}

/// NFS locks only a file that is open for writing, but other disks also lock another user's.
fn open(path: &Path) -> io::Result<File> {
    match File::create_new(path) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_can_lock_nothing_fails() {
        let temporary = tempfile::tempdir().unwrap();
        let take = |folder: &Path| Lock::elsewhere("game/lock".as_ref(), folder);
        let first = take(temporary.path()).unwrap();
        assert!(first.is_some() && take(temporary.path()).unwrap().is_none());
        let error = take(&temporary.path().join("missing")).unwrap_err();
        assert!(error.to_string().contains("TMPDIR"), "{error}");
    }

    #[test]
    #[should_panic(expected = "known issue: each host has a lock of its own")]
    fn two_hosts_cannot_both_lock_an_install_on_a_disk_without_locks() {
        let hosts = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let take = |host: &tempfile::TempDir| Lock::elsewhere("game/lock".as_ref(), host.path());
        let locks = hosts.each_ref().map(|host| take(host).unwrap());
        assert!(locks[1].is_none(), "known issue: each host has a lock of its own");
    }
}
