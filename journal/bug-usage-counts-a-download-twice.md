# `usage` counts one download as two or three

**Shows:** one update by a delta of 2 kB counts as 2 downloads, one `get` of a secret file as 2, and one of a secret release as 3. The bytes are right.

**Cause:** a download is a manifest's or delta's bytes over its size. The client reads the first segment for its header, and then reads the file, so one
that fits in a segment comes twice. That is by reading the code, and was not traced.

**Still open, and no fix was tried.** The client could keep the header's segment for the read that follows. Those bytes must then still reach a preload, and
be released only under a lease. Launchers of 0.3.0 would go on counting twice.

**Test:** `one_get_of_a_secret_file_is_one_download` is expected to fail.

Found by: a tester of plain use.
