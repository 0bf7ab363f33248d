# A name that was signed again hid a channel's file

**Showed:** After a revocation, a channel was set above one of the revoked key's names. A new signature on that name
was accepted, and put it in front of the release's file.

**Cause:** a revoked key's names do not bar a channel, and a commit looked at channels only for names that were not live.

**Fix:** the leader refuses it before the log, by the rule that it has for an undo.

**Test:** `no_name_hides_a_file_by_being_signed_again`.

**Cost:** one more look-up for each name of a commit. `key resign` stops at such a name until it is retired.

Found by: a review of the fix.
