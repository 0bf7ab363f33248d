# A backup succeeded without the figures of `usage`

**Showed:** with an unreadable `served.redb`, `registry backup` exited 0 and replaced the earlier backup.

**Cause:** only the leader's log said so.

**Fix:** the command exits 1, and keeps the rest in a file of its own.

**Tests:** `a_backup_without_the_figures_fails_and_replaces_none`.

**Cost:** none.

Found by: a review.
