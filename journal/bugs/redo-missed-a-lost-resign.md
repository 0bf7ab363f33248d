# A redo did not notice a lost `key resign`

**Showed:** names were signed again after the backup, and their old key was revoked. The revocation came back, the signatures did not, and the redo exited 0 with the names offline.

**Cause:** origins compared each name's fate and content, and not its key.

**Fix:** they keep the last key too, and tell the redo up to 256 such names for each old key. It looks those up, and names the command to repeat. It exits 1 if the old key is revoked.
The root key cannot sign names, so it cannot repeat the command itself.

**Not taken:** listing every live name under a revoked key. A thief's names are meant to stay offline, so each such redo would need `--force`.

**Tests:** `a_redo_notices_that_a_revoked_keys_names_had_been_signed_again`, `a_redo_only_reminds_of_a_valid_keys_lost_resign`.

**Cost:** 17 more bytes for each name in an origin's summary of the old era. If only signatures were lost, delivery resumes by itself, as it does after lost publishes.

Found by: a tester of restores.
