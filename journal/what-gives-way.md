# What gives way first

> This describes 0.1.0. See [runs](runs.md) for the miss path, [stalls](stalls.md) for the unexplained failure, and
> [compaction](compaction.md) for the catalogue. Caches now size themselves.

The overlay was measured at 600 relays and 2,200 players, and one edge at 10,000 players. The customer
has 3 million players, and nothing should stop working at 6,000 relays. This works forward from the
figures in docs/performance/. What is arithmetic and not a measurement says so.

## At 3 million players

Half of them fetch a 2 GB patch in its first hour: 6.7 Tbit/s, or 12 Gbit/s for each of 550 edges. At
worst all are connected at once, which is 5,500 an edge.

| Resource | Needed | Measured | Margin |
|---|---|---|---|
| An edge's hits | 12 Gbit/s, 5,500 players | 54 Gbit/s to 10,000 players under the flood, four workers, loopback | 4x; a 25 Gbit/s card halves it |
| The registry | At most 530 requests/s, whatever players do | 390/s on 0.4 of a core, over five replicas | Independent of players |
| An edge's nonces | 5,500 renewals every 3 s: 180 a round at ten rounds a second | Room for 4,096 a round | 20x, by arithmetic |
| Origins | 2 GB for each region | 1.02 copies a region | Large |
| **The miss path** | See below | 0.2 to 0.55 GB/s through one cold edge and core | **None** |

**The miss path gives way first.** A relay fetches on one thread, and a miss costs about twenty times
a hit (201 against 4,440 MB/s on one core). Two things follow.

1. A core feeds 11 edges. When a patch is new, each core sends 22 GB, and each edge takes 4 to 10 s to
   fill at best. That is harmless in an hour-long launch, and `prewarm` moves it before the launch.
2. An edge at 12 Gbit/s, or 1.5 GB/s, can afford to miss only an eighth to a third of its bytes, and
   its core has 11 such edges. One patch that fits in memory is fine. The default cache of 1 GiB does
   not hold a 2 GB patch, so `memory_mib` must be raised. A long tail of replays at that rate is not
   served at all without more relays.

Small files are the same limit, met sooner. In the 600-relay run a one-segment download cost about
0.75 ms of CPU over the three tiers while caches were cold, against 0.24 ms a segment when the popular
files had 16. So 32 cores carried 33,000 a second in the one case, short of the 40,000 wanted, and
133,000 at most in the other. The first run of that workload gave 24,000. I expected one hot spot,
but the profile was flat: signature checks were under a fifth, and the rest was switching among 600
processes with cold processor caches. The default workload got its longer popular files after that
first miss, because patches are not single segments; both results are in the docs.

## At 6,000 relays

Ten times the overlay is 5,500 edges and 500 cores. Two parts of that could be run on 16 cores.

| Tried | Result |
|---|---|
| A member table of 6,006 nodes, ten of them running | Healthy in 2.0 s. An idle edge takes 31 MB, against 18. Publishing and downloading work. |
| The operator's commands on it, on a memory disk | `create` 5.2 s, `add` 0.9 s, `status` 1.6 s with the other nodes refusing at once. The edge list is 315 kB. |
| 500 cores and 500 edges, all running | Ready in 5.0 s. 1,001 registry requests/s idle. A revocation reaches all in 0.88 s. |
| The same with 2,000 players, lightly loaded | 1,353 requests/s on 0.56 of a core over five replicas |

In the order that they would hurt:

1. **The catalogue, which every relay copies whole.** 10 million names are 2.8 GB on each relay's disk,
   17 TB over 6,000, and each core fetches its 2 GB from the registry. After a restore, when everyone
   starts again, 500 cores want 1 TB from it: over 13 minutes at 10 Gbit/s, during which relays cannot
   serve names that they have not reached. At 50 cores it is 80 s. Cores could copy from each other,
   since pages are proved against the bulletin anyway. That is not built.
2. **Rounds at the leader.** They grow with cores: at most 5,000 a second. One bulletin covers up to
   4,096 nonces, so the cost is in links and not in signatures. It rose from 0.4 to 0.56 of a core
   while requests grew 3.5 times, which suggests about 1.2 cores at the cap. Several thousand cores
   would need another tier between them and the registry; the nonce tree allows one.
3. **Fixed tables.** 32,768 ids in all, expelled ones included, so a fleet of 6,000 can be replaced
   four times. The live page reads every node each second or so, and is too slow to be live there.

## A failure that is not explained

With those 1,000 relays on 16 cores, 4,000 players asked for 10,000 segments/s from cold caches.
Goodput fell to 865 and 2,097 a second in two runs, and 2,400 to 3,400 downloads timed out. A tier
that is starved of CPU looks silent after 350 ms, and its children ask again elsewhere. There were
also 66,000 closed TCP connections, because a relay that is ignored for 80 ms dials for a new pass.

I took those handshakes for the cause, and was wrong, or at most partly right:

| Change | Segments/s | Failed |
|---|--:|--:|
| None | 865, 2,097 | 3,446, 2,366 |
| Ration the dials made in doubt to one in 5 s | 2,075 | 3,479 |
| Ration all dials so | 439 | 1,714 |

Neither was kept. Three single-threaded origins got a thousandth of the machine each while serving 50
regions, which separate hosts would not do to them. But time-outs that turn slowness into more work
are real on any hardware, so this is the first thing to study before running near capacity on misses.
An overloaded edge with a warm cache does not show it: it slows its players and fails none.
