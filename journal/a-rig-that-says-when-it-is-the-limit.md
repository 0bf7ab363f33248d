# A rig that says when it is the limit

## The problem

The target had never been measured as one run, and the instruments could not have told if it was met.

- The players' cores were 90% busy at 21 Gbit/s, and nothing in a report said so.
- The flooded trial used the quiet trial's edge, with whatever connections that had left.
- Only the share kept was judged. One cold run kept 92% because its peace was half as fast as usual.
- Every test of the 70% was allowed to pass or to fail.
- `/proc/stat` called a core 13% busy whose only thread ran for 1.2% of the time.

Figures are single runs on 32 Zen 3 cores. [The method](../docs/performance/rig.md) and [the rows](../docs/performance/rows.md) are in the manual.

## The meter

A process's own time misses interrupts, and these machines have no cycle counters. So a spinner of the idle class adds up the time that is left to it.
The kernel stops real-time threads for 50 ms to feed a starved ordinary thread, and the rig receives in real-time threads. So the spinner
rests when it gets under 8%, or it would overflow the queues that it measures.

**A wrong guess:** that the 13% was `/proc/stat`'s error. The spinner loses 12% to the same load, so on this processor a timer and a waking really
cost about 30 µs. On steady loads here `/proc/stat` is as good as the spinner, which reads 1.3 to 1.6% on an empty core. We kept the spinner
because on an Intel machine `/proc/stat` gave a light datagram server 1.4 s/GB where a profile gave 0.3. That case was not run again.

## Cheaper players

A player now runs on the core of its line, and its acknowledgements are copied on that core too, so that no packet wakes another player's core.
Lines use every player's core, where they used a power of two, and look at their devices every 400 µs, from 150. These were not measured apart.

| Players | Before | After |
|---|---|---|
| Fast | 800: 21.8 Gbit/s, at 18 cores | 850: 24.7 Gbit/s and 95% of their lines, at 20 cores that are 83% busy |
| 5,000 slow | 9.9 Gbit/s, 5.8 ms late, at 20 cores | 11.7 Gbit/s and 97%, 0.5 ms late, at 22 cores |
| 10,000 slow | | 22.6 Gbit/s and 94%, at 20 cores that are full |

The edge had 4 cores before and 10 after in the first row, 8 in the second and 10 in the third, so the first row shows only what the rig can carry.
The time for each GB hardly fell. But the old players sent 110,000 to 190,000 packets for each GB, and the new ones send 210,000 to 330,000 while they have time, which is nearer
to one for every second packet. What is left is flat: the players' kernel takes a third to receive and acknowledge, and their reads a sixth.
Fewer reads would mean fewer acknowledgements, which is another workload. So 10,000 slow players over TCP do not fit in 32 of these cores, and the `half` rows exist.

With 10,000 of our clients the lines ran 2.2 ms late on cores that were half idle. They allocated for each send, in the players' process. With blocks that are used again they ran 0.3 ms late.
That was on another host, so the cause is likely and not proved.

## The verdict

We first excused full players' cores if the lines were full too. Then full cores sent 160,000 packets for each GB, half of what they should, which flatters the edge. So they always void a trial.

One host kept the machine's cores waiting for up to a sixth of the time, and the guest often counted little of that as stolen. The lines' lateness, of 2 to 170 ms, voided those trials.
Trials with no lines have no such check, so compare their peace with earlier runs.

A fresh edge is a whole new cluster. Restarting one node is quicker, but leaves its parents' state and its kernel's. It costs about 15 s with a patch of 2 GB.

The first runs with that patch gave 14 Gbit/s for 21. A local cluster's relays have 1 GiB of cache, so the warm row was not warm. The rows now set 4 GiB.

## A card that steers

A veth chooses its queue by the sending core. A prototype ran the filter itself on CPU maps, which needed a changed product. At first the CPU maps came before the
veth, on cores of their own, so any build runs on it, 0.3.1 included. Real-time threads of one priority do not take turns, so the rule's queues go first.

**It did not agree with the other rig under a flood.** A cold edge with 16 fast players, at 3 million forged packets a second:

| Rule | Kept | The prototype |
|---|--:|--:|
| `--rig nic` | 47% | 37% |
| None | 6% | 36% |
| The parents' address, which attackers match | 1% | 54% |
| That, and TCP timestamps as a stand-in for a secret; the flood reached only 2.7 million | 11% | 78% |

We first blamed the priority, but the run with no rule is as bad. The receive cores take 1.3 µs for a frame and not 0.9, and lose 55 to 65% of the frames and not 45%.

Two causes were found later. The first was the rig's. Each of the card's cores handled every frame of its queue, behind a ring of 8,192, so it was a second bottleneck. In a flood of half the size, on a
busy Zen 5, the parent's round trip was 1.0 to 5.6 ms against 0.8 to 2.2, and the server took 566,000 frames a second against 826,000. So the CPU maps are gone. The rule's queues are now a second veth, which the
sending core chooses, and other frames take the same path as on `--rig nic`. The price is that frames are no longer dealt by a hash of their flow.

The second was the product's, and struck either rig by chance: an edge that is flooded before its first player [had no cookies](proved-paths.md#a-node-that-knows-nothing-yet).
We cannot say how much of the 6% was due to each.
