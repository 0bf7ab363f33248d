# `retire --now` deleted a neighbour

**How it showed.** Deleting a held release also deleted a file under its name that had been published and retired
separately.

**Cause.** Every hold that was later than the release's counted as one of its files.

**Fix.** `retiring::Parts` decides: a later name is never a file of the release, and an older one only if it was bound
with it.

**Test.** `deleting_a_held_release_leaves_the_holds_of_its_neighbours`.

**Cost.** `--now` exits 1 while older names are left that may be the release's.

Found by: the audit of 0.3.0.
