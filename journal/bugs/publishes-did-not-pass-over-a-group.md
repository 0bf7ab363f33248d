# Publishes did not pass over a group that was full, down or removed

**How it showed.** A patch with a delta failed in a full group. `--each` published no new file while the group of the older ones was down. An upload failed for good
when its group was removed meanwhile. A gateway answered 503 for files that it had published.

**Cause.** The patch's second try still borrowed blocks, which tie it to their group. A batch had one outcome for all its calls, whichever group had failed.
And a removed group's refusal was taken for the request's own fault.

**Fix.** A release whose group fails is made again with blocks of its own. A batch is split by spread group, and after a group's failure its new names are tried
alone. `--each` sends new names first. An upload that finds no majority starts again if the account's groups have changed.

**Test.** `a_patch_that_borrows_blocks_passes_over_a_full_group`, `a_new_replay_passes_over_the_group_of_the_older_ones_while_that_is_down`,
`an_upload_whose_group_is_removed_meanwhile_goes_to_the_heir`, `calls_that_share_a_batch_fail_only_with_their_own_group`.

**Cost.** One more look-up for `--each` with several groups. It still exits 5 while it cannot check the older files.

Found by: testers of groups and of the gateway.
