# An update said "revoked" after two replacements of the key

**How it showed.** 400 ms from its edges, with a key replaced twice 6 s apart, 3 of 60 updates exited 4 at their end. The release was under a valid key throughout.

**Cause.** Before its commit an update checks its key, and opens the release again if that is revoked. It did so only once.

**Fix.** It repeats that until a key is valid. Each turn needs a further key, since no name opens under one that is known to be revoked.

**Test.** `a_release_whose_key_is_replaced_again_and_again_is_installed`.

**Cost.** None.

Found by: a tester of the clients.
