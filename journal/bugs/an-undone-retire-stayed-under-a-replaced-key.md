# An undone retire stayed under a replaced key

**How it showed.** `retire --undo` ran during or after `key resign`. Both exited 0, and the name went offline when the old key was revoked. `key undo` did the same.

**Cause.** A held name cannot be signed, and an undo signed only what was under a revoked key.

**Fix.** After its commit, an undo asks whether the names' keys are being replaced, as a publish does. A replacement that begins later finds them live.
It signs those that the record has, and exits 1 with the others. It goes by the log of undos, so a rerun finishes a run that was cut short.

**Tests.** `a_release_that_comes_back_after_a_resign_outlasts_the_old_key`, and the two after it in `undo/replacements.rs`.

**Cost.** One more request for each undo. During a replacement it also reads the folder's log of retires.

**What is left.** The redo has only the root key, and signs nothing. An undo of 0.4.0 does not ask.

Found by: a tester with many publishers under load.
