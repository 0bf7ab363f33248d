# An idle cache learned no new edges

**Showed:** the operator added an edge, and stopped the old ones 40 s later. The cache served nothing from then on.

**Cause:** edges were learned only by the calls that launchers make, and by long downloads.

**Fix:** the cache also learns them whenever it renews its bulletin.

**Test:** `an_idle_cache_learns_the_edges_as_it_renews_its_lease`.

**Cost:** it fetches the changes of the table of members, at most every 30 s.

Found by: a tester of delivery.
