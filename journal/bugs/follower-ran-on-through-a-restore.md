# `publish --follow` ran on through a restore

**How it showed.** It moved its channel to playlists whose earlier pieces the restore had lost, and exited 0. With `--each` it never published the lost files again.

**Cause.** Both remember what they have published.

**Fix.** Each publish hears the registry's era. When that has changed, a stream starts over before it moves its channel, and a folder is gone through again.

**Test.** `tests/cluster/undo/restores/followers.rs`.

**Cost.** A follower notices only with its next file.

Found by: a tester of restores.
