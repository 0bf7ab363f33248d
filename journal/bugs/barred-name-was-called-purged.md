# A refusal blamed `retire --now` for a release that had been rolled back

**Showed:** a job was run again after a restore had lost its release and the rollback.

**Cause:** names that a redo bars shared the refusal of purged ones.

**Fix:** they have their own. A command of 0.4 still gets the old one.

**Tests:** `a_lost_release_that_was_rolled_back_is_not_called_deleted`.

**Cost:** one more kind of refusal.

Found by: a tester of restores.
