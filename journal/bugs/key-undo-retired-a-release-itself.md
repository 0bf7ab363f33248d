# `key undo` said that a release was back, and retired it itself

**How it showed.** A thief retired a release, and the owner made one of its folders a channel. `key undo` listed the release
as brought back, but it was held. With the channel deleted, a rerun exited 0 and left it alone, as changed by a valid key.

**Cause.** The command left out the file that would hide the channel's, but not the release that needs it. It brought that
back, found a file missing, and retired it under its own key.

**Fix.** A release that needs such a file is left out too, so the thief's retire stays the last act, and a rerun undoes it.

**Test.** `a_release_whose_file_a_channel_keeps_out_comes_back_once_that_is_deleted`.

**Cost.** The held releases are checked once more for each channel that is in the way.

Found by: a tester of the fixes.
