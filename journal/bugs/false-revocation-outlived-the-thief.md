# A stolen replica's false revocation outlived the thief

**How it showed.** A node followed a stolen replica whose table listed a publisher's key as revoked. Back with the true registry, it still
refused that key, for good. So a few seconds with a thief could take every publisher off a relay, until its data folder was emptied.

**Cause.** A node never forgets a revocation, and took each on the word of the bulletin's signer. The row carries the signature of the operator
or of the key, which only the registry checked.

**Fix.** A node purges and remembers a key only if that signature holds, by the registry's own rule. A key whose row has a false one is not
served while it is so listed.

**Test.** `a_thiefs_false_revocation_is_forgotten_with_the_thief`.

**Cost.** Up to three checks of a signature for each revocation, once.

Found by: a review of the follower.
