# An empty path stood for the current folder

**Showed:** `ridgeline_preload` with `""` succeeded, and left the download in the launcher's current folder. `ridgeline_update`
made `.ridgeline` there, and failed with "cannot use : No such file".

**Cause:** joining a name to an empty path gives a relative one.

**Fix:** every call on an install refuses it as a bad argument.

**Test:** `an_empty_path_is_not_taken_for_the_current_folder`.

**Cost:** none.

Found by: a review of the fixes near it.
