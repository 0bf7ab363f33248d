# `key undo` left a channel's file hidden

**Showed:** a thief deleted a channel and published under its name. The undo put the channel back and exited 0, but HTTP refused that file.

**Cause:** a newer name that is offline needed no decision, wherever it was.

**Fix:** the undo exits 1 while such a name is under a channel of a release. It may be from another machine of the owner's, so it is retired only on their word.

**Tests:** `an_undo_fails_while_a_thiefs_name_hides_a_file_of_a_channel`.

**Cost:** none.

Found by: a tester of keys and rights.
