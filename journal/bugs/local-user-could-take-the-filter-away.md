# A local user could keep a node from filtering

**How it showed.** Any user could bind the 32 abstract names by which nodes share the XDP program. A node that started then did
without it. If each name also had a full queue, the node waited half a second at every one.

**Cause.** Binding a name was how a node came to own a slot, and those names have no owner or permissions.

**Fix.** A slot belongs to whoever has put a socket at its place in the programs' map of nodes, which the kernel lets only one do, and
which only holders of the map can reach. A node still takes a slot's name with it where it can, since nodes of 0.3.0 heed only
those. Otherwise it draws a random name, which later nodes find in `/proc`. A node waits at a name only once it knows that its own
user is there.

**Tests.** `a_stranger_who_binds_the_sharing_names_keeps_no_node_from_filtering` and
`a_node_that_leaves_frees_its_slot_while_it_still_runs`.

**Cost.** A node of 0.3.0 does not find one with a drawn name, so it does without XDP while the names are taken, as it did before.

Found by: the audit of 0.3.0.
