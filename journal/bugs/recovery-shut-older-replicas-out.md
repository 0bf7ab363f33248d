# A recovery during an upgrade shut the older replicas out

**Showed:** in an upgrade from 0.2.0, `registry recover` on an upgraded replica left the others "catching up" until they were upgraded. After a
power cut, delivery stopped.

**Cause:** new rules came into force once every replica in Raft's membership knew them. After a recovery that lists only one.

**Fix:** they also wait for every unexpelled replica of the member table.

**Test:** `new_rules_wait_for_a_replica_that_has_yet_to_join_after_a_recovery`.

**Cost:** none. 0.3.0 has the same rules as this version, so it was never shut out.

Found by: a tester of the operator's tools.
