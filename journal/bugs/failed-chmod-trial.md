# One failed `chmod` gave a game that could not run

**Showed:** an EIO in the trial of modes, and `update` exited 0 with no executable bit.

**Cause:** any error was taken for a disk that has no modes.

**Fix:** only a refusal or a mode that does not stick says so. After a fault the real `chmod` is tried, and may fail the update.

**Tests:** `one_failed_chmod_does_not_leave_a_game_that_cannot_run`.

**Cost:** none.

Found by: the audit of 0.3.0.
