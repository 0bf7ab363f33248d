# A rerun of `retire --now` forgot what keeps the bytes

**How it showed.** It said "already retired", with an empty `bytes_kept_by`, while the bytes were on the origins. If the first run had
no origin, the rerun also left the release's block. And a name that had been published again was called deleted while its first tree
was kept for a neighbour.

**Cause.** Copies were sought only for the names that the run changed, and only in their latest trees.

**Fix.** `--now` also looks back on the names that it would have taken, had they not been gone. It deletes their copies, and
`Remains::of` then says what is left, by their latest and their first trees. `key undo --discard --now` says the same.

**Tests.** `a_rerun_lists_the_names_that_still_keep_the_bytes`, `a_rerun_deletes_the_copies_that_the_first_run_could_not_find` and
`a_file_is_not_called_deleted_while_the_tree_that_it_had_first_is_kept`, in `tests/cluster/undo/remains.rs`.

**Cost.** One more listing of the names. `--older-than` does not look back, since its folder may have years of them.

Found by: a tester of the fixes.
