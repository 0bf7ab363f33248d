# Loss at the receive queue

The flood overflows a receive queue before any filter sees it, so a sixth to a half of all requests and handshakes are lost. No division of the cores ends that on this rig.
So an edge tells its players of the loss, and they send copies from their first request on.

Each figure is one run on a virtual machine with 32 Zen 3 cores, under 3 million forged packets a second unless stated. `3+3` is three workers and three receive cores.
`6+0` has a worker and a queue on each of six cores.

## It cannot be made rare

With only eight players, the flood alone loses this much:

| Receive queues | 2 | 3 | 4 |
|---|--:|--:|--:|
| Lost, % | 23 | 18 | 10 |
| Their cores are idle, % | 17 | 25 | 39 |
| A forged frame that is read, ns | 720 | 910 | 900 |

The cores have time left. By our reading the attackers' bursts of up to 256 frames overrun the rig's rings of 256, where a card's can hold thousands. The filter is a quarter of a frame's cost,
with the first touch. The rest is the rig's ring and the freeing of pages, which gets dearer with more cores.

## Dividing the cores

| Crowd | Cores | Gbit/s | Lost, % | Failed | |
|---|---|--:|--:|--:|---|
| `target/mixed` | `3+3` | 51.6 | 16 | 0 | |
| | `6+0` | 18.7 | 13 | 20 | Receiving takes 3.7 cores, and the workers are overloaded |
| 10,000 by plain HTTP | `3+3` | 16.5 | 35 | 35 | 73% of its peace. Invalid: 2.7 million, and the players' cores were full |
| | `2+4` | 14.2 | 16 | 0 | Valid. It is 63% of the peace of `3+3` |
| | `6+0` | 13.1 | 8 | 0 | Invalid: 2.7 million |
| | Three workers, and six queues | 9.7 | 11 | 29 | |

So the default of three workers on six cores stays, and **a node does not set its card's queues itself.** That would need privileges which it gives up, and a real card to test on.
No one division is best: a crowd by datagrams needs the third worker, and stock TCP needs the fourth queue.

A plain HTTP player fails if it loses five SYNs in a row. Of 10,000, that is 52 at a loss of 35%, 2 at the 18% that three queues lose at least, and 1 at 16%.
We saw 30 such failures at 35%, and none at 16%. So three queues cannot promise that none fails, and four leave too little for 70%.

Handing forged frames to a CPU map would give the rig a deep queue. It was not built: on a real card a drop costs less than the hand-over, so it would only flatter the rig.

### An even flood

The rig picks a queue by the sending core, so the row's seven attacking cores put three sevenths of the flood on one of three queues. A card would spread it evenly.
With nine attacking cores and a file of 500 MB, `3+3` lost 22% and gave 17.9 Gbit/s, which is 75% of the lines, and **no download failed.** That is one run, and invalid, since the players' cores were 94% busy.
By the sum above a few would still fail in most runs.

All six cores were then 90% busy, so no other division has much to give. We also had [receiving cores stand in for full helpers](../experiments/stand-in-helpers).
On `1+5` that gave 12.3 Gbit/s with none failing, under only 2.4 million packets. Its runs on `2+4` met a busy host.

## Making it cheap

A newcomer needs five round trips, and a lost request costs it two more. Sessions began with two copies of each request, and learned the need for more by time-outs, which a slow player meets seldom.
Now the welcome says what share the edge loses, and a session begins with enough copies to lose one request in 500.

| First byte p99, s | Peace | Flood | Lost, % | |
|---|--:|--:|--:|---|
| `target/mixed`, before | 1.42 | 0.78-1.36 | 17-25 | Earlier runs, on other machines |
| With the welcome's word | 0.69 | 0.96 | 16 | 52.8 and 51.6 Gbit/s |
| The same, while the host took 5% | | 1.48 | 33 | 48.0 Gbit/s |
| `target/10000` | 1.11 | 1.18 | 28 | 0.82 and 1.34 before |
| `target/2000` | 0.98 | 1.32 | 48 | 0.46 and 0.96 before. It kept 85%, and 92% before |

**These do not show a gain.** No pair ran in turn on one machine, and the tail in peace moves as much as the flood adds. In that peace of `target/10000`, the slowest 40 players were two to four times too slow
in every stage, the hello included, and some began late. That looks like the rig's own threads standing still while players arrive, when its lateness was not kept. `rig_stall_ms` now reports it.

**A wrong step.** Near players stay on datagrams once they need five copies, so the welcome's word kept all of them there. `flood/all-kinds` then kept 27%, and 51% once only their own losses counted.
`flood/three-workers`, which loses 70%, went the other way: 35% and 28%.

## What failed HTTP downloads was the edge

On `3+3`, 2,619 failed at first, and 2,001 of those had begun.

| Fault | Cure | Failed, before and after |
|---|---|--:|
| Of three [helpers](helpers-in-shifts.md), one took half of all acknowledgements, and its worker hardly ran | Each has a third | 2,619; 35, with the next |
| Time is read off the wall. A download that was being served when a helper took the core paid for twenty turns, and then got 16 KiB each 3.75 s | Work that read nothing counts for at most twice its usual time | 421; 0, on `2+4` |

## Bots from 16,384 networks

On a full worker each bot got several connections in before its first was judged, and a third of those had a TLS handshake. The edge now decides again just before a handshake, which counts as four connections.
`flood/scattered` went from 15% to 48%, on two machines. What is left is each address's first visit, which nothing tells from a player's.

## The limits of the other rows

Reading 3 million frames on two queues takes 2.1 of four cores. A row can keep what is left, over what its peace takes.

| Row | Cores in peace | Limit, % | Kept, % | |
|---|--:|--:|--:|---|
| `flood/warm` | 3.1 | 61 | 70 | It does better by losing half of the flood |
| `flood/all-kinds` | 3.1 | 55 | 51 | That 70%, less the 22% that [bots are due](bugs/all-kinds-of-attack-at-once.md) |
| `flood/warm-http` | 3.2 | 60 | 40 | The workers are a third idle, while TCP waits for time-outs |
| `flood/three-workers` | 3.7 | 51 | 28 | The same, with one queue that loses two thirds |
| `flood/cold` | 2.0 | 94 | 59 | The parent's TCP loses 35% |

Only the first two are within a tenth of their limits.

## The last build, on a busy host

One run of each, at b5879826 or just before. Pairs are peace and flood. Only the last two are valid, so the others neither confirm nor refute the figures above.

| Row | Gbit/s | Failed | The host took, % | Longest stall of a rig's thread, ms |
|---|--:|--:|--:|--:|
| `target/mixed` | 33.0; 17.5 | 0; 2 | 13; 38 | 969; 866 |
| `target/10000-http` | 17.1; 10.7 | 0; 340 | 2; 19 | 48; 35 |
| `target/800-udp-flood`, flooded | 17.5 | 0 | 14 | 42 |
| `flood/cold-http` | 7.6; 3.7 | 0; 0 | 1; 2 | |
| `flood/crowd-http` | 105.7; 70.8 | 0; 2,436 | 0; 1 | |

`flood/crowd-http` kept 67%, where 0.4.0 kept 79 to 93% on other machines. The two builds were not run in turn, so a regression is not ruled out.
