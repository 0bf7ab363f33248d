# `abort-uploads` misses a group that the publisher has left

**Shows:** a publish times out, and leaves its upload on one origin. After `publisher set --group`, `abort-uploads` frees nothing, although `retire --now`
names that origin and advises it. No edge serves the bytes, and they go after a day.

**Cause:** the command asks only the origins of the publisher's present group.

**Fix:** with the root key it also asks every other origin if the account has ever changed, as `retire --now` does, and warns of those that do not answer.
Origins refuse the keys of a publisher that is not in their group, so such a key still reaches only the present one.

**Test:** `abort_uploads_reaches_a_publishers_earlier_group`.

**Cost:** it waits for origins of other groups that hang.

Found by: a tester of plain use.
