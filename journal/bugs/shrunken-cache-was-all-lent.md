# A cache that had shrunk could be all lent out

**How it showed.** On a loaded machine, `downloads_that_stall_take_no_edge_past_its_host_s_memory` took 150 s in place of 20, and the
edge counted thousands of waits for memory.

**Cause.** Three quarters of the cache may be lent to sends. When it then [gave way to a crowd](large-cache-kept-players-out.md),
or to the next process of a hand-over, readers who had stalled held more than its new limit. No block could be taken until they left.

**Fix.** The limit is never less than what is lent and a quarter of the new size. No more is lent until the loans fit that size.

**Test.** `a_cache_that_gives_way_under_readers_who_stall_still_has_room_for_others`.

**Cost.** Meanwhile the cache takes that quarter more.

Found by: a run of the tests under load.
