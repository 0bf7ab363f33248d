# Three addresses locked everyone out of an edge

**How it showed.** Bots at three addresses opened every connection that an edge takes, and fetched one byte on each every
10 s. All other players were refused, and the edge said `ok`.

**Cause.** Any content counted as a download, and a download was closed only if its network held over half of the table.

**Fix.** Two rules, in `frontend/src/eviction.rs`. A connection is downloading only if it has taken a segment's worth in 20 s.
And a download yields to a newcomer whose network would hold under half as many places, the largest holder's first, so no
number of bytes buys a few networks the table. A fixed share in place of the half was not built: with a sixteenth, seventeen
networks would do the same. A bot that is closed and comes back cannot push out a player who has just connected.

**Tests.** `frontend/tests/frontend/full_table.rs`, and those in `eviction.rs`.

**Cost.** When honest downloads alone fill the table, a newcomer from a small network now closes one of a large carrier's,
where it was refused before.

Found by: the audit of 0.3.0.
