# The edge's side of datagrams

## The problem

With 10,000 slow players, a 4-core edge gave a quarter to a third of their 25 Gbit/s. TCP made it take in 290,000 acknowledgements for each GB, on the
cores that a flood fills. A prototype that answered one small datagram with one burst cost 0.16 s/GB where nginx cost 0.81 (240 players, Intel).
It cost 0.44 when it copied, and 0.55 on a card with no UDP segmentation. It served only hits, and had no defence.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A frame's size | 12 to a segment, with a header of 6 bytes: packets of 1,400 bytes, or 1,420 in IPv6 | 14 would pass an MTU of 1,280, for a sixth more packets everywhere. Such paths use TCP |
| Forged frames, when all players get the same bytes | The player names the label. After a failed check it uses a secret one, and the edge copies | A header for each player: a send has at most 17 pieces of memory, so 8 frames. A list of frame hashes after each burst: every player would pay for it always |
| A bot that aims its true token at an address it has left | Challenges that must come back, and a window past the last one. A new session inherits what is unconfirmed | Short tokens alone bound the time, and not the bytes |
| State | A session with the same account and checks as a TCP connection | Fixed tables of buckets would be a second scheduler, with no tickets and no debt |
| Records | By datagram too, so a player needs no TCP handshake in a flood | |
| Reading ahead | The player states its intents | Guessing wastes fetches at the end of each range, and those count as the player's debt |
| `usage` | Frames when first sent. A repair is left out only if the edge knows that it sent those frames | The player's own count could be false |
| When framed memory may be used again | Never. A chunk of 16 MiB is written once and unmapped | Counting the kernel's completions: a send that fails late may use up a number, and a wrong count would leak other content |
| Hand-over | The new process binds its own sockets. Both derive the token key from the node's key and the boot id | Passing the sockets ties the new process to the old number of workers |

## Measurements

Each figure is one run. No real card was measured.

| On a quiet Zen 3 | s/GB | Lines |
|---|--:|--:|
| 240 players, one request for each burst | 0.40 | 99.7% |
| 2,500 slow players, the same | The worker is full | 44% |
| 2,500, with several bursts to a request, the timetable, rarer sweeps and coarser charges | 0.70 | 99.8% |
| 800 players on four cores, 24.4 Gbit/s | 0.52 | 99.9% |

The four changes of the third row were not measured apart, nor was dropping copies in XDP.

**Roofline.** A slow player's queue takes bursts of only about 11 frames, so 2,500 of them need 53,000 sends a second. A send cost the worker about 8 µs,
most of it in the kernel, and in a flat profile. That alone is 0.55 s/GB. So 25 Gbit/s to such players fills 1.7 of two workers on a Zen 3, and only longer bursts or a
cheaper send can change that.

## Beside 0.3.1

The first two rows ran in turn on one Zen 3, with today's players. They reached 0.3.1's relays by TCP. The host often held the cores back in the first of 0.3.1's runs of each row.
In the other rows, 0.3.1's figure is from an earlier run on another Zen 3. Pairs are peace and flood, and [the rows](../docs/performance/rows.md#figures) have each run by datagrams.

| Row | 0.3.1 | Datagrams |
|---|---|---|
| `half/5000`, Gbit/s; two runs and three | 3.0-3.9; 0.8-1.2. Failed: 1,370-2,008; 7,400-8,124 | 10.1-10.8; 10.6-11.1. None failed |
| `target/800`, Gbit/s; one run and three | 20.2; 13.6. Failed: 0; 16 | 20.7-24.4; 19.6-22.2, under a flood that fell 9-16% short. One failed in peace |
| `target/10000`, Gbit/s; both invalid | 5.5; 1.7. Failed: 6,469; 14,805 | 18.7; 17.4. Failed: 7; 5 |
| `flood/core`, Gbit/s in peace | 58 | **12.7** |
| `cost/240` and `cost/2500`, times nginx | 1.23 and 0.76 | 3.31 and 3.53 |
| `cost/three-edges`, times one edge | 1.62 | 1.51 |

Not all of the gain comes from datagrams. By TCP, today's relays gave `target/800` 23.2 and 20.0 Gbit/s under the whole flood.
The loss in `flood/core` does come with them, since TCP gave 61.7 on the same machine. Neither the worker nor the players were short of time, and the cause is not known.

## What went wrong

- **Framing on the worker.** The first touch of fresh huge pages took 17% of a core in a virtual machine. A thread of its own now frames.
- **A timetable that made up for only 3 ms.** It was meant to keep bursts apart, and turned every stall into lost rate. With the edge paused for 15 ms in every 50, 60 fast players
  got 58% of their lines. With 25 ms they get 93%, and no more of their packets overflow.
- **A limit for each address was no defence against true tokens.** 4,000 bots each stayed under it, and the socket lost five datagrams in six. Sessions past their bounds are now muted in XDP.
- **Telling players of a late timetable** showed no gain, in runs whose players' cores were full. It is `experiments/late-timetable/`.

## What came next

[Datagrams take turns](datagram-turns.md) has bots and overload, and [the cost of a burst](burst-cost.md) has later figures and a full roofline.
