# A thief put older names beyond `key undo`

**How it showed.** A thief with two keys revoked one, and published one of the game's files again with the other. `key
undo` then left the game offline.

**Cause.** The file had new trees, and only a name with its old trees counted as the owner's.

**Fix.** The same content is enough. Origins check the trees against the digest before they sign a receipt.

**Test.** `an_older_file_that_the_thief_bound_to_other_trees_comes_back`.

**Cost.** Nothing.

Found by: the audit of 0.3.0.
