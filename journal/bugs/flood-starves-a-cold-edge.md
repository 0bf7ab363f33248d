# A flood starves a cold edge that has two receive cores

**Showed:** 16 fast players on a cold edge keep 31-43%, and 39-44% by plain HTTP, where up to 4 downloads fail.

**Cause:** the bound of [overrun](../overrun.md) holds for two cores as well. The flood alone is more than they can take, so a parent's frames get only their share of the queue. The
parent sent about 600,000 a second and repeated half of them. Goodput in the flood was 340-480 MB/s in every trial below, while peace moved from 550 to 1,070: that, and
[early timing](flood-was-timed-too-early.md), is why the share had seemed to reach 65%. For 70% of 1,000 MB/s the parent would have to send about twice as much, which the rig cannot.

**Tried,** in single runs with 2.5 to 2.9 million sent:

| Change | MB/s in the flood: our client | Plain HTTP |
|---|--:|--:|
| None | 473 | 428 |
| The guide's send buffer of 32 MiB | 459 | 408; 382 |
| And a parent that answers each nudge, so that its last packets need no time-out | 458 | 415 |
| That buffer, and a window of at most 500 packets, so that holes close sooner | 468 | 419 |
| All three | 481 | 340 |

Only the buffer, which the guide already sets, was kept.

**It is no regression.** 0.3.0 had seemed to get 400-520 MB/s against our 290-430. With one benchmark for both, in turn, 0.3.0 got 414, 417, 404 and 422, and we got 386, 447, 405 and 437.
Two earlier pairs, while the host held cores back for 105 s, gave 332 and 403 against our 223 and 262.

**Tried next:** a parent's frames cost a receive core several times what forged ones do, and the workers are half idle. So XDP [handed honest packets to the workers'
cores](../../experiments/helper-cores) during the flood. Single runs:

| | Lost at the queue | MB/s in the flood | Kept |
|---|--:|--:|--:|
| Our client: as it is; handed over | 39%; 9% | 386; 529 | 42%; 54% |
| Plain HTTP: the same | 40%; 10% | 370; 584 | 42%; 67% |
| Our client, with four receive cores and 1.9 million sent | 13% | 623 | 68% |
| Warm, by plain HTTP: as it is; handed over | 18%; 14% | 11,900; 8,500 | 71%; 53% |

So the cause is the receive cores' time, and even twice as many did not reach 70%. The hand-over stayed out. It does not keep the promise either, and it takes half of a busy
worker's core, which an edge that is partly warm would pay in every flood. We also expect a handed frame to lose a VLAN tag that the card has stripped, and older kernels not to join such frames.

**Fix, in part:** on [the new default](default-edge-had-no-room-for-a-flood.md), real players keep 89-95% cold. Plain HTTP has the same cause, and its downloads fail, probably when a
request is lost five times running: 1 to 3 a run before [the workers did more of the sending](flood-fails-downloads.md), and 0 or 1 since.

**Open:** `lab rows flood/cold`, `lab rows flood/cold-http`, and `lab rows flood/three-workers`. More receive cores help, as does a link to the parents that attackers cannot reach.
[Several connections to a parent](../../experiments/parent-links) during a flood would win their share of the queue from players' requests, so we did not try them.

Found by: the audit of 0.3.0.
