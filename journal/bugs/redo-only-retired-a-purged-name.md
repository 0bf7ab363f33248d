# A purged name that was published again before the redo was only retired

**Showed:** `retire --undo` could bring it back.

**Cause:** origins told the redo which lost names had been withdrawn, and not which had been deleted.

**Fix:** they tell that too, with the content, and the redo deletes the name if it has the same content again. Other content is only retired, since nobody asked for it to be deleted.
Still open: a compaction drops the binding, and with it what the content was.

**Tests:** `a_purged_name_that_is_published_again_before_the_redo_is_deleted_again`, and the expected failure `a_name_whose_purge_was_compacted_away_is_deleted_again_if_it_is_back_before_the_redo`.

**Cost:** none.

Found by: a tester of restores.
