//! Finds files whose room is not freed when they are deleted, since a snapshot or a copy shares their blocks.
//!
//! Only Linux is asked. Windows gives up its shadow copies when it runs out of room.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

/// ZFS and bcachefs, by their `f_type`. They have snapshots, and do not say what those hold.
const SILENT_FILE_SYSTEMS: [u32; 2] = [0x2fc1_2fc1, 0xca45_1a4e];

const EXTENTS_AT_ONCE: usize = 256;

// These, and the two structures, are those of `linux/fiemap.h`.
const FS_IOC_FIEMAP: libc::Ioctl = libc::_IOWR::<Header>(b'f' as u32, 11);
const FIEMAP_EXTENT_LAST: u32 = 0x1;
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;

#[repr(C)]
#[derive(Default)]
struct Header {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved64: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

const _: () = assert!(size_of::<Header>() == 32 && size_of::<Extent>() == 56);

#[repr(C)]
struct Request {
    header: Header,
    extents: [Extent; EXTENTS_AT_ONCE],
}

/// Whether something else may keep blocks of the file at `path`.
pub(super) fn may_hold(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return true };
    let disk = rustix::fs::fstatfs(&file);
    if disk.is_ok_and(|disk| SILENT_FILE_SYSTEMS.contains(&(disk.f_type as u32))) {
        return true;
    }
    let mut start = 0;
    loop {
        let extents = extents_from(&file, start);
        if extents.iter().any(|extent| extent.flags & FIEMAP_EXTENT_SHARED != 0) {
            return true;
        }
        let unfinished = extents.last().filter(|last| last.flags & FIEMAP_EXTENT_LAST == 0);
        match unfinished.map(|last| last.logical + last.length) {
            Some(end) if end > start => start = end,
            _ => return false,
        }
    }
}

/// The file's next extents. A disk that cannot list them gives none.
#[expect(unsafe_code, reason = "rustix has no FIEMAP")]
fn extents_from(file: &File, start: u64) -> Vec<Extent> {
    let header = Header {
        start,
        length: u64::MAX - start,
        extent_count: EXTENTS_AT_ONCE as u32,
        ..Header::default()
    };
    let mut request = Request { header, extents: [Extent::default(); EXTENTS_AT_ONCE] };
    // SAFETY: the descriptor is open, and the header is followed by as many extents as it counts.
    if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, &raw mut request) } != 0 {
        return Vec::new();
    }
    request.extents[..request.header.mapped_extents as usize].to_vec()
}
