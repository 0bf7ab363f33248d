# `status` called delivery held back too early

**Found by** a tester of restores.

**How it showed.** After a restore, until every replica had started, `status` said that delivery was held back while edges served the old era.

**Cause.** The verdict went by the restored replica alone.

**Fix.** While an edge serves, it says that delivery is not held back yet, and names the edge. `--check` fails in both cases.

**Test.** `delivery_is_held_back_only_once_no_edge_serves`.

**Cost.** None.
