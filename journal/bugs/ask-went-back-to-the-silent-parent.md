# An ask went back to the parent that had just lost it

**How it showed.** `no_cut_of_one_link_stops_publishing_or_delivery` got a 503 in about one run of twelve on a starved machine. An edge
had been cut off from one core, and seconds later from the other.

**Cause.** Both cores were then being passed over, so they ranked alike, and the hash chose. If it chose the silent one, the ask went
back there each time that the other won the race, until its eight attempts were spent.

**Fix.** Of two such parents, the one that has answered since it last stalled ranks first.

**Test.** `an_ask_moves_to_the_parent_that_won_the_race_though_both_have_just_stalled`. The first test is unchanged.

**Cost.** None.

Found by: the full test run.
