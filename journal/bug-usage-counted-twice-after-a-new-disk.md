# After a new disk, `usage` counted the downtime twice

## How it showed

A replica lost its disk, 20 MB more were served, and it started empty. `usage` then said 41 MB in place of 21 MB. It stayed so if a
replica restarted in the next 10 s, or a core reached the new one late.

## Cause

The replica copied another's sums, and the core then delivered what it had kept for it, which the copy had too. A second copy was
to mend that, but it was tried once, after a fixed 10 s. `usage` shows the highest figures and a new replica copies the fullest, so
the error won and spread.

## Fix

A core says how long it has kept the oldest part of each report (`AgedReport`). A replica stores the time of its copy with the
sums, and leaves out a report that was begun before it (`ServedBook::add`). Only the replica's own clock is compared. So no report is
counted on top of a copy that has it. The last minutes are still copied again, up to three times, but only to fill in what was left out.

## Test

`what_a_core_kept_for_a_replica_with_a_new_disk_is_counted_once`, in `tests/cluster/registry_recovery.rs`, and
`a_copy_has_every_span_and_counts_nothing_twice`. A test in `wire/src/served.rs` pins the report's encoding.

## Cost

A number more in each report at level 2, and a table in `served.redb` that 0.3.0 ignores. Under steady traffic the new replica misses
about half a second of it. If a core reaches it late, it misses all that the core had kept. The other replicas have both.

## What failed, and what is left

The new replica misses the 2 s until a core's retry if its source goes down before the next copy. That shows only once every replica has
such a gap. In one run each of six new disks in a row, under steady traffic, 58 MB read 54 MB with 1 s between them, and 220 MB
read 220 MB with 15 s. `new_disks_in_quick_turn_lose_no_usage` is expected to fail.

A core of 0.3.0 gives no age, so the first report on each of its links is taken to be 30 s old. If it reaches the new replica later
than that after the copy, what it kept still counts twice.

Found by: a tester of the registry.
