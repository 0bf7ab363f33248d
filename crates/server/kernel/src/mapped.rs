//! The value of a map, in this process's memory. Using it needs no privilege.
#![expect(unsafe_code, reason = "memory that is shared with the kernel")]

use std::io;
use std::ops::Deref;
use std::os::fd::AsFd;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU32;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// What the kernel may change at any moment.
///
/// # Safety
///
/// It must be made of atomic integers alone.
pub unsafe trait Atomics: Sync {}

// SAFETY: it is one.
unsafe impl Atomics for AtomicU32 {}

/// It is mapped until it is dropped.
pub struct Mapped<T: Atomics>(NonNull<T>);

// SAFETY: it gives out only shared references, and `T` is `Sync`.
unsafe impl<T: Atomics> Send for Mapped<T> {}
// SAFETY: the same.
unsafe impl<T: Atomics> Sync for Mapped<T> {}

impl<T: Atomics> Mapped<T> {
    /// The kernel refuses a map that is smaller than `T`.
    pub fn new(map: impl AsFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an address that is not in use.
        let start =
            unsafe { mmap(ptr::null_mut(), size_of::<T>(), access, MapFlags::SHARED, map, 0) }?;
        NonNull::new(start.cast()).map(Self).ok_or(io::ErrorKind::AddrNotAvailable.into())
    }
}

impl<T: Atomics> Deref for Mapped<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: it is mapped until it is dropped, and any bytes are a valid `T`.
        unsafe { self.0.as_ref() }
    }
}

impl<T: Atomics> Drop for Mapped<T> {
    fn drop(&mut self) {
        // SAFETY: no reference into it is left.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), size_of::<T>()) };
    }
}

impl<T: Atomics> std::fmt::Debug for Mapped<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
