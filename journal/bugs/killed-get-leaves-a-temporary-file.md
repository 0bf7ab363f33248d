# A killed player leaves a temporary file

**Shows:** a `get` that is killed while it saves what it has learned of the edges leaves a small `.tmpXXXXXX` beside `edge_cache`. Nothing reads or removes it.

**Cause:** each of those files is written under a random name, and then renamed.

**Still open, and no fix was tried.** The folder may be one of the user's own, so a sweep could not tell these files from others of such a name. They
would need a name of their own first.

**Test:** `what_a_killed_get_left_beside_the_learned_edges_is_removed_by_the_next` is expected to fail.

Found by: a tester.
