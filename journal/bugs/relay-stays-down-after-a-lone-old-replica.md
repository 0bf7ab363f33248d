# A relay that had followed a lone old replica stayed down

## How it showed

Restarted just after the true registry came back, an edge never served again.

## Cause

Its catalogue had the lone replica's entries, and after the restart it no longer knew that it had followed one.

## Fix

[Such a replica no longer starts](lone-old-disk-acknowledges-writes.md), so no relay can follow it.

## Test

`such_a_replica_acknowledges_nothing_and_leases_no_relay_until_another_calls`, in `tests/cluster/registry.rs`.

Found by: the audit of 0.3.0.
