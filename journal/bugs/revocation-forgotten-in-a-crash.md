# A relay that was killed just after a revocation forgot it

**How it showed.** Relays were killed 0.3 s after they had purged a key, and the registry was restored to before the
revocation. The edge then served the thief's file.

**Cause.** The revoked keys were saved every 5 s, with the catalogue.

**Fix.** They are synced at once, beside the purge, and the lease is extended only after both. The sync is waited for for
at most 1 s, so that a full or hung disk does not cost the lease. The periodic save tries again.

**Test.** `a_revocation_is_on_disk_by_the_time_that_it_extends_the_lease`, in `follower/tests/following/memory.rs`.

**Cost.** One sync of a small file for each revocation.

Found by: the audit of 0.3.0.
