# Where an edge's time goes

The first table is of 0.5.0's relay. [The second](#with-06) is of 0.6, and [the last](#with-the-rig-mended) is the latest. [Repeated runs](#three-pairs-with-050) follow it.

## Method

Each column is one valid run on a virtual machine with 32 Zen 3 cores and Linux 6.18. `perf record -e cpu-clock -F 1499 -g -a` sampled 2 s of the measured window, and each stack
was sorted by the kernel function that it lay under. Figures are cores. The machine runs a tracing program on each UDP send, which a real edge would not have.
The peace of `target/mixed` and of `target/10000` was measured before the rig had [its taps](fast-players-in-a-flood.md).

## The table

| | `10000`, peace | Flood | `2000`, peace | Flood | `mixed`, peace | Flood |
|---|--:|--:|--:|--:|--:|--:|
| Gbit/s | 23.8 | 22.8 | 61.2 | 56.2 | 52.7 | 51.1 |
| % of the lines, which are the limit | 99.4 | 95.2 | 100.0 | 91.9 | 99.7 | 96.8 |
| The same for the player at the 5th percentile | 91 | 84 | 96 | 84 | 92 | 86 |
| First byte of lean players, median, s | 0.42 | 0.44 | 0.29 | 0.31 | 0.43; 0.31 | 0.43; 0.30 |
| First byte, p99, s | 0.82 | 1.34 | 0.46 | 0.96 | 1.42 | 1.33 |
| Frames a send | 12.2 | 12.7 | 37.1 | 35.4 | 20.9 | 21.6 |
| **Workers,** of 2, 2 and 3 | **1.33** | **1.62** | **1.23** | **1.72** | **1.97** | **2.20** |
| Our code | 0.27 | 0.41 | 0.27 | 0.46 | 0.45 | 0.53 |
| The kernel's send, with routes and pinning | 0.56 | 0.63 | 0.49 | 0.59 | 0.75 | 0.85 |
| Its reports of finished sends | 0.14 | 0.14 | 0.12 | 0.13 | 0.23 | 0.19 |
| Reading requests | 0.06 | 0.09 | 0.10 | 0.23 | 0.12 | 0.16 |
| The tracer, and the rig's link | 0.25 | 0.30 | 0.22 | 0.25 | 0.34 | 0.39 |
| **Receive cores,** of 2, 2 and 3 | **0.52** | **1.73** | **0.57** | **1.85** | **0.91** | **2.37** |
| The filter | 0.02 | 0.39 | 0.03 | 0.37 | 0.04 | 0.46 |
| The rig's ring, and freeing pages | 0.03 | 1.18 | 0.05 | 1.15 | 0.06 | 1.52 |
| The kernel's stack | 0.08 | 0.11 | 0.13 | 0.26 | 0.18 | 0.24 |
| The rig's timer, and waking | 0.36 | 0.05 | 0.36 | 0.06 | 0.57 | 0.14 |
| % of packets lost at the receive queues | 0 | 32 | 0 | 42 | 0 | 25 |

The pairs of `mixed` are its slow and its fast players. No download failed. The rest of each core's time is idle: nothing waits for a disk or a parent.

## The roofline

A bare send without a copy takes 3.5 µs on these machines, almost whatever its length. The filter needs 160 ns for a forged frame, with the first touch, and a request 2.7 µs.

| Flooded | Sends a second | Least for those | For 3 million forged frames | For the requests of peace | Least | Used | Times |
|---|--:|--:|--:|--:|--:|--:|--:|
| `10000` | 164,000 | 0.57 | 0.48 | 0.11 | 1.16 | 3.35 | 2.9 |
| `2000` | 145,000 | 0.51 | 0.48 | 0.18 | 1.17 | 3.57 | 3.1 |
| `mixed` | 217,000 | 0.76 | 0.48 | 0.19 | 1.43 | 4.57 | 3.2 |

Half of the gap is the rig's way of receiving, which a card does in hardware. The workers take 2.8-3.4 times a bare send, and our own code is a quarter of that.

## Why the last are last

Goodput is within a tenth of the lines everywhere, and no worker is full. What misses is the first byte's tail. A newcomer needs five round trips, and in the flood each loses its request
a quarter to two fifths of the time. That does not explain the 1.42 s of `mixed` in peace. That run timed a lean player's first byte only when its task was next run, which may.
`target/library` has not had a whole run. Filling its disk took 0.5.0 six passes or more, since it skips writes while the disk is behind.

## With 0.6

Each column is one valid run on another such machine, sampled for 1.5 s. Here the kernel's send includes the tracer. No download failed.
The builds were incremental, and that of `mixed` is earlier than the others.

| | `10000`, peace | Flood | `2000`, peace | Flood | `mixed`, flood |
|---|--:|--:|--:|--:|--:|
| Gbit/s | 23.9 | 23.1 | 61.2 | 51.7 | 51.6 |
| % of the lines | 99.5 | 96.4 | 99.9 | 84.5 | 97.7 |
| The same at the 5th percentile | 91 | 86 | 95 | 72 | 91 |
| First byte: median; p99, s | 0.42; 1.11 | 0.43; 1.18 | 0.30; 0.98 | 0.32; 1.32 | 0.42; 0.96 |
| **Workers** | **1.46** | **1.58** | **1.23** | **1.73** | **2.27** |
| Our code | 0.34 | 0.39 | 0.30 | 0.55 | 0.58 |
| The kernel's send, and its reports | 0.92 | 0.94 | 0.74 | 0.91 | 1.41 |
| Reading requests | 0.08 | 0.10 | 0.09 | 0.23 | 0.15 |
| The rig's link | 0.10 | 0.09 | 0.08 | 0.10 | 0.15 |
| **Receive cores** | **0.41** | **1.76** | **0.64** | **1.86** | **2.42** |
| The filter | 0.02 | 0.36 | 0.03 | 0.39 | 0.51 |
| The rig's ring, and freeing pages | 0.03 | 1.18 | 0.03 | 1.19 | 1.49 |
| The kernel's stack | 0.07 | 0.09 | 0.12 | 0.25 | 0.18 |
| % lost at the receive queues | 0 | 28 | 0 | 48 | 16 |
| Times the roofline | | 2.9 | | 3.1 | 3.3 |

A warm edge costs what it did. `2000` kept less than in the first table, on a machine whose queues lost more. That the copies which players now send cost it some of that is not ruled out.
The last players are still those with the slowest first byte, for [reasons that are partly the rig's](loss-at-the-receive-queue.md#making-it-cheap).

10,000 plain HTTP players on six cores take 0.9 cores of the workers, 2.1 of the helpers and 2.4 of the receive cores in the flood, for 16.5 Gbit/s.

Earlier builds of 0.6 gave these, beside 0.5.0 on one machine. Pairs are peace and flood.

| Row | Pairs of runs | 0.6 | 0.5.0 |
|---|--:|--:|--:|
| `target/mixed`, flooded, Gbit/s | 1 | 51.6 | 51.6 |
| `target/10000`, flooded, Gbit/s | 1 | 23.2 | 22.7, invalid |
| `target/library`, Gbit/s | 2 | 12.2; 8.2-8.7 | 12.0; 5.4-6.0 |
| `flood/cold`, % kept | 3 | 53-54, and 88 after a slow peace | 49-64 |

## `296e1f1c`, in turn with 0.5.0

Only the relays differ, and 0.5.0 ran first each time. Every trial was valid. Pairs are peace and flood.

| Row | Relays | Runs | Gbit/s | First byte p99, s | Failed |
|---|---|--:|--:|--:|--:|
| `target/mixed` | 0.5.0 | 3 | 52.1-52.9; 50.4-52.1 | 0.69-0.98; 1.27-1.37 | 0; 0 |
| | `296e1f1c` | 3 | 52.0-52.8; 51.8-52.2 | 1.23-1.36; 1.27-1.33 | 1; 0 |
| `target/2000` | 0.5.0 | 3 | 61.2; 57.4-58.3 | 0.47-0.90; 0.98-1.17 | 0; 0 |
| | `296e1f1c` | 2 | 61.2; 56.8-57.9 | 0.91; 0.57-0.63 | 0; 0 |

So neither rate has moved. The first byte of `mixed` in peace is later than 0.5.0's in all three pairs, which was [the rig's doing](the-rigs-own-stall.md).
A time limit ended the third run of `2000`, and all three of `target/library`.

## With the rig mended

`target/mixed` at `d2ca0730`, in one valid run, sampled for 1.5 s. Beside it is the first table's, from another machine. The kernel's send includes its reports and the tracer.

| | 0.5.0, peace | Flood | Now, peace | Flood |
|---|--:|--:|--:|--:|
| Gbit/s, of the lines' 52.8 | 52.7 | 51.1 | 52.8 | 52.0 |
| % of its line at the 5th percentile | 92 | 86 | 92 | 92 |
| First byte: slow players' median; p99; the last, s | 0.43; 1.42 | 0.43; 1.33 | 0.42; 0.68; 1.22 | 0.42; 0.69; 1.04 |
| Frames a send | 20.9 | 21.6 | 21.3 | 21.3 |
| **Workers,** of 3 cores | **1.97** | **2.20** | **2.02** | **2.08** |
| Our code | 0.45 | 0.53 | 0.47 | 0.60 |
| The kernel's send, and the rig's link | 1.32 | 1.43 | 1.14 | 1.42 |
| Reading requests | 0.12 | 0.16 | 0.10 | 0.17 |
| **Receive cores,** of 3 | **0.91** | **2.37** | **0.93** | **2.46** |
| The filter | 0.04 | 0.46 | 0.03 | 0.49 |
| The rig's ring, and freeing pages | 0.06 | 1.52 | 0.09 | 1.53 |
| The kernel's stack | 0.18 | 0.24 | 0.16 | 0.21 |
| % lost at the receive queues | 0 | 25 | 0 | 21 |
| Times the roofline of 1.45 cores | | 3.2 | | 3.1 |

The bold rows are of the whole window, and their parts of the sample. The rest is idle, since the lines are the limit. The last first bytes are those that lost a packet on the longest round trips, we think.
A warm edge is no cheaper than it was. Our code is an eighth of its time. Two thirds are the kernel's send and the rig's way of receiving, and that stands in the way of twice the roofline.

| In order, on one machine | Gbit/s | First byte p99, s | Workers' cores |
|---|--:|--:|--:|
| `d2ca0730` | 52.8; 52.0 | 0.68; 0.69 | 2.02; 2.08 |
| 0.5.0's relays | 52.9; 51.9 | 0.68; 0.68 | 1.80; 1.93 |
| `d2ca0730` | 52.7; 52.2 | 0.67; 0.68 | 1.78; 2.11 |
| `d2ca0730` | 52.7; 52.1 | 0.69; 0.70 | 1.97; 2.22 |

So the first bytes are alike. Workers may cost up to a tenth more, and a send has 21.3 frames against 22.0. On a slow host an earlier, incremental build cost 13% more than 0.5.0, and filled only 94-95% of the lines in peace.

### Other rows in turn with 0.5.0

Each is one valid pair, where three were wanted. A busy host spoilt others.

| Row | Build | 0.5.0 | This version |
|---|---|--:|--:|
| `target/10000-tenth-cold`, flooded: of the lines; failed | `f8d8264a` | 61%; 1,194, with the rig's stall | 72%; 33 |
| The same on a slow host, invalid | After it | 42%; 2,511 | 31%; 2,568 |
| `flood/crowd-http`: kept; failed | `f8d8264a` | 64%; 1,949 | 75%; 1,626 |
| A pause of 3 s, each with its own players: failed of 5,000 | `f8d8264a` | 39 | 81 |
| `flood/cold`, Gbit/s | `cf4d23a6` | 7.9; 4.0 | 7.2; 4.9 |

So the 26% and the 1,394 of earlier runs were most likely their hosts'. But both versions collapse in `tenth-cold` once four cores are too few, and the pause does fail more downloads than it did.
The runs of `cf4d23a6`, which include `target/library` and the rows from disk, had an incremental build.

### The limits of the flooded rows

With next to no players, two receive cores took 1.65 cores to read 2.45 million frames. So reading the whole flood takes 2.0. The limit is what that leaves, over the cores that peace takes.
An edge can beat it by losing packets, which fails HTTP downloads. On two cores it is the worker's one core.

| Row | Cores in peace | Limit, % | Kept, % | Lost at the queues, % |
|---|--:|--:|--:|--:|
| `flood/cold`, in the run that kept most | 2.9 | 68 | 69 | 29 |
| `flood/cold-card` | 2.8 | 70 | 66 | 52 |
| `flood/crowd-http` | 3.3 | 60 | 75 | 42 |
| `flood/three-workers-cold` | 3.3 | 60 | **27** | 60 |
| `flood/all-kinds-two-cores`, less the 22% that bots are due | 1.65 | 47 | **26** | 64 |

[Five more](loss-at-the-receive-queue.md#the-limits-of-the-other-rows) and [`target/10000-http`](bugs/four-cores-bound-three-flooded-rows.md) were worked out before. `flood/cold-http`, `flood/scattered` and `flood/core` have no limit yet.

## Three pairs with 0.5.0

Single pairs had left three things that might be worse than in 0.5.0. So each ran three times in turn with it, at `95d8ed6f`, on 32 Zen 3 cores. The build was not incremental, and every trial was valid.
Figures are in the order of the runs.

| Work | Figure | 0.5.0 | `95d8ed6f` |
|---|---|--:|--:|
| A pause of 3 s | Failed, of 5,000 | 48, 167, 63 | **164, 383, 91** |
| | Goodput from 2 to 10 s after it, % of that before | 90, 64, 73 | **67, 58, 69** |
| | % of the lines, over the whole window | 57, 48, 50 | 56, 51, 58 |
| `flood/cold` | Gbit/s in peace | 6.6, 8.3, 8.4 | 7.7, 8.4, 8.4 |
| | % lost at the queues in peace | 10, 3, 4 | 11, 9, 3 |
| | Gbit/s flooded | 4.5, 4.7, 4.5 | 3.9, 5.5, 5.0 |
| | % kept | 69, 57, 54 | 51, 66, 60 |
| `target/mixed` in peace | Workers' cores | 1.83, 1.81, 1.62 | **1.89, 1.87, 1.89** |
| | Frames a send | 22.0, 22.0, 22.0 | 21.2, 21.3, 21.3 |
| | Gbit/s | 52.8, 52.9, 52.9 | 52.7, 52.6, 52.8 |

The pause stops the edge of `half/5000`, in peace, 11 s after players begin to arrive. It has a patch of 200 MB and a window of 16 s, and each version has its own players and rig.
In the other two only the relays differ. `target/mixed` ran without its flood, on the 23 cores that the attackers leave. Its runs were on two machines, with 0.5.0, ours and ours on the first, and 0.5.0, ours and 0.5.0 on the second.

- **The pause is worse.** In each pair 1.4 to 3.4 times as many downloads failed, and goodput came back more slowly. The ranges overlap. We have not found which change did it, or whether it is the edge's or the player's.
- **A cold edge's peace is not slower.** The 7.2 against 7.9 was within the spread, and both versions lose packets at the queues in some runs. Flooded, ours is ahead in two pairs and behind in one, so no gain is shown. No run kept 70%, and two of ours are more than a tenth under the limit.
- **Warm workers cost a little more:** 4% by the medians, and 17% beside 0.5.0's best run. Each of our runs cost more than each of 0.5.0's. Sends are 3% shorter, which would explain most of the 4%.

## Three runs of the target

Each row had one run of an earlier build, `d2ca0730` or, for the library, `cf4d23a6`. These are the other two, at `95d8ed6f`, each on another Zen 3 machine. All were valid and met their floors, and no download failed.
[The manual's ranges](../docs/performance/rows.md#figures) span all three. Pairs are peace and flood.

| Row | % of the lines | Workers' cores | Receive cores | % lost at the queues, flooded |
|---|--:|--:|--:|--:|
| `target/10000` | 99.5; 93.3 | 1.31; 1.76 | 0.33; 1.81 | 37 |
| | 98.9; 98.0 | 1.40; 1.54 | 0.34; 1.79 | 23 |
| `target/2000` | 99.9; 96.4 | 1.30; 1.51 | 0.72; 1.78 | 27 |
| | 99.9; 93.9 | 1.22; 1.60 | 0.60; 1.84 | 44 |
| `target/library` | 98.9; 97.3 | 1.58; 1.84 | 0.64; 2.31 | 19 |
| | 99.0; 97.6 | 1.64; 1.82 | 0.72; 2.25 | 16 |

In both warm rows, the run whose queues lost more kept less. The library's stalled download did not come again, so its cause is still not known, and two runs do not show that it is gone.

`flood/core` kept 57% in one valid run, where 0.4.0 once kept 78%. 0.5.0's relays also kept 57%, at 59.4 and 33.9 Gbit/s, in one valid run on another machine. So no loss since 0.5.0 is shown.
The one receive core lost 52% of all packets, and 59% with 0.5.0.
