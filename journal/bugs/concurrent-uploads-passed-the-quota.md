# Concurrent uploads passed the quota

**How it showed.** With a quota of 10 MB, a folder's key published twelve replays at once. The account ended at up to 9.8 MB, where that key may fill half,
and the studio's next publish was refused.

**Cause.** An origin checked a tree against the quota when it was announced, but counted it only once it had arrived.

**Fix.** It counts from the check on, and the two are one step.

**Test.** `a_tree_counts_against_the_quota_for_as_long_as_it_is_on_its_way`.

**Cost.** A tree on a dead link counts against other content until that link times out. Each origin still decides alone, and a commit needs only a majority. So uploads that race for
the last room can together take up to one and a half times that room in a group of three, and five thirds in one of five
(`uploads_that_race_for_the_last_room_take_no_more_than_there_is`, expected to fail). An origin also keeps what it admitted of an upload that lost, as unfinished.
Only the registry could decide for all, and it does not know which bytes trees share. That was not tried.

**A bug that this fix caused.** A tester reset the publisher's links on its side alone. The publish of 15 MiB reconnected, and an empty quota of 20 MiB refused it,
since the tree on the dead link counted twice. A tree now counts once for each publisher and root, on however many links it is, and not at all once one of them has
stored it. A link's weight leaves out the trees that it has offered (`a_tree_that_is_sent_again_beside_a_dead_link_counts_once`).

That in turn let a stalled link pass the quota, if another had stored its tree, and that copy was then retired or given up. Such a link is now checked again when its bytes
have come (`a_stalled_tree_that_another_link_stored_needs_room_again_only_once_that_copy_is_gone`).

**Still open.** Of identical publishes at once that nearly fill the quota, one can be refused: in 2 of 20 rounds of three, and 12 of 20 before. A tree that another link stores after this
one's offer counts as stored and as wanted. A rerun sends nothing. `a_tree_that_another_link_has_just_stored_needs_no_room` is expected to fail.

Found by: a tester of plain use.
