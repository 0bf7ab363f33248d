# A cache that withheld one run failed downloads

**Showed:** a cache answered every ask but the first, at 5 Mbit/s. The download timed out beside healthy edges.

**Cause:** a reader judged the cache by all bytes on the link, since its own ask may be queued behind others.

**Fix:** runs are answered in order. So once the first in line has had nothing for 0.72 s, other bytes no longer count.

**Test:** `a_cache_that_withholds_one_run_and_sends_the_others_is_left`.

**Cost:** none.

Found by: a tester of delivery.
