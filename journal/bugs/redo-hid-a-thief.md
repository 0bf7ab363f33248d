# A redo made a thief's changes the root key's

**Showed:** `key undo` after a restore exited 0, and left the thief's retire and move.

**Cause:** the redo logged everything as the root key's, and a valid key's act settles a name.

**Fix:** origins also tell the lost retires, undos and moves themselves. While delivery waits, the redo replays those that two origins tell, in
orders that name the first author and date. It then makes what still differs as the root key.

**Tests:** `key_undo_reverses_what_a_redo_has_made_again_for_a_thief`.

**Cost:** one commit for each lost change, and a new last field in orders. After a compaction only standing retires, each channel's last 16 moves and 4,096 moves of deleted channels have authors.

Found by: a tester of restores.
