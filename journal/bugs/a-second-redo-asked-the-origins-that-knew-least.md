# After a second restore, the redo asked the origins that knew least

Found by a tester of restores.

**How it showed.** A restore was repeated, or followed by one of a later backup. Two origins had missed a retire and a rollback, or had joined since the first restore.
`registry redo` exited 0 with nothing to do, and edges served the retired name and the bad release. 0.4.0 kept the rollback.

**Cause.** The redo asks the two origins that had got furthest, and measured that only in the last era. There all were level, so their ids decided.
A new disk also took the little that it knew of the backup's era for all of it.

**Fix.** Of origins that are level, those that have most to tell come first. A stolen one gains nothing by that, since a second must bear it out.
A disk vouches for no backup from before its first era. An origin that has missed the last era, and knows of acts that the furthest lacks, is a doubt that stops the redo.

Following that origin unasked would be wrong if the last era had delivered, and had undone those acts. Its answer does not tell.

**Tests.** `origins_that_missed_a_retire_hide_nothing_from_the_redo_of_a_repeated_restore`, `origins_whose_disks_are_newer_than_one_restore_hide_nothing_at_the_next`
and `a_disk_that_is_newer_than_a_restore_vouches_for_no_backup_from_before_it`.

**Cost.** One more field in an origin's summary of an era, which no release has stored. A backup from before an earlier restore needs `--force` once all but one of the origins of that time are gone.

**Left.** Two origins that know less still come first if they alone got the last entry before the second restore.
