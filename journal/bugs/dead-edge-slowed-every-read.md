# With one of two edges dead, every ranged read took 2 s

**How it showed.** For as long as an edge was down, each `ridgeline_read` took 1.9 s. Under 0.3.0 it took under 10 ms.

**Cause.** Each read asked the dead edge [to confirm the name](old-binding-of-a-freed-name.md), twice, and waited out the pause
before a new dial. The refusal came just inside the time limit, so the edge never counted as late.

**Fix.** An edge that refuses a connection counts as late, and is not asked to confirm a name for 10 s.

**Test.** `a_dead_edge_is_not_dialled_again_for_each_name_that_is_opened`.

**Cost.** One read in 10 s still waits up to 1 s. An edge that has just come back confirms nothing for up to 10 s.

Found by: a tester of the fixes.
