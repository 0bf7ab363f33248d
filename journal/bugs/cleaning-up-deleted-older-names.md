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
that was the entry before for its first file. Pattern and manifest together still did, if the thief listed that neighbour and committed
in the same second, since the catalogue does not show where a commit begins. So they are enough only for a retire, which can be undone.
`--now` and `--discard` take just the names that also share the manifest's tree, which the thief must have made. An entry before every commit would
prove more, but would cost each publish a second round, and say nothing of what is bound already.

If a name beside the thief's first release is unsure, `key undo` leaves that release too. Freeing it first was tried, but
the next pass then found no release, and signed the unsure names as older.

**Test.** `freeing_a_thiefs_release_leaves_the_older_names_under_it`,
`discarding_a_thiefs_first_release_leaves_the_older_names_under_it`, `a_neighbour_under_another_key_is_not_taken`,
`names_that_look_like_a_releases_first_commit_are_not_deleted_with_it`,
`a_large_neighbour_that_sorts_first_and_is_the_entry_before_is_not_taken`, and
`a_large_file_of_a_revoked_release_is_retired_with_it_but_not_deleted_on_its_word`.

**Cost.** A new question to origins. If none answers it, every older name under the release is unsure. So are the first files of a
revoked release if a commit ended just where a tree did. Deleting a revoked release that has a file over 4 MiB, or more than one tree of small
ones, takes a second command: `--recursive`, or `key undo` with the entry of its first file.

Found by: the audit of 0.3.0.
