# A hello's wait counted as distance

**How it showed.** After a pause of 3 s, a nearly full edge left [1 to 3% of its players](paused-edge-shut-its-players-out.md) without a byte for 5 s.

**A suspected cause.** An edge that wakes answers the oldest hello first. The session took those 3 s for its round trip, and so waited 6 s for any request or frame that was lost.

**Fix.** A session starts from at most twice the link's handshake and 100 ms ([now 700](a-proxys-handshake-passed-for-the-round-trip.md)). A paused edge's kernel still completes TCP's handshakes, so that is known.
The rest of the hello's time only lengthens the silence that ends the session, until a round trip is measured, since the hello may have waited in a queue that still stands.

**Also tried.** [A second hello](../../experiments/second-hello) measures the truth, but costs a round trip, and can wait just as long at an edge that is catching up.

**Tests.** `a_lost_request_is_soon_repeated_after_a_hello_that_waited_three_seconds`, `a_session_outlasts_the_queue_that_its_hello_waited_in`.

**It did not end those failures.** Three runs of each in turn, on 32 Zen 3 cores (family 25, model 1). The pause is one of 3 s in `half/5000`, in peace and with a file of 200 MB.
The later build also has [the fixes for a policer](a-busy-edge-kept-players-behind-a-policer.md), [earlier reconnections](a-second-new-address-cost-two-seconds.md) and an edge that is warmed by datagrams. They were not measured apart.

| | Before (`31ab92f0`) | After (`d10d5a7f`) |
|---|--:|--:|
| Pause: failed, of 5,000 | 74; 81; 74 | 72; 213; 112 |
| Goodput from 2 to 10 s after it, % | 83; 76; 87 | 93; 73; 77 |
| Gbit/s in the second whole second after it | 7.2; 7.2; 6.2 | 10.5; 2.8; 9.7 |
| `half/5000` itself, once: Gbit/s in peace; in the flood | 11.9; 10.9 | 11.8; 11.1 |
| Failed in that | 0 | 0 |

More may fail than before, though earlier runs without these changes gave 60 to 139. The worker is full for over 10 s after the pause, with about 12,000 sessions and 3,000 connections for 5,000 players.
Later logs of 16 failed players show why that cause was not it: XDP answers hellos during the pause, within a round trip. So a player opens a new session after each silence of 0.5 s or more, and a second link after 2 s.
Left to try: dropping the sessions and connections that were abandoned during the pause before serving any.

**Cost.** Behind a queue that has grown since the handshake, a session's first requests are repeated.

Found by: reading the client's code for the cause of those failures.
