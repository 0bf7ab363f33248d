# A repeated purge by age said that nothing was left

## How it showed

The rerun of `retire --now --older-than` gave empty lists, while an origin that was down still had the bytes.

## Cause

Only the other forms of a purge looked at names that were gone already.

## Fix

All do.

## Test

`a_rerun_of_a_purge_by_age_still_lists_the_origin_that_is_down`.

## Cost

Each run asks the origins about every old name in the folder, also those deleted earlier.

Found by: a tester of the operator's tools.
