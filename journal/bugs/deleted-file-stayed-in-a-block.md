# A deleted file stayed in its release's block

**How it showed.** After `retire RELEASE`, `retire RELEASE/file --now` said "deleted". Origins still had the bytes, in the
held `.ridgeline/block-0`.

**Cause.** A release keeps copies of its files in its own parts, and only the name that was given went.

**Fix.** `retiring::copies` finds the parts of each retired release whose manifest lists the file, and they are deleted
first. That loses nothing, since such a release cannot be brought back without the file. With `--free` they go last:
at first a free that the registry refused had already deleted them (`a_free_that_is_refused_deletes_no_part_of_the_release`).

**Test.** `deleting_a_file_of_a_held_release_deletes_the_parts_that_copy_it`.

**Cost.** It reads those manifests from an origin. If none gives one, nothing is deleted on a guess: the parts stay, with a
warning.

Found by: a tester of origins.
