# A second undo kept a thief's expiry

## How it showed

An undo that began too late, with `--trust-older`, restarted a thief's expiry. The undo with the right start then exited 0 and left it running.

## Cause

Undos had just begun to restart stopped expiries. That act of the root key looked like the owner's own choice.

## Fix

An expiry that the root key has restarted as the thief left it counts as half undone. The undo exits 1 until it is changed, or claimed with `--keep`.

## Test

`a_thiefs_expiry_that_a_late_undo_restarted_is_not_taken_for_the_owners_choice`.

## Cost

An operator who sets the thief's very span again needs `--keep`.

Found by: a tester of the fixes to keys.
