# `restore` lacks chunks that were only in a staged file

**Shows:** after a commit is killed, a chunk that was moving between two paths is only in the stage. `restore` did not look there. The chunk was lost for good if the record was then damaged,
or if a backup made hard links and any call took the lock, which deleted linked staged files. The suspected case, a preload or a dry run on a full disk, could not be shown: neither reaches the code that makes room.

**Fix:** only a call that commits deletes a staged file. It first stores the chunks that are needed, unless the record says that the last commit ended. `restore` also searches the stage and the files of the unfinished release.

**Tests:** `bytes_that_are_only_in_a_staged_file_*`, which failed before, and `no_call_on_a_full_disk_deletes_staged_bytes_that_a_replaced_file_needs`, which did not.
