# `registry redo` took finding nothing for having lost nothing

**Showed:** after one compaction, a restore and a redo that exited 0 left a purged release live, lost a rollback, and let
origins delete a file whose retire had been undone. A recovery from a former leader lost a retire in the same way.

**Cause:** an origin replayed its entries beyond the backup's size. It skipped gaps, compared no roots, and had the channels only in memory.
An origin with no record at all said that nothing was lost. A lost undo did not hold delivery back, and holds ended meanwhile.

**Fix:** states are compared, in `follower/src/lost/`. Before it drops its catalogue, an origin sums up each name's fate. Before a compaction it
saves the channels. Once it has the restored catalogue, a name that is there and not in the sum is gone. The restored entries count as the later
ones only if their root continues the origin's. Where it cannot know, it says so, and the redo needs `--force`. What was gone is purged
again. No hold ends while delivery waits.

**Not taken:** keeping all entries since the last backup. Origins do not know of backups, and an older one may be restored.

**Tests:** `lost/tests.rs` in the follower, `undo/restores/differences.rs`, and `a_longer_log_that_lacks_a_paid_folder_gets_it_back`.

**Cost:** during a restore an origin holds an estimated 100 bytes for each name, and answers only once it has fetched the catalogue. It writes its
channels once for each compaction. An origin with an empty disk makes delivery wait for a redo. `lost-changes-ERA` has format 2.

Found by: a tester of restores.
