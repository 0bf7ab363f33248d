# `status` did not show held content that every origin had lost

Found by a review of [an earlier fix](ended-holds-failed-status-after-a-restore.md).

**How it showed.** Every origin lost its disk during a hold, and `status --check` passed.

**Cause.** Such trees stop counting as lacking, and nothing else counted them.

**Fix.** Origins count them in `ridgeline_origin_held_trees_lost`. `status` says so, and `--check` fails. In a registry that has been restored it only says so, since
a restore brings back holds that had ended.

**Test.** `status_shows_held_content_that_every_origin_has_lost`.

**Cost.** None.
