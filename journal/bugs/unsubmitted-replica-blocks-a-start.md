# A replica that only the seeds named blocked the start after a power cut

## How it showed

A fourth replica was issued offline, and the others got the new seeds. They lost power before its record was submitted. All
three then waited for it without end, and nobody could submit or expel it.

## Cause

The start-up rule waits for every replica that anything names, and did not say how to end the wait.

## Fix

The wait stays, since it is needed. Once all voters have answered, `/healthz` and the log name the silent replica and the two ways
out (`startup.rs::what_it_waits_for`): start it, or expel it. `overlay expel` writes the new seeds even while the registry is
down, and a replica does not wait for one that its seeds call expelled.

## Test

`a_replica_that_was_never_installed_is_named_and_can_be_started_or_expelled`, in `tests/registry/old_voters.rs`.

## Cost

Delivery stops until the operator acts.

## What failed

Letting that one replica be silent [lost a revocation](silent-fourth-replica-loses-a-revocation.md).

Found by: a tester of the core promises.
