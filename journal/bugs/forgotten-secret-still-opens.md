# A secret that was forgotten during a read still opened that file

**How it showed.** After `ridgeline_set_secret(NULL)`, later reads gave plaintext, if another read had been under way.

**Cause.** That read stored its opened manifest afterwards.

**Fix.** It is stored only if the secret is still the same.

**Test.** `a_secret_that_is_forgotten_during_a_read_opens_nothing_afterwards`.

**Cost.** None.

Found by: a tester of the clients.
