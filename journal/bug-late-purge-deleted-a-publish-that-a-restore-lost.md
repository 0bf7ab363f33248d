# A purge that was read late deleted a publish that a restore had lost

**How it showed.** A name was purged, the registry backed up, the name published again, and the backup restored, all within a second. In
four runs of six the origins deleted the second publish's bytes, which they should keep for the hold.

**Cause.** An origin read the purge only after the new upload had pinned the tree, and never read the commit. At a new era it spared
unfinished uploads, but not trees that it had marked as dropped.

**Fix.** It spares every tree that has a pin and no name.

**Tests.** `a_dropped_tree_that_an_upload_pins_is_spared_when_an_era_begins`, and on real processes
`a_publisher_that_comes_back_to_a_group_keeps_what_it_publishes_again`.

**Cost.** What was purged in the last few seconds before the registry was lost is kept for the hold.

Found by: the test of another fix.
