# With a damaged record, dropped files stayed

**Showed:** `.ridgeline/install` was emptied, and `update` exited 0 with the last release's plug-in still there.

**Cause:** with no record, every file was the player's.

**Fix:** the kept manifest stands in for the record. What it lists is displaced, never deleted.

**Tests:** `an_update_after_a_damaged_record_displaces_what_the_release_dropped`.

**Cost:** none.

Found by: the audit of 0.3.0.
