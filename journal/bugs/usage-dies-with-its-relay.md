# `usage` lacks what a relay served just before it died

**Shows:** a download that ends just before its edge is killed is never counted.

**Cause:** a relay keeps its counts in memory until it has reported them, which takes about 2 s.

**Still open, and no fix was tried.** A relay would have to write each count to its disk before it sends the bytes.

**Test:** `usage_counts_what_an_edge_served_just_before_it_died` is expected to fail, unless a report happens to leave in time.

Found by: a review of the manual.
