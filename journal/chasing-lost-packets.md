# Making a parent's lost packets cheap

## The problem

A flood overruns the edge's receive queues, so a quarter to a half of what its parents send is lost. `flood/cold` kept 59%, against a goal of 70%.
[An earlier entry](lossy-links.md) blamed TCP, and proposed links by datagrams. We measured where TCP loses its time first.

Figures for the flood are Gbit/s in single valid runs on one machine with 32 cores, with [switches](../experiments/read-path/README.md) in one build. Peace gave 7.3 and 7.9 with some of them on.
The first two runs on that machine, with none on, gave 3.2 and 5.7 while its memory was new.

## The limit

The edge has two workers and two receive cores. The flood fills the receive cores, so they hand the parent's packets to the workers' cores. These are the cores that those spent on 4.6 Gbit/s:

| Work | Cores | Of which |
|---|--:|---|
| The kernel's TCP, for the parent's packets | 0.42 | 0.12 for checksums, which XDP's frames lack |
| Reading the socket | 0.39 | 0.14 for the copy. Most of the rest frees the rig's pages |
| The first touch of the memory cache | 0.51 | It ends after 1 GiB, so it is about half of that over the whole run |
| Sending to the players | 0.27 | |
| Hashing | 0.20 | |
| The disk's writer, to memory | 0.17 | |
| Our other code | 0.04 | |

That is about 3 s for each GB, so two cores carry 5.3 Gbit/s, which is 70% of peace. **With TCP, the row can only just reach its goal, and only if neither core ever waits.**

Datagrams that XDP copies into place would save the first two lines. By our sums the receive cores would then be the limit, at about 7 Gbit/s. Datagrams through a socket would keep most of both costs.

## Options

| Variant, in the flood | Gbit/s | Lost at the queues, % | Verdict |
|---|--:|--:|---|
| As it was: a hash picks each connection's helper | 3.3; 4.2 | 26-33 | Both can fall on one worker's core |
| No helper for parents | 3.5; 4.0 | 43-50 | No: the workers are two thirds idle |
| The same with three connections for each worker, and the changes to TCP | 3.7; 4.3 | 63-65 | No: the parent sends three packets for each that arrives |
| **The reading worker's own core helps** | **4.6; 5.0** | 26-29 | Chosen |
| That, and the helper never preempts the worker (`SCHED_BATCH`) | 4.8; 5.1 | 25-32 | Within the noise |
| **That core, with the changes to TCP** | **5.1**, and 4.6; 4.7 with `SCHED_BATCH` | 21-29 | Chosen, for the rows further down. No gain shown here |
| The last with three connections | 4.6; 5.4 | 32-35 | No gain shown |
| With four, of which half are helped | 4.7; 5.3 | 56 | The same, and players lose more |
| Paced, in bursts of 16 | 4.2; 4.2 | 29-31 | Worse |
| A window of at least 4,096 packets | 5.3 | 25 | One run. It would swamp a slow link |
| No disk cache | 5.3 | 24 | Only to see what the writer costs |

"The changes to TCP" are room and chasers, as below, and three small ones to the control that were left out.

So what held the row back was the processor, and how its work was shared out. The parent waited for the edge's window for 30 to 50% of the time because the worker was behind, and not because of holes.

## Where TCP does stall

Linux sees that a repeated packet is lost again only when a later one arrives. With nothing more to send, or a full window, it waits for a time-out. It then sends one packet, and doubles the time if that is lost too.

| Change | What it does |
|---|---|
| Room | The child's window may be 16 MiB from the start. Autotuning grows it only as fast as bytes are read, which holes prevent |
| Chasers | While a connection loses packets, the parent follows its content with a sign of life four times in each round trip, until that content is acknowledged. It stops 32 KiB short of the window, so that they fit |
| A window after a time-out | The control leaves room for 256 new packets, where it left none. `ss` showed chasers waiting behind a window of one |

These are by [lossy.sh](../experiments/read-path/README.md), for one connection on a busy host. Each figure is one run.

| Variant | 10 ms, 40% lost: MB/s | Its slowest file, s | 1 ms, 60% lost: MB/s | Files of 256 KiB at 10 ms: median; p99, ms |
|---|--:|--:|--:|--:|
| As it was | 54; 61 | 1.45; 1.46 | 82; 89; **5** | 134; 359 |
| A floor of 8 ms for time-outs on long paths too | 58; 62 | 1.32; 1.32 | | |
| That, and room | 66; 68 | 1.08; 1.10 | 111 | 99; 256 |
| Those, and chasers | 67; 67 | 1.11; 1.15 | 105; **6** | 175; 356 |
| Room and chasers | | | 106 | 95; 183 |
| All three changes, as built | 60; 68 | 1.16; 1.28 | | |

Room gains about 15%. **Chasers by themselves show no gain in rate.** The shorter floor was left out. The three changes together mostly remove the bad runs. These are later ones, on a host that was busier still:

| Build | 1 ms, 60% lost: MB/s in six runs | Files of 256 KiB at 10 ms: p99 in four runs, ms |
|---|---|---|
| As it was | **10**, 47, 57, 80, 107, 121 | 261, 307, 372, 1,211 |
| As built | **20**, 114, 116, 121, 126, 132 | 176, 204, 332, 860 |

Downloads failed in the two runs in bold. In the first, `ss` showed the cause: a new connection had filled its window of 60 KB, and one packet was lost in nine time-outs running, which took 4.5 s.
In the second it showed a healthy link, but only from its first 26 MB on. **We did not find that cause.** One gap is known: a parent with nothing more to write notices a connection's first losses only when something else wakes it, up to a second later.

At 10 ms the limit is the window: 11 MB must last for the nine round trips that its worst hole takes, which is about 100 MB/s for each connection. A worker has one to each of its region's cores.

Two changes to the control gained nothing: ignoring the queue when it makes up for loss (64 and 67 MB/s), and learning nothing from round trips that only repair (62 and 63).
So no child tells its parent of its own loss, and the data port did not change.

With one receive core, which loses 53 to 63%, the row gave 1.5 Gbit/s as it was, 1.5 with room and chasers, and 3.0 and 4.1 with three connections for each worker. Its links sat in time-outs with a window of one.
That led to the third change. Several connections were not built: each would count as a parent in races and in blame.

## The build, in turn with 0.5.0

Gbit/s in peace and in the flood. Each is one run, on another machine with 32 cores.

| Row | This build | 0.5.0 | |
|---|--:|--:|---|
| `flood/cold` | 7.2; 4.9, or **69%** | 7.9; 4.0, or 50% | The goals of 70% and 5.0 are missed. It is 62% of 0.5.0's peace |
| The same | 6.4; 4.0 | 3.3; 3.4 | Our flood fell short, and 0.5.0 met new memory |
| `flood/cold-card` | 7.2; 4.8, or 66% | | |
| `flood/three-workers-cold` | 9.3; 2.5, or 27% | | The flood's rate rose from 1.5 on the first machine, and the share is no better |

In peace this build lost 6 to 10% at the receive queues, and 0.5.0 lost 1%. The code before these changes lost 6% too, in two runs. A slower peace is not ruled out.

## A wrong reading

Our first runs of `lossy.sh` gave 1.5 MB/s as it was and 50 with the changes, and failed downloads in several variants. `ss` showed round trips of seconds, and exactly 500 packets a second. That is also the filter's ration of doubtful segments, which we suspected.
It was the tool. Its delaying program could land on a core that the rig keeps polling, where each packet took it 2 ms. The earlier entry's runs of 2 to 3 MB/s, and its failed downloads, probably had the same cause.

## Links by datagrams

Not built. Only with XDP's copy do they lift the limit, from about 70% to about 90%. That needs cores that serve datagrams, a place in the filter for each open ask, and a way back to TCP that blames no parent for a forged frame.
It is the next step for this row.
