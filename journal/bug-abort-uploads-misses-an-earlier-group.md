# `abort-uploads` misses a group that the publisher has left

**Shows:** a publish times out, and leaves its upload on one origin. After `publisher set --group`, `abort-uploads` frees nothing, although `retire --now`
names that origin and advises it. No edge serves the bytes, and they go after a day.

**Cause:** the command asks only the origins of the publisher's present group.

**Still open, and no fix was tried.** It could ask every origin, as `retire --now` does.

**Test:** `abort_uploads_reaches_a_publishers_earlier_group` is expected to fail.

Found by: a tester of plain use.
