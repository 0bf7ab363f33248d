# An expiry took the files of a live release

**Showed:** During one `key resign` an expiry retired 13,909 files of the release that a channel pointed to.

**Cause:** the rule for retires lets a file under a revoked key go from a release under a valid one, and the expiry
used that rule to choose its names.

**Fix:** the leader chooses by a stricter reading, in which a live release keeps every file that it may need, and the
logged rule takes no more than it is given. It looks once more, and logs, with the publisher's line to itself.

**Test:** `an_expiry_leaves_a_live_release_its_files_under_a_revoked_key`.

**Cost:** such files stay until their release goes, or someone retires them.

Found by: the audit of 0.3.0.
