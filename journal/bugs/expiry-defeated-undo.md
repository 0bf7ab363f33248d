# A thief's move let an expiry defeat `key undo`

**How it showed.** The thief moved the channel, the studio's own expiry retired the old release, and `key undo` could
not put the channel back.

**Cause.** A retire by a valid key counted as the owner's last word.

**Fix.** The release that a channel is to go back to comes back with its files, whoever retired it since. The channel
would have prevented that retire. The first fix missed a channel that the owner had rolled back before the undo, and left its release to be
deleted in silence. Now any retire counts that came between the thief's move and the next by a valid key.

**Tests.** `a_release_that_expired_after_the_thief_moved_its_channel_comes_back`,
`a_release_that_the_thiefs_move_exposed_comes_back_also_after_a_rollback`.

**Cost.** It also comes back if the owner retired it on purpose, since the log cannot tell. Moving the channel before
that retire prevents it.

Found by: the audit of 0.3.0.
