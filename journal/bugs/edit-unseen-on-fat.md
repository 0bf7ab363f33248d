# On FAT, an edit that kept length and time stayed, or was lost

**Showed:** `update` exited 0 with the edit in place. One made during the download was overwritten with no copy.

**Cause:** FAT and exFAT keep no time of change. Systems give zero or another of the file's times for it, and stamps believed that.

**Fix:** a time of change that is a multiple of 10 ms counts as none, and a stamp without one vouches for nothing. No time on
those disks is finer. A trial on a scratch file was passed over, since a driver can show a time that it does not store.

**Test:** `on_a_disk_with_one_time_edits_that_keep_it_are_seen_and_kept`, which fakes the times.

**Cost:** on such disks, and others with coarse times, every `update` and dry run reads the whole install, and a file that is
replaced is read twice. Nothing but its bytes tells an edited file there from a sound one.

Found by: a review of the fixes near it.
