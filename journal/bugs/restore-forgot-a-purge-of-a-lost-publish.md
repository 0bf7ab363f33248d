# Publishing again after a restore served what had been purged

**Showed:** a replay was published and purged after the backup. The same job brought it back, and no redo took it away.

**Cause:** the redo dropped, in silence, what it knew of names that the backup lacks.

**Fix:** only in part. Delivery waits for the redo, which lists such names, and retires any that have come back. The registry still takes
the publish: it has no record for a name that was never bound. A compaction drops the deleted ones from the list.

**Tests:** `a_redo_names_what_was_published_and_withdrawn_since_the_backup_and_takes_it_back`, and the expected failure `a_job_that_is_run_again_after_a_restore_brings_back_nothing_deleted`.

**Cost:** a name that is published again on purpose is retired by a later redo, once.

Found by: a tester of restores.
