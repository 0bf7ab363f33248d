# An edge emptied its catalogue while its core was behind

**How it showed.** With 1 Mbit/s from the registry to the cores, `key resign --all` of 10,000 names left the edge serving nothing, from
about 10 s later until the cores had caught up.

**Cause.** Signing again leads to a compaction, which the core passed on at once. It could give no pages yet, and an edge that gets none
for 10 s takes the entries to be gone, and begins again from the compaction.

**Fix.** A core that has fallen behind passes a compaction on only once it has its entries. One that is filling does so at once, as before.

**Test.** `a_core_that_has_fallen_behind_passes_on_no_compaction_before_it_has_its_entries`.

**Cost.** None. An edge can still begin again if its core has reached the compaction, and is far behind later entries.

Found by: repeating a tester's run of a replaced key below far cores.
