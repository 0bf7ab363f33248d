# Figures of scale and publishing, from 0.3.1 and earlier

These were in the manual until 0.6.0, and have not been measured since. Their commands still run. Misses are bold.
The choice of edges, uploads and the encoder of deltas have all been replaced, so take them as a record.

## A region as one cache

600 relays on 90 machines, by TCP, on 0.3.1 or earlier. See [across machines](#across-machines).

| Goal | Result |
|---|---|
| Edges fetch at most 25% of what they deliver | 14-15% for files, 22% in a launch |
| 95% of bytes come from the nearest region | 100% |
| A warm file's first byte: 150 ms, and 400 at p99 | 87-93 and 96-116 ms |
| 90% of a region's links at 1.2 times its capacity | **89%** |
| A region goes dark: none fails, and no wait is over 3 s | None; 2.5 s |
| A tenth of the edges are faulty: 95% of goodput, and p99 at most 1.3 times | 99%; 1.1 to **1.8** times |

## Running for years

These were last measured on 0.3.1 or earlier.

| Goal | Result |
|---|---|
| Upgrading node by node fails no download or publish | None, in `lab check upgrade` |
| Restarting a lone edge fails none of 2,000 slow HTTP players | None, in three runs on loopback |
| After 3,000 nightlies, a new edge fetches twice what ten need and is healthy in 2 s | [1.16 times and 1.0 s](#history) after 1,000, and flat. A small build ran to 3,000 |
| `usage` is within 1% | Met, but **5-7% high** for slow readers who leave, and **up to 3% low** when a core relay is killed |
| Each attack shows within 10% of its rate | Twelve kinds do, and two show as a number of bots. **Those that act as players show only as goodput** |

## Other goals

Most of these were last measured on 0.2.0.

| Goal | Result | Page |
|---|---|---|
| 600 relays on one machine carry 40,000 segments/s | **35,684**, 43,463 and 43,822 | [Below](#600-relays) |
| A revocation reaches every relay in 2 s | 0.6-0.7 s | [Below](#600-relays) |
| 10 million names | Works | [scale](#size) |
| An update: 1.05 times the better of bsdiff and zstd | 0.65-1.00 | [Below](#what-players-download) |
| A first install: 1.05 times tar and zstd | 0.97-1.02 | [Below](#what-players-download) |
| A small edit of a 2 GB pack: under 2% sent and stored | 1.3% and 0.5% | [Below](#what-players-download) |
| 1,000 small publishes a second: p99 under 250 ms | 114-129 ms | [Below](#what-players-download) |
| Publishing no slower than bsdiff | **Slower on one pair** of six | [Below](#what-players-download) |
| An unchanged 10 GB build at the speed of hashing | **Missed**, and origins now read it too | [Below](#what-players-download) |
| Applying an update: 200 MB/s in bounded memory | **128-176 MB/s on two pairs** of six; **memory grows** | [Below](#what-players-download) |

## Across machines

Players used TCP in the runs with 600 relays.

600 relays run on 90 AMD EPYC virtual machines of two or three CPUs, in five regions that are 65 to 230 ms apart. A
region has a registry replica, 10 core relays and 110 edges; three have an origin. An edge caches 128 MiB in memory and 384 on
disk. Four machines of players are 20 ms from each region's edges, and have no `region` setting. Traffic goes through
tunnels with an MTU of 60,000 bytes, with no XDP. Ranges are of three runs.

```sh
ridgeline lab load --publish --files 256 && ridgeline lab load --publish --launch
# On all 20 players' machines at once, each with a --seed of its own:
ridgeline lab load --files 256 --arrivals 10:45                    # files, from cold caches
ridgeline lab load --files 16 --arrivals 3:15 --program ridgeline  # warm, each player a new process
ridgeline lab load --launch --arrivals 2:60 --program ridgeline    # a launch, from cold caches
```

*Files* are 256 of 4 MiB, asked for in proportion to 1/*n*: 840 MB/s in all. In the *launch*, players read at
5-100 Mbit/s. Three in ten take 20 s of a 2 GB patch from a random place, and the rest one of 2,000 replays.

| | Goal | Measured |
|---|--:|--:|
| Bytes that edges fetch, of those delivered: files; launch | 25% | 14-15%; 22% |
| Bytes from the nearest region, with one region's players at work | 95% | 100% |
| First byte of a warm file: median; p99 | 150; 400 ms | 87-93; 96-116 ms |
| A whole file from cold caches: median | | 223 ms |
| A region is dark for 40 s: failed, of 10,400; the longest wait | 0; 3 s | 0; 1.8-2.5 s |
| Bytes sent twice, with no fault | 3% | 0.1-0.4% |
| Connections for each download: files; launch | | 2.1; 3.4 |
| The busiest edge, against its region's mean: files; launch | | 16-27; 4-5 |

A file stays on one edge until it is hot or that edge is slow, so load is uneven while there is room.

For full and faulty edges, three regions each keep four edges of 100 Mbit/s, four of 200 and three of 400, with
`uplink_mbit` and `[edge_sizes]` set. No download failed. At 120% of that, goodput is **89%** of the links, against a goal
of 90. At 70%, with a fault on one of the largest edges, it is 99% of the load. The p99 should stay within 1.3 times
that of the run with no fault, which came first and had the most misses:

| The edge | Each region's p99, times that with no fault |
|---|--:|
| Is frozen | 1.2; 1.2; **1.8** |
| Alters its data | 1.3; 1.1; 1.3 |
| Has 1 Mbit/s left | 1.3; 1.3; **1.6** |

One run of `lab check deployed --seconds 150` met six power cuts, three of them to every replica and origin at once.
No promise was broken in 31,336 operations, and all 166 acknowledged publishes were read back.

## 600 relays

Unless a section says otherwise, it ran on one 32-CPU AMD EPYC VM. This section, the next and the leader's faults were measured on version 0.2.0.

```sh
TMPDIR=/dev/shm ridgeline lab scale --only idle,steady,patch,revocation   # allow 64 GB of memory
```

550 edges with 32 MiB of cache, 50 core relays with 128, three origins and five replicas run on loopback. 2,200 players ask
for 42,000 files a second from cold caches, file *n* of 200,000 in proportion to 1/*n*. Each is one segment in its own
tree. No download failed. The first run was the first to touch most of the VM's memory.

| | Three runs | Goal |
|---|---|--:|
| Segments a second | **35,684**; 43,463; 43,822 | 40,000 |
| A download's median and p99, ms | 6.1, 571; 1.9, 179; 2.3, 219 | |
| All nodes are ready | 2.8-3.2 s | 60 |
| The largest idle relay; with 200,000 trees | 24 MB; 74-78 MB | 30; 150 |
| The busiest idle relay's share of a CPU | 0.5-0.6% | 1 |
| A revocation reaches every relay | 0.59-0.68 s | 2 |
| Registry requests a second, idle; with players | 107-108; 411-441 | |
| Copies of a new patch that origins send to each region | 1.00 | 1.2 |

## Size

```sh
ridgeline lab registry                                                        # medians of three runs, six CPUs
ridgeline lab registry --names 10000000 --trees 2000000 --flood 0 --failovers 0   # one run, 16 CPUs, 30 GB of disk
```

Three replicas and an origin share one ext4 disk on a busy machine. Files are tiny, and names have 40 bytes.

| | 200,000 names and trees | 10 million names, 2 million trees |
|---|--:|--:|
| Names published a second, a tree each; in shared trees | 13,100 | 6,100; 80,000 |
| A round meanwhile, p50 and p99 | 0.8 and 9.8 ms | 0.8 and 14 ms |
| A replica's memory and disk | 125 MB, 124 MB | 370 MB, 3.5 GB |
| An edge's, with little cached | 50 MB, 55 MB | 224 MB, 2.8 GB |
| A replica is healthy after a crash; from an empty disk | 0.22 s; 0.7 s | 1.8 s; 21 s |
| No bulletin after all replicas crash | 1.1 s | 2.7 s |
| An edge serves the newest name after a crash; when new | 0.14 s; 0.5 s | 1.8 s; 19 s |

On four CPUs, `cargo bench -p ridgeline-registry` makes 1,000 and 2,000 one-name commits a second
with no failure, and a p99 of 11-63 ms.

## History

In `benches/history.sh 10 300 1000`, each nightly changes one file, and all but the last ten are retired and their holds ended. `FILES=500` gives the small
build. These are single runs on a busy machine, in `/dev/shm`. The large one was not run to 3,000.

| Files | Nightlies | A new edge fetches, MB | Healthy after | An origin's disk; memory | A replica's |
|--:|--:|--:|--:|--:|--:|
| 18,000 | 10 | 35.9 | 0.8 s | 91; 91 MB | 59; 88 MB |
| 18,000 | 300 | 36.2 | 0.6 s | 97; 261 | 641; 257 |
| 18,000 | 1,000 | 41.7 | 1.0 s | 119; 285 | 2,039; 413 |
| 500 | 10 | 1.0 | 0.2 s | 3; 10 | 3; 10 |
| 500 | 3,000 | 1.2 | 0.1 s | 4; 50 | 232; 146 |

A backup of 589 large nightlies restores in 84 s.

## Losing the leader, and floods

From `lab registry`, over fifteen faults of each kind, the gap between two bulletins is 0.56-0.60 s when the leader is killed, 0.66-0.67 s when it is
paused, and 0.03-0.07 s after SIGTERM.

Under 49,900 connections a second from 65,536 addresses, silent or with unfinished handshakes, a round's p99 rises from 4.9 ms to at most 16, and the longest
gap from 39 ms to 67. `key add` takes up to 66 ms from a member's address; a stranger [competes with the flood](../docs/internals/registry.md#floods).

## What players download

This section and the next two were measured on version 0.2.0, but for late patches and rollbacks. The machine was a busy 32-CPU AMD EPYC VM, so times are rough.

```sh
cargo build --release --bins --example replays -p ridgeline -p ridgeline-publisher
PEERS=1 PLAYER_CORES=0,1 benches/updates.sh OLD NEW   # also SECRET=1, PEERS=time, `insert FILE`, `small-files`
benches/publish.sh FILE; benches/republish.sh OLD NEW
taskset -c 0-2 benches/small-publishes.sh 1000 20 10
```

[What an update costs](../docs/performance/updates.md) has the figures for large builds.

Bytes include proofs and the manifest, but no packet headers. Every result is compared with its source. The builds are
PyPI's Windows wheels, and for the games Debian 12's and 13's packages. The encoder was tuned on all but PySide6 and OpenTTD.
The goals are 1.05 times the *best of both*, the shorter of bsdiff's and `zstd -19`'s patch for each file, and 1.05 times
`tar` with `zstd -9 --long`. `xdelta3 -9` and `rsync -z` send more than our update on every pair.

| MB | Build | Update | Best of both | Install | tar and zstd | Rollback with no delta |
|---|--:|--:|--:|--:|--:|--:|
| Panda3D 1.10.15 to 1.10.16 | 194 | 4.82 | 7.46 | 47.5 | 47.3 | 23.5 |
| Warzone 2100 4.3.3 to 4.5.5 | 316 | 148.35 | 148.38 | 254.8 | 253.2 | 63.3 |
| pygame-ce 2.5.5 to 2.5.6 | 24 | 0.76 | 0.83 | 8.9 | 8.9 | 3.4 |
| PySide6 Essentials 6.8.2 to 6.8.3 | 192 | 15.22 | 16.90 | 57.2 | 57.0 | 40.9 |
| Freeciv 3.0.6 to 3.1.4 | 52 | 4.80 | 5.89 | 24.3 | 23.7 | 13.5 |
| OpenTTD 13.0 to 14.1 | 31 | 5.59 | 5.80 | 8.3 | 8.6 | 6.9 |

Inserting 11 bytes in a 2 GB pack costs 2.6 kB, changing 100 of 100,000 small files 21 to 28 kB, and repairing six bytes
19 to 38 kB. A secret build costs at most 0.5% more, against a goal of 5%. Short ranges miss that, because the manifest comes
first: 1 kB of a 300 MB pack takes **0.38 MB** against 0.02, and a tiny update of it is **7%** longer.

If nine bytes change after a preload of 130 to 150 MB, public or secret, the update fetches under 2.4 kB. A rollback between two
44 MB builds takes 13.57 MB with no delta, and 2.69 MB after `channel set --delta-from`, which took 8.2 s. These are single runs.

## Time and memory

Three runs on tmpfs. The publisher, the cluster and bsdiff had the same four CPUs, and the player two of them. The goals are to publish no slower
than bsdiff, and to update at 200 MB/s in 300 MB.

| Pair | Publish, s | bsdiff, s | Update, s | Changed files written, MB/s | Player's memory, MB |
|---|--:|--:|--:|--:|--:|
| Panda3D | 5.4-5.5 | 7.6-8.3 | 0.29-0.31 | 380-410 | 89 |
| Warzone 2100 | 10.0-11.5 | 194-209 | 0.56-0.60 | 470-500 | 132 |
| pygame-ce | **0.67-0.71** | 0.43-0.45 | 0.06 | **170-176** | 33 |
| PySide6 | **9.4-10.0** | 9.5-10.6 | 0.42-0.45 | 350-380 | 79 |
| Freeciv | **3.0-3.3** | 2.8-3.1 | 0.31-0.36 | **128-150** | 53 |
| OpenTTD | 6.0-7.4 | 12.1-16.7 | 0.09-0.10 | 300-335 | 48 |

Ten unrelated variants of Panda3D in one build take 9 times as long to publish, and 8 times as long to update. The
publisher's memory grows from 536 to 843 MB, and the player's **from 92 to 140 MB**. By calculation an update can pass
300 MB from about 8 GB or 150,000 files.

## Plain files

The publisher and the cluster share 10 CPUs, and three origins one ext4 disk. A new 2 GB file took 1.9 s and 46 MB,
where three `dd conv=fdatasync` at once took 2.0 to 4.2 s. That flatters publishing, which waits only briefly for the third
copy. With 20 processes that publish 1,000 files of 20 KB a second, on 3 CPUs with the cluster, none failed, and the
p99 was 114-129 ms against a goal of 250.

### Publishing again

Shares are of the build's size, and the wire is all of the cluster's traffic. The goal for a small edit is 2%.

| The second build | On the wire | One origin's growth |
|---|--:|--:|
| A 2 GB pack of random bytes, with 11 inserted near its start | 1.32% | 0.51% |
| The same for a tar of a Debian `/usr` | 1.62% | 0.78% |
| 10 GB in five files, unchanged | 0.55% | 0.31% |
| 100,000 files of up to 8 KB, unchanged | 70% | 10% |

Each name costs about 420 bytes on an origin and 2.8 KB of traffic. An unchanged build **does not publish at the speed of hashing**, since each origin
[reads it back](../docs/internals/origins.md#shared-bytes).
