# One address made newly published names fail

**How it showed.** While one address asked for a missing name on 3,000 connections, files that had just been published got 503.

**Cause.** A request for an unknown name waits for the registry in one of a fixed number of places, which went to whoever came first.

**Fix.** Once the places are taken, only a payer who holds a sixteenth of them is refused.

**Test.** `an_address_that_fills_the_pool_with_false_names_keeps_no_new_name_from_another`.

**Cost.** With many addresses, as many requests may wait as there are connections.

Found by: the audit of 0.3.0.
