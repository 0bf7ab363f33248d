# A `get` that was killed and repeated left an install

**Showed:** `get RELEASE -o DIR` was killed in its commit. The rerun left `.ridgeline` behind, so a later `get` of an add-on into that folder was refused as another game.

**Cause:** `get` keeps the record only of a folder that was an install before, and the rerun took the first run's record for that.

**Fix:** such a commit first makes an empty file, `passing`, which goes last. Any other commit deletes it. A launcher of 0.3.0 does not, so the mark counts only while no channel has been followed.

**Test:** `a_get_that_was_killed_leaves_no_install_once_it_is_repeated`.

**Cost:** none.

Found by: a tester of the clients.
