# A proxy's password was sent for ever once it had worked

**Showed:** a launcher downloaded through a proxy, and the password was then changed. Its next call sent the old one 100 times in 20 s,
which locks an account.

**Cause:** the verdict on the password could be set only once.

**Fix:** every answer updates the verdict. A refused tunnel ends the password, and so do challenges for two edges with no success between them.

**Tests:** `a_password_that_has_worked_is_sent_no_more_once_it_is_refused`, `edges_that_challenge_do_not_end_a_password_that_works_in_between`.

**Cost:** a proxy that refuses a right password by mistake needs a new `Client`. Requests that have left before the first refusal still carry the password.

Found by: a tester of launchers.
