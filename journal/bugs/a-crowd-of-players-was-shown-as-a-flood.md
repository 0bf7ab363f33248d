# A crowd of players at one address was shown as a flood

**How it showed.** While 200 honest updates began at once, `status` said "under a flood of excess asks and false names", and then for some
seconds "of wasteful connections".

**Cause.** Each update asks for two or three deltas that are not there. The crowd's address is in debt until its players have taken content, so their
first asks counted as excess. And a link to an edge that a player does not use stays in debt for as long as it is open.

**Fix.** The edge judges each connection for the operator's sake (`frontend/src/suspicion.rs`). It is a bot's after 32 such asks with no content taken,
or if it leaves its content unread. Only bots' asks and connections count toward a flood, unless there are over 10,000 a second, or 1,000 held back.
The scheduler is unchanged.

**Failed try.** At first a connection's own debt also marked it. That includes time read off the wall, so on a loaded host 169 honest asks counted.

**Tests.** `a_crowd_of_launchers_at_one_address_is_no_flood`, which counts about 2,900 asks without the allowance, and
`what_a_crowd_of_players_causes_is_no_flood`.

**Cost.** Bots that connect anew every 32 asks are not called a flood below those rates. The alerts, which need 30 s, count all asks as before.
