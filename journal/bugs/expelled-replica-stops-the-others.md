# After a crash, an expelled replica made honest ones exit

Overtaken by [seats](../seats.md), which replaced this fix.

## How it showed

A thief ran `registry recover --force` on an expelled replica. When the honest ones crashed, two of them exited at every
start, and told the operator to move their data away.

## Cause

They started from a saved ledger up to 1,024 entries old, in which the thief was still a replica. So they believed its later
era before they had applied its expulsion.

## Fix

The ledger is saved whenever the replicas or the voters change. A replica that was away for the expulsion learns of it from
the others' answers, which it now reads before any claim of another era: only an expelled replica leaves the membership.
An expelled replica that still has its vote is not believed about eras either.

## Test

`an_expelled_replica_stops_no_other_after_a_crash` and `an_expelled_replica_stops_none_that_missed_its_expulsion`, in
`tests/registry/old_voters.rs`.

## Cost

A save for each change of replicas.

## What failed, and what is left

The first fix left a replica with an empty disk and old seeds to follow the thief, whose era was the highest. It now waits
while a replica of an earlier era answers whose membership lacks all that speak for the later one
(`an_empty_replica_with_old_seeds_does_not_follow_an_expelled_one`).

A replica with old seeds that missed the expulsion, and reaches only the thief, cannot know better. With state it exits and
names the latest seeds as the cure. With none it follows the thief. Both now
need it to lack [its own notes](old-seeds-mislead-a-replica.md) of the expulsion too.

Found by: the audit of 0.3.0.
