# Replacing the replicas one at a time erased `usage`

## How it showed

Once the last of the first replicas was gone, `usage` exited 0 with an empty table.

## Cause

The sums are in no log or snapshot, and a new replica began with none.

## Fix

A new `served.redb` is marked partial until the replica has copied another's (`raft/usage.rs`). Cores keep reports for a replica
that is away and deliver them late, which would count twice, so [reports are numbered](usage-counted-twice-after-a-new-disk.md).

At first it copied from the first replica that answered. A tester of the operator's tools found that this could be one that had been
away, so two new disks turned 21 MB into 1 MB. It now asks each replica for its total, and copies the fullest.

Old disks in turn lost it too, since an old file is not partial. So did being down while a core restarted. Every start now asks for the
totals, and copies if another has more. With its seal a replica first gives the cores 5 s, so that a plain restart copies nothing.

## Test

`usage_outlasts_every_replica_that_counted_it`, `old_disks_in_turn_lose_no_usage`,
`a_replica_that_was_down_while_a_core_restarted_gets_what_it_missed` and `a_new_disk_gets_usage_from_the_replica_that_missed_none`, in
`tests/cluster/registry_recovery.rs`, and a test of the pages in `state/served/copying.rs`.

## Cost

Two new calls between replicas, which those of 0.3.0 are not sent. A new replica waits 10 s for one that is silent. Each
start has every replica add up its sums once. A gap of less than 5 s of traffic can go unnoticed.

## What was rejected

Putting the sums in the log would let any core fill it. Taking each row's highest value would fill every gap, but two replicas may file
a report under different minutes, so it would count twice. Nothing in a report of 0.3.0 says whether a
copy has it, so each copy can still lose one report of each such core, which is a second's worth.

Found by: the audit of 0.3.0.
