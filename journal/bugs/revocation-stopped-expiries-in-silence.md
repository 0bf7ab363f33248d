# A revocation stopped expiries in silence

**How it showed.** After the guide's replacement of a key, `key revoke` said that nothing went offline. The expiries that the old key had set
had stopped, so replays stayed for good.

**Cause.** An expiry ends with its key, which is right after a theft, and only `expire` showed that.

**Fix.** `key revoke` lists them. It does not set them again, since they may be a thief's.

**Test.** `a_revocation_says_which_expiries_it_stops`.

**Cost.** One more question to the registry.

Found by: a review of the publisher's commands.
