# Draining a replica just after another's crash stopped the registry

## How it showed

One follower of three crashed, and the other was drained within 2.5 s. Delivery and revocations stopped although two replicas
ran, and `overlay resume` could not undo it.

## Cause

The leader changes the voters only if most of the new ones are up, but it believed a heartbeat for 2.5 s. So it began a change to
itself and the dead replica, which could be neither finished nor undone.

## Fix

Most of the new voters must answer a heartbeat that was sent after the leader chose the change (`voters.rs::majority_answers`).

## Test

`a_replica_that_is_drained_just_after_anothers_crash_keeps_its_vote`, in `tests/registry/faults.rs`.

## Cost

A change of voters takes a heartbeat and a round trip longer. Writes go on meanwhile.

Found by: a tester of the operator's tools.
