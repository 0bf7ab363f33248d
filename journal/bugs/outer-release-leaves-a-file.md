# Deleting an outer release left one of its files in silence

**How it showed.** A release listed `data/level`, and another was later published as its `data`. `retire --now` of the outer
one exited 0, and that file was still served. If the inner one was held and listed the file too, it was deleted, and the inner one
could not be brought back.

**Cause.** `retire` dropped every name under a live inner release before it read the manifest, and passed over a held one.

**Fix.** The manifest judges those names too. A file that a live inner release may need is then seen to be spared, and `--now` refuses
before any change. It also refuses if a held one needs it. An inner release's files that the manifest does not list are in no doubt,
even under a revoked key.

**Tests.** `deleting_a_release_leaves_no_file_of_it_served_in_silence`, `deleting_a_release_takes_no_file_from_a_held_one_inside_it`,
`a_thiefs_release_over_the_owners_is_deleted_with_no_doubt_about_their_files`.

**Cost.** Deleting the outer one then takes `--recursive`, or retiring the inner one first.

Found by: a tester of the fixes to publishing.
