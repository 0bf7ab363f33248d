# A failure after a kill did not say that the install was mixed

**Showed:** an update was killed among its renames, and the next found no edge. It exited 5, which means the old release.

**Cause:** only a failed take-back gave `Error::Unfinished`.

**Fix:** any failure of a call that would commit is wrapped in it while the record shows an unfinished commit. The record lists
every removal and change of mode there too, so that a commit of nothing else is seen. The status stays the cause's.

**Tests:** `a_failure_after_a_killed_update_says_that_the_install_is_mixed`, `so_does_a_failure_after_a_kill_among_the_removals_of_links`.

**Cost:** none.

Found by: the audit of 0.3.0.
