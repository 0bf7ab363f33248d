# `key undo` signed the first files of a thief's slow publish

**How it showed.** A thief's publish bound some files, another channel moved, and the publish then ended with its own move. With that
move as `--since`, the first files were signed as the owner's, and the command exited 0. So was the whole release, if the publish
had waited over 30 s for a slow origin before its move, or been run again.

**Cause.** A name was in doubt only if it had been bound in the last 300 s, and after any other move.

**Fix.** Any name that the manifest lists is in doubt, however old. So is a release whose publish logged that it was to end in a move.
All are left offline with their entries, for the user to give the
right one. `--now` also names those that are retired already, and that it cannot free on the manifest's word.

**Test.** `a_file_of_the_thiefs_first_release_is_not_signed_for_being_older_than_another_move`,
`a_thiefs_release_is_not_signed_for_having_waited_long_before_its_move`,
`a_retired_release_that_cannot_be_freed_on_its_word_is_named`.

**Cost.** A thief who lists the owner's names makes the owner give an entry number.

Found by: a review of the fix.
