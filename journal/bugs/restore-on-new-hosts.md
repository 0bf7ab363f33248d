# Origins did not find a registry that was restored only on new hosts

**Showed:** the replicas waited for the origins, and the origins called the old addresses, until each was restarted with its latest files.

**Cause:** origins learn of replicas only from replicas, and their control ports admit no unknown address.

**Fix:** while delivery waits, a replica opens a link to the publish port of each origin that has not reported. The handshake shows its record. The origin calls back,
gets the operator's seating of the new era, and puts its replicas first among its parents. Cores learn of them through the origins. No message is new.

The origin calls back only once no replica has answered it for 15 s. Otherwise a rehearsal that can reach the public ports would take the overlay over.

**Tests:** `origins_find_a_registry_that_is_restored_on_a_new_host`, `origins_leave_no_running_registry_for_a_rehearsed_restore`.

**Cost:** a rehearsal must be kept from the origins' publish ports too, since they would follow it during an outage.

Found by: a tester of restores.
