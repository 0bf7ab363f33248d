# New voters were counted before they could do without the old ones

**How it showed.** `a_backup_brings_back_its_moment_in_a_new_era` hung in about one run of eight on a loaded machine. It waited for three
voters, as an operator would, and then stopped the replica that had been the only one.

**Cause.** `registry_voters` counted both sets of a change that was under way. Until that is committed, each set needs its own majority.

**Fix.** The gauge counts the old set until the whole change has been applied.

**Test.** That one, unchanged.

**Cost.** None.

Found by: the full test run.
