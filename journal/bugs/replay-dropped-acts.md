# A redo left lost acts out of the log

**Showed:** its second run made a thief's move as the root key, so `key undo` left it. A start and an abort of one second vanished, so a repeated job started the rollout again.

**Cause:** a replayed act ended all earlier ones of any name. Acts of one key and second were taken for one change.

**Fix:** each name and channel goes on from its own last replayed act. A change ends where a row repeats or a channel's own row comes.

**Tests:** `a_move_that_only_the_second_redo_can_make_keeps_its_author`, `a_start_and_an_abort_of_the_same_second_are_both_made_again`.

**Cost:** channels that were deleted together are replayed one by one.

Found by: a tester of restores.
