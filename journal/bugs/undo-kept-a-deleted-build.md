# `key undo --now` kept a build that had been deleted

**Showed:** a thief published a purged build again. The undo only retired it, so origins kept it for the hold.

**Cause:** the log has one kind of entry for a name that comes back, whether it was held or gone.

**Fix:** the undo reads what each such name was just before. It deletes those that were gone if `--discard-under` and `--now` cover them, and otherwise exits 1.

**Tests:** `what_the_thief_brought_back_is_deleted_again_only_if_it_had_been_deleted`.

**Cost:** one listing for each change in which a stolen key brought names back.

Found by: a tester of keys and rights.
