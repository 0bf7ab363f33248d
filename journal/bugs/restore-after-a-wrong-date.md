# After a restore on a host whose date was ahead, no later restore was followed

Overtaken by [seats](../seats.md), which replaced this fix.

## How it showed

Every node refused the second registry until the true date caught up, and nothing said why.

## Cause

A restore's era is the date, and nodes follow only higher eras.

## Fix

`restore` and `recover` take `--above-era`, and a node that refuses an earlier era logs the number to give.

## Test

`a_restore_is_followed_after_one_on_a_host_whose_date_was_ahead`, in `tests/cluster/registry_recovery.rs`.

## What failed, and what is left

It takes the operator's step. The backup predates the first restore and every replica's disk is lost, so only relays and origins
know that era. A registry that took their word would let one stolen relay raise its era to the last number.

Found by: the audit of 0.3.0.
