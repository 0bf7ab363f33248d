# A power cut emptied the kept manifest

**Showed:** on ext4 with `noauto_da_alloc`, a copy of the device just after `update` had an empty manifest.

**Cause:** it was renamed into place without a sync.

**Fix:** it is synced when it is written.

**Tests:** `the_kept_manifest_outlasts_a_power_cut`.

**Cost:** up to two syncs an update.

Found by: the audit of 0.3.0.
