# `usage` counts one download as two or three

Overtaken by [level 2 of the data port](../data-port-level-2.md), where players report their downloads.

**Shows:** one update by a delta of 2 kB counts as 2 downloads, one `get` of a secret file as 2, and one of a secret release as 3. The bytes are right.

**Cause:** a download is a manifest's or delta's bytes over its size. The client read the first segment for its header, and then read the file, so one
that fits in a segment came twice. A `get` with a secret also read the compressed manifest when it had the plain one, and read a whole release's manifest
once to look for a single file and once to install.

**Fix:** a call keeps the segments of a header of up to 64 KiB for its later reads, and releases them only under a lease. It does not while it uses a preload, whose bytes are
unverified and which must get all that is downloaded. `get` hands on the manifest that it has.

**Tests:** `one_get_of_a_secret_file_is_one_download` and `one_update_by_a_small_delta_or_get_of_a_secret_release_is_one_download`.

**Cost:** up to 64 KiB of memory for each manifest or delta that a call reads.

**Still open** for launchers of 0.3.0, calls that use a preload, and a `get` that reads only the header for
its secret, which adds that header's share of the manifest. `one_get_of_a_public_release_with_a_needless_secret_is_one_download` is expected to fail.
The other cases are by reading the code.

Found by: a tester of plain use.
