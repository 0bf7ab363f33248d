# After a new disk, `usage` counted too much, and then too little

## How it showed

A replica lost its disk, 20 MB more were served, and it started empty. `usage` then said 41 MB in place of 21 MB. After a first fix,
six new disks in a row under steady traffic made 58 MB read 54 MB.

## Cause

The replica copied another's sums, and nothing said which of a core's reports those had. At first it added all that the core had kept
for it. `usage` shows the highest figures and a new replica copies the fullest, so the error won and spread.

## Fix

A core numbers what it is told (`follower/src/served/history.rs`). A replica stores the number that it has counted up to in the same
commit as the sums, takes only a report that goes on from there, and answers with that number. A copy is of one moment, numbers included,
and takes the place of the file whole. So after a copy, a crash or a lost reply, the core sends just what is missing.

A replica that lacks a report's name or publisher takes it only once it has caught up. Before, it counted those bytes under no name, and
new disks could copy that.

A core of 0.3.0 numbers nothing. Its first report after a copy is left out, however late it comes.

## Test

`new_disks_in_quick_turn_lose_no_usage` and `what_a_core_kept_for_a_replica_with_a_new_disk_is_counted_once`, in
`tests/cluster/registry_recovery.rs`, `a_replica_that_is_behind_counts_a_download_under_its_name_once_it_has_that`, and the tests in `history.rs` and `state/served/copying.rs`.

## Cost

A core keeps ten minutes of batches, or 32,768 rows, and merges older ones. With no news it asks each replica for its number every 2 s.
`served.redb` has two more tables, which 0.3.0 ignores.

## What failed, and what is left

The first fix had each report say its age, left out those that were begun before the copy, and copied the last minutes again. That
lost about 2 s with each disk. It took the first report of a core of 0.3.0 to be 30 s old, so a later one still counted twice.

A replica that is set back into a merged batch misses the rest of that batch. The others have it.

Found by: a tester of the registry.
