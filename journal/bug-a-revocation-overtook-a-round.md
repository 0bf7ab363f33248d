# A far edge said 410 for a live name while its key was replaced

**How it showed.** With 350 ms between regions, a request that began just after a publish, and before `key resign` and `key revoke`, got 410.
The next one got the file.

**Cause.** A request waits for one round, and until the catalogue has that round's entries. The keys may by then be from a later round,
which has the revocation and not yet the new signatures.

**Fix.** "Revoked" is final only if the edge has heard of no revocation since before the round began. Otherwise it waits for another.

**Test.** `a_revocation_that_overtakes_a_requests_round_is_not_final`.

**Cost.** One more round for a 410 that falls together with a revocation. While keys are revoked in every round for 8 s, such a request gets 504, as a tester saw at 350 ms.

Found by: the promise check.
