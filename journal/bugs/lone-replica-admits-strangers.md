# A lone replica's control port kept strangers' connections

## How it showed

Any address got as far as the handshake.

## Cause

It had to stay open to a replica that it had never heard of, which might show that its disk was old.

## Fix

[That is now settled before it starts](lone-old-disk-acknowledges-writes.md), so it admits strangers only until then.

## Test

`a_lone_replica_that_has_started_resets_strangers_on_its_control_port`, in `tests/registry/recovery.rs`.

Found by: the audit of 0.3.0.
