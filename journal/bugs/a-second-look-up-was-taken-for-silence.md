# A request whose name was looked up again got no status

**How it showed.** A request waited for its first bytes, its name was retired or its key revoked, and the registry was slow to confirm
that. The connection was closed 10 s after it had opened, with no status.

**Cause.** Giving up the first response ended the connection's "kept waiting", so the second look-up counted as the player's silence.
A draining edge would have closed it after a second.

**Fix.** It is kept waiting again for the second look-up.

**Test.** `a_request_whose_name_is_looked_up_again_gets_a_status_however_long_that_takes`.

**Cost.** None.

Found by: the relays' owner, while testing another fix.
