# A live name was reported as revoked

**How it showed.** One edge showed a thief's binding of a name that had been freed and published again, and the get
exited 4. So did a download whose key was replaced while its edge could answer no look-up, and it lost its part.

**Cause.** `File::find_again` took other content under the name as a revocation, though nothing had been read
yet. It also turned every failure into "revoked" once the old key was.

**Fix.** A call that is still opening the name starts over, now knowing that key to be revoked. Only a denial
becomes "revoked", and a time-out stays one. A liar could also answer "revoked" to an honest "not found", and the
later word won. Now a third edge decides, and with none the call is unavailable.

**Tests.** `one_edge_cannot_revoke_a_name_that_was_freed_and_published_again`,
`one_edge_cannot_make_an_absent_name_a_revoked_one` and `an_outage_while_a_key_is_replaced_is_no_revocation`.

**Cost.** One more look-up after an edge has shown a revoked binding.

Found by: the audit of 0.3.0.
