# A longer expiry on a subfolder was ignored

Now [only the nearest expiry acts](thief-had-the-owners-expiry-retire-a-folder.md), whatever its span.

**Showed:** `expire` listed ten years for a folder, and the two seconds of the folder above it took its files.

**Cause:** each expiry went through all the names under its folder.

**Fix:** an expiry passes over folders inside it that have a longer one, even if that one's key is revoked, since
keeping is the safe side. Refusing such pairs would have left those that are already stored.

**Test:** `a_longer_expiry_holds_inside_a_shorter_one`.

**Cost:** a key for a folder can keep its names past an expiry above it. `expire` lists that.

An inner expiry whose key is revoked still holds off the outer one, since a key may merely have been replaced. The
list says so.

Found by: the audit of 0.3.0.
