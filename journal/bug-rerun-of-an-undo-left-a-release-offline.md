# A rerun of `retire --undo` left a release offline

**How it showed.** The undo of a release under a replaced key was interrupted after it had brought the names back, and before it had signed them. The
rerun said "is not retired" and exited 0, while edges answered 410. After an interruption before the release itself was back, the rerun signed it
without its files.

**Cause.** For `--undo` a live name had nothing left to do.

**Fix.** A live name under a revoked key is signed too if it is in the record, and otherwise listed with exit 4. A release that needs such a name is
left, as `key resign` leaves it.

**Tests.** `a_rerun_of_an_undo_signs_what_the_first_run_only_brought_back`, `an_undo_signs_no_release_whose_file_stays_offline`.

**Cost.** `--recursive --undo` exits 4 while a thief's names are live in the folder.

Found by: a tester of the operator's tools.
