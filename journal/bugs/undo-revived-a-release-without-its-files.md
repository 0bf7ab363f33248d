# An undo revived a release without its files

**Showed:** a release was live under a revoked key, and its files were signed again already. `retire --undo` raced a retire or an expiry, and exited 0
with the release live and its files held. `update` exited 3.

**Cause:** the undo chose the release only to sign it, and so without its files, but restored every name that it had chosen.

**Fix:** it restores only the names that were held when it chose them. Signing passes over the others if they are retired meanwhile, so the retire wins.

**Test:** `an_undo_that_only_has_to_sign_a_release_does_not_revive_it_without_its_files`.

**Cost:** nothing.

Found by: a tester of the operator's commands.
