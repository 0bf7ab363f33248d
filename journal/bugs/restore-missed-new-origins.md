# A restore did not hear the origins that were added since

**Showed:** after every origin had been replaced, the old ones said that nothing was lost. A retired release was served, and a paid folder was free.

**Cause:** delivery waited only for the origins in the backup.

**Fix:** the era's permit carries the present records of origins too. An origin also remembers which others there were, and neither it nor
the redo resumes delivery while the registry has no record of one, as with an old operator's folder.

**Tests:** `origins_that_were_added_since_the_backup_are_heard`.

**Cost:** an origin that was issued and never started must be started or expelled, or the redo needs `--force`.

Found by: a tester of restores.
