# A new origin took the silence of its peers for a loss

**How it showed.** An origin with an empty disk counted toward majorities, although a peer that it could not reach might have had the rest of a tree.

**Cause.** It was whole after any pass of repair in which no failure was recorded. Failures while piecing were not recorded, and neither were peers that
were skipped, or that were still searching their disks.

**Fix.** Each lacking tree records what the peers have said of it. It is lost only when every peer has denied it, cannot read its header, or has taken
part in piecing it to the end.

**Test.** `a_new_origin_is_not_whole_while_a_peer_that_has_the_rest_of_a_tree_is_down`, `a_tree_that_is_beyond_repair_keeps_no_new_origin_out`.

**Cost.** Two more round trips for a tree that a peer neither describes nor denies.

**Not changed.** A publish still waits for a dead origin while the only majority includes a new one that lacks a tree. Counting that one would break
the promise that a new origin catches up first. If a live peer has the tree, the wait ends with the copy.

Found by: a review.
