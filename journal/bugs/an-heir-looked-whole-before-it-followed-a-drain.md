# An heir looked whole before it had followed a drain

## How it showed

An origin that was down during a drain passed the runbook's test for up to 0.1 s after its start.

## Cause

Comparing waited for the catalogue's head, which a drain does not move.

## Fix

It first waits until the index has the handovers of the view.

## Test

`an_heir_that_missed_a_drain_does_not_look_whole_before_it_has_copied`.

## Cost

None.

Found by: a tester of the core.
