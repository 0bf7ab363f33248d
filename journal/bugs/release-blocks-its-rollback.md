# A thief's release blocked its own rollback

**Showed:** under Wine or on exFAT it put a folder in `.ridgeline/stage` by another spelling, and every later update failed.

**Cause:** the spellings of `.ridgeline` were a list, and the stage was assumed to hold only files.

**Fix:** the survey compares each folder's inode with those of our own, and the trial of names begins with ours. Folders in the
stage are cleared, which also frees installs that were hit earlier.

**Tests:** `a_release_cannot_reach_the_installs_own_folder_by_its_short_name`,
`links_and_folders_among_an_installs_own_files_are_cleared_and_not_followed`.

**Cost:** two more `stat` calls for each folder.

Found by: the audit of 0.3.0.
