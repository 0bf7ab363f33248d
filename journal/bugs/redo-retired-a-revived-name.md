# A second redo retired what `--revive` had published

**Showed:** the redo said that a name needs `--revive`. It was published so, and the next run retired it.

**Cause:** a barred name's first binding looked like a job's rerun from before the bar.

**Fix:** the registry logs it as a revival, which the redo leaves alone. Still open: a name that is published before the first run is only retired, even if it had been purged.
Nothing there tells a rerun from a wanted publish, so deleting it could lose data.

**Tests:** `a_second_redo_leaves_what_was_published_with_revive_after_the_first`.

**Cost:** one more entry for each such name.

Found by: a tester of the operator's tools.
