# A slow line is taken for a dead one

**How it showed.** On 64 kbit/s with a queue of 30 kB, `get` of 200 kB exits 5 after 37 s, with 20 kB received. On 200 kbit/s with TCP blocked, one run failed, and
another took 52 s where the line needs 25.

**Cause,** from the client's log. The first session is left as a trickle after 1.5 s, and its link as silent 1.8 s later. Three more links follow.
Probably each waits behind what the one before has left in the queue, which holds 3.75 s, and adds to it.

**Not fixed.** Left to try: waits that grow each time a new link has done no better, and counting what still comes on an old one as a sign of life.

**Test.** `a_session_lasts_on_a_line_of_64_kbit_with_a_long_queue` is expected to fail. It shows only that a session ends there, if a burst crosses the line as one.

Found by: a tester of networks.
