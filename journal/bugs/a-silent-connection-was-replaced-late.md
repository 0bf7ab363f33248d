# A silent connection was replaced late, and by one like it

Overtaken: each link now [replaces its own dead connection](../a-hand-of-edges.md#a-dead-path-and-a-late-edge).

**How it showed.** A new address cost a download by TCP 2 s. A path that drops packets of over 1,280 bytes, and tells nobody, failed downloads from an edge whose host has no MTU probing.

**Cause.** An edge was always spared a second connection for 2 s, in case it was overloaded. The second then asked for the same large segments.

**Fix.** Once a minute for each edge, a connection is replaced as soon as it counts as silent. After any such silence, the client asks for segments of 1,220 bytes.
The first version counted the whole link's silence. It gave up the very connection that had just replaced silent datagrams.

**Cost.** An edge that pauses gets one more connection from each player that has no other edge. Small segments add about 1% of headers.
Windows cannot ask for them, so there the edge's host still needs MTU probing, as it does for browsers.

**Tests.** `a_new_address_costs_a_download_by_tcp_under_a_second`, `a_path_that_drops_large_packets_fails_no_download_from_a_near_edge`.
[A second change](a-second-new-address-cost-two-seconds.md) has its own entry.

Found by: a tester of networks.
