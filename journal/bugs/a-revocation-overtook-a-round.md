# A far edge said 410 for a live name while its key was replaced

**How it showed.** With 350 ms between regions, a request that began just after a publish, and before `key resign` and `key revoke`, got 410.
The next one got the file.

**Cause.** A request waits for one round, and until the catalogue has that round's entries. The keys may by then be from a later round,
which has the revocation and not yet the new signatures.

**Fix.** "Revoked" is final only if the binding's own key was known to be revoked before the round began. Otherwise it waits for another.

**Failed try.** The first fix compared the count of all revocations. While other keys were revoked in every round, a revoked name then
got 504, as a tester saw at 350 ms.

**Tests.** `a_revocation_that_overtakes_a_requests_round_is_not_final`, `a_revoked_name_is_gone_while_other_keys_are_revoked_without_pause`
and `a_request_that_waits_for_its_first_bytes_is_not_held_up_by_other_keys_revocations`.

**Cost.** One more round for a 410 if the edge learns of the revocation, or of the name, during the request.

Found by: the promise check.
