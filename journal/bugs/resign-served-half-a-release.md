# `key resign` served half a release

**How it showed.** One machine had published a file, and another the whole release. After a revocation `key resign` on
the second skipped that file and signed the manifest, so `update` failed halfway.

**Cause.** A publish recorded only the names that it bound itself. And a release was signed whatever became of its files.

**Fix.** A publish also records the names that it finds bound to its content. A release is left, and listed, if its
manifest or its folder of parts has an older name that stays under a revoked key. That covers files that origins have
lost, in `key undo` too. Leaving it for any older name would let a thief's junk keep it offline.

**Test.** `a_publish_records_the_names_that_it_finds_bound`,
`a_release_is_not_signed_again_without_a_file_but_is_without_a_neighbour`.

**Cost.** A rerun adds 16 bytes a name to the record. Releases are signed in a commit of their own.

Found by: a tester of the operator's tools.
