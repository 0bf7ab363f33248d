# `update` installed a revoked release

**Showed:** an update that had all its bytes was paused, its key was revoked, and 12 s later it installed the release.

**Cause:** only downloads check the key, and copying, checking and syncing can take any time.

**Fix:** syncing moved out of the commit, and the key is proved between the two. A release that was signed again passes.

**Tests:** `a_release_that_is_revoked_after_its_download_is_not_installed`, and its twin for one that is signed again.

**Cost:** a new bulletin for each call, so an update that loses every edge at its very end fails, and keeps what it staged.
