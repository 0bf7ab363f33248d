# A redo reversed a command that had exited 0 after the restore

**Showed:** a rollback, retire or undo before the redo found the backup already as it wanted. The redo then made the older, lost change again. A `rollout finish`
before the redo shipped a release whose abort was lost.

**Cause:** commands took the restored state for the latest. The redo leaves alone only what has been logged since.

**Fix:** a fence also tells whether a redo is to come. Until then, a command that changes nothing, a recursive one, `key undo` and every step but an abort exit 5.
The leader refuses all moves by publishers' keys. Refusing the root key's too was not taken: the operator must be able to take a release off a channel before delivery resumes.

**Tests:** `a_command_that_the_redo_would_reverse_does_not_succeed_before_it`, `no_step_goes_on_from_a_rollout_whose_abort_was_lost`.

**Cost:** publishers move no channel while delivery waits. A command of 0.4 is told that it is forbidden, and its empty retires and undos still exit 0.

Found by: a tester of restores.
