# A preloaded chain lost its order

**How it showed.** After a preload by eleven deltas and a late patch, the update downloaded all 2 MiB of the pack. No release had this fault.

**Cause.** A preload tells its chain's order by the order in which it noted the names. Once those were looked up side by side, that was the order in which edges answered.

**Fix.** The look-ups still begin at once, and are taken up in turn.

**Test.** `a_preloaded_chain_outlasts_a_late_patch_and_the_retiring_of_its_releases`.
