# All kinds of attack at once leave under 70%

**Showed:** the default edge keeps 60-66%. One worker with one receive core kept 53% warm, and 10-33% in 0.3.0 with a third of its bytes cold, which
has [the cold edge's bound](flood-starves-a-cold-edge.md).

**Cause:** we found no single one. Each part takes something, and the losses multiply. Single runs on the default edge, some on a host that held cores back:

| Attack | Kept |
|---|--:|
| Bots that read, most of whom are due a player's share | 84% |
| Forged packets alone | 71% |
| Bots that waste, and floods of connections, with no forged packet | 68% |
| Forged packets with bots that waste; with floods of connections | 68%; 71% |
| All but the bots that read | 57% |

The edge loses a seventh of all packets, and its workers are a tenth idle. A worker's second sends over 40% less than in peace, and no function stands out in
its profile. We take part of that to be the machine's: attackers slow [an edge that they do not aim at](../overrun.md) to 63-78%.

**Tried,** in single runs:

| Change | Kept | MB/s |
|---|--:|--:|
| None | 62%; 64%; 60% | 6,100-6,700 |
| Debtors, and those in doubt, get a quarter of their parts | 64% | 6,300 |
| Those in doubt wait with the debtors | 65% | 6,600 |
| The workers do [more of the sending](flood-fails-downloads.md), to our client too | 53% | 5,400 |

So it does not seem to be what the scheduler gives to bots that is lost. None was kept.

**Found later:** without any forged packet the other kinds left 50%, with both workers full. The floods of connections fill the table, and each newcomer then looked at sixteen
connections that were in no cache. That was an eighth of a worker, which no account was charged for. The search now ends at the first debtor that has been silent for 2 s.

A later profile on a quiet host, at 47% kept, had all four cores full and 44% of packets lost in the queues. No function of ours stood out.

**A wrong guess:** we took 47-50% for a regression from 0.3.1's 61%. That figure had a flood of 1.7 million, and the row sends 2.7. [On one machine](../earlier-flood-figures.md#all-kinds-of-attack-at-once),
0.3.1 keeps 51 and 56%, and 0.4.0 keeps 57 to 59% in four runs of five. The fifth kept 41%. Its workers were being profiled and its host held cores back, but we do not know that those were the cause.

Forged packets, wasteful bots and floods of connections each take a fifth to a quarter alone. Since the first leave 75%, all bots together may take only 7% if 70% is to be kept. The scheduler itself
allows debtors a sixteenth in turns and another in connections, and the bots that read are due about a tenth. So no further charge can keep the promise on this rig. In a profile, two thirds of the
workers' time is the kernel's, and no function of ours has 1%.

**Open:** `lab rows flood/all-kinds`. Left to try: attackers on another machine, to tell the edge's loss from the host's. The filter also gives a debtor its share of connections at each of three ports,
so the worker may accept and close two in three.

Found by: the audit of 0.3.0.
