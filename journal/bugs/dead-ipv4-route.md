# A dead IPv4 route hid an edge's IPv6 address

**How it showed.** A player whose IPv4 route dropped everything timed out, though the edge had an IPv6 address.

**Cause.** The client kept one of an edge's two entries, so that it would not count as two edges, and chose by
whether the kernel had a route.

**Fix.** It is still one edge, but the ways to its two addresses take turns when a link is opened.

**Test.** `an_edge_is_reached_at_its_second_address_when_the_first_is_silent`.

**Cost.** Such a player waits 0.25 s more for each connection. One that has both routes and a blocked data port
reaches HTTP 0.25 s later.

Found by: the audit of 0.3.0.
