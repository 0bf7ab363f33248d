# A restore lost a spread folder for good

**Showed:** uploads after the redo went to the first group, and the folder could then not be spread again.

**Cause:** the redo did not put spread folders back.

**Fix:** it does. Still open: an upload that comes before the redo, which then exits 1 and names the folder.

**Tests:** `a_redo_spreads_a_folder_again`, and the expected failure `a_folder_is_spread_again_though_an_upload_comes_before_the_redo`.

**Cost:** delivery waits for a redo if a spread folder was lost.

Found by: a tester of restores.
