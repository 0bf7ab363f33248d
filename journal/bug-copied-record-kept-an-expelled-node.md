# A copy of a record kept an expelled node in exports

**Showed:** with `members/edge-1 copy.toml` in the operator's folder, that edge stayed in `edges.toml` after its expulsion, as did a replica in
publishers' settings. Every `overlay sync` exited 1.

**Cause:** each file in `members/` counted as a node.

**Fix:** only each node's highest serial counts. To refuse the copy would also stop an expulsion in an emergency.

**Test:** `a_copy_of_an_old_record_does_not_keep_an_expelled_node_in_use`.

**Cost:** nothing.

Found by: a tester of the operator's commands.
