# `status` did not show held content that every origin had lost

Found by a review of [an earlier fix](ended-holds-failed-status-after-a-restore.md).

**How it showed.** Every origin lost its disk during a hold, and `status --check` passed.

**Cause.** Such trees stop counting as lacking, and nothing else counted them.

**Fix.** Origins count them in `ridgeline_origin_held_trees_lost`. `status` says so, and `--check` fails. In a registry that has been restored it only says so, since
a restore brings back holds that had ended. It goes by the replicas' era. A first try went by `seats.toml`, which a restore leaves as it was.

**Test.** `status_shows_held_content_that_every_origin_has_lost`.

**Cost.** None.

**Left.** An origin does not note whether a hold began before a restore (`the_check_fails_for_content_that_was_held_and_lost_after_a_restore`).
