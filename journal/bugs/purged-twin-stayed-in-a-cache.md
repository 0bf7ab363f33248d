# Purged bytes stayed in a relay's cache after their twin was evicted

**Showed:** in a unit test only. Two names had the same bytes. The first was purged, and the bytes stayed for the second. That one's record was evicted, and
then it was purged too. The bytes stayed on the disk, unserved, until they were evicted or the relay restarted.

**Cause:** a retire changed the index only if one of its own names had a record.

**Fix:** it also does while any record is kept only for a twin.

**Test:** `bytes_that_stayed_for_another_name_go_with_it_though_its_record_was_evicted`.

**Cost:** while there is such a record, each retire takes the index's lock for a pass.

Found by: a tester of the core, from reading the code.
