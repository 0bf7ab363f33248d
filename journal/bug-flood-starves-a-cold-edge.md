# A flood starves a cold edge that has two receive cores

**Showed:** 16 fast players on a cold edge keep 31-43%, and 39-44% by plain HTTP, where up to 4 downloads fail. All kinds of attack at once leave one worker and one
receive core 10-33%.

**Cause:** the bound of [overrun](overrun.md) holds for two cores as well. The flood alone is more than they can take, so a parent's frames get only their share of the queue. The
parent sent about 600,000 a second and repeated half of them. Goodput in the flood was 340-480 MB/s in every trial below, while peace moved from 550 to 1,070: that, and
[early timing](bug-flood-was-timed-too-early.md), is why the share had seemed to reach 65%. For 70% of 1,000 MB/s the parent would have to send about twice as much, which the rig cannot.

**Tried,** in single runs with 2.5 to 2.9 million sent:

| Change | MB/s in the flood: our client | Plain HTTP |
|---|--:|--:|
| None | 473 | 428 |
| The guide's send buffer of 32 MiB | 459 | 408; 382 |
| And a parent that answers each nudge, so that its last packets need no time-out | 458 | 415 |
| That buffer, and a window of at most 500 packets, so that holes close sooner | 468 | 419 |
| All three | 481 | 340 |

Only the buffer, which the guide already sets, was kept.

**Fix, in part:** on [the new default](bug-default-edge-had-no-room-for-a-flood.md), real players keep 89-95% cold. In single runs all kinds at once left 66%, and bots from 16,384 networks 74%. Nothing else was
tried for those two.

**Open:** `a_cold_edge_keeps_70_percent` and `an_edge_keeps_70_percent_under_many_kinds_of_attack_at_once`. More receive cores help, as does a link to the parents that attackers cannot reach. Left to
try: [several connections to a parent](../experiments/parent-links) during a flood only.

Found by: the audit of 0.3.0.
