# A rerun of `retire --undo` left a release offline

**How it showed.** The undo of a release under a replaced key was interrupted after it had brought the names back, and before it had signed them. The
rerun said "is not retired" and exited 0, while edges answered 410. After an interruption before the release itself was back, the rerun signed it
without its files.

**Cause.** For `--undo` a live name had nothing left to do.

**Fix.** A live name under a revoked key is signed too if it is in the record, and otherwise listed with exit 4. A release that needs such a name is
left, as `key resign` leaves it.

The first version had three faults. With no manifest to read, it took a neighbour that had been retired on purpose for a file of the live release, and
served it. On a machine with no publisher's key, one offline name kept all the held ones retired. And a repeated undo exited 4 for an offline delta.

**Tests.** `a_rerun_of_an_undo_signs_what_the_first_run_only_brought_back`, `an_undo_signs_no_release_whose_file_stays_offline`,
`an_undo_of_a_live_release_takes_no_retired_neighbour_for_a_file`, `a_name_that_cannot_be_signed_here_keeps_no_other_retired`.

**Cost.** `--recursive --undo` exits 4 while a thief's names are live in the folder.

Found by: a tester of the operator's tools.
