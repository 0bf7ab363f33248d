# After a second restore, the redo asked the origins that knew least

Found by a tester of restores.

**How it showed.** A restore was repeated, or followed by one of a later backup. Two origins had missed a retire and a rollback, or had joined since the first restore.
`registry redo` exited 0 with nothing to do, and edges served the retired name and the bad release. 0.4.0 kept the rollback.

**Cause.** The redo asks the two origins that had got furthest, and measured that only in the last era. There all were level, so their ids decided.
A new disk also took the little that it knew of the backup's era for all of it.

**Fix.** Each origin tells how far it knows every era, and that decides among those that are level in the last.
A disk vouches for no backup from before its first era. An origin that is behind in the last era, but knows more of an earlier one and acts that the furthest lacks, is a doubt that stops the redo.

Following that origin unasked would be wrong if the last era had delivered, and had undone those acts. Its answer does not tell.

**A try that failed** ranked them by how much they had to tell. A tester of that showed that an origin which misses an undo has more to tell.

**Tests.** `origins_that_missed_a_retire_hide_nothing_from_the_redo_of_a_repeated_restore`, `origins_whose_disks_are_newer_than_one_restore_hide_nothing_at_the_next`
and `a_disk_that_is_newer_than_a_restore_vouches_for_no_backup_from_before_it`.

**Cost.** One more field in each of an origin's two summaries of an era, in formats that no release has stored. A backup from before an earlier restore needs `--force` once all but one of the origins of that time are gone.

**Left.** A purge is no act, so one that only such an origin knows of raises no doubt.
Origins that missed a forced `--discard` know more, and so now always come first, where their ids used to decide.
An old disk among new ones can raise a needless doubt, since it keeps lost moves that the first redo had no need to replay.
