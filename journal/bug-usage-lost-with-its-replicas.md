# Replacing the replicas one at a time erased `usage`

## How it showed

Once the last of the first replicas was gone, `usage` exited 0 with an empty table.

## Cause

The sums are in no log or snapshot, and a new replica began with none.

## Fix

A new `served.redb` is marked partial until the replica has copied another's, a page at a time (`raft/usage.rs`). A page replaces
the same stretch of its own rows, so a copy can be repeated. Cores keep reports for a replica that is away and deliver them
late, which would count twice, so [a report says its age](bug-usage-counted-twice-after-a-new-disk.md).

At first it copied from the first replica that answered. A tester of the operator's tools found that this could be one that had been
away, so two new disks turned 21 MB into 1 MB. It now adds up each replica's pages, and copies the fullest.

## Test

`usage_outlasts_every_replica_that_counted_it` and `a_new_disk_gets_usage_from_the_replica_that_missed_none`, in
`tests/cluster/registry_recovery.rs`, and a test of the pages in `state/served/copying.rs`.

## Cost

A new call between replicas, which those of 0.3.0 are not sent. A new replica reads every other's sums once, and waits 10 s for
one that is silent.

## What failed, and what is left

A report that is on its way during the copy can be missed on that replica. Putting the sums in the log would
make them exact, but would let any core fill it. Taking each row's highest value would fill every gap, but replicas file a report
under the minute in which it came, so a late one would count twice.

Found by: the audit of 0.3.0.
