# The checker told no lies by datagrams or by HTTP

Found by a review of the checker.

**Cause.** Its impostor speaks only TCP on the data port. Players that met it fell back from datagrams, which are the default, and none reached it by HTTP.

**Fix.** A forger stands between new players and an edge, for each of those transports. It alters content, flips bits, or substitutes earlier
messages, which replays records too. It knows no protocol, so it needs no change when one does. It cannot invent a consistent false proof, as the impostor does.

**Test.** `the_checker_catches_a_player_that_takes_forgeries_by_datagrams_or_by_http`.

**What failed.** `--plant skip-verification` alone showed nothing, since it reaches only the processes that the checker starts.

**Cost.** Six more players in a run.
