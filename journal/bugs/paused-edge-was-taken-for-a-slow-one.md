# An edge that waited for the origin was taken for a slow one

**How it showed.** `a_player_keeps_its_place_while_every_edge_waits_for_the_origin` failed in 8 to 21 runs of 16 to 24 on a loaded machine.
The player asked a second edge for all that was left, though that edge could only wait for the same origin.

**Cause.** If an edge's first segments straddled a look at its link, the pause after them counted towards its rate. A rule for slow
edges then raced the whole piece, before the rule for stalls had asked for one segment.

**Fix.** A piece is not raced for its rate while nothing of it is coming.

**Test.** That one, unchanged, passed 72 of 72 under the same load.

**Cost.** An edge that stops in mid-piece is left by the rule for stalls, after 1.5 s.

Found by: a run of the client's tests.
