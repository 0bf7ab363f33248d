# One hold that had run out failed every recursive undo

**How it showed.** `retire --undo --recursive` brought a folder back and exited 3, if any name there had ever expired.

**Cause.** Every deleted name counted as one that the undo had missed.

**Fix.** It fails only for names of the folder's last retire, which are those with that one's key and second. The others are listed, and counted in `deleted_earlier`.

**Test.** `the_undo_of_a_folders_retire_succeeds_though_an_earlier_hold_has_run_out`.

**Cost.** It reads the folder's log of retires. Whoever means an earlier retire than the last must read the list, since the exit code no longer tells.

**Not taken.** Excusing only names that were deleted before the last retire. Under an expiry, holds go on ending after it.
The first version also took a retire that had been undone for the last, and a tester got exit 0 for a folder that was gone. Such a one no longer counts,
so a repeat of an undo that has succeeded exits 3 there.

Found by: a tester of retires.
