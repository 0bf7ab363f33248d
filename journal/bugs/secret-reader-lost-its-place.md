# A secret reader ended early after a dropped call

**Showed:** a launcher that put a time-out around `SecretReader::next` got a clean end with bytes missing, or a false `Inconsistent`, once the edges stalled.

**Cause:** the call took its job off the list, and gathered its bytes in a local buffer, before it waited.

**Fix:** both stay in the reader until the bytes are returned. A failed check now fails every later call too, since the next bytes would leave a hole.
Keeping the unfinished future in the reader would be shorter, but one that nobody polls can hold a lock that other calls of the client need.

**Test:** `a_read_of_a_secret_file_carries_on_after_calls_that_were_dropped`.

**Cost:** none.

Found by: a tester of the clients.
