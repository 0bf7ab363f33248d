# `key resign` misjudged keys for one folder

**Showed:** with a narrower new key it exited 0, and the revocation took the game offline. Beside a game server's key, the guide's steps exited 1.
A folder's next key was refused the expiry of the one before.

**Cause:** the command looked at all that the new key reaches, and not at all that the old one has. The registry let a folder's key inherit only from a revoked one.

**Fix:** one rule says which keys a run replaces. Names and expiries go by it, wherever they are. From level 3, a folder's key can take over the unchanged
expiry of an earlier key that reaches no further.

**What the first fix broke:**

| Showed | Cause | Fix |
|---|---|---|
| A later key took over an expiry, and then shortened it | The handover made it the only owner | The registry remembers the earlier keys, and counts them as owners until they are revoked. Only `key resign` hands one over |
| `--all` exited 0 with a wider key's names left | Any other key for the folder, even a revoked one, was taken for the one to replace | Only a valid earlier one is. With no key named, any name that is left in the folder fails the run |
| `--all` beside the old, wider key signed with that key | A key for one folder is tried last | The run signs what it can, and then fails and names the later key |
| A replacement that was given up let any later key take an expiry or a gateway | The registry noted only the old key | It notes the new one too, and the replacement ends with that |
| A paused expiry was passed over in silence | Taking it over would start it | It is listed. It retires nothing before or after the revocation, until it is set again |

**Still open:** an expiry stops if the key that took it over is revoked, though the earlier one is valid. `key revoke` lists it
(`an_expiry_goes_back_to_its_valid_key_if_a_replacement_is_given_up`).

**Tests:** `tests/cluster/undo/replacements.rs`.

**Cost:** a narrower key lists all of its publisher's names twice.

Found by: a tester of keys and rights, and a tester of the first fix.
