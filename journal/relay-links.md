# Links between relays: datagrams or TCP, and what to do with a bad parent

This records the design of 0.1.0. What replaced it is in [transport](transport.md) and [stalls](stalls.md).

## The transport

Players use datagrams because a flood can be sorted in the kernel. That argument is weaker between
relays, which are few, known and long-lived, and on loopback TCP moves more bytes per core. So we
built the edge-to-core link both ways, with the same asks and the same verification. The TCP version
is in `experiments/relay-links-tcp`.

Eight players fetched 48 cold files of 16 MiB through an edge and a core of one processor each. The
lossy case dropped 2% of the link's packets each way, whole offloaded batches in both transports.
The flooded case sent a million forged segments a second to all of the edge's UDP sockets. These are
both runs, on a busy 32-core AMD EPYC virtual machine.

| Link | Datagrams, MB/s | TCP, MB/s | Datagrams, p99 ms | TCP, p99 ms |
|---|--:|--:|--:|--:|
| Clean | 448, 295 | 417, 351 | 415, 615 | 645, 894 |
| Lossy | 302, 371 | 240, 334 | 719, 514 | 1,148, 835 |
| Flooded | 281, 348 | 259, 342 | 727, 897 | 1,271, 1,193 |

We expected TCP to win when clean. The throughputs are within the noise of each other, because the
core's work on a cold byte, not the transport, sets the pace. The 99th percentile was better over
datagrams in all six pairs. The likely cause is that the puller takes only what its window allows
and leaves the rest in the fair queue, while TCP took 2,048 asks in order; a smaller window might
close the gap, and we did not try one. This link had no delay. Links with delay and loss are
compared for players, with the same puller, in [links](../docs/performance/rig.md#one-player-on-a-bad-link).

Datagrams stay. They lose nothing that we could measure, they need no second server on cores and
origins, and an idle child costs its parent no connection.

## Passes

A child gets its pass over a control link that it opens on first use and closes at once. Keeping
the link open would report a parent's death sooner, but 550 edges and 50 cores make 27,500 TLS
connections. A dead parent's host already reports it within a round trip.

## Bad parents: three things that went wrong

**Each window stalled in its turn.** At first a stall moved only the asks that had not been handed
to the link. The link held 128 more behind its window, each batch waited out its own 800 ms, and a
download through a parent that accepts asks and never answers failed at the 3 s deadline. Now the
first stall takes back everything.

**A frozen parent as the next choice.** With one core frozen, a single slow answer from the other
sent that segment to the frozen one, where it waited for a handshake: the longest stall was 3,026
ms. A segment now tries a live parent again before one that is known to be unreachable.

**Two avoided parents ranked as equals.** On an overloaded machine the honest core stalled once,
and the core that stalls on purpose got half of the asks back. One download failed, and the longest
stall was 4,428 ms. Among avoided parents, one that has delivered in the last 2 s now goes first.

The first was found by a test on real processes, the others by `ridgeline lab relay faults`.

## One copy per region

Cores hear of a new name up to half a second apart. A core that answered "not found" would send its
stripes to another core, which would fetch a second copy. So a parent answers a child's unknown name
with "busy" and starts a round, at most five times a second, and the child keeps to that parent for
200 ms.
