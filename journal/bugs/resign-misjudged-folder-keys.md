# `key resign` misjudged keys for one folder

**Showed:** with a narrower new key it exited 0, and the revocation took the game offline. Beside a game server's key, the guide's steps exited 1.
A folder's next key was refused the expiry of the one before.

**Cause:** the command looked at all that the new key reaches, and not at all that the old one has. The registry let a folder's key inherit only from a revoked one.

**Fix:** one rule says which keys a run replaces. Names and expiries go by it, wherever they are. From level 3, a folder's key can take over the unchanged
expiry of an earlier key that reaches no further.

**Tests:** the first three in `tests/cluster/undo/replacements.rs`.

**Cost:** a narrower key lists all of its publisher's names. A later key for a folder can take an earlier one's expiry and then shorten it. It could already retire those names.

Found by: a tester of keys and rights.
