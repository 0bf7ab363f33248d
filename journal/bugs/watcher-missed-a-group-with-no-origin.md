# A watcher missed a group with no origin

**How it showed.** With the last origin of a group in use expelled, `status` and the live page said "Players are being
served" on a machine without the root key, and no alert fired.

**Cause.** Only the registry knows which groups have live names, and a watcher has no key to ask it with.

**Fix.** Replicas count such publishers in `registry_stranded_publishers`. The verdict, `--check` and an alert read that.
With the root key `status` still asks too, which names the group and works with closed metrics. Calling the replica
degraded would have shown with closed metrics, but the guards on changes of members would then miss a healthy majority.

**Test.** `a_watcher_says_when_a_group_in_use_has_no_origin_left`.

**Cost.** None.

Found by: a review of the fix.
