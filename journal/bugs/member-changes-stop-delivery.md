# Changes of members stopped delivery

**Showed:** `apply` expelled every relay of a renamed region before their successors ran, and a live replica before a dead one.
`expel` and `rotate` gave up the registry's majority.

**Cause:** `apply` waited only for the nodes that stay in the same region, of which there were none, and took expulsions in
the order of ids. The other commands checked nothing.

**Fix:** a region's last relays wait for one that serves elsewhere, and unwell nodes go first. `expel` and `rotate` use the
check of [the last copy](expelling-the-last-copy.md). A replica counts if it shows its current key on its publish port.

**Tried:** any lease drawn after the command began as proof for a relay. A core whose key had just ended got one more round, so
the lease must be drawn a second later.

**Tests:** `a_region_is_given_up_only_once_another_serves`, `a_live_replica_is_not_expelled_before_a_dead_one`,
`a_second_node_is_not_rotated_before_the_first_has_its_key`.

**Cost:** rotating the only node of a role needs `--force`.

Found by: the audit of 0.3.0.
