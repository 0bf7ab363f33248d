# A replica that only the seeds named blocked the start after a power cut

## How it showed

A fourth replica was issued offline, and the others got the new seeds. They lost power before its record was submitted. All
three then waited for it without end, and nobody could submit or expel it.

## Cause

The start-up rule lets one replica be silent beside an odd number of voters that all have state. It allowed that only if their
state named it.

## Fix

It may now be silent whoever names it (`restarts.rs::Answers::cover`). The reason holds either way: to hide its vote, half
of all replicas would have had to lose data.

## Test

`a_replica_that_was_never_installed_blocks_no_start_after_a_power_cut`, in `tests/registry/old_voters.rs`, now also leaves the
record out. `a_fourth_replica_hides_no_entry_by_its_silence` checks the rule in the model.

## Cost

Two hosts of five that go back whole are now also misled by seeds that name only one of the two replicas added since.

Found by: a tester of the core promises.
