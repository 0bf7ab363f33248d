# A link that the player repointed during a download was deleted

**Showed:** the player made a shipped link lead to their own folder while `update` was downloading. The commit replaced it, and kept no copy.

**Cause:** the last look before a change asked only whether the path was still a link.

**Fix:** it compares the target with the one that the survey saw.

**Test:** `a_link_that_the_player_repoints_during_the_download_is_kept`.

**Cost:** none.

Found by: a tester of the clients.
