# A whole origin showed too few trees

**How it showed.** `disks_that_are_replaced_as_fast_as_health_allows_lose_nothing` failed once on a busy machine: an origin with a new disk was whole with 0 trees.

**Cause.** The origin was whole. A scrape read `origin_trees` before the repair ended, and `under_replicated_trees` after. Under load that came back in 2 of 612 replaced disks,
and both scrapes also counted the tree as repaired.

**Fix.** `origin_trees` is set before the gauges that say whole, and read after them. The same load then showed it in none of 2,448.

**Test.** The same, unchanged. No test pins that order.

Found by: running the origins' tests.
