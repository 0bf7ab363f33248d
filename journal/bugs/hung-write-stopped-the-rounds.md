# A hung write to the catalogue could stop an edge's rounds

**How it showed.** By reading only. An edge whose append hangs falls behind, and asks for withdrawals. That read the catalogue's head on the
rounds' thread, under the lock that the append holds. The lease would lapse, where the edge should serve on. Writing a checkpoint holds the same lock.

**Fix.** The head comes from the readers' copy of the peaks, whose lock is never held while the disk works.

**Test.** `the_head_is_known_while_a_write_hangs`.

**Cost.** None.

Found by: a review of the follower.
