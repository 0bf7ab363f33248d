# A name that was signed again hid a channel's file

**Showed:** After a revocation, a channel was set above one of the revoked key's names. A new signature on that name
was accepted, and put it in front of the release's file.

**Cause:** a revoked key's names do not bar a channel, and a commit looked at channels only for names that were not live.

**Fix:** the leader refuses it before the log. Like an undo, it passes under a channel that a revoked key moved last,
but only for a name that has come back since, as `key undo` needs.

A tester then showed that after any replacement of a key, every channel counts as moved by a revoked one, so that
`retire --undo` passed too. The registry cannot tell that command from `key undo`, so it now checks its names first.

**Test:** `no_name_hides_a_file_by_being_signed_again`, `a_replaced_key_lets_no_name_back_in_front_of_a_channels_file`.

**Cost:** one more look-up for each name of a commit. `key resign` stops at such a name until it is retired.
The `retire --undo` of 0.3.0 makes no such check.

Found by: a review of the fix, and a tester of publishing.
