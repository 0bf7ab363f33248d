# What a flood takes from a cold edge

> Overtaken in part by [a later entry](chasing-lost-packets.md). The lowest figures at a distance were probably a fault of the tool.

When this was written, `flood/cold` kept about half. This entry says why, and what a cure must do.

## Where the time goes

The row has 16 near players and four cores. These are single valid runs on a Zen 3, by [watch.py](../experiments/read-path/README.md). Times are cores.

| | Peace, three runs | Flood, two runs | Flood, on a host that took 6-8% |
|---|--:|--:|--:|
| Gbit/s | 6.4; 9.0; 9.2 | 4.6; 4.6 | 2.7 |
| Receive cores | 0.8-1.6 | 1.6-1.7 | 1.6 |
| Lost at their queues, % | 1 | 18; 26 | 43 |
| The parent's packets that it sent again, % | 1-2 | 12; 25 | 43 |
| Workers ran | 0.8-1.5 | 0.8-0.9 | 0.5 |
| Workers waited for a core | 0.0-0.1 | 0.9-1.1 | 0.3 |
| The disk's writer, to memory | 0.2-0.4 | 0.1-0.3 | 0.2 |
| The parent waited for the edge's window, % of the time | 1-6 | 41; 51 | 4 |

The run of 9.0 had three receive cores. The last column is not valid: its flood fell short.

There are two limits, close together.

- **The processor.** Peace uses 3.25 of the four cores, and the flood leaves 2.3. So 70% is the most that can be kept, if a byte costs no more. The kernel's work for the parent's
  packets then takes another 0.3-0.5 of the workers' two cores, and the workers wait for it.
- **TCP,** once over a third is lost. The workers are then half idle.

With the parent held to half the rate, the edge kept 89%, in a run whose flood fell 6% short. None of these helped on the busy host: a low-water mark of 128 KiB (2.4 Gbit/s),
and a receive buffer of 32 MB (2.2). With no disk cache it got 3.3, and with the parent's packets left on the receive cores 3.8, while the host took nothing.

Peace varies from 3.4 to 9.2 Gbit/s with one build. In the slowest run, half of the workers' time went to the first touch of memory. In three pairs after a run to warm the machine,
0.5.0 gave 7.1, 8.0 and 8.4, and this code 7.6, 7.9 and 7.1. That shows no regression, and does not rule out one of a tenth.

## Distance makes it far worse

The rig's parent is 0.1 ms away. [lossy.sh](../experiments/read-path/README.md) delays its packets and loses some at random, with no flood. These are MB/s for one connection, in single
runs on a very busy host, so they show only the order of size.

| Delay and loss | The link as it is | With nudges | A player's datagrams | With their limit on making up for loss lifted |
|---|--:|--:|--:|--:|
| 10 ms, none | 194 | | 39 | 35 |
| 10 ms, 25% | 56-63 | | 5 | 18 |
| 10 ms, 40% | 46-53 | | Fails | 6 |
| 10 ms, 40%, a new connection and files of 1 MiB | 2-3 | 2-3 | | |
| 2-4 ms, 40% | 3-104, and downloads fail | 2-49, and downloads fail | | |

The datagrams are debug builds in `lab link`, with loss only towards the player. In some runs of the last two rows the edge had yet to give up the connection from before the loss.

`ss` showed three causes:

- **A lone hole in a full window** can be repaired only by time-outs, which double. A new connection has a window of 110 KB. From 8 ms of distance on, the first takes 200 ms.
- **The control stays near its floor** of 256 packets. It makes up for loss only while it sees no queue, and a flooded host adds 1-4 ms. Round trips of 50-100 ms were also seen on a path of 4.
- **A window of 10 MB** waits for its worst hole, which at 40% takes about nine round trips.

## Options

| Option | Verdict |
|---|---|
| Nudge a parent whose packets are lost, have it answer, and widen the window | Built, and no gain |
| Several connections to a parent | Not built again. An edge has one for each worker and core already. They multiply the rate, and leave each piece its stalls |
| The players' datagrams as they are | No: they do worse than TCP. Their control makes up for 10% of loss, and takes the lost ends of bursts for a full queue |
| The same, with a control that is told of the edge's own loss | Not built. It is what we would try next |

No sender can tell a flood from congestion, but the edge can: it counts what its queues lose. A control at the receiver could discount exactly that, and ask twice for a last hole.
Cores would have to serve datagrams, and the filter pass frames under secret labels. It would cure the far paths and the stalls. It would not lift `flood/cold` past the processor's 70%.
