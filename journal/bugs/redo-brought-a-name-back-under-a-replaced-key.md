# A redo exited 0 with a name back under a replaced key

**Showed:** a name was held during `key resign`, and its undo was lost. The redo brought it back under the old key, and revoking that took it offline.

**Cause:** the undo had signed it again, which the root key cannot do. The redo only printed a reminder, as for any lost signature, though the key already counted as replaced.

**Fix:** it exits 1 and names the command, as `retire --undo` does where it cannot sign.

**Not taken:** holding delivery back until then. The name is served meanwhile, and every other publisher would wait.

**Tests:** `a_redo_notices_that_it_brings_a_name_back_under_a_replaced_key`.

**Cost:** a redo can exit 1 although delivery has resumed. It says so.

Found by: a tester.
