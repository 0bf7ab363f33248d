# After a redo, `key undo` left releases that the thief had retired

**Showed:** a thief moved a channel and retired a folder. The first redo could not move the channel. After the second, `key undo` exited 0 and left all but one release retired.
After `redo --force` it left the move too.

**Cause:** one name in use had the replay of the whole retire refused, and the redo then retired the others as the root key, whose acts `key undo` leaves alone.
Once delivery had resumed, it made every change as the root key.

**Fix:** each retire, undo and move that the replay has left goes under the last lost act on that name or channel. The registry takes that from the root key at any time after a restore.

After a forced redo, `key undo` may already have run and found nothing. So a later redo that makes a revoked key's change exits 1, and says to run that again.

**Not taken:** replaying after a forced redo too. Players would be served the states that were overtaken.

**Tests:** `a_thiefs_retire_stays_the_thiefs_though_one_of_its_names_is_still_in_use`, `what_a_redo_makes_for_a_thief_after_a_forced_one_stays_the_thiefs`.

**Cost:** several lost moves of a channel then count as one, by the last author. So `key undo` can take it further back than the thief found it, or leave a thief's move that the owner's rollout followed.
Old dates that follow newer ones can make `key undo` ask for an entry number in place of a time.

Found by: a tester of restores.
