# An empty replica followed one that had just been expelled

**How it showed.** `an_empty_replica_with_old_seeds_does_not_follow_an_expelled_one` failed in 17 runs of 150: the empty replica took the thief's era.

**Cause.** It waited only if the honest replicas no longer listed the thief's. An expelled replica first loses its vote, and is
removed in a later step, which waits for a new leader if the old one is lost just then.

**Fix.** It waits unless the earlier era gives that replica a vote.

**Test.** That one, unchanged, passed 150 of 150.

**Cost.** After a recovery on a drained replica, an empty one waits until the replicas of the earlier era are stopped, as the manual asks.

Found by: the full test run.
