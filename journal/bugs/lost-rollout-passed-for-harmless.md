# Delivery resumed by itself without a lost rollout or channel

**Showed:** installs went back a release, a repeated job restarted an aborted rollout, and `key undo` left a thief's new channel.

**Cause:** origins compared only the rows that the restored tables had, and nothing is replayed once delivery has resumed.

**Fix:** any lost row, retire, undo or move holds delivery back.

**Tests:** `an_undo_ends_a_thiefs_rollout_that_a_redo_made_again`.

**Cost:** more restores wait for a redo.

Found by: a tester of the fixes to restores.
