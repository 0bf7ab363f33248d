# A copy of a record kept an expelled node in exports

**Showed:** with `members/edge-1 copy.toml` in the operator's folder, that edge stayed in `edges.toml` after its expulsion, as did a replica in
publishers' settings. Every `overlay sync` exited 1.

**Cause:** each file in `members/` counted as a node.

**Fix:** only each node's highest serial counts, and of two with that serial the one in the node's own file, which a tester of the first fix found wanting. To refuse the copy would also stop an expulsion in an emergency.

**Test:** `a_copy_of_an_old_record_does_not_keep_an_expelled_node_in_use`, and `a_nodes_own_file_counts_before_another_record_with_its_serial`.

**Cost:** nothing.

Found by: a tester of the operator's commands.
