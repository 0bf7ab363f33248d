# Every file system was trusted with leases and whole syncs

**How it showed.** Through bindfs, a pack that a game had open beneath the mount was patched in place. An install of over 4,096 files there lost them
in a power cut, after exit 0. On a disk that cannot sync a folder, `update` failed where `get` worked.

**Cause.** A lease is on one inode, and FUSE or a file server shows a file as another. The kernel does not pass syncfs(2) on to FUSE.
Only `get` knew which errors mean that a folder cannot be synced.

**Fix.** `FileSystem` lists those that the kernel keeps itself. On any other, files are synced one by one, built whole, and read back.
FUSE on a device of its own, as ntfs-3g, has nothing beneath it, so its leases count unless it ignores case. Windows builds files on a share whole.
`sync_folder_if_able` serves both commands.

**Tests.** `very_many_files_on_fuse_outlast_a_power_cut`, `a_pack_that_is_open_beneath_fuse_keeps_its_bytes`, `a_disk_that_cannot_sync_a_folder_takes_an_install`.
NFS, SMB and Windows' shares are not tested.

**Cost.** On those disks a changed pack needs its whole length in room and writes, and a large install a sync for each file.

Found by: a tester who read the system's manuals, and public reports on other programs.
