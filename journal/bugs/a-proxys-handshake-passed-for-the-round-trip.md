# A proxy's handshake passed for the round trip

**How it showed.** On a path of 600 ms whose modem answers TCP's handshakes itself, datagrams took 15 s to fill a line of 20 Mbit/s. A download got 44 MB in 36 s, and 0.4.0 got 76.
A move from a near network to a far one showed the same.

**Cause.** [The cap on a hello's time](a-hellos-wait-counted-as-distance.md) was meant for time-outs, but also set the shortest round trip, which never rises. The other 500 ms then passed for a queue.

**Fix.** The shortest round trip starts from the hello's own time again. The cap allows 700 ms in place of 100, so that a satellite link's first requests are not repeated. One run then got 75 MB.

**Test.** `a_far_line_is_filled_as_soon_if_a_proxy_has_answered_the_handshake`.

**Cost.** After a hello that waited at a paused edge, a lost first request is repeated after about 1.6 s. It was 0.4 s, and 6 s in 0.4.0.

Found by: a tester of the client's paths.
