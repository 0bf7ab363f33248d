# A core that sent a proof a second held downloads for 50 s

**How it showed.** Beside an honest core, 300 downloads took up to 50 s.

**Cause.** Each proof counted as progress, so the core never seemed stalled. Its asks were only late, and each race that it lost moved just
the oldest.

**Fix.** Each lost race in a row moves twice as many late asks as the last, and all fetches that wait behind them. Not counting proofs
would have left a core that trickles segments, and moving everything at once would make a core that is merely busy cost a second copy
of all that it owes.

**Test.** `a_parent_that_trickles_proofs_loses_all_of_its_asks_within_seconds`.

**Cost.** A core that keeps losing races by a factor of eight loses its backlog sooner.

Found by: the audit of 0.3.0.
