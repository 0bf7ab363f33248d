# `retire --undo` took a neighbour for a file of the release

**How it showed.** An older name under a release was not in its manifest, and was retired after it. Undoing the release's
retire served that name again. If it had been deleted, the undo was refused, and `key undo` called the release lost.

**Cause.** Every older name under a held release counted as one that it may need.

**Fix.** `retiring::keep_needed` reads the manifest from an origin. Only if none gives it are all older names needed.

**Test.** `undoing_a_releases_retire_neither_needs_nor_revives_a_neighbour`.

**Cost.** An undo reads each release's manifest. All origins are asked at once, so that one that hangs costs no time.

Found by: a tester of the operator's tools.
