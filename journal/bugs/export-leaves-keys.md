# An export left private keys behind

**Showed:** `overlay export launcher DIR`, `--key` or `--no-keys` into a folder that had been exported to before exited 0,
and the publisher-wide private key was still there for whoever was given the folder.

**Cause:** an export only added files.

**Fix:** before it writes, it searches `keys/`, and the key folder that the old settings name, for anything that parses as a
key which is not for this user, and refuses. Deleting was rejected: the key may be the only copy, and a mistyped folder
would stop a studio's publishing.

**Test:** `an_export_refuses_a_folder_with_a_key_that_is_not_for_its_user`.

**Cost:** replacing a `--key` export's key takes moving the old file out, or a new folder.

Found by: the audit of 0.3.0.
