# Asks went round three dead connections

**How it showed.** With connections to three edges or more, one change of the player's address failed a download by TCP: the line stayed idle for 20 s.
So did a path that began to drop large packets.

**Cause.** A connection was replaced only if an ask had tried every edge, and an ask tries two at a time. So it always turned to a third, whose
connection was as dead. Each was in use, so none was closed. The tests had one or two edges.

**Fix.** If an ask's links are all silent, every edge with a silent connection counts as tried. The rules and rations for a lone edge then apply.

**Test.** `a_dead_connection_is_replaced_unless_another_edges_is_alive`.

**Cost.** If three or more edges all fall silent under load, a player now reconnects to them as it does to one or two. That was not measured with a crowd.

Found by: a tester of networks.
