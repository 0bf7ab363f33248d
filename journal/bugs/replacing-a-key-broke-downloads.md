# Replacing a key gave 410 for a live name, and broke downloads

**How it showed.** During `key add`, `key resign --all` and `key revoke`, a request that was waiting for its first bytes got 410,
some got 503 at once, and an HTTP download under way stalled for 60 s or was reset.

**Cause.** A response kept the binding that it began with. Parents send proofs under their own binding, so once two hops
disagreed on the key, every parent counted as refusing: that was the 503. And bytes in a socket were tracked by key alone.

**Fix.** A fetch that fails because a parent has another key says `Stale`. After any failure a response looks its name up again,
after a fresh round if keys are the reason, and goes on under a binding of the same content. 404 and 410 come only from resolving
the name anew. Bytes in a socket are tracked by file, and pass to a key that has signed the same trees. A revocation comes with the
bulletin, ahead of those entries, so such bytes are held back for 1 s before the connection is reset.

**Tests.** `replacing_a_key_fails_no_download_and_no_request`, and `frontend/tests/frontend/withdrawal.rs`.

**Cost.** What the kernel already holds under a revoked key is cut off 1 s later than before, at most 9.5 s after the revocation.
An edge that is behind needed [a further fix](replacing-a-key-resets-downloads-at-a-far-edge.md).

**Still open below cores of 0.3.0,** since the parent must say `Stale`. With a `key resign` about every 0.3 s, and 4,096 requests that all missed
the edge's cache, 1,240 got 503 from an upgraded edge, 1,348 from one of 0.3.0, and none once the cores were upgraded too. No answer was wrong.
That has no test, since it needs the old program.

Found by: the audit of 0.3.0.
