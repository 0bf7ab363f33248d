# A full disk at the first start left a folder that had to be moved away

## How it showed

Once there was room again, the replica still refused to start, and called its log damaged.

## Cause

redb sizes a new file first and writes its magic number last, under the final name.

## Fix

The log is made under a temporary name, and renamed once it is whole.

## Test

`a_disk_that_is_full_at_the_first_start_leaves_a_folder_that_starts_later`, in `tests/cluster/registry_disks.rs`.

Found by: the audit of 0.3.0.
