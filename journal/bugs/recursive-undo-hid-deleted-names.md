# `retire --undo --recursive` was silent about deleted names

**Showed:** with a live name in the folder, it exited 0 although a release's hold was over.

**Cause:** it failed only if every name was gone.

**Fix:** it brings back what it can, lists what is gone, and exits 3. Names that the operator has purged do not by themselves make it fail.

**Tests:** `the_undo_of_a_folders_retire_names_what_is_deleted`.

**Cost:** it exited 3 in any folder in which a hold had ever run out, until [a later fix](an-old-hold-failed-every-recursive-undo.md).

Found by: a tester of retires.
