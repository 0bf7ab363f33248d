# A second recovery before the redo made a paid folder free

**Showed:** `redo` had nothing to do, and the paid file was served with no ticket.

**Cause:** the origins' accounts were of an earlier era than the restored state, and so passed for older.

**Fix:** they count as outdated only within one era. Origins replace them once delivery has resumed.

**Tests:** `a_recovery_before_the_redo_forgets_no_change_of_an_account`.

**Cost:** an origin that has been down since before the last redo may call for old accounts, and the redo then needs two others.

Found by: a tester of restores.
