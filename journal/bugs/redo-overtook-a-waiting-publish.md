# A publish that was told to wait for the redo failed for good after it

**Showed:** `publish --channel` exited 5 before the redo. After it, every rerun exited 1 and blamed a move from before the restore.

**Cause:** the publish recorded where the backup had the channel. The move that the redo made again came later in the log, and passed for a later decision.

**Fix:** such a publish waits for the redo before it looks at the channel, and so records and sends nothing until then.

**Not taken:** passing over the redo's moves. The rerun of a lost job that came before the redo would then undo a lost rollback.

**Test:** `a_publish_that_is_told_to_wait_for_the_redo_moves_its_channel_after_it`.

**Cost:** a release that the redo lacks must be published without `--channel`. A command of 0.4 still fails so, and `channel set` mends that.

Found by: a tester of restores.
