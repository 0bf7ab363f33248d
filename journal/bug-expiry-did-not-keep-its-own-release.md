# A longer expiry on a release did not keep it

**How it showed.** `expire /studio/nightly/41 --after 100years` was listed as on. The expiry of `/studio/nightly` retired the release all the same,
and left its files. So it did a single file.

**Cause.** An expiry passed over the names under an inner one's folder, but not that name itself.

**Fix.** It passes over that too. The inner expiry retires it, after the longer of the two spans. With none above, it is left as it always was.

**Test.** `a_release_or_a_file_with_a_longer_expiry_of_its_own_stays_for_that_long`.

**Cost.** One more look-up in each pass of an inner expiry.

Found by: a tester of the operator's tools.
