# `usage` lacks what a relay served just before it died

**Shows:** a download that ends just before its edge is killed is never counted.

**Cause:** a relay keeps its counts in memory until it has reported them, which takes about 2 s.

**A limit, and no longer counted as a bug.** A relay would have to sync each count to its disk before it sends the bytes, which costs
far more than the figure is worth.

**Test:** `a_killed_relay_loses_only_what_it_had_yet_to_pass_on`.

Found by: a review of the manual.
