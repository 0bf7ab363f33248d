# Asks went round three dead connections

Overtaken: each link now [replaces its own dead connection](../a-hand-of-edges.md#a-dead-path-and-a-late-edge).

**How it showed.** With connections to three edges or more, one change of the player's address failed a download by TCP: the line stayed idle for 20 s.
So did a path that began to drop large packets.

**Cause.** A connection was replaced only if an ask had tried every edge, and an ask tries two at a time. So it always turned to a third, whose
connection was as dead. Each was in use, so none was closed. The tests had one or two edges.

**Fix.** If an ask's links are all silent, every edge with a silent connection counts as tried. Once none is left, the rules and rations for a lone edge apply.

**Test.** `a_dead_connection_is_replaced_unless_another_edges_is_alive`.

**Cost.** With three or four edges, a silence costs more connections. A later tester counted those of one `update` of 75 files. No download failed or was slower for it.

| Trigger | With the fix | Before |
|---|--:|--:|
| All 4 edges frozen for 12 s, UDP blocked | 27 to 28 | 7 to 10 |
| The same, with default settings | 26 to 96 | 12 to 211 |
| 3 edges, UDP blocked, the line sags from 30 to 0.5 Mbit/s | 80 to 169 | 3 |
| The same with 4 edges | 78 to 278 | 4 to 50 |
| No fault, or busy edges | 3 to 7 | 3 |

In the freeze the player opened a link about every 0.55 s for 5 s. Probably an edge whose link was shed has no silent connection, and so is dialled outside the ration.

**Still open.** An edge that is down has no silent connection either, so an ask keeps turning to it, and the download fails
(`a_dead_connection_is_replaced_though_another_edge_is_down`). No fix was tried. One must also cover an edge whose packets are dropped, where the rival link never connects.

Found by: a tester of networks.
