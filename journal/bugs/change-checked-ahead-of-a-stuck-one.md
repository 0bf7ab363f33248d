# A change was checked ahead of one that was stuck in the log

**Showed:** While a leader's disk hung for 13 s, a channel was set and a name under it was brought back. Both took
effect, and HTTP gave the name's bytes in place of the release's file.

**Cause:** the leader's checks hold only while a change keeps its place in its publisher's line. A change gave that up
once the log had stood still for 10 s, though its entry was still to be applied. And one that was checked in one term
could be logged in a later one, after another leader's changes.

**Fix:** a change is logged only in the term in which it was checked, and keeps its place for as long as that term lasts.

**Test:** `an_undo_is_not_checked_ahead_of_a_move_that_is_stuck_in_the_log`.

**Cost:** none. A client still tries elsewhere when the log stands still.

Found by: a review of the fix.
