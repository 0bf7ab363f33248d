# A publisher checked one file and published another

**How it showed.** A game server put a link to the uploader's key in a replay's place, and `publish --each` served the key.
`--follow` published any link's target, and hung on a pipe. `ingest` took a secret's bare digits. One file of 64 hex digits
stopped every other replay.

**Cause.** Each step opened the path again. Each caller made its own use of the search for keys.

**Fix.** A source is opened once, beneath its folder and through no link. `Publisher::check` searches that handle and makes the
item, which expects the bytes that were searched. Its refusal is a fault of that file alone.

**Test.** `a_link_that_takes_a_files_place_is_not_read`, `no_link_or_pipe_is_published_as_a_piece`,
`a_secrets_bare_digits_are_refused_and_a_checksum_is_not`, `a_file_that_may_be_a_key_stops_no_other`.

**Cost.** Handles are limited, so `--each` sends 4,096 files at a time and a stream 64 pieces. A link inside a stream's folder is
refused too.

**What failed, and what is left.** A release's files are still read by path, since there may be 200,000. The folder is listed and
hashed again before the commit. That left a file which was rewritten between the search and the first hashing, with no trace in its stamp.
So the search keeps each file's digest, and the manifest must have the same (`a_file_that_is_swapped_after_the_search_is_not_published`).

Opening without blocking at first failed on a file server's lease (`a_file_servers_lease_is_waited_out`).

Found by: a tester of publishers' rights, and a review.
