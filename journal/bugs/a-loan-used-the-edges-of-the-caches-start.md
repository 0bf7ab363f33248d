# A loan used the edges of the cache's start

**How it showed.** A cache fetched no paid name once the edges that it had started with were gone.

**Cause.** Each lent folder gets a client of its own, which was made from the first settings and never learned.

**Fix.** It is given the cache's own table of members before each fetch.

**Cost.** None.

**Tests.** `a_cache_fetches_a_paid_name_from_edges_that_it_has_learned`.

Found by: a review.
