# A cache kept a purged name until its sweep

**How it showed.** If nobody asked for the name, its bytes stayed for ten minutes, and a tenth of a second more for each stored name.

**Cause.** A cache has no catalogue, so it could only ask about its names one by one.

**Fix.** Edges list the names that were withdrawn in the last 30 s. A cache asks every 5 s, and looks up those that it has. The list proves nothing, so the sweep stays.

**Cost.** One small ask every 5 s for each cache, and up to 8 MB on an edge.

**Tests.** `a_cache_erases_a_purged_name_that_nobody_asks_for`.

Found by: a review.
