# After an outage, expiry stopped for ten times as long

**How it showed.** The replicas were apart for 6 s. A name that was published afterwards, under an expiry of 3 s, stayed for a minute.

**Cause.** The leader rests ten times as long as a pass over a folder took, and that included its wait for a majority.

**Fix.** Only the reading counts, and only the shorter of the last two passes, since one may have been frozen.

**Test.** `an_expiry_that_waited_for_a_majority_does_not_rest_from_that`, and `a_pass_that_was_frozen_earns_no_rest_and_heavy_ones_do`.

**Cost.** None.

Found by: the promise check.
