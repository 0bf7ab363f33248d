# Old seeds misled a replica that had lost its disk

Overtaken by [seats](../seats.md), which replaced this fix.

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

A host that goes back whole, or is installed again, loses the notes too. Two more rules are for that (`startup.rs::Survey::last_doubt`):

- Two such hosts forked the registry even while the other three ran and called them, since they reset unknown addresses. A starting
  replica now admits any, and listens for 3 s unless a majority remembers. A caller that nothing else names may be stolen, so it
  can make the start wait, but cannot make a replica exit. Nor can any caller while the replica is still catching up, and may be
  between that caller's admission and its expulsion.
- All that a thief can make of one replica is a sole voter. So an empty replica joins a sole voter only once all of its seeds have answered.

## Test

In `tests/registry/old_voters.rs`: `two_old_disks_with_old_seeds_sign_nothing_that_lacks_a_revocation`,
`two_empty_disks_with_old_seeds_do_not_follow_a_replica_that_missed_the_growth` and
`an_empty_replica_with_old_seeds_that_reaches_only_an_expelled_one_waits`. For whole hosts,
`two_hosts_that_went_back_whole_hear_of_the_replicas_that_run` and `a_reinstalled_replica_with_old_seeds_that_reaches_only_an_expelled_one_waits`.
`replicas_that_a_restore_lost_block_no_later_start` and `an_expelled_replica_stops_none_that_never_heard_of_it`
guard against a new wait and a new exit, and `tests/fixtures/learned-replicas-1` pins the file. In `tests/cluster`:
`a_replica_with_an_empty_disk_and_old_seeds_knows_the_replicas_that_were_added_since`.

## Cost

One small file, written for each change of replicas. The systemd unit lets a replica write to that one folder under
`/etc`. A replica that cannot write there warns, and knows only its seeds. That is so for one that 0.3.0 installed, until it gets
the folder and the new unit.

A start after a power cut takes 3 s longer, as does joining a sole voter. After a recovery, or when one replica becomes three, the
others join only once all have started or are expelled. The sole voter serves meanwhile. At first `overlay apply` then waited for a new
replica that waited for the lost ones. It now expels those at once (`apply_replaces_the_replicas_that_a_recovery_lost`).

## What failed, and what is left

The notes alone lost nothing, but could hang: the replica that had missed the growth refused the new replicas' addresses,
and they waited for its answer. That is why empty replicas pass on what they know.

A host that went back whole holds just what it held at that earlier time, when starting was right. So if no later replica calls
it, no rule can stop it, short of asking the operator after every power
cut: give two such hosts no message from the others, and they see exactly what they saw after a power cut of that time, when they had to
start. The same holds for one whose seeds name only the replica that was then honest. Asking the operator only where there were two voters
would leave the case of three, one of which missed the growth, and would stop every registry that has just expelled a dead replica. Asking origins and cores, which remember the
replicas, would only move the limit, since those that answer can have gone back too. And no registry could start without one of them.
Two tests are expected to fail: `two_hosts_that_went_back_whole_sign_nothing_that_lacks_a_revocation` and
`a_reinstalled_replica_whose_seeds_name_only_an_expelled_one_waits`.

Found by: a review of the fix.
