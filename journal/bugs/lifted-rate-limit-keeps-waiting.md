# Lifting the rate limit left a download waiting

**Showed:** after 1 kB/s, an update still slept off its last burst, for minutes.

**Cause:** `Pacer::pay` slept until a time that was fixed when the burst was let through.

**Fix:** it keeps the bytes that are owed, and works the time out again whenever the limit changes.

**Tests:** `a_limit_that_is_lifted_or_raised_frees_those_who_wait`.

**Cost:** none.

Found by: the audit of 0.3.0.
