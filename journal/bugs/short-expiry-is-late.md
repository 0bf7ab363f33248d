# A short expiry is more than 4% late

**How it showed.** With a span of 1 s, names stay for up to 3 s. The manual promises at most 4% more than the span.

**Cause.** The leader notes ages once a second, and goes through a folder at most once a second (`EXPIRY_PAUSE`). Together that is up to 2 s, which is over 4% of a span under 50 s.

**A limit, and no longer counted as a bug.** The manual now states the 2 s. For a span of 1 s the retire would have to be committed within 40 ms.

**Test.** `a_short_expiry_is_never_early_and_at_most_2_s_late`.

Found by: a review of the documents.
