# One edge made a core hold hundreds of pages

**Showed:** A core had a page under way on every one of an edge's links at once. An edge may have 512.

**Cause:** a core bounded the rate of pages, but not how many it held, and waited for ever for a child to read one.

**Fix:** a page takes one of its key's turns until it is sent, and is given up when its bytes stop.

**Test:** `a_core_has_few_pages_under_way_for_one_edge`.

**Cost:** none.

Found by: a review of the fix.
