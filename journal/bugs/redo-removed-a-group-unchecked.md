# A redo removed a group whose heir lacked a new file

**Showed:** a file that was published between the restore and the redo went to the old group, whose origins `overlay sync` then expelled.

**Cause:** the redo signed the removal as it had been.

**Fix:** it drains first, and removes last, under the leader's guard.

**Tests:** `a_redo_removes_no_group_whose_heir_lacks_what_came_after_the_restore`.

**Cost:** delivery waits for the copying, or for `--force`.

Found by: a tester of restores.
