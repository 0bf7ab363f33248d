# A ledger of an unreleased format was refused as "written by a later version"

## How it showed

The folder of a build between 0.2.0 and 0.3.0 got that message, which sends the operator looking for a newer program.

## Cause

Every format that is not read was taken for a later one, and format 3 lies between two that are.

## Fix

Format 3 is refused as never released, with the advice to let the replica copy the state from the others.

## Test

`a_ledger_of_a_format_that_was_never_released_is_refused_as_such`, in `tests/registry/recovery.rs`.

Found by: the audit of 0.3.0.
