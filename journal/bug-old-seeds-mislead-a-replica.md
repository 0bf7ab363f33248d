# Old seeds misled a replica that had lost its disk

## How it showed

Two replicas of five came back with old or empty disks, and with a `seeds.toml` from before the others were added. They
started a history of their own, without an acknowledged revocation. Likewise, an empty replica whose seeds predated an
expulsion followed the stolen replica, if it reached no other.

## Cause

A replica knew the others from two places: its data folder, which is what gets lost, and its seeds, which only the
operator updates.

## Fix

Whenever a replica applies a change of the replicas, it first notes their newest records in `learned/`, beside its seeds
(`roster.rs`). It starts from those notes as it does from its seeds. A replica with no state also tells one that asks
whom it has heard of. A restore drops from the notes the replicas that it has lost, but never an expulsion.

## Test

In `tests/registry/old_voters.rs`: `two_old_disks_with_old_seeds_sign_nothing_that_lacks_a_revocation`,
`two_empty_disks_with_old_seeds_do_not_follow_a_replica_that_missed_the_growth` and
`an_empty_replica_with_old_seeds_that_reaches_only_an_expelled_one_waits`. `replicas_that_a_restore_lost_block_no_later_start`
guards against a new wait, and `tests/fixtures/learned-replicas-1` pins the file. In `tests/cluster`:
`a_replica_with_an_empty_disk_and_old_seeds_knows_the_replicas_that_were_added_since`.

## Cost

One small file, written for each change of replicas. The systemd unit lets a replica write to that one folder under
`/etc`. A replica that cannot write there warns, and knows only its seeds. That is so for one that 0.3.0 installed, until it gets
the folder and the new unit.

## What failed, and what is left

The notes alone lost nothing, but could hang: the replica that had missed the growth refused the new replicas' addresses,
and they waited for its answer. That is why empty replicas pass on what they know.

A host that goes back whole, or is installed again from an old copy of its folder, loses the notes too. It then holds just
what it held at that earlier time, when starting was right. So no rule can stop it, short of asking the operator after every power
cut: give two such hosts no message from the others, and they see exactly what they saw after a power cut of that time, when they had to
start. The same holds for one that hears only from the replica that was then honest. Asking origins and cores, which remember the
replicas, would only move the limit, since those that answer can have gone back too. And no registry could start without one of them.
Two tests are expected to fail: `two_hosts_that_went_back_whole_sign_nothing_that_lacks_a_revocation` and
`a_reinstalled_replica_with_old_seeds_that_reaches_only_an_expelled_one_waits`.

Found by: a review of the fix.
