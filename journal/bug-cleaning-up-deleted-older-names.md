# Cleaning up after a thief deleted the owner's names

**How it showed.** A thief published a release under the name of the studio's folder. `retire --now --free` and `key
undo --discard --now` then deleted the older files in it.

**Cause.** No edge serves a revoked manifest, so both guessed: one took every older revoked name, the other those of the
last 300 s.

**Fix.** `retiring::Parts` answers yes, no or unsure for both. It reads the manifest from an origin. A thief's manifest
may list the owner's names, so under a revoked key yes also needs the pattern that one publish leaves in the catalogue
(`footprint.rs`): unbroken positions or a tree that spans the gap, byte order, full trees, and one key. Unsure names are listed and left.
Refusing outright would have left no way to free the thief's name.

The pattern alone was tried first. It took a batch of 4,096 replays for a release's first commit, and a large neighbour
that was the entry before for its first file.

If a name beside the thief's first release is unsure, `key undo` leaves that release too. Freeing it first was tried, but
the next pass then found no release, and signed the unsure names as older.

**Test.** `freeing_a_thiefs_release_leaves_the_older_names_under_it`,
`discarding_a_thiefs_first_release_leaves_the_older_names_under_it`, `a_neighbour_under_another_key_is_not_taken`, and
`names_that_look_like_a_releases_first_commit_are_not_deleted_with_it`.

**Cost.** A new question to origins. If none answers it, every older name under the release is unsure. So are the first files of a
revoked release if a commit ended just where a tree did.

**Left open.** A thief's manifest can list a neighbour of over 4 MiB that the same key bound in the same second, that sorts
first and is the very entry before. It then goes with the release, since the catalogue does not show where a commit
begins. Taking only the names that share the manifest's tree was tried, and closes this. But every large file of every
revoked release is then unsure, and the way on is `--recursive`, which takes all neighbours. A date before every commit
would close it too, but changes a logged rule, so that no replica could return to 0.3.0. The test is
`a_large_neighbour_that_sorts_first_and_is_the_entry_before_is_not_taken`.

Found by: the audit of 0.3.0.
