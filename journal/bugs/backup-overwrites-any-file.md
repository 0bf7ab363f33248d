# `registry backup` overwrote the root key

## How it showed

`registry backup net/root.key` exited 0, and the key, which nothing can replace, was gone.

## Cause

The command replaced whatever file it was given.

## Fix

It replaces only a regular file that is empty or begins as a backup does, and checks that before it calls the registry.

The other commands that take a path were read too. `secret new` and `ticket key` keep a file that exists, `overlay create`
refuses a folder with settings or a root key, `overlay export` refuses an operator's folder, and `found` and `restore`
refuse a folder with state. `get -o` replaces its file, as every downloader does.

## Test

`a_backup_replaces_only_an_earlier_backup`, in `tests/cluster/registry.rs`.

Found by: the audit of 0.3.0.
