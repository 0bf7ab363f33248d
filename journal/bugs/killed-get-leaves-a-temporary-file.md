# A killed player leaves a temporary file

**Shows:** a `get` that is killed while it saves what it has learned of the edges leaves a small `.tmpXXXXXX` beside `edge_cache`. Nothing reads or removes it.

**Cause:** each of those files is written under a random name, and then renamed.

**Fix:** each is written as `NAME.tmp`, under a lock on `NAME.lock`, so the next save replaces what a kill left. A sweep was no option:
the folder may be one of the user's own, whose other files have such names too. Files that earlier versions left stay.

**Test:** `what_a_killed_get_left_beside_the_learned_edges_is_removed_by_the_next`.

Found by: a tester.
