# A launch as a command

**`ridgeline lab launch` gives on one machine what [took 195](launch-at-full-size.md), and runs across machines with no change to their networks.**
[The manual](../docs/performance/launch.md) has the workload and the current figures.

## The problem

A launch at full size was measured once, by scripts. They changed each machine's forwarding and address translation, needed the distances set from
outside, and could not say whether the links or the machines had been the limit. Every change to a player's choice of edges needs that measurement, and most need it in minutes.

## Where the links live

| Option | For | Against |
|---|---|---|
| netem and veth | No code of ours carries packets | The kernels that we test on have no netem. Across machines it needs routes or address translation on each |
| VXLAN between namespaces | The kernel carries packets | It has no delay either. Each packet of 1,500 bytes crosses the real network alone, and some of those machines carried only 300 Mbit/s so |
| The rig's lines | They exist | They have one server, and spend the whole round trip in one direction |
| **A TUN device for each host, and threads of ours between them** | One design for one machine and for many. It counts every byte alike for nginx and for us, and knows how late it is | A system call for each send and each delivery |

Only the last was built. It takes its namespaces, lines, calendar and cutting of sends from the rig.

**Uplinks stay in the kernel,** as a token bucket on the edge's device. A TUN device releases a sender's buffer at once. With the cap in our thread, nginx would
have met drops where a card gives it back-pressure, and so would an edge with no `uplink_mbit`.

**Between machines, packets go in datagrams of up to 56 KB,** each with the time at which it is due. TCP would turn one loss into a stall of every host behind it,
and needs a connection for each pair. The clocks follow the first machine's, by the quickest of the last 60 answers, since a drift of 50 ppm is 10 ms within a launch.

**Returning players find their files in place, and run their launcher once.** Copies of one install would also have shared whatever a launcher draws at random and keeps.

**Each launch makes a new overlay.** Reusing one needs faults to be healed, and cannot change the nodes' program. For 608 nodes the whole set-up took 59 s, of which the overlay took 28.

## Does it agree with the full size?

Each row is one run of 0.5.0 or nginx, at a limit of 63 s.

| Edges; machines | Server | Half | 90% | Last | From abroad | Beyond the need |
|---|---|--:|--:|--:|--:|--:|
| 550; 195, by the scripts | 0.5.0 | 86 | 104 | 131 | 54% | 4.9% |
| 55; 20 | 0.5.0 | 85 | 96 | 117 | 50% | 4.7% |
| 24; one that was busy, with `--shrink 4` | 0.5.0 | 86 | 95 | 116 | 55% | 8.6% |
| 550; 195, by the scripts | nginx | 67 | 74 | 98 | 0 | 0 |
| 55; 20 | nginx | 65 | 67 | 70 | 0 | 0 |
| 24; one that was busy, with `--shrink 4` | nginx | 64 | 65 | 67 | 0 | 0 |

The median and the cause carry over. The tail grows with the crowd, so a small launch flatters the last player. The first rules below called the four small runs not valid.
The scripts' distances were recorded only as 65 to 230 ms. Ours keep that range, and which regions are each other's nearest.

## The question for a cluster

Can the lanes and the trunk stand in for the links on small virtual machines, at the load that each has at full size: 30 players or ten edges on two processors?
And does a launch outlive a lost machine? One machine cannot say, since its loopback loses nothing and it has one clock.

On 21 machines of two EPYC processors, with the lanes built without full optimisation:

| Trial | Result |
|---|---|
| 55 edges and 330 launchers of 0.5.0 | Edges' machines computed for 37% of the time, and players' for 30%. Players' machines lost no packet, and brought 0.2% late |
| The same through nginx | 49% and 32%. None lost, and 0.9% late |
| All 608 nodes, with 550 launchers | The set-up holds. The machines were overfull, and the launch said so |
| A players' machine is destroyed during a launch with faults | The other 19 finished. Its 29 players counted as failed, and the launch as not valid |
| The next launch, with one machine to spare | It began after 5 s without the lost one |

## What was wrong at first

**Full processors are no sign that a machine is the limit.** Beside other people's builds, at 98% busy, nginx still ended at 1.07 times the limit with no late packet.
The sign is now how long the launch's own programs wait for a processor. Its mean was under 10% on machines with their proper load, and 45% on those that had 180 edges each.

**Loss between servers is no sign either.** Edges' machines lost up to 3% of their packets under nginx, while players' machines lost none. Cores send at 1 Gbit/s into a real network that
carries less, and the launch still ended at 1.12 times the limit. Slower cores would have delayed nginx's first slices, so the two paths are now judged apart.

**One lane stood still for 20 s,** four times, while other tests ran on the same machine. Once it was seen on processor 1, using 15 times as much time as its fellows. The likely cause is the rig's flood,
which is steered to the first processors. Each write to a device first does the network's work that waits there, and a real-time thread that never sleeps is never moved.
A lane that falls behind now moves itself. That cause was not reproduced. Senders wait out a stall, so few packets are late in one: the latest packet is now a sign by itself.

## A second question for a cluster

Do those rules pass a sound launch, when each machine talks with as many others as at full size? One whole region of 110 edges on 39 machines has that load.

| One run each | Half | 90% | Last | Slow machines | Players that they touched |
|---|--:|--:|--:|--:|--:|
| nginx | 66.8 | 69.2 | 77.6 | 2 | 120 of 660 |
| The first form of the new choice of edges, in a debug build | 70.5 | 73.7 | 78.2 | 6 | 194 |

**They do not: both launches were called not valid.** No machine lost a player's packet, but hosts took 8 to 17% of the time of edges' and players' machines, and the worst brought 28% of packets late.
In the first run the last six players were all touched by slow machines. In the second, those who were touched finished with the rest: at 70.2 s against 70.6 in the median.
So the rules are strict for a launcher that can change its edge. We left them as they were, since they were right about nginx. The full size probably needs a third processor on such machines.

## The other shapes

Each is one run on a busy machine, with `--shrink 5 --megabytes 25`, and was valid. The launcher is that same first form. Lines of 2 to 8 Mbit/s make these a first look only.

| Shape | Server | Limit | Half | 90% | Last | From abroad |
|---|---|--:|--:|--:|--:|--:|
| `one-region` | Ours | 32 | 84 | 88 | 90 | 16% |
| The same | nginx | 32 | 33 | 34 | 36 | 67% |
| `untold` | Ours | 32 | 45 | 51 | 60 | 10% |
| `unequal` | Ours | 32 | 34 | 42 | 53 | 1% |
| `dense` | Ours, with half of the launchers from 0.5.0 | 63 | 75 | 87 | 100 | 24% |
| `real-patch` | nginx | 47 | 33 | 45 | 56 | 0 |

In `herd`, the busiest edge of 0.5.0 met all 880 launchers, which is 34 times the median edge's number.
