# Bots' look-ups put a café in debt

**How it showed.** Bots in 25 networks use up an edge's quota of look-ups. Launchers beside a cache, which ask edges for nothing else, then go into debt.

**Cause.** Within the quota a look-up pays for four times its cost in waste, so the quota has to be small. Past it, every look-up is waste.

**Tried.** [A second quota](../../experiments/excused-look-ups), whose look-ups earn nothing and are no waste. At 1,250 connections a second, and at 625, the café stayed out of debt
beside 50 networks. But so did over a tenth of a flood's 256 networks, which fails `true_look_ups_hide_no_flood_of_connections_or_of_asks`.

**Not fixed.** Each of that flood's networks does just what the café does: 20 connections a second, with one look-up each. Only their number differs,
so any such quota merely moves the number of networks that bots need. Left to try: letting a cache's downloads pay for its address's look-ups for minutes.

**Test.** `launchers_beside_a_cache_stay_out_of_debt_beside_bots_in_many_networks` is expected to fail.

Found by: reading the code.
