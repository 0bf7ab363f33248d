# An unfinished upload kept bytes that were called deleted

## How it showed

`retire --now` said "deleted", while a dead upload of a slightly longer file had most of the bytes.

## Cause

A purge found copies by name and digest. A file that only shares chunks has neither, and the tree that could show the sharing is often gone before the operator's request comes.

## Fix

The commit that frees an ended name's bytes also marks the leaves of unfinished trees that still use them. A purge drops trees with such marks. See `remnants.rs` in the origin.

## Test

`an_unfinished_upload_of_a_longer_file_keeps_no_purged_byte`.

## Cost

A purge also aborts an upload that shares bytes with some other ended name of that publisher. The collector reads a publisher's unfinished rows whenever such bytes turn up.

## What failed, and what is left

Dropping every upload that borrows nameless bytes would miss one that lent them. Dropping all unfinished uploads would fail a busy gateway at each purge. Neither was built. An upload whose lender ended before this version is still not found. One with [its own copy of the chunks](an-uploads-own-copy-outlived-a-purge.md) now is.

Found by: a tester of purges.
