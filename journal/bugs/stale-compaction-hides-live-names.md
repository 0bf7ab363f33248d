# A lone old replica's compaction hid live names

## How it showed

Edges answered 404 for acknowledged names, and origins later deleted their trees.

## Cause

A replica that ran alone from an old disk retired names and signed a compaction. It had the true registry's era, so followers
took its gaps for gaps in the true catalogue.

## Fix

[Such a replica no longer starts](lone-old-disk-acknowledges-writes.md), so it takes no retire and signs nothing.

## Test

`such_a_replica_acknowledges_nothing_and_leases_no_relay_until_another_calls`, in `tests/cluster/registry.rs`.

Found by: the audit of 0.3.0.
