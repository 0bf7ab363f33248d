# A recovery ran an expiry that had been removed

**Showed:** the only disk that was left had missed `expire --never`. After `registry recover`, the folder's files were deleted.

**Cause:** only `restore` paused expiries.

**Fix:** `begin_era` does, which both use.

**Tests:** `a_recovery_pauses_expiries`.

**Cost:** expiries must be set again after every recovery, also of a lone replica. Names keep their ages.

Found by: a tester of restores.
