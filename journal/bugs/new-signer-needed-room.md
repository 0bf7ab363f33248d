# An update with nothing to do failed on a full disk

**How it showed.** After `key resign`, or once a file had been touched, it exited 1 though the game was whole.

**Cause.** The record has the signer and the stamps, and a failure to write it always failed the commit.

**Fix.** If no file, release or part changes, a full disk is only a warning.

**Test.** `an_update_with_nothing_to_do_needs_no_room_after_a_change_of_keys`.

**Cost.** None.

Found by: a tester of installs.
