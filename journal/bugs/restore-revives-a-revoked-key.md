# A restore revived a revoked key

## How it showed

A key that was revoked after the last backup could retire the game once that backup was restored, though every relay refused its content.

## Cause

Followers remembered only the ids of revoked keys, which prove nothing to the registry.

## Fix

Cores and origins keep the signed revocations in a file, and submit any whose key the registry lists as valid
(`follower/src/revocations.rs`). The signature is the operator's or the key's own, so nobody takes the node's word.

## Test

`a_revocation_that_a_restore_lost_comes_back_from_the_nodes_that_saw_it`, in `tests/cluster/registry_recovery.rs`.

## Cost

A new file, `revocations`, on cores and origins.

## What failed, and what is left

The key works from the registry's start until the first core or origin has had a round, usually under a second. What a thief
does in that time is for `key undo`. The registry cannot wait for the nodes, since all may be wiped or away.

Found by: the audit of 0.3.0.
