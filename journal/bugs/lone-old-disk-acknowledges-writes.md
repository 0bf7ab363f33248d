# A disk from when a replica was alone acknowledged writes and lost them

## How it showed

Started while the others were down, it took publishes and revocations, and dropped them when the others came back. New
relays that followed it served a revoked key, and a second content under a name.

## Cause

A sole voter took its own word after 2.3 s of silence, and ignored seeds that did not answer.

## Fix

Without its seal, a sole voter waits for every replica that it knows of, and needs the word of at least one. With none, it
stays up and unhealthy until the operator runs `registry recover --force`. `found`, `restore` and `recover` write the seal.
`up` seals the log in the same era if its folder has only ever issued one replica. The pause, and the code that let a lone
replica give way to a stranger, are gone.

## Test

`a_disk_from_when_a_replica_was_alone_waits_for_the_others_even_with_old_seeds` and
`after_a_reboot_the_only_replica_waits_for_the_operators_word`, in `tests/registry/old_voters.rs`.

## Cost

An overlay with one replica needs a command after each reboot, and its relays then fetch the catalogue again. Restarts of the
process and upgrades cost nothing. A lone replica needs a tmpfs at `/dev/shm` that the command can reach too.

## What failed, and what is left

A permit in the data folder would work across containers, but a snapshot taken just after the recovery would hold it. Instead,
a recovered replica with no seal starts once the replicas in its member table have answered, even with empty disks.

Found by: the audit of 0.3.0.
