# A check of its neighbours kept an ended file

## How it showed

While `publish` was run again for files in the same tree, a purged file was never erased. One rerun after a hold put erasing off for a day.

## Cause

Reading a bound name's tree back pinned it for an upload that could never commit. Each pin has to be aborted before a leaf is erased.

## Fix

That question reads the tree back and pins nothing.

## Test

`reruns_that_check_the_neighbours_keep_no_purged_file`.

## Cost

None.

Found by: a tester of replays.
