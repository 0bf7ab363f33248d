# A recursive purge missed a name whose publish a restore had lost

**Showed:** `retire FOLDER --recursive --now` exited 0. Origins kept the lost name's bytes for the hold, and the job's rerun served it again.

**Cause:** the purge took its names from the registry alone.

**Fix:** in a registry that has been restored, it also asks each origin for the files in the folder that no name is bound to. It has those names barred, and then erased.

**Not taken:** refusing the purge until the redo. A leak would be served as delivery resumes, and a purge after the redo missed the name too.

**Tests:** `a_recursive_purge_before_the_redo_misses_no_name_whose_publish_was_lost`, `a_recursive_purge_after_the_redo_erases_the_lost_publishes_in_its_folder_and_no_others`.

**Cost:** each origin lists the publisher's unbound trees. The list does not tell a lost publish from an unfinished upload, so those in the folder are ended and barred too.
The names count toward the 65,536 bars. A lost name that origins no longer hold is not found.

Found by: a tester of restores.
