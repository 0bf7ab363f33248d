# A recovered disk kept its old owner

**Found by** a tester of restores.

**How it showed.** A surviving disk was moved to a new host, whose replica needs a new id. `registry recover --force` exited 0, and the replica then refused to start.

**Cause.** The folder's `owner` file still named the old replica. The command neither read nor wrote it.

**Fix.** Once the era has begun, the folder is handed to the replica that recovered it. Votes from before no longer count.
A folder of another overlay is refused before anything changes.

**Test.** `a_surviving_disk_is_recovered_by_a_replica_on_a_new_host`.

**Cost.** None.
