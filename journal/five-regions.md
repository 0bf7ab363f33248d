# What five real regions showed

The choice of edge passed its simulation, and was then run on 90 machines, twice. The current figures and the
method are in [the manual](../docs/performance/machines.md). This is what only the real run found.

| Seen | Cause | Change |
|---|---|---|
| Minutes after a dark region came back, its players still took every byte from 80 ms away | Silence was remembered as a round trip of 3 s, for half an hour | A region that did not answer is probed again by each process |
| At 1.2 times capacity, 71-81% of the links, stalls of 11 s, and an idle region next door | Extra edges brought a file's end before its start, and nobody left home | Starved downloads make small asks, and spill. Now 89%, with no wait over 2 s |
| Edges fetched 33-35% in the launch, where an earlier build fetched 19.6% | Wide stripes, which had been added for fast lines | Below |

## Wide stripes

At 300 Mbit/s and 80 ms, a 16 MiB stripe ends before a new connection reaches the line's rate, so fast downloads
stay on one edge for 256 MiB. Each such download makes that edge fetch what another already has.

| A download counts as fast | Fetched in the launch |
|---|--:|
| Never | 19.6%, one run |
| By the read-ahead window, at any moment | 33.6, 35.0, 33.1% |
| **By the bytes that its caller has taken, once those are 8 MiB** | 22.2, 22.4, 22.2% |

A slow caller's first asks arrive in a burst, which the window took for a fast line. The lone fast download was
not timed again with the last rule.

## Wrong guesses

- That 0.2.0 would lose players to the dark region, as it had in an earlier run. That run had `region` set. Without
  it players draw edges from all over the world, so none failed, and they only waited longer.
- One whole run failed because the script restarted origins while their killed processes still held the data folder.
  It was not a fault of the product, and is left out.

The launch's players are limited by how fast they read a pipe, not by a line. The workload was fixed before the first run.
