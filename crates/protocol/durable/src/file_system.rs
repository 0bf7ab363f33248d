//! How far this kernel's word holds for a file system. One that is not listed here is not trusted.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

/// By the `f_type` of statfs(2).
const LOCAL: [u32; 12] = [
    0xef53,      // ext4
    0x5846_5342, // XFS
    0x9123_683e, // Btrfs
    0x2fc1_2fc1, // ZFS
    0xf2f5_2010, // F2FS
    0xca45_1a4e, // bcachefs
    0x7366_746e, // ntfs3
    0x2011_bab0, // exFAT
    0x4d44,      // FAT
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
    0x794c_7630, // overlayfs
];
const FUSE: u32 = 0x6573_5546;

/// A kind of file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    /// This kernel keeps it. A lease shows who has a file open, and syncfs(2) reaches the disk.
    Local,
    /// A FUSE server keeps it on a device of its own, as ntfs-3g does. Every opener comes through
    /// this kernel, but syncfs(2) is not passed on.
    FuseOnDevice,
    /// Its files may also be reached from beneath it, or from another host.
    Other,
}

impl FileSystem {
    /// The kind that holds a file or folder.
    pub fn of(file: &File) -> Self {
        let has_device = || file.metadata().is_ok_and(|found| rustix::fs::major(found.dev()) != 0);
        match rustix::fs::fstatfs(file).map(|found| found.f_type as u32) {
            Ok(kind) if LOCAL.contains(&kind) => Self::Local,
            Ok(FUSE) if has_device() => Self::FuseOnDevice,
            _ => Self::Other,
        }
    }
}
