# Bytes whose sync had failed passed for stored

**How it showed.** A thin disk's host was full, and `update` or `get` failed. The rerun exited 0, and after a restart the file had wrong bytes.

**Cause.** Linux tells one sync of a failed write, and keeps the pages as clean. The rerun checked those pages, and its sync had nothing to write.

**Fix.** A staged or partial file whose sync fails is deleted. That alone misses a kill just after the failure, and a failure that another program
was told of. So whatever an earlier run has left is also synced, dropped from the cache, and checked as the disk has it. The same goes for a pack
whose patch may have begun. After a sync of a whole disk, each file is asked for its own failures.

Writing all kept bytes again was not built, since each pause would then cost as much as had been downloaded.

**Tests.** `releases/lost_writes.rs`, on an ext4 whose host fills up.

**Cost.** A resumed download reads what it has from the disk, and not from the cache. Over 4,096 files, each is opened once more.

Found by: a tester who read the system's manuals.
