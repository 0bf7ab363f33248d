//! Linux's leases on files, which tell whether anyone else has one open.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use libc::{F_GETLEASE, F_RDLCK, F_SETLEASE, F_SETOWN, F_UNLCK, F_WRLCK, SIGURG, c_int};

/// From `asm-generic/fcntl.h`.
const F_SETSIG: c_int = 10;

/// Who waits to open a file while a lease is held.
#[derive(Clone, Copy, Debug)]
#[repr(i32)]
pub enum Barring {
    /// Those who would write.
    Writers = F_RDLCK,
    /// Readers too.
    Everyone = F_WRLCK,
}

/// Takes a lease. It fails with [`io::ErrorKind::WouldBlock`] if one whom it would bar has the file open.
pub fn take(file: &File, barring: Barring) -> io::Result<()> {
    // A lease's usual signal would end the process. This one is ignored, and with no owner none is sent.
    if control(file, F_SETSIG, SIGURG) != 0 || control(file, F_SETLEASE, barring as c_int) != 0 {
        return Err(io::Error::last_os_error());
    }
    control(file, F_SETOWN, 0);
    Ok(())
}

/// Closing is not enough: a process that this one is just starting has a copy of the descriptor.
pub fn release(file: &File) {
    control(file, F_SETLEASE, F_UNLCK);
}

/// Whether a lease that bars everyone is held, and nobody waits for it.
pub fn is_undisturbed(file: &File) -> bool {
    control(file, F_GETLEASE, 0) == F_WRLCK
}

#[expect(unsafe_code, reason = "rustix has no leases")]
fn control(file: &File, command: c_int, argument: c_int) -> c_int {
    // SAFETY: the descriptor is open, and each of this module's commands takes a plain number.
    unsafe { libc::fcntl(file.as_raw_fd(), command, argument) }
}
