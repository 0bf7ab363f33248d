# A lease never ended after a dozen jumps of the date

**How it showed.** An edge's wall clock went to 1970 and back twelve times. The edge then served a key 25 s after its
revocation, and said `ok`. Players and replicas use the same clock.

**Cause.** The clock for leases adds every forward step of the wall clock, in 64 bits of nanoseconds. Eleven steps of 57
years pass that, so the sum wrapped and the clock went back by centuries. The lease's end was then never reached.

**Fix.** Once the sum has reached a century, a step counts for at most 10 s. That is longer than anything that is timed on
this clock, so a pause still ends every lease, and the sum has room for 1.5 billion more steps. Bounding every step was tried
first, and made `follower_lease_age_seconds` show an hour's pause as 10 s.

**Test.** `time::tests::the_clock_for_leases_goes_on_however_often_the_date_jumps_by_decades` in `proof`.

**Cost.** None.

Found by: the audit of 0.3.0.
