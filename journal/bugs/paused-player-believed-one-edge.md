# A player that was paused believed one edge's denial

**How it showed.** A client was stopped for 4 s while it waited for a second edge. When it went on, it reported one liar's
"not found" at once.

**Cause.** The wait for a second edge went by the clock, and ran out while nothing could be read.

**Fix.** When a wait overruns, the excess is not counted. That also covers a starved process.

**Test.** `time_in_which_the_player_was_paused_is_not_held_against_the_second_edge`.

**Cost.** None.

Found by: a review of the fixes near it.
