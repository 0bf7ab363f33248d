# After `redo --force`, a later redo reversed a `channel set` that had changed nothing

**Showed:** a lost move could not be made, since its release was lost. The studio set the channel to where it still was, and published the release again. The next redo moved the channel to it.

**Cause:** a redo leaves alone what has been logged since the restore, and that command logged nothing.

**Fix:** in a registry that has been restored, it logs its choice, as it already did after another key's move. The redo counts that as a decision, and so do origins at a later restore.

**Tests:** `a_rollback_after_a_forced_redo_outlasts_the_next_one_and_the_next_restore`.

**Cost:** one more query for a `channel set` that changes nothing, and after a restore one entry. A publisher whose history is full logs none.

Found by: a tester of restores.
