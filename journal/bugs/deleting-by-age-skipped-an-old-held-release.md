# Deleting by age skipped the files of an old, held release

**How it showed.** `retire RELEASE/data --recursive --older-than 30d --now` said "nothing is due", although the release was older than that and retired.

**Cause.** To keep a young held release whole, `--older-than` spared every file of a held release that it did not delete. One above the
named folder is never among those, whatever its age.

**Fix.** Releases above the folder are judged by the same age. An old one loses the files, and its blocks, as it does without `--older-than`.

**Tests.** `deleting_by_age_takes_a_folder_of_an_old_release_that_is_held`, and for the other side
`deleting_by_age_takes_no_old_file_from_a_young_release_that_is_held`.

**Cost.** Two queries for each folder above the name.

Found by: a review of the earlier fix.
