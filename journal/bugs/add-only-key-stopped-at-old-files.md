# A new add-only key stopped at the old key's files

**Showed:** after a game server's key was revoked and replaced, `publish --each` failed at the first old replay, and published few new ones or none.

**Cause:** the old files needed signing again. The refusal of that ended the whole run.

**Fix:** such files are set aside beforehand, each with its own message.

**Tests:** `a_key_that_only_adds_publishes_new_files_beside_those_of_a_revoked_key`.

**Cost:** up to two more questions to the registry if some files are under another key.

Found by: a tester of keys and rights.
