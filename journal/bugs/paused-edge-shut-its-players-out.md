# An edge that had stood still shut its own players out

**How it showed.** After a pause of 3 s with no attack, thousands of downloads failed, and half of the players stayed on TCP.

**Causes.**

- Players give up connections while an edge stands still. It woke and booked those as waste, when their credit had faded. That put lone addresses in
  doubt, and shared ones in debt. XDP then kept most out for 10 s.
- Each ask on a silent link counted its death, and replaced the link again. After two deaths a client shunned the data port, and did so for good.
- A link whose hellos had gone unanswered for 7 s, or were refused, never sent another.

**Fix.** Credit does not fade while a crowd gets nothing, whatever the reason. An address that has taken content is in doubt only after 20 s of nothing but
waste. That counts from the first waste, since an outage may last any time. Asks share one new link, and a link that an outage has driven to a connection
says hello again after 4 to 8 s, and then ever more rarely.

Three runs of each in turn, on a Zen 3. The pause is one of 3 s in `half/5000`, in peace and with a file of 200 MB. The lab's players know one edge, and fail after 5 s.
The fixed build has all other changes since 0.4.0 too, and [the mended rig](rig-measured-untouched-memory.md). They were not measured apart.

| | 0.4.0 | Fixed |
|---|--:|--:|
| Pause: failed | 5,992; 4,665; 6,087 | 107; 60; 139 |
| Goodput from 2 to 10 s after it, % | 38; 51; 36 | 88; 88; 84 |
| Cut as rationed | 5,554; 4,472; 5,162 | 0; 0; 0 |
| On TCP 20 s later | 2,507; 2,332; 2,525 | 13; 8; 17 |
| `tokens/overload`: Gbit/s of 10,000 players | 3.0; 3.8; 3.9 | 5.0; 4.4; 4.7 |
| Of 2,500 | 5.5; 5.9; 5.7 | 5.9; 5.9; 5.9 |
| Failed, of the 10,000 | 1,084; 130; 180 | 63; 69; 76 |
| `flood/scattered`: kept, % | 32; 30; 32 | 31; 22; 28 |
| Failed | 0; 3; 0 | 1; 1; 1 |

**Tests.** `players_get_in_again_after_their_edge_has_stood_still_for_three_seconds`, `a_standstill_of_any_length_puts_no_shared_address_or_network_in_debt`,
`players_who_were_cut_off_are_doubted_only_once_they_have_kept_wasting`, `a_player_returns_to_datagrams_after_its_edge_has_stood_still` and
`a_player_returns_to_datagrams_that_were_blocked_for_longer_than_it_says_hello`.

**Cost.** A bot that earns anything, even by a look-up, stays out of doubt for 20 s. Debt still bounds it. `flood/scattered` is lower in these runs, though within
the 18-28% that 0.4.0 has given before, or above it. Where UDP is blocked, a link sends a few more hellos.

**Open.** 1 to 3% of those players still fail. The worker is full for 15 s or more after the pause, and abandoned sessions linger for 10 s.
[A second hello](../../experiments/second-hello) may help. An overloaded worker still fails some downloads, and missed its floor of 80% in two runs of three.

Found by: a review of the collapses of `target/10000`.
