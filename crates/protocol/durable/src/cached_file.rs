//! Reads that can refuse to wait for the disk, for threads that serve many peers.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

/// An open file whose reads can be limited to what the kernel has in its page cache.
#[derive(Debug)]
pub struct CachedFile {
    file: File,
    /// It is on tmpfs, which has no disk to wait for and may refuse `RWF_NOWAIT`.
    in_memory: bool,
}

impl From<File> for CachedFile {
    /// Asks which file system the file is on, which may block.
    fn from(file: File) -> Self {
        #[cfg(target_os = "linux")]
        make_reads_plain(&file);
        Self { in_memory: is_in_memory(&file), file }
    }
}

impl CachedFile {
    /// The file itself.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Whether it has no disk to wait for.
    pub fn is_in_memory(&self) -> bool {
        self.in_memory
    }

    /// Fills `into` from `offset`, normally with one system call.
    ///
    /// Without `wait`, it fails with [`ErrorKind::WouldBlock`] if a byte is not in the page cache,
    /// or if the file system cannot tell. Repeat the read with `wait` on a thread that may block.
    pub fn read_exact_at(&self, into: &mut [u8], offset: u64, wait: bool) -> io::Result<()> {
        match wait || self.in_memory {
            true => self.file.read_exact_at(into, offset),
            false => read_cached(&self.file, into, offset),
        }
    }
}

#[cfg(target_os = "linux")]
fn is_in_memory(file: &File) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == TMPFS_MAGIC)
}

#[cfg(target_os = "linux")]
fn read_cached(file: &File, mut into: &mut [u8], mut offset: u64) -> io::Result<()> {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    if lacks_pages(file, offset, into.len()) {
        return Err(ErrorKind::WouldBlock.into());
    }
    while !into.is_empty() {
        match preadv2(file, &mut [io::IoSliceMut::new(into)], offset, ReadWriteFlags::NOWAIT) {
            // Linux 5.9 and 5.10 return 0 before the end of a file too, so a waiting read decides.
            Ok(0) | Err(Errno::AGAIN | Errno::OPNOTSUPP | Errno::NOSYS) => {
                return Err(ErrorKind::WouldBlock.into());
            }
            Ok(read) => (into, offset) = (&mut into[read..], offset + read as u64),
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// On recent kernels a read that may not wait still starts on the disk, and waits if that disk's queue
/// is full. So it is not even tried for pages that are absent. Linux 6.4 and older cannot tell.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps cachestat(2)")]
fn lacks_pages(file: &File, offset: u64, length: usize) -> bool {
    use std::os::fd::AsRawFd;

    const CACHESTAT: libc::c_long = 451;
    let (range, mut counts) = ([offset, length as u64], [0_u64; 5]);
    // SAFETY: the arrays are laid out as `struct cachestat_range` and `struct cachestat`.
    let failed = unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), &range, &mut counts, 0) } != 0;
    let page = rustix::param::page_size() as u64;
    !failed && length > 0 && counts[0] < (offset + length as u64).div_ceil(page) - offset / page
}

/// A read must not set off a read-ahead or a write of the access time, since either can wait.
#[cfg(target_os = "linux")]
fn make_reads_plain(file: &File) {
    use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};

    // Without them reads still work.
    let _ = fadvise(file, 0, None, Advice::Random);
    let _ = fcntl_getfl(file).and_then(|flags| fcntl_setfl(file, flags | OFlags::NOATIME));
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &File) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
fn read_cached(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(ErrorKind::WouldBlock.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn file_in(folder: impl AsRef<std::path::Path>) -> CachedFile {
        let file = tempfile::tempfile_in(folder).unwrap();
        file.write_all_at(b"0123456789", 0).unwrap();
        file.into()
    }

    #[test]
    fn a_file_in_memory_never_has_to_wait() {
        let mut bytes = [0; 4];
        file_in("/dev/shm").read_exact_at(&mut bytes, 3, false).unwrap();
        assert_eq!(&bytes, b"3456");
    }

    #[test]
    fn a_read_that_may_not_wait_does_not_touch_the_disk() {
        let (file, mut bytes) = (file_in(env!("CARGO_MANIFEST_DIR")), [0; 4]);
        file.file.sync_all().unwrap();
        rustix::fs::fadvise(&file.file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        if lacks_pages(&file.file, 3, 4) {
            let refused = file.read_exact_at(&mut bytes, 3, false).unwrap_err();
            assert!(refused.kind() == ErrorKind::WouldBlock && lacks_pages(&file.file, 3, 4));
        }
        file.read_exact_at(&mut bytes, 3, true).unwrap();
        assert!(&bytes == b"3456" && !lacks_pages(&file.file, 3, 4));
    }

    #[test]
    fn a_read_past_the_end_never_succeeds() {
        let (file, mut bytes) = (file_in(std::env::temp_dir()), [0; 4]);
        assert!(file.read_exact_at(&mut bytes, 8, false).is_err());
        let waited = file.read_exact_at(&mut bytes, 8, true);
        assert_eq!(waited.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}
