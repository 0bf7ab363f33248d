# The collector rested from the time that its disk had hung

**How it showed.** By reading only. After a sync that hung for an hour, an origin would delete nothing for four more, purged bytes included.

**Cause.** It rests four times as long as a batch took, and counted waiting as work.

**Fix.** A rest lasts at most 4 s.

**Test.** `a_batch_that_hung_is_not_rested_from_for_longer_still`.

**Cost.** None.

Found by: a review of the origin.
