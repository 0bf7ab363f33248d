# Publishing again after a restore served what had been purged

**Showed:** a replay was published and purged after the backup. The same job brought it back, and no redo took it away.

**Cause:** the redo dropped, in silence, what it knew of names that the backup lacks.

**Fix:** the redo has the registry bar such names, so that they need `--revive`, and retires any that came back before it ran. Origins keep
the last 32,768 deleted names in their checkpoint, past a compaction. Still open: earlier ones are forgotten.

**Not taken:** only retiring them at a second redo. They were served until then.

**Tests:** `a_job_that_is_run_again_after_a_restore_brings_back_nothing_withdrawn`, and `a_lost_name_whose_purge_was_compacted_away_is_not_published_again`.

**Cost:** a new change, and a section of the ledger with up to 65,536 names. `publish --each` lists such files as failed.

Found by: a tester of restores.
