# One true look-up hid a bot

**Showed:** a bot that looked up one true name on each connection never went into debt, and earned credit for its address. One look-up in each sweep would have
hidden a flood of nonces too.

**Cause:** launchers beside [a cache](../caches.md) take no content from edges, so a look-up was made to count as content, with no bound.

**Options:** crediting only the look-up's own cost leaves 200 launchers' connections as ten times the waste that an address may have. Asking for several look-ups
only tells bots how many to make. What sets a café apart is that its burst ends.

**Fix:** such connections and all their asks draw on a quota of the network, and on one of the whole edge. Past either, they are waste. A connection that goes on to take
content gives back its first draw, or a launch would use the edge's quota up.

**Tests:** `a_bot_that_looks_up_a_true_name_on_each_connection_goes_into_debt`, `true_look_ups_hide_no_flood_of_connections_or_of_asks`.

**Cost:** bots in 25 networks can use the edge's quota up. A café can then go into debt on that edge, as it did before look-ups counted.

Found by: reading the code.
