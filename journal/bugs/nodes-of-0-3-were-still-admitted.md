# Nodes of 0.3 were still admitted

**How it showed.** By reading. Origins no longer wait for a peer of 0.3.1 before they erase a file, but such a peer could still join, and could not copy those trees.

**Cause.** The guard was removed, and only the changelog said that every node must run 0.4 first.

**Fix.** A link with a node below level 3 is refused at either end, with a message that names the node. The code that served such nodes is gone. So a relay
now states the binding in every ask, and shuns any parent that proves other trees.

**Test.** `a_node_of_version_0_3_is_refused_until_it_is_upgraded`.

**Cost.** An overlay of 0.3.1 is upgraded by way of 0.4. The alert `RidgelineParentDoubted` and its gauge are gone.

Found by: a review of the earlier fix.
