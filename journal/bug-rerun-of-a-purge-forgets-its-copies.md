# A rerun of `retire FILE --now` forgets what keeps the bytes (open)

**How it shows.** It says "already retired", with an empty `bytes_kept_by`, while the bytes are on the origins. If the first run had
no origin, the rerun also leaves the release's block. The first run's list is right.

**Cause.** Copies are sought only for the names that are chosen, and one that is already gone is not chosen.

**Fix and test.** None yet.

Found by: a tester of the fixes.
