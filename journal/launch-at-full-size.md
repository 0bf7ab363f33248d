# A launch at full size: where the time goes

**Version 0.5.0 needs 131 to 138 s for a launch whose links allow 63.** That is 2.1 to 2.2 times the limit. The goal is 1.25 times, or 79 s.
Machines mostly wait, so the cure is in how players choose their edges. [The next table](launch-with-a-hand-of-edges.md) is of that cure.

## The question

One machine cannot run 600 relays and 3,300 launchers and still have the links as its limit. And a player's search for a free edge grows with
its region. So this needed many machines. The runs below are of `3207734f`, and were made with throwaway scripts before `ridgeline lab launch` existed.

| | |
|---|---|
| Machines | 195 virtual ones, with 2 or 3 EPYC CPUs. Those of edges and players lost 9 to 17% of their time to the host |
| Overlay | 550 edges with uplinks of 40 Mbit/s, 50 cores, three origins and five replicas |
| Distance | Five regions, 65 to 230 ms apart, with 20 ms inside each |
| Players | 3,300 runs of `ridgeline update` that start within 5 s. 40% have 10 Mbit/s, 40% have 20, and 20% have 40. One in eleven installs afresh |
| Content | 50 MB of new random bytes, with cold caches. Every install is compared by SHA-256 |
| nginx | 1.22 as edge, core and origin, with slices of 2 MB and a cache lock. Six curls are dealt to each edge |

**The limit** is the larger of two times. The edges' uplinks need 63.0 s for 165 GB and their headers. The slowest line needs 48.5 s, with its late start.

## How long it took

Each cell gives the seconds at which half, 90% and all had finished. Each column is one run. No download of Ridgeline failed.

| Phase | 0.5.0 | 0.5.0 again | nginx | 0.5.0, with faults and a flood |
|---|--:|--:|--:|--:|
| The channel's move reaches relays | 2.7; 2.9; 3.0 | 2.9; 3.0; 3.2 | | 2.6; 2.8; 3.0 |
| Cores have 95% of what they will fetch | 23; 29; 37 | 24; 53; 58 | 6; 12; 13 | 23; 33; 101 |
| Edges have 95% of that | 57; 72; 101 | 59; 75; 97 | 10; 15; 20 | 56; 79; 100 |
| Players have a lease, a manifest and a plan | 6; 9; 27 | 6; 9; 17 | | 6; 9; 13 |
| **Players have finished** | **86; 104; 131** | **91; 108; 138** | **67; 74; 98** | **95; 113; 145** |
| The limit | 63 | 63 | 63 | 68 |
| The last, over the limit | 2.07 | 2.19 | 1.56 | 2.12 |
| The long tail, from 90% to the last | 27 | 30 | 24 | 32 |

A second run of nginx gave 67 and 78, and was ended at 108 s with 59 downloads open. Our relays fetch only as players read, so their late filling delays nobody.
The faults come after 15 s. They take the leader, an origin, a core in each region and 55 edges, while 25 more edges each get 150,000 false packets a second.

| One player, in seconds: typical; slowest 1% | 0.5.0 | 0.5.0 again | nginx |
|---|--:|--:|--:|
| Lease, manifest and plan, or the first byte | 3.3; 8.9 | 3.3; 8.4 | 0.2; 3.9 |
| Download | 80; 109 | 84; 114 | 64; 81 |
| Of that, stalls of over a second | 8; 31 | 10; 32 | |
| Install | 0.6; 1.8 | 0.5; 1.8 | |

## What the machines did, until 90% had finished

| | 0.5.0 | 0.5.0 again | nginx |
|---|--:|--:|--:|
| Sending: edges' uplinks in use. A full one reads 95% | 62% | 60% | 85% |
| Computing: the machines of edges; of players; of cores | 43; 61; 27% | 48; 60; 26% | 59; 66; 23% |
| Computing: an edge's own process, of one CPU | 4% | 4% | |
| On disk: players' disks are busy | 2% | 2% | 2% |
| Waiting: a typical player's time that is not spent on the network | 0.3 s | 0.3 s | |
| The busiest edge's bytes, over the mean | 1.52 | 1.58 | 1.09 |
| Bytes from another region | 54% | 56% | 0 |
| Bytes beyond the need | 4.9% | 5.1% | 0 |
| Edges that a typical player greets | 38 | 39 | 1 |

The machines' CPU includes tunnels, meters and stolen time. So a third of the uplinks' time is lost: edges wait for players, while those players wait for turns at other edges.

## Why the last were last

They waited for others. A player whose line stayed under 75% full looked ever further, and at last gave its own region up for the next nearest.
In a launch every line is under 75% full. Two regions were nobody's next nearest, and their uplinks fell to 43% within 40 s. Two others sent 57% of all bytes,
and had 28 of the slowest 33 players. Of those 33, 29 also had the slowest line, so they could not catch up once there was room.

nginx's last players were on slow machines, one of which lost 64% of its time to the host.

## What was tried on those machines

Each row adds to the one above.

| Change | Half | 90% | Last | Verdict |
|---|--:|--:|--:|---|
| None | 86-91 | 104-108 | 131-138 | |
| A player never leaves its region | 67 | 77 | 109 | Most of the gain |
| Each player has its own order of edges | 66 | 75 | 96 | It halves the time to a plan. The herd on the first edges cost less than we had guessed |
| Always four edges at once | 69 | 77 | 94 | No gain. The last players still got 2 to 3 Mbit/s for 50 s, where the mean was 6.3 |

By TCP alone, 0.5.0 took 94, 116 and 160 s. The tunnels lost packets under TCP, which hurt nginx too.

## What follows

1. One rule for the choice of edges: home first, one edge at a time, hot content spread from the first ask, and a starved player moves.
2. Welcomes must take only a small part of an uplink. In the flood they took 33 of an edge's 40 Mbit/s.
3. Launchers overfill their own lines, whose queues dropped 1.6% of their packets. The cause is not isolated.
