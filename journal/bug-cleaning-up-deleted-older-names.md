# Cleaning up after a thief deleted the owner's names

**How it showed.** A thief published a release under the name of the studio's folder. `retire --now --free` and `key
undo --discard --now` then deleted the older files in it.

**Cause.** No edge serves a revoked manifest, so both guessed: one took every older revoked name, the other those of the
last 300 s.

**Fix.** `retiring::Parts` answers yes, no or unsure for both. Without a manifest, yes needs the pattern that one
publish leaves in the catalogue (`footprint.rs`): unbroken positions or full commits, byte order, and full trees. Unsure
names are listed and left. Refusing outright would have left no way to free the thief's name.

If a name beside the thief's first release is unsure, `key undo` leaves that release too. Freeing it first was tried, but
the next pass then found no release, and signed the unsure names as older.

**Test.** `freeing_a_thiefs_release_leaves_the_older_names_under_it`,
`discarding_a_thiefs_first_release_leaves_the_older_names_under_it`, and the test in `footprint.rs`.

**Cost.** A file that was published before its release has to be retired by name. A neighbour of over 4 MiB that sorts
first, and is the very entry before the release's first, still passes for one of its files.
