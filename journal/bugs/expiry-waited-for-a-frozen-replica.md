# An expiry waited for a frozen replica

**How it showed.** With a dozen folders, names went up to 15 s late.

**Cause.** For each folder the leader waited until a quorum agreed to its own position. Seats note ages at different moments, so while the catalogue grew, the running one could always be a little behind. The frozen one then cost a second each time.

**Fix.** The leader waits only until a quorum has the position that it had itself a second ago.

**Test.** `every_name_goes_on_time_with_no_wait_for_a_third_seat`. It is a model. The cause is from reading: a dozen folders beside a frozen replica
were at most 2.2 s late on real processes before the fix, and 2.0 s after it.

**Cost.** A name may go one pass later, still within 2 s.

Found by: a review.
