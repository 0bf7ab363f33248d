# `registry recover --force` as root left a replica that could not start

## How it showed

Under systemd the replica has its own user, and the new ledger was root's.

## Cause

The commands wrote as whoever ran them.

## Fix

`found`, `restore` and `recover` refuse a folder that belongs to another user, before any change, and say how to run as that
user. Changing the files' owner afterwards would not do, since the seal is kept for each user too.

## Test

`root_is_refused_the_folder_of_another_users_replica`, in `tests/cluster/registry_disks.rs`.

Found by: the audit of 0.3.0.
