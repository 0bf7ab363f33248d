# `retire --undo` of a deleted release succeeded

**Showed:** it exited 0 with "brought back". The release stayed gone, and an older name under it, which was retired on purpose, was served again.

**Cause:** a deleted name was refused only if nothing was held under it. With no manifest to read, every older name there counted as the release's file.

**Fix:** without `--recursive`, an undo of a deleted name exits 3 at once.

**Test:** `an_undo_of_a_deleted_release_fails_and_brings_back_no_neighbour`.

**Cost:** nothing.

Found by: a tester of the operator's commands.
