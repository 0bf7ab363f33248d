# A hello's wait counted as distance

**How it showed.** After a pause of 3 s, a nearly full edge left [1 to 3% of its players](paused-edge-shut-its-players-out.md) without a byte for 5 s.

**Cause.** An edge that wakes answers the oldest hello first. The session took those 3 s for its round trip, and so waited 6 s for any request or frame that was lost.

**Fix.** A session starts from at most twice the link's handshake and 100 ms. A paused edge's kernel still completes TCP's handshakes, so that is known.
The rest of the hello's time only lengthens the silence that ends the session, until a round trip is measured, since the hello may have waited in a queue that still stands.

**Also tried.** [A second hello](../../experiments/second-hello) measures the truth, but costs a round trip, and can wait just as long at an edge that is catching up.

**Tests.** `a_lost_request_is_soon_repeated_after_a_hello_that_waited_three_seconds`, `a_session_outlasts_the_queue_that_its_hello_waited_in`.

**Cost.** Behind a queue that has grown since the handshake, a session's first requests are repeated.

Found by: reading the client's code for the cause of those failures.
