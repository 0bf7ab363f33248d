# A drained edge hid that no other served

**How it showed.** With one edge drained and the rest down, `status` said "Players are being served, but not by every edge", and no alert paged.
Launchers with the current list, and load balancers, had no edge to go to.

**Cause.** A drained edge is healthy, and both the verdict and the alert counted every healthy edge.

**Fix.** The verdict goes by the edges in use. Nodes have the gauge `drained`, which the alert heeds.

**Tests.** `a_drained_edge_serves_no_players_in_place_of_the_others`, `a_drained_edge_does_not_hide_that_no_other_serves`.

**Cost.** The alert needs the new `alerts.yml`, and the drained edge upgraded.

Found by: a tester of the operator's tools.
