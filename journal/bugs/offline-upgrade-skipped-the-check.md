# With the root key offline, the seating was upgraded beside old nodes

**Showed:** `overlay submit` committed it while a replica ran 0.4.0, and changes then failed.

**Cause:** a file was marked for the check only if its folder had no seating at all.

**Fix:** it is also marked if the folder's seating is not yet upgraded.

**Tests:** `the_upgrade_of_a_seating_waits_for_an_old_node_with_the_root_key_offline_too`.

**Cost:** none.

Found by: a tester of the operator's tools.
