# A relay wrote purged bytes after its cache's disk had hung

**How it showed.** A name was deleted with `retire --now` while its bytes waited for a hung disk. When that came back after 20 s, the relay
wrote them and kept them. It did not serve them.

**Cause.** A retired name is erased again for 16 s, and nothing took its records out of the writer's queue.

**Fix.** Each time that the writer erases retired names, it also drops what is queued of them.

**Test.** `a_writer_that_has_hung_for_long_writes_no_name_that_was_retired_meanwhile`.

**Cost.** None.

Found by: the promise check.
