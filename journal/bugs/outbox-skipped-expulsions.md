# `overlay submit` never sent the expulsions behind a revocation

**Showed:** with three witnesses gone, every run exited 5 at the revocation and skipped the files that would have cured that.

**Cause:** any exit 5 was taken for an unreachable registry.

**Fix:** changes of nodes need no witnesses, so they are skipped only after one of their own kind has gone unanswered.

**Tests:** `dead_witnesses_are_expelled_behind_a_revocation_that_waits_for_them`.

**Cost:** with the registry down, a run may wait out one more time-out.

Found by: a review.
