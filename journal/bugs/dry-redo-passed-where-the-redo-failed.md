# `redo --dry-run` exited 0 for changes that the redo could not make

**Showed:** it listed a channel's move to a release whose publish was lost.

**Cause:** the dry run stopped after comparing states, and the obstacles were found only by trying.

**Fix:** it takes the same steps, and looks where the redo would write. So it also finds content that origins lack, and names that a channel keeps from being retired.
A refusal that rests on a quota shows only in the real run.

**Tests:** `a_dry_run_notices_that_a_channels_release_was_lost`.

**Cost:** a script that waits for the origins with `--dry-run` must also take exit 1 for an answer.

Found by: a tester of restores.
