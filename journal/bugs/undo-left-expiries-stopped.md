# `key undo` left expiries stopped

**Showed:** a thief set the operator's expiry again with the same span, and it stopped with the key. So did one that the owner had set with that key,
even with `--trust-older`. The undo exited 0.

**Cause:** the undo looked only at logged changes, and a change of the key alone was not logged.

**Fix:** the undo starts from all expiries that are under the stolen keys. From level 3, the registry logs a takeover from the root key or from a later key.

**Tests:** `an_expiry_that_the_thief_set_again_as_it_was_runs_again`, `an_expiry_that_stopped_with_the_stolen_key_runs_again_on_the_owners_word`.

**Cost:** an undo exits 1 until the owner has decided on each stopped expiry.

Found by: a tester of keys and rights.
