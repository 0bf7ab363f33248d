# A large publish, or large tables, stopped a far or slow edge

**How it showed.** With 400 ms and 2% loss, an edge refused a cached file for 64 of 80 s after a game was published. On
3 Mbit/s, an edge never got a lease once the table of channels had 2 MB.

**Cause.** A page had a fixed time, after which its bytes were thrown away. A round has 4 s, and a reply that came later was
ignored, so the next round asked for the same tables again.

**Fix.** Pages and compactions are given up only when their bytes stop. A round's reply that is still arriving at its
deadline may go on, on at most two links, until some round succeeds. It is then checked against its own nonce like any other,
so it gives little or no lease, but the next round starts from its tables.

**Tests.** `a_page_that_takes_long_is_not_thrown_away` and `tables_that_take_longer_than_a_round_may_still_lead_to_a_lease`, in
`follower/tests/following/pages.rs`.

**Cost.** None on a fast path. A change of the tables that takes over 8 s to arrive still costs the lease until it has.

The entries still have to cross the path. [What an edge serves meanwhile](lagging-edge-served-nothing.md) is a bug of its own.

Found by: the audit of 0.3.0.
