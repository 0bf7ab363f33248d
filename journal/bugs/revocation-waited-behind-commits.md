# A revocation waited a minute behind commits

**Showed:** With CUBIC at 400 ms and 2% loss between replicas, a revocation took effect only after the one or two full
commits that were in the log had crossed: half a minute each. A thief could keep two there.

**Cause:** entries commit in order, and carried their changes with them.

**Fix:** the leader sends a change of over 16 KiB to the other voters first, on links of their own, and logs it once
[they hold it](far-voter-fell-behind.md). The entry then travels as a hash. A replica that lacks the change gets it whole, so nothing rests on
what it holds, and the log's format and rules are as before. Shorter changes are in the log 64 KiB at a time.
Cutting changes into several entries was rejected: it needs new rules in the log, and half-made changes in snapshots.

**Test:** `a_revocation_does_not_wait_for_a_full_commit_to_cross`, `entries_are_completed_with_the_very_bytes_or_not_at_all`.

**Cost:** one more round trip for a long change, and for each message of them to a replica that catches up. A replica
holds up to 15 MiB. Two new calls at level 2 of links, so with replicas of 0.3.0 a revocation waits as before.
It also waits if a replica that holds the change cannot log it, as with a hung disk, and a slower one must stand in.

Found by: a review of the fix.
