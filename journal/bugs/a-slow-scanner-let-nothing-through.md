# A slow scanner let nothing through

**How it showed.** Behind a proxy that holds every response for 4 s, no download began.

**Cause.** The greeting by an ordinary request had the 4 s of a handshake. The proof of a ticket, which takes two requests, had 5 s.

**Fix.** The greeting has 10 s, and the proof allows for the time that the greeting took.

**Cost.** A proxy that swallows requests is given up after 10 s. Each answer must still come within a lease of 8 s.

**Tests.** `a_greeting_is_awaited_while_a_scanner_holds_it_for_six_seconds`.

Found by: a review.
