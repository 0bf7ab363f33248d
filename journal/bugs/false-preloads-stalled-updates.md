# A false preload stalled later updates, and a false delta failed a preload

**How it showed.** After a thief's release of one-byte chunks was preloaded, every `update` took minutes, also once the key was revoked.
A false delta of 55 bytes made a preload with no secret fail.

**Cause.** Adding a chunk to a run summed all the run's chunks. And the blocks and ranges that a delta listed were believed.

**Fix.** A run remembers where it ends. A delta that lists an absent block, or ranges that are out of order or past a block's end, counts as none.

**Tests.** `a_file_of_one_byte_chunks_is_routed_in_one_pass`, `a_false_delta_does_not_fail_a_preload_that_lacks_the_secret`.

**Cost.** None.

Found by: a tester of the clients.
