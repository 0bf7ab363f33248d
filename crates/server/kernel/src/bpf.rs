//! The `bpf` system call, for the commands that aya does not offer in the form needed.
#![expect(unsafe_code, reason = "a system call that no library wraps")]

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// `arguments` is the start of the command's member of `union bpf_attr`. The rest is taken as zero.
///
/// # Safety
///
/// Each pointer among the arguments must be valid for what the command does with it.
pub unsafe fn bpf(command: i32, arguments: &mut [u32]) -> io::Result<i32> {
    // SAFETY: the caller vouches for the pointers among the arguments.
    match unsafe {
        libc::syscall(libc::SYS_bpf, command, arguments.as_mut_ptr(), size_of_val(arguments))
    } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}

/// A descriptor as an argument.
pub fn number(descriptor: &impl AsFd) -> u32 {
    descriptor.as_fd().as_raw_fd() as u32
}

/// A pointer as a 64-bit argument. The programs are little-endian, and so is any host that loads them.
pub fn address<T>(pointer: *const T) -> [u32; 2] {
    let address = pointer.expose_provenance() as u64;
    [address as u32, (address >> 32) as u32]
}
