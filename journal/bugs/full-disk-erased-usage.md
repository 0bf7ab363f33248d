# A full disk made a replica throw away its `usage`

**How it showed.** A replica's disk was full for 5 s while players downloaded. It logged that a page fails its checksum, and set `served.redb` aside.
If that befell every replica, or a lone one, `usage` exited 0 without the earlier sums.

**Cause.** The sums were committed in one phase, so the header could name pages that were never written. redb would fall back to the commit
before, but our own check of each page comes first, and took them for rot.

After that was mended, a tester of the fix saw a sound file set aside in 2 of about 180 power cuts that followed a full disk. Reading found a second way to that:
once one call has failed, redb answers all others that share the file with `PreviousIo`, and any error but one of I/O was taken for damage. That it caused those two is likely, and not proved.

**Fix.** Durable commits of that file have two phases, as the index's do. An error that only follows another call's leaves the file in place.

**Tests.** `sums_outlast_a_disk_that_fills_during_a_commit` and `sums_outlast_a_call_that_follows_a_failed_write`.

**Cost.** A second sync each time the sums are saved.

**Not covered.** The header's page and its checksum lie in two blocks of the disk. A power cut between their writes would probably still set the file aside. That has not been shown.

Found by: the promise check.
