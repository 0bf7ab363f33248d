# `ridgeline_read` returned another file's bytes

**Showed:** a secret release's name was freed and bound anew, and a client that had read it before got the wrong file with OK.

**Cause:** the client kept the old manifest, and found the new blocks by name. Under one secret they decrypt.

**Fix:** each chunk's hash is checked, and the C library asks `SecretFile::is_current` before it uses the kept manifest.

**Tests:** `a_read_after_a_name_was_freed_gives_the_file_that_it_stands_for_now`.

**Cost:** one look-up of the release for each read.

Found by: the audit of 0.3.0.
