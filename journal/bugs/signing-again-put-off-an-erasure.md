# Signing again put off an erasure

## How it showed

After `key resign`, a neighbour whose hold had just ended stayed on every origin for a day.

## Cause

Every pin was taken for an upload that might publish the ended files again.

## Fix

Only an upload that offers the whole tree puts erasing off.

## Test

`signing_the_neighbours_again_does_not_put_off_an_erasure`.

## Cost

A `key resign` that waits 30 s between its seal and its commit may be aborted, and then tries again.

Found by: a tester of the core.
