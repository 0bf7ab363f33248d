# An edge emptied its catalogue while its core was behind

**How it showed.** With 1 Mbit/s from the registry to the cores, `key resign --all` of 10,000 names left the edge serving nothing, from
about 10 s later until the cores had caught up.

**Cause.** Signing again leads to a compaction, which the core passed on at once. It could give no pages yet, and an edge that gets none
for 10 s takes the entries to be gone, and begins again from the compaction.

**Fix.** A core that has fallen behind passes a compaction on only once it has its entries. One that is filling does so at once, as before.

An edge could still begin again if its core had reached the compaction and was far behind later entries, and a restarted edge did so at its first
failed page. Now it first asks a parent for the last entry, and then for the page (`obstacle.rs`). Only one that gives the first and not the second
has dropped entries. The core's rule stays for edges of 0.3.0.

**Tests.** `a_core_that_has_fallen_behind_passes_on_no_compaction_before_it_has_its_entries` and
`an_edge_keeps_its_catalogue_while_its_core_has_no_pages_at_all`. On real processes, the run above now serves for all of 70 s.

**Cost.** Up to three small requests after each page, once pages have failed for 10 s.

Found by: repeating a tester's run of a replaced key below far cores.
