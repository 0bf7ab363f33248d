# A failure after a kill did not say that the install was mixed

**Showed:** an update was killed among its renames, and the next found no edge. It exited 5, which means the old release.

**Cause:** only a failed take-back gave `Error::Unfinished`.

**Fix:** any failure of a call that would commit is wrapped in it while the record shows an unfinished commit. The record lists
removals there too. The status stays the cause's.

**Tests:** `a_failure_after_a_killed_update_says_that_the_install_is_mixed`.

**Cost:** none.
