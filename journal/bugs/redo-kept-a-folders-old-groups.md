# A redo left a spread folder with the backup's groups

**Found by** reading the code.

**How it showed.** A folder was given other groups after the backup. After the restore, `registry redo` exited 0 and the folder had the old ones.

**Cause.** `mended` took from the origins' account only the spread folders that the restored account lacked altogether.

**Fix.** It takes the spread folders as the origins knew them, so one that had ceased to be spread ceases again. A change of a spread folder is refused until the redo, which would reverse it.

**Test.** `a_redo_gives_a_spread_folder_its_later_groups`.

**Cost.** Delivery now waits for the redo after such a loss.
