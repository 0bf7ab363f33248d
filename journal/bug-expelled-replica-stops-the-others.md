# After a crash, an expelled replica made honest ones exit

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

A replica that missed the expulsion, has old seeds and reaches only the thief cannot know better. It exits, and its
message names the latest seeds as the cure. With an empty disk too, it would follow the thief.
