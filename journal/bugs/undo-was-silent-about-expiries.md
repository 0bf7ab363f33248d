# `key undo` was silent about expiries

**How it showed.** A thief removed an expiry, and `key undo` neither put it back nor said so.

**Cause.** Changes of expiries are in no log.

**Fix.** The report says so, and names the command that lists them. Putting them back would need a new kind of entry.

**Test.** `a_release_that_expired_after_the_thief_moved_its_channel_comes_back`.

**Cost.** Nothing.

**Still open.** The expiry is not put back. `an_expiry_that_the_thief_removed_comes_back` is expected to fail.

Found by: the audit of 0.3.0.
