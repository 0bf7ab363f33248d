# A full origin repaired no rot

## How it showed

Once uploads had filled a group, damaged trees stayed damaged.

## Cause

Repair had to leave the same reserve as uploads, which use all the rest.

## Fix

A copy that replaces a damaged one may use the reserve.

## Test

`only_the_repair_of_a_damaged_copy_may_use_the_reserve`.

## Cost

The reserve is short by a few trees for a moment.

Found by: a tester of the core.
