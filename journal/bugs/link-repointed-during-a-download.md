# A link that the player repointed during a download was deleted

**Showed:** the player made a shipped link lead to their own folder while `update` was downloading. The commit replaced it, and kept no copy. Where a release changed only a file's mode, and the player
had put a link there, the link's own 0777 was taken for the mode, and the file outside the install became 0666.

**Cause:** the last look before a change asked only whether the path was still a link, and a change of mode took no look.

**Fix:** it compares the target with the one that the survey saw. A mode is set only on a file. Otherwise the commit is taken back, and the next one displaces the link.

**Tests:** `a_link_that_the_player_repoints_during_the_download_is_kept`, and `a_change_of_mode_follows_no_link_that_was_made_during_the_update`.

**Cost:** none.

Found by: a tester of the clients.
