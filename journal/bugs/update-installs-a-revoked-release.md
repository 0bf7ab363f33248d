# `update` installed a revoked release

**Showed:** an update that had all its bytes was paused, its key was revoked, and 12 s later it installed the release.

**Cause:** only downloads check the key, and copying, checking and syncing can take any time.

**Fix:** syncing moved out of the commit, and the key is proved between the two. A release that was signed again passes.

That left a pause among the renames, so the commit also ends by checking the key's lease, and is taken back if that fails.
Every rename then comes before a moment at which the key was leased. Giving up on any commit that outlasts a lease
would have been simpler, but a slow disk would never finish one.

**Tests:** `a_release_that_is_revoked_after_its_download_is_not_installed`, and its twin for one that is signed again;
`a_release_that_is_revoked_among_its_renames_is_taken_back`, `a_slow_commit_ends_though_its_key_is_replaced_meanwhile`.

**Cost:** a new bulletin for each call, so an update that loses every edge at its very end fails, and keeps what it staged.
A commit of over 8 s needs an edge at its end too.

Found by: the audit of 0.3.0.
