# A test missed a revocation in the certificate

Found by running the registry's tests on a busy machine.

**How it showed.** `a_replica_that_was_never_installed_is_named_and_can_be_started_or_expelled` failed 2 of 150 times: the first round after a reboot seemed to lack an acknowledged revocation.

**Cause.** The test was wrong. Witnesses can vouch for an earlier state and add the revocation in the certificate, which relays and players apply. The test read only the tables.

**Fix.** The tests' `next_round` waits for a round whose certificate adds nothing. So the tables must still get the revocation, and a round that has it in neither place still fails.

**Cost.** None.
