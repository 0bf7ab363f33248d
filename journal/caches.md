# A cache is an edge whose parent is a launcher

200 machines in a café each pulled the whole patch through one line. An edge would cure that, but it needs the root key's signature and learns every unreleased name.

## Where it gets names and bytes

| Option | Against it |
|---|---|
| A relay that follows the catalogue | It learns every name, and needs a record |
| The relay's own fetcher, pointed at edges | It would need the choice of edge, proxies and the lease a second time |
| **The edge's store and front end, over a launcher's client** | One more copy of each byte on a miss |

So a cache checks keys with the launcher's code, and edges see one player.

## What a launcher takes from it

Only content. If a cache also answered for names, it could withhold a retire until its bulletin aged, and each denial would need a second opinion. The price is that a launcher still talks to an edge.

A launcher cannot tell a slow cache from a crowded one: 200 players on 1 Gbit/s get 5 Mbit/s each, and leaving would be the worst that they could do. So it leaves only below 2 Mbit/s, and returns only after a trial in the background.

Discovery is one broadcast, on request. With mDNS a cache would announce itself unasked, and launchers would need a resolver on three systems.

## False names

At first each false name cost about four asks, since a client doubts a denial: 32 names made 124 asks that edges charged as waste. Now a cache makes one, and rations them. An address that has used its ration up is refused at once: when its asks waited for a place, 256 connections left nobody else room for a new name. A stream of false names that goes on for long, at a cache that fetches nothing, may still put it in debt.

## Measured

One machine, the test profile, and two network namespaces joined by a link of 1 Gbit/s with no added delay. Copies are the bytes that the link carried towards the café, headers too, over the content's length. Each was run once.

| Case | Seconds | Copies |
|---|---|---|
| 200 launchers get 315 MB at once, from a cold cache | 7.7 | 1.02 |
| 200 install 201 files of 14.6 MB in all | 5.6 | 1.15 |
| One gets the 315 MB with no cache | 2.9 | 1.00 |

On loopback, 10 kB took 30 ms with a warm cache or with none, and 775 ms with a frozen one. The 315 MB took 0.29 s from the cache, and 0.36 s from an edge.

Each launcher's own questions to edges cost up to 11 kB in the install. So with 200 of them, the goal of 1.1 copies is missed for a patch under about 22 MB. It has not run on a real cluster.

### With a real game's files

SuperTuxKart 1.4's tracks, on a Zen 5 in the test profile. Other work kept its load between 100 and 700, so these runs show faults and settle no figure. The cache and all 200 launchers had one address.
All that edges sent went through 1 Gbit/s with no added delay.

| Case | Copies | Failed updates |
|---|---|---|
| A patch of 26 MB in 54 names, at first | 9.5 and 18.7 | 1 or more, and 2 |
| With true look-ups counted as useful | 30.7 | 0 |
| The same, with launchers at idle priority, so that they starve the edges and the cache less | 1.9 | 0 |
| The same, with a cache's turns cut to two in 0.36 s. Not kept | 1.8, 2.5 and 2.8 | 0 |
| One file of 246 MB, at idle priority: with an edge's turns; with short ones | 4.1; 3.2, 3.6 and 6.7 | 0 |

- **The café went into debt.** Its launchers take no content from edges, so all their cost was waste. Counting their look-ups cut an edge's debtors from 111-300 to 4-34. The price is that a bot which only looks up
  true names is no debtor, and gets its network's share. No flood was run against that.
- **Look-ups cost each launcher up to 100 kB,** since it asks two edges for each of the patch's names. That alone is most of a copy. The cache could pass proofs on, or the manifest could vouch for its files.
- **Launchers leave a cache that is short of processor time.** One silence of 0.72 s is enough, and each that leaves takes its bytes through the line.

### After launchers learned to stay

A launcher now stays with a cache that edges would not beat. [Three runs of a release build](../docs/performance/updates.md#behind-one-cache) used random bytes of the same two sizes, on a machine that ran nothing else.
With the small patch almost no content bypasses the cache, and the goal is still missed. The excess is 0.6 to 1.0 copies, or 80 to 130 kB for each launcher, which fits the look-ups above.
With the large file, launchers still took a whole copy past the cache in one run.
