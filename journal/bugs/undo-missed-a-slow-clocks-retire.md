# `key undo` missed a retire that a slow clock had dated

**Showed:** the leader's clock was two hours behind at a thief's first retire. An undo from the true time exited 0, and left that name retired.

**Cause:** a time was refused only if an earlier entry was dated after it. Dates that went back and stayed before it passed.

**Fix:** the last change that is dated before the time must also have the latest of those dates. Otherwise the command asks for an entry number.

**Tests:** `a_time_is_refused_if_the_act_before_it_was_dated_by_a_clock_that_went_back`.

**Cost:** some harmless steps of a clock need an entry number too.

Found by: a tester of quorums and clocks.
