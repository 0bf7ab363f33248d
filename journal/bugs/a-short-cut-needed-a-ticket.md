# An update failed for a ticket that only a short cut needed

**How it showed.** A buyer who had skipped a release, and had a ticket for the latest, could not update. Nor could a tester go back from a paid beta to the free game.
A ticket that expired during `get` deleted the partial file.

**Cause.** Looking for deltas and ancestors opens other releases' names, and `optional` did not take "needs a ticket" for "go another way". Only an outage counted as a failure that may pass.

**Fix.** Both now count a missing ticket. What the release itself needs still fails with exit 6.

**Tests.** `releases/tickets.rs`.

**Cost.** None.

Found by: a tester of delivery.
