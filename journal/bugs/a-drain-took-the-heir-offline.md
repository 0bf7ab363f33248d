# A drain took the whole heir group offline

**How it showed.** After a compaction, `--drain-group` stopped every download from the heir, for all publishers, until it had fetched the catalogue again.

**Cause.** An heir indexes the catalogue from its start. A follower whose copy had gaps there emptied it, and an origin serves only names in its copy.

**Fix.** The whole catalogue is fetched beside the compacted one, which is followed and served from until the other takes its place.
That also holds for a group that is removed, and for an origin that has lost its index.

**Test.** `an_heir_with_a_compacted_catalogue_serves_while_it_reads_that_again`.

**Cost.** Room for both copies meanwhile. Purges and signing again still wait until the heir has read it all.

**Not taken.** Indexing the compacted copy. Its gaps hide the ends of names whose bytes must go.

Found by: a tester of groups.
