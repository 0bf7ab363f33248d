# A cache kept a name that was retired in mid-download

**Showed:** 25 s after `retire --now` had ended a download through a cache, its disk still had the 7 MiB that it had fetched.

**Cause:** only a look-up erased a name. A denial that came for a run was just passed on.

**Fix:** such a denial has the name looked up again.

**Test:** `a_cache_that_meets_a_retire_in_a_fetch_erases_the_name`.

**Cost:** one look-up.

Found by: a tester of launchers.
