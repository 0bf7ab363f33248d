# Beside nginx

Each server gets one CPU, the same files and the same players, on [the rig](../docs/performance/rig.md). Ridgeline verifies
every segment at every hop, and nginx nothing. Ridgeline is ahead for real players, small files
and HTTPS, level on large files, and behind on those that are not in its memory.

This page is of TCP and HTTP, and was last measured on 0.3.1 or earlier. [The rows](../docs/performance/rows.md#what-a-byte-costs) compare datagrams, which our client uses by default.

![The median of each server on each kind of work](peers.svg)

<!-- begin figures -->
| Work | Ridgeline | nginx | Ratio | Goal |
|---|--:|--:|--:|---|
| Real players, processor s/GB | 1.22 (1.11-1.25) | 1.76 (1.68-2.45) | 1.44 | 1: met |
| The same over HTTPS | 2.08 (1.54-3.70) | 2.61 (2.27-2.74) | 1.25 | 1.3: **missed** |
| 16 KiB hits, thousands a second | 20.3 (15.8-21.1) | 12.4 (8.9-14.6) | 1.08-2.37 | 1.6: **unsettled** |
| The same with 32 in flight | 66.4 (62.2-73.5) | 19.9 (14.9-21.9) | 3.3 | 3: met |
| 16 MiB hits, MB/s | 5,669 (5,458-5,750) | 5,845 (5,756-5,940) | 0.97 | 1.2: **missed** |
| The same by plain HTTP | 7,034 (6,676-7,607) | | 1.20 | |
| The same over HTTPS | 698 (599-836) | 421 (408-433) | 1.66 | 1.6: met |
| Four workers, against one | 19,991 (17,792-20,255) | | 3.53 | 3.5: met |
| Ten times the memory cache, MB/s | 1,664 (1,600-1,766) | 3,365 (2,366-3,624) | 0.49 | 0.75: **missed** |
| Cold large files, frames joined, MB a processor second | 798 (749-941) | 745 (247-1,070) | 1.07 | 1.5: **missed** |
| Cold small files, thousands a second | 7.4 (6.6-7.9) | 3.3 (3.2-3.5) | 2.26 | 3: **missed** |
<!-- end figures -->

These are medians and ranges of three runs, on a virtual machine with 32 Zen 3 CPUs, or Zen 5 for real players. The small, cold and large HTTPS rows
had half of it, beside another benchmark. A ratio near its goal settles little. Cold caches are full and evicting, and
nginx is not charged for writing its own out. [Floods](../docs/performance/flood.md) are compared apart.

## Real players

Eighty players take 300 MB/s between them, which is 96% of their lines' rate, with a median queue of 9 ms.

- TCP downloads from several edges share a line, make small sends and overflow its queue. Our client with three edges
  got **85%, 86% and 42%** of its rate, lost 9-12% of its packets, and cost 2.2, 2.0 and 7.8 s/GB.
- With 240 players both servers fill the CPU, and nginx does better: 1.58 s/GB against 2.03, in one run.
- Beyond what is in flight, a player at 0.5-1 Mbit/s costs 97 KB, kernel included, and one at 5-100 costs 178. The goal is 150.

## Crowds and failing disks

Players at 0.5-1 Mbit/s start at random offsets of a patch six times the memory cache, which has 100 KB for each. The goal
for 10,000 on eight workers is 95% of their rate, no failure, and first bytes within 1 s. These are three runs on a Zen 5.

| Players | Of their rate, % | Failed | First byte, p99, s | CPUs busy |
|---|--:|--:|--:|--:|
| Plain HTTP, from cold | **74**; 99; 99 | **125**; 0; 0 | **4.7**; 0.5; 0.4 | 4.3-7 |
| From disk | **84**; 99; 99 | 0 | **1.8**; 0.2; 0.2 | 3.6-7.2 |
| Our client, from cold | **77; 75; 82** | 0 | **5.9; 5.4; 5.1** | 6-6.4 |
| From disk | 96; 95; **94.7** | 0 | **1.9; 1.9; 2.2** | 5.3-6.1 |

Three runs by plain HTTP (`benches/caches.sh crowd/http`) on an idle Zen 3 failed none. A download counts as failed after 5 s without
a byte, and up to 1,148 did while compilers shared the edge's CPUs.

Without Ridgeline's congestion control the same crowd needs far more. On a Zen 3 where it appears not to have loaded, players got
**27-39%**, and thousands failed.

While the cache's disk hangs, the p99 of files in memory is 6.7 ms, from 6.3, in one run. The goal is at most double.

## Running it

```sh
micromamba create -p ~/nginx -c conda-forge nginx && cargo build --release
sudo env "PATH=$HOME/nginx/sbin:$PATH" benches/peers.sh 'real|real/https|large|https|small|pipelined'
```

That prints a line for each row, and `list` names the rest. `benches/caches.sh` has those beyond memory. `ridgeline lab peers --rig nic` runs all kinds of
work three times, also on Varnish and on `lab/bench/iroh-peer`; `--page` rewrites the first table and the chart.
That needs 32 CPUs, 40 GB in `/dev/shm` and 12 GB on a real disk. Without the rig it needs no root.

| Work | Files | Players |
|---|---|---|
| Real players | 8 of 16 MiB | 80, on [the default lines](../docs/performance/rig.md#real-players) |
| 16 MiB hits | 8 (`--shrink 4`) | 48 for each worker |
| 16 KiB hits | 2,000 (`--shrink 8`) | 192, or 16 connections with 32 requests in flight on each |

File n is asked for in proportion to 1/n, over lasting connections. Every byte is compared with what was
published. Ridgeline has its defaults, and its own client on the data port; HTTPS is ordinary requests, with
TLS 1.3 and AES-128-GCM.

nginx 1.31 caches whole files on ext4, with `sendfile`, `open_file_cache` and no logs. For real players its
kernel has BBR and `tcp_tso_rtt_log=16`, which costs a third of what stock BBR or CUBIC does.
