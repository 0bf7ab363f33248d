# A second redo left a channel on the backup's release

**Showed:** a rollout of a lost release was open. The redo exited 1, the releases were published again, and the next run found nothing left.

**Cause:** the first run had taken the channel's own row back, under the author of a step that had touched only the rollout's. That passed for a new decision.

**Fix:** an entry is a replay if any row of its channel has a lost act with that author and date.

**Tests:** `a_failed_redos_way_back_is_nobodys_decision`.

**Cost:** none.

Found by: a tester of these fixes.
