# Replacing the replicas one at a time erased `usage`

## How it showed

Once the last of the first replicas was gone, `usage` exited 0 with an empty table.

## Cause

The sums are in no log or snapshot, and a new replica began with none.

## Fix

A new `served.redb` is marked partial until the replica has copied another's (`raft/usage.rs`). Cores keep reports for a replica
that is away and deliver them late, which would count twice, so [reports are numbered](bug-usage-counted-twice-after-a-new-disk.md).

At first it copied from the first replica that answered. A tester of the operator's tools found that this could be one that had been
away, so two new disks turned 21 MB into 1 MB. It now asks each replica for its total, and copies the fullest.

## Test

`usage_outlasts_every_replica_that_counted_it` and `a_new_disk_gets_usage_from_the_replica_that_missed_none`, in
`tests/cluster/registry_recovery.rs`, and a test of the pages in `state/served/copying.rs`.

## Cost

Two new calls between replicas, which those of 0.3.0 are not sent. A new replica waits 10 s for one that is silent.

## What was rejected

Putting the sums in the log would let any core fill it. Taking each row's highest value would fill every gap, but two replicas may file
a report under different minutes, so it would count twice.

Found by: the audit of 0.3.0.
