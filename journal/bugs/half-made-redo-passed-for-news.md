# A failed redo and a second restore moved a channel back

**Showed:** a redo exited 1, a later backup was restored, and the next redo moved the channel to the older backup's release.

**Cause:** origins took each entry of the last era for news, also those that the redo had replayed on its way.

**Fix:** an entry with the author and date of a lost act counts for nothing, and the earlier state stands.

**Tests:** `a_redo_that_got_halfway_is_no_news_at_the_next_restore`.

**Cost:** none.

Found by: a tester of the operator's tools.
