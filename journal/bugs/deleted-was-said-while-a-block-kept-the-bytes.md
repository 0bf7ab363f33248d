# `retire FILE --now` said "deleted" while a release's block kept the bytes

**How it showed.** With the origins down, `--now` of a retired release's file warned, printed "deleted" and exited 0. The release's
block, which has a copy of the file, stayed held. It said the same, with no warning, of a block that had been brought back and that a
live release above it might need.

**Cause.** The report knew only of names that share a tree with the file. Blocks and deltas that the command left were not among them.

**Fix.** They join that list, so the command says "withdrew" and names them, also in `bytes_kept_by`. It deletes nothing more: without
the manifest, the file may be only a neighbour of the release.

**Tests.** `a_file_is_not_called_deleted_while_the_blocks_of_an_unread_release_may_have_it` and
`a_file_is_not_called_deleted_while_a_block_that_must_stay_has_it` in `tests/cluster/undo/guesses.rs`.

**Cost.** While the manifest is unreadable, the list may name blocks that have no copy.

Found by: a review of the fix.
