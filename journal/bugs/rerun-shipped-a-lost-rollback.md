# After a restore, a rerun shipped a release that had been rolled back

**Showed:** a publish and its rollback were both lost. After a clean redo, the same job moved the channel to the bad release.

**Cause:** a move to a lost release cannot be replayed, so the rerun found no rollback in the channel's log.

**Fix:** the redo bars lost releases that were rolled back or aborted, as it does withdrawn names.

**Tests:** `a_job_that_is_run_again_ships_no_lost_release_that_was_rolled_back_or_aborted`.

**Cost:** such a release needs `--revive`. Still open: one that is published again before the redo is not barred, nor is one that a later lost release had replaced.
Barring every lost release that a channel had left would have kept good ones from being published again.

Found by: a tester of restores.
