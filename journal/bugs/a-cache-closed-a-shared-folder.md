# A cache closed a shared folder to other users

**Showed:** with `--dir` at the top of a disk, other users lost their way to their own files there.

**Cause:** the cache claimed its folder as a node does, which closes all of it.

**Fix:** it closes only `cache/` within the folder, where the content is. Its lock file was private already.

**Test:** `a_cache_closes_only_its_own_part_of_a_shared_folder`.

**Cost:** none. A folder that 0.4.0 has closed stays so until its owner opens it.

Found by: a tester.
