# After a kill, the player's links were deleted

**Showed:** an update was killed before it reached them, and the next replaced them with no copy.

**Cause:** the record has no targets, so any link where one was to come counted as ours.

**Fix:** such a link is ours only with the target of the new or the installed manifest. Any other is displaced.

**Tests:** `the_players_links_outlive_a_killed_update`.

**Cost:** after a kill and a rollback, a link of the abandoned release is displaced needlessly.

Found by: the audit of 0.3.0.
