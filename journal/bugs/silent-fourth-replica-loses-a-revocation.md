# Starting without a silent fourth replica lost a revocation

## How it showed

While one replica of three was down, a fourth was added and another drained. A publish and a revocation were acknowledged. After a
power cut, the drained replica and one active one came back with disks from before. The first three started without the
fourth, said `ok`, and had lost both changes.

## Cause

The start-up rule let one replica be silent beside an odd number of voters that all had state, so that one that was never installed
would block nothing. To hide its vote, half of all replicas had to lose data. But drained replicas do not count towards the minority
that may, so two of four is within the promise. The model counted them, and never tried it.

## Fix

The exception is gone (`restarts.rs::Answers::cover`): where no majority remembers, every unexpelled replica must answer. The
message of a waiting replica [gives the way out](unsubmitted-replica-blocks-a-start.md).

## Test

The model in `restarts/voters_model.rs` now lets any number of drained replicas lose their disks, and has two histories in which a
fourth takes a drained one's place. It found the loss under the old rule, and finds none now. On real replicas:
`old_disks_on_an_active_and_a_drained_replica_wait_for_the_one_that_took_its_place`, in `tests/registry/old_voters.rs`.

## Cost

After a power cut to a majority, one replica that is drained and off, or was never installed, stops delivery until the operator
starts or expels it. 0.3.0 started without it.

## What failed, and what is left

Excusing only a replica that the state names is not enough: the disks may be from between its admission and its vote. Excusing it
unless the notes show a drain is not either, since a host can go back whole. Those hosts then hold just what a replica that was never
installed leaves, so no rule can start in one case and wait in the other.

If both hosts go back whole to before the fourth was added, seeds included, nothing names it. That is
[the known issue of old seeds](old-seeds-mislead-a-replica.md).

Found by: a tester of the registry.
