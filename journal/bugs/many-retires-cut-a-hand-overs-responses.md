# Many retires cut a hand-over's responses

**How it showed.** The old process stopped sending after 32 MiB of retires.

**Cause.** It kept each withdrawal in full, and so had to stop following at a bound.

**Fix.** Once its room is used up, it keeps 16 bytes of each withdrawn name's id. Its catalogue bounds their number, so it never stops following.

**Test.** `a_process_that_has_handed_over_follows_any_number_of_retires`.

**Cost.** An estimated 20 to 40 bytes for each further name, until the process ends.

Found by: a review.
