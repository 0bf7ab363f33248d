# A rollout that was put back counted twice

**Found by** a tester of rollouts.

**How it showed.** A thief aborted or finished a rollout, and `key undo` put it back. The pipeline's next step exited 1, and asked for `--attempt 2`.

**Cause.** Attempts are counted by the ends in the log of the rollout's row, and the thief's was one.

**Fix.** `key undo` notes in a log beside that row that it has opened the rollout again. The last end of that release before such a note does not count.

Passing over the ends by revoked keys would not do. After any change of keys, a repeated job of the first attempt could then widen the second.

**Tests.** `a_rollout_that_an_undo_has_put_back_goes_on_as_the_same_attempt`, `an_undo_forgets_no_attempt_that_the_owner_has_ended`.

**Cost.** About 100 bytes of history, and one more question for a step that widens a rollout.

**What is left.** The step still asks for the next number if the thief also started that release again, or if the note is missing: the history was full, the undo was
killed just before it, or a restore lost it.
