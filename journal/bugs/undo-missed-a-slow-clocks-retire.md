# `key undo` missed a retire that a slow clock had dated

**Showed:** the leader's clock was two hours behind at a thief's first retire. An undo from the true time exited 0, and left that name retired.

**Cause:** a time was refused only if an earlier entry was dated after it. Dates that went back and stayed before it passed.

**Fix:** the last change that is dated before the time must also have the latest of those dates, and the stolen keys' last one must not be
much younger in the registry's running time. Otherwise the command asks for an entry number.

**Tests:** `a_time_is_refused_if_the_act_before_it_was_dated_by_a_clock_that_went_back`, `an_undo_misses_no_retire_that_a_slow_clock_dated`.

**Cost:** some harmless steps of a clock need an entry number too, and so may a replica's long downtime.

**Still open:** a slow clock passes if no date went back and running time cannot show it: it was behind by less than a minute and 5% of the entry's age,
or the leader began to count after the theft began. The evidence is then the same as for an owner's retire before the theft. A cure needs dates from several replicas.

Found by: a tester of quorums and clocks.
