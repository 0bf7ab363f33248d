# Rot in the catalogue's inner hashes was never noticed

**How it showed.** After one flipped bit in a stored node of the tree, `registry backup` exited 0 with a file that could not be
restored, no wiped replica could join, and an edge sent false proofs. All said `ok`.

**Cause.** Entries were checked against their leaves, and the peaks against the head at opening. Nodes between were read and
sent as they were.

**Fix.** `log/nodes.rs`: a node is read with its sibling, and the two must hash to the node above, up to a peak in memory.
Checked nodes are cached. Every proof, page and frontier gets its hashes that way.

If a pair does not fit, each is worked out from its own children before the catalogue counts as damaged. Without that, one bit
would stop a lone replica that has every entry intact, and tell its operator to move the only copy away.

**Tests.** `catalogue/tests/rot.rs` flips each stored hash in turn, and then all. `a_bad_request_is_no_damage` guards replicas,
which exit on damage.

**Cost.** A proof that misses the cache reads two hashes at each level where it read one, and hashes them.

Found by: the audit of 0.3.0.
