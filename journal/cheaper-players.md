# Cheaper players, and when they leave datagrams

## The problem

On a Zen 3, 10,000 of our clients filled 20 cores at 16.7 Gbit/s, which is 9.4 s/GB. The target needs 6.0. The flood reached 2.4 to 2.8 of its 3 million.
A profile on a Zen 5 gave the lines 41% of the players' time, the players' kernel 21%, signatures about 10% and BLAKE3 3%.
And [datagrams](receiver-driven.md) were not yet as safe as TCP.

## Cost

These were not measured apart. [The rows](../docs/performance/rows.md) have what was measured of them together.

| Waste | Change |
|---|---|
| A link that dozed was still in the runtime's poll set, so each pair of frames woke its thread | The socket leaves the set while it dozes |
| Just after a request the window is full, and a link that waited for the window did not doze | It waits for its pace first |
| A reader woke 25 times a second to review its window | It reviews when bytes come, and by a timer only when they stop |
| Each bulletin's replica and seating were verified again | A thread keeps its last good signatures. The lab's players share threads, and so gain more than real ones |
| Each forging thread had a fixed share of the flood, though two share their cores with the rig | Any thread sends what is due |
| The lines sorted every packet, and looked every 400 µs | A list for each tick, huge pages, and 800 µs if every line is slow |

On a Zen 3 the same 20 cores then carried 23.6 Gbit/s, in one run, and were still full. The edge had got cheaper too.
**A wrong guess:** that the flood fell short because of fixed shares. It still reaches only 2.6 to 2.7 million, and `target/800` had 2.8 before.
The attackers' cores have not been profiled.

We rejected joining more than two packets on a line. It would cut the kernel's work most, but would change the spacing that the client measures.

| Simulated, 2.5 Mbit/s | Frames a burst | Requests a burst | Of the line, if the edge stalls 60 ms in 370 |
|---|--:|--:|--:|
| Bursts of 13, requests of 250 ms | 12.7 | 0.26 | 92% |
| 15, and 450 ms | 14.2 | 0.17 | 83% |
| 15, and 340 ms, paced by the spacing of frames (chosen) | 14.4 | 0.21 | 87% |

## Faults

| Symptom | Cause | Change | After |
|---|---|---|---|
| Near players of edges with tiny caches got 1,287 MB/s, and 3,365 by TCP (busy Zen 5, single runs) | A download moved to TCP only after 256 KiB and the runs that it had begun | It moves once its length is known, and finishes only segments | 3,262 |
| A path that began to drop frames stalled for 2 s in a flood | Four times the patience. Also, any short notice began the wait again | One patience, and more copies of repeats. Short datagrams do not count while content is due | Given up within 0.65 s (simulated) |
| A stall of over a second behind a tight policer | Probably that the latest loss was repaired first | The earliest is, and an idle line waits at most 200 ms | Under 0.8 s (simulated) |
| The client stayed on throttled UDP, and could leave it for a TCP that was blocked | It never compared them | A connection gets a trial, and datagrams come back if it fails | |

## Left as it is

Beside CUBIC in a short queue, neither transport leaves a third. These are single runs at 50 Mbit/s and 40 ms on a busy Zen 5, with bursts of 13: ours, and the rival's.

| Queue | Datagrams, CUBIC | TCP, CUBIC | Datagrams, BBR | TCP, BBR |
|---|--:|--:|--:|--:|
| 4 ms | 87; 4 | 87; 5 | 36; 57 | 40; 54 |
| 20 ms | 80; 14 | 66; 28 | 44; 51 | 42; 52 |

A starved CUBIC looks like a small background flow, and giving half of the line to every such flow would slow most downloads.
