# The test of the retransmission floor failed now and then

**How it showed.** `an_accepted_connection_has_its_listeners_floor_if_the_kernel_takes_one` failed once on a loaded machine.

**Cause.** Linux remembers a round trip for each pair of addresses (`ip tcp_metrics`), and starts a new connection's time-out from it.
Other tests had left a long one for 127.0.0.1. With 36 ms remembered, the test failed at once.

**Fix.** The test has a loopback address of its own. It asserts the same, and passes with those 36 ms.

**Cost.** None.

Found by: the full test run.
