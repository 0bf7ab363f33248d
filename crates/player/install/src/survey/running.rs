//! Finds a game that is running, on Windows, where its files cannot be replaced.
//!
//! Unix lets a program keep the files that it has open, so nothing is refused there.

use std::path::Path;

use crate::base::error::Error;
use crate::survey::changes::Changes;
use crate::survey::method::is_exe;
use crate::survey::work::Work;

/// Fails if anything is to change while a program of the install runs, or while another program
/// holds a file that is to change. The launcher's own files are allowed to be in use.
pub(crate) fn check(work: &Work, changes: &Changes) -> Result<(), Error> {
    if !cfg!(windows) || changes.paths(&work.manifest).next().is_none() {
        return Ok(());
    }
    let programs = changes.rows.keys().map(String::as_str).filter(|path| is_exe(path));
    for path in programs.chain(changes.paths(&work.manifest)) {
        let full = work.site.root.join(path);
        if system::is_held(&full) && !is_launchers(work, path) && !system::is_loaded_here(&full) {
            return Err(Error::InUse(full));
        }
    }
    Ok(())
}

/// Whether the launcher has named `path` as its own.
pub(crate) fn is_launchers(work: &Work, path: &str) -> bool {
    let lower = |path: &Path| Path::new(&path.to_string_lossy().to_lowercase()).to_owned();
    let mut named = work.launcher.iter().map(|named| named.strip_prefix(".").unwrap_or(named));
    named.any(|named| lower(Path::new(path)).starts_with(lower(named)))
}

#[cfg(windows)]
mod system {
    use std::ffi::OsString;
    use std::fs::{self, File};
    use std::os::windows::ffi::{OsStrExt, OsStringExt};
    use std::os::windows::fs::OpenOptionsExt;
    use std::path::Path;

    use windows_sys::Win32::Foundation::{ERROR_SHARING_VIOLATION, GENERIC_WRITE};
    use windows_sys::Win32::Storage::FileSystem::DELETE;
    use windows_sys::Win32::System::LibraryLoader::{GetModuleFileNameW, GetModuleHandleW};

    /// A running program cannot be opened for writing, and a file that a program has open in the
    /// usual way cannot be opened for a rename.
    pub fn is_held(path: &Path) -> bool {
        let refused = |access| File::options().access_mode(access).open(path).err()?.raw_os_error();
        path.is_file()
            && [GENERIC_WRITE, DELETE].map(refused).contains(&Some(ERROR_SHARING_VIOLATION as i32))
    }

    /// Whether it is this process's program, or one of its libraries.
    #[expect(unsafe_code, reason = "the standard library lists no loaded libraries")]
    pub fn is_loaded_here(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default();
        let name: Vec<_> = name.encode_wide().chain([0]).collect();
        // SAFETY: the name ends in a zero.
        let module = unsafe { GetModuleHandleW(name.as_ptr()) };
        if module.is_null() {
            return false;
        }
        let mut loaded = vec![0; 1 << 15];
        // SAFETY: the buffer has the length given. If the module has gone, the call only fails.
        let length = unsafe { GetModuleFileNameW(module, loaded.as_mut_ptr(), 1 << 15) };
        let loaded = fs::canonicalize(OsString::from_wide(&loaded[..length as usize]));
        loaded.is_ok_and(|loaded| fs::canonicalize(path).is_ok_and(|path| path == loaded))
    }
}

#[cfg(not(windows))]
mod system {
    pub fn is_held(_: &std::path::Path) -> bool {
        false
    }

    pub use is_held as is_loaded_here;
}
