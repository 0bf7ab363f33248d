# A purge that was read late deleted a publish that a restore had lost

**How it showed.** A name was purged, the registry backed up, the name published again, and the backup restored, all within a second. In
four runs of six the origins deleted the second publish's bytes, which they should keep for the hold.

**Cause.** An origin read the purge only after the new upload had pinned the tree, and never read the commit. At a new era it spared
unfinished uploads, but not trees that it had marked as dropped.

**Fix.** It notes in memory the trees that were dropped before its index had been level since their last pin (`store/doubts.rs`), and spares those.

The first version spared every tree with a pin and no name. A commit releases no pin, so a recovery then undid every purge of its last four seconds.

**Tests.** `an_end_is_in_doubt_only_if_the_index_was_not_level_since_the_pin`, and on real processes
`a_publisher_that_comes_back_to_a_group_keeps_what_it_publishes_again` and `a_recovery_undoes_no_purge_that_the_collector_had_yet_to_carry_out`.

**Cost.** What was purged within a second of its upload, seconds before the registry was lost, is kept for the hold. An origin that restarts just then forgets its doubts.

Found by: the test of another fix.
