# Draining a replica while another's disk hung stopped the registry

## How it showed

The disk of one follower of three hung, and the other was drained. Revocations then timed out, although two replicas were whole.

## Cause

The leader begins a change of voters once most of the new ones have answered a heartbeat, and that takes no disk.

## Fix

They must also have written the latest membership (`voters.rs::majority_answers`). A drain writes one just before, with the
drained replica's new record.

## Test

`a_replica_that_is_drained_while_anothers_disk_hangs_keeps_its_vote`, in `tests/cluster/registry_disks.rs`.

## Cost

A change of voters waits until most of the new ones have that entry. The drained replica votes meanwhile.

## What is left

An expulsion writes no such entry first. `overlay expel` refuses once the hung replica says so at `/healthz`, but with `--force`
the registry waits for that disk, as it would with two voters anyway.

Found by: a review of the fix.
