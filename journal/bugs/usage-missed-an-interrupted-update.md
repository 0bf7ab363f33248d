# `usage` misses an update that was interrupted

**Shows:** an update or a `get` that is killed after its last file is in place is never counted, since its rerun changes nothing. Nor is one that `verify` finishes. An update that finishes a killed repair is counted, wrongly.

**Cause:** whether a call was a download was worked out from what that call had changed.

**Fix:** a commit that brings another release first writes `.ridgeline/uncounted`. Any later call that finds that release in place hears from an edge, deletes the note and reports. That costs one more look-up.

**Test:** `an_update_that_is_killed_and_finished_is_one_download`.

**Limit:** a report is still sent once, so it is lost if the process or the line dies between that look-up and its arrival. Repeating it would count some downloads twice, unless each had an id that the replicas remembered.
