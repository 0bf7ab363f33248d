# A second new address cost two seconds

Overtaken: each link now [replaces its own dead connection](../a-hand-of-edges.md#a-dead-path-and-a-late-edge).

**How it showed.** A download by TCP from a lone edge waited 2 s if the player's address changed twice in a minute.

**Cause.** A silent connection was replaced early only [once a minute](a-silent-connection-was-replaced-late.md), to spare an overloaded edge.

**Fix, in part.** That rate stays, but three may come at once if each connection had been answered. A frozen edge still gets only one.

**Cost.** An edge that falls silent again and again gets up to two more connections from each player that has no other edge. That was not measured with a crowd.

**Open.** A fourth change within the minute still costs 2 s.

**Tests.** `each_of_two_new_addresses_in_a_minute_costs_half_a_second`, `an_edge_that_answers_no_connection_gets_only_one_early`.
`each_of_four_new_addresses_in_a_minute_costs_half_a_second` is expected to fail.

Found by: the fix for the first change of address.
