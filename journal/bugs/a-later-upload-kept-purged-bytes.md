# A later upload kept purged bytes

**How it showed.** `retire --now` said "deleted", while a dead upload that had come after the hold had the bytes inside a longer file.

**Cause.** Uploads were looked for only at the moment of erasing, and only by their hooks.

**Fix.** The commit that erases a file keeps the fingerprints of its chunks. A purge compares every chunk of each unfinished upload with those.

**Tests.** `an_unfinished_upload_that_came_after_the_hold_keeps_no_purged_byte`, `an_unfinished_upload_that_stored_a_short_stretch_itself_keeps_no_purged_byte`.

**Cost.** Up to 64 MiB of rows in the index, and a read of each erased tree's header. The time was not measured.

**Left.** Older fingerprints are forgotten (`the_chunks_of_an_erased_file_are_known_after_any_number_of_others`). A stretch with no whole chunk is not found.
A disk that is nearly full keeps fewer, since one commit could otherwise need 32 MiB before it freed anything.

Found by: a review.
