# After a restore, the rerun of a lost job took its channel back

**Showed:** releases 3 and 4 were lost. 4 was published again and the redo moved the channel to it. The job of 3 was then run again, and moved the channel to 3.

**Cause:** the record that this publish had begun was lost, so the rerun passed for a first run.

**Fix:** once a channel is back where it was last, the redo records a start for each lost release that the channel had left. The root key may now record one.
The rerun publishes its release, leaves the channel and exits 1, as it would have without the restore.

**Not taken:** barring those releases. They had not been withdrawn, and `--revive` would move the channel all the same.

**Tests:** `a_rerun_after_a_restore_overwrites_no_later_lost_release`.

**Cost:** two queries and a change for each such release.

Found by: a tester of restores.
