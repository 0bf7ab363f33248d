# After `key resign`, an update took twice its rate limit

**Showed:** under `--limit-rate 1MB`, the rest of a large file came at 2 MB/s, and the report counted half of it.

**Cause:** each burst is a new reader of the same open file, which still had the old binding. Each asked for its bytes, met the new key, took the new binding
for itself alone, and asked again. So did every read of a `File` that a launcher kept.

**Fix:** a reader leaves the later binding with the file and its clones, and new readers begin with that.

**Test:** `a_file_that_was_signed_again_is_fetched_twice_only_by_the_read_that_finds_that_out`.

**Cost:** an open file keeps each binding that it has outlived.

Found by: a tester of the clients.
