# A backup from a leader with a new disk had only part of the figures of `usage`

**Showed:** the restore then took them for whole.

**Cause:** the leader sent its own sums, also before it had copied another's.

**Fix:** such a leader passes on the fullest other replica's. If none offers any and one is silent, nothing better can be had. The backup then ends with a mark, the command warns,
and a restore says so and keeps the sums partial. Version 0.4.0 stops reading before the mark.

**Not taken:** failing that backup. A replica also stays partial if another has been down since the founding, and then nothing is missing.

**Tests:** `a_leader_with_a_new_disk_backs_up_anothers_usage`, `the_sums_of_a_new_disk_are_not_backed_up_as_whole`.

**Cost:** such a backup waits up to 10 s for a silent replica.

Found by: a review.
