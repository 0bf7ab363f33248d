# What held fast players under 40 Gbit/s in a flood

It was the rig. With that mended, the same edge gives 56 Gbit/s where it gave 38.

## The problem

2,000 players at 5-100 Mbit/s got 61 Gbit/s from four cores in peace, and 38 in the flood, while the workers had time left. The receive queues lost 45% of all packets,
so lost requests were the first suspect. The rig's wire cores poll without rest, so nothing showed how busy they were.

## The experiments

Each is one run of `target/2000` with the relays of 0.5.0, on 32 Zen 3 cores with Linux 6.18. *Wait* is how long a send waited for a wire core.

| Experiment | Gbit/s | Wait, ms | What it shows |
|---|--:|--:|---|
| Peace | 60.9 | 0.14 | |
| The flood | 37.8 | 2.35 | |
| Peace, and the lean players lose 45% of their requests at random | 59.6 | 0.12 | Such loss costs two points: players send copies |
| The flood, and requests have a queue of their own (`--rig card`) | 44.4 | 1.69 | Most of the gap stays when no flood displaces requests |
| The flood, with eight wire cores for five | 33.6 | 1.92 | More cores make it worse, as they do at a lock |
| **The flood, with taps,** on another such machine | **56.2** | 0.02 | Valid. It keeps 92% of 61.2 |

In the flood the wire took 4.17 of its five cores, and 2.79 of those were sampled where a spin lock lets interrupts in again. In peace that was 0.64.
The samples lay under the TUN device's send. That copies what the edge sent without a copy into new pages, about two million a second, which another core frees.
The flood moves three million pages a second between cores too. So the lock is, by inference, that of the kernel's free pages.

To a player the waits probably looked like a queue on its line. The workers suffered too: in `target/mixed` the plain part of their sends took 1.22 cores,
and now takes 0.61. Sends also finished late, so some fell back to copying.

## The cure

A program at the wire copies each send once, into a ring that the thread of its line reads in place. It takes no page and no system call. TCP still goes by the device.
A trial is now invalid if sends wait over 1 ms for the wire, which voids the flooded runs by the device in these tables.

| Relays of 0.5.0, flooded | By the device | By taps |
|---|--:|--:|
| `target/2000`, Gbit/s | 37.8 | 56.2 |
| `target/mixed`, Gbit/s | 26.7 | 51.1 |
| `target/10000`, % of the lines | 91.2 | 95.2 |
| A forged frame in `target/10000`: the receive cores' ring, filter and freeing, ns | 650 | 745 |

The edge did not become faster: the rig stopped slowing it. A forged frame costs it no less than before.

## What this leaves

- **One receive core.** An earlier run of 1,400 fast players on two workers and one receive core failed 152 downloads. Three repeats, before the taps, failed none.
  They gave 38.7-40.2 Gbit/s and were valid, with 69-72% lost at the queue. Their first byte's p99 was 1.0-1.5 s. The cause of that one run is unknown.
- **Loss at the receive queue costs first bytes, not goodput.** One run each of `target/mixed` on this version gave 51.0 Gbit/s and a p99 of 0.78 s with three receive cores,
  which lost 17%. Two lost 46%, and gave 50.3 and 1.31 s. So an edge that divides six cores should give the flood three.
- **`net.core.optmem_max`** at 4 MiB gave 51.8 Gbit/s beside that 51.0, which is within the noise. One lean player of that run got no byte for 5 s, for no known cause. Taps finish sends at once, so the rig no longer reaches the default limit.
  With late sends it did: copying took 0.07 of the workers' cores, and 0.01 with the setting. A card behind a queue finishes sends late too, so `ridgeline.sysctl` has it.
