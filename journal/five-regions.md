# What five real regions showed

The choice of edge passed its simulation, and was then run on 90 machines, twice. The current figures and the
method are in [the manual](earlier-scale-figures.md#across-machines). This is what only the real run found.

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

## Beside 0.2.0

Its runs came first, on the same machines, whose speeds differ by up to a factor of two.

| | Goal | Measured | 0.2.0 |
|---|--:|--:|--:|
| Bytes that edges fetch, of those delivered: files | 25% | 14-15% | 77-78% |
| The same in the launch | 25% | 22% | 97-99% |
| Bytes from the nearest region, with only one region's players at work | 95% | 100% | 47-58% |
| First byte of a warm file, in each region: median | 150 ms | 87-93 ms | 765-1,127 ms |
| The same at p99 | 400 ms | 96-116 ms | 1,408-2,215 ms |
| A whole file of 4 MiB, from cold caches: median | | 223 ms | 1,148-1,231 ms |
| A region's edges go dark for 40 s: failed, of 10,400 | 0 | 0 | 0 |
| The longest wait for a byte then | 3 s | 1.8-2.5 s | 4.0-6.3 s |

No other download failed either. While a region is dark, each of its new players waits 1.5 s before it turns to
the next one.

| What it costs | Measured | 0.2.0 |
|---|--:|--:|
| Bytes that are sent twice, with no fault; the goal is 3% | 0.1-0.4% | 0-1.1% |
| Connections for each download: files; launch | 2.1; 3.4 | 1.1; 1.3 |
| The largest edge process: files; launch | 66 MB; 154 MB | 154 MB; 155 MB |
| The busiest edge, against its region's mean: files; launch | 16-27; 4-5 | 1.5-2.2; 3-8 |
| First byte at a first-ever start, 20 players of an earlier build | 90-241 ms | |
| A player's processor time for 500 MB, on loopback: from one edge; from twelve | 0.40-0.47 s; 0.46-0.52 s | 0.38-0.43 s |
