# Any origin could end another group's holds

**Showed:** An origin of a group that stored nothing of the publisher's said that its holds were over. The content was
deleted, and no undo worked.

**Cause:** the leader checked only the role.

**Fix:** it drops the positions whose publisher is not in that origin's group. A refusal could strand an honest batch,
since a publisher may change groups once its holds are over.

**Test:** `an_origin_ends_no_hold_of_another_group`.

**Cost:** the leader reads each of those entries once more.

Found by: the audit of 0.3.0.
