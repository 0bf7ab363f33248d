# A recovery made every name new again

**Showed:** on an overlay with one replica, which needs `registry recover` after each reboot, no name expired if the host was rebooted more
often than the expiry's span.

**Cause:** ages are dropped when the era changes, since a restore may bring another catalogue. A recovery keeps the catalogue.

**Fix:** `recover` carries the ages into its era. A restore still begins anew, which only puts expiries off.

**Test:** `names_go_on_ageing_though_the_only_replica_is_recovered_again_and_again`, in `tests/cluster/registry_recovery.rs`.

**Cost:** none.

Found by: the registry's owner.
