# An origin that left a thief's era signed no receipts

Overtaken by [seats](../seats.md), which replaced this fix.

**How it showed.** An origin followed a stolen replica's recovery, and went back to the true registry. It said `ok`, but every publish was
refused with "out of touch with the registry", until it was restarted.

**Cause.** In the thief's era it dropped its incarnation, and could not get another. It still noted the true era as compared, so back there, with an
index that had not changed, it never asked again.

**Fix.** Beginning to compare drops both.

**Test.** `an_origin_signs_receipts_again_after_a_thiefs_era_with_the_same_names` in `tests/cluster/stolen_replicas.rs`.

**Cost.** None.

Found by: the test of a stolen replica on real processes.
