# A launch on real machines

> Overtaken in part: read-ahead by [pieces](pieces.md), turns by [one account for each payer](one-account.md), BBR and
> the bound on unsent bytes by [sending to real players](real-players.md), and changes of edge by
> [a region is one cache](a-region-is-one-cache.md).

## The problem

Every overload figure came from one machine, with no delay on the path. We ran one download and then a
whole launch across machines, as [the figures](#the-figures-of-020) describe, and fixed the
workloads before the first run. Both found faults that loopback had hidden.

## One cold download

**`get` paid for two trips to the origin.** A new client asks for one run until its bulletin and binding
have come, and an edge read ahead only among the asks that it had. A cold 4 MiB took 488 ms, against 370
for curl and for nginx.

| Option | Verdict |
|---|---|
| The client asks for four runs blind | Would help warm files too. But each small file would cost three refusals, which count against the player. Not built |
| **An edge that misses a whole first run fetches the next three** | 378 ms. It touches only misses, and the edge knows the length |

**A quiet minute cost the window.** Parents closed connections that had been quiet for 60 s. The child
dialled again at once, so nothing showed but TCP's slow start: 1,130 ms for the next 4 MiB, against
nginx's 378. We first suspected `tcp_slow_start_after_idle`, which BBR ignores. An idle child now gets a
sign of life every 20 s.

**Still open: 128 MiB by curl.** It took 10% longer cold than warm in two sets of runs, and 17% in the
last, which is the one that we report. The origins' connections were retransmitting, and the player's rate
dipped several times in each download. With `READY_BYTES_MAX` at 16 MiB in place of 4, four downloads took 4.09
to 4.24 s, against 4.36 to 5.04 s just before. We left it, because each slow reader could then hold four
times the memory, and that was not tried under a flood.

## The crowd

The first launch failed 47 of 6,108 downloads, no better than 0.1.0's 49. The dead core, origin and leader
were not the cause. A trace of each failed client showed that a connection on a full link got 50 to
130 KB/s, with a quarter of its packets lost, and that three things then went wrong.

| Cause | Fix | Failed |
|---|---|--:|
| A bulletin waited 5 to 10 s behind unsent data, often longer than a lease, so the player released nothing that it got. Quick writes of a few bytes had also passed for a fast link | After a write that takes 400 ms, writes are the shortest and the kernel holds 16 KiB unsent | |
| After any setback, even a change to a better edge, arriving bytes no longer held off the time-out | They always do. A call that keeps failing still ends | 5, with both |
| Every edge refused a cold file as "busy" for 20 s | "Busy" holds off the time-out, for three times its length | 0 |

The last fix stretches what `--timeout` means. The other way was to call those failures honest, but a
player who is told to try again only rejoins the same queue.

With `udp.uplink_mbit` set, 10 failed at first. Players behind one address share a turn, and the edge
measured the wait of the address, not of its players. They waited over 2 s each and changed edges about
five times. Once it measured theirs, the longest stall fell from 17 s to 4 s.

## What remains

The p99 with default settings is worse than 0.1.0's. An edge that is not told its link's rate cannot see
that the link is full, so it refuses nobody for that, and BBR decides who is slow. Learning the rate from
its connections' losses is what we would try next.

## The figures of 0.2.0

Every machine here is an AMD EPYC virtual machine with Linux 7.3, its default network settings and an
MTU of 1,500 bytes. Every connection uses BBR, and the nodes run without root and so without XDP.
Traffic goes through a software tunnel on the machines' own cores, which also makes the delays and
rate limits. The machines' speeds differ by up to a factor of two, so compare figures only within one
table. MB is 10^6 bytes.

### One download, beside nginx

Four machines of four cores: a player, an edge, a core, and one for three origins and three registry
replicas. The player is 20 ms and 300 Mbit/s from the edge, and the core is 100 ms from the origins.

A chain of three nginx 1.22 servers runs on the same machines. It has its files and caches in memory,
`sendfile`, the largest send buffers allowed, and upstream connections that stay open for an hour.

Each time is that of a new process, from start to exit, and its file is then compared with the
original. A *cold* file is random bytes that no cache has seen, and *warm* is the same file again. The
three ways take turns. The table has medians and ranges in ms, of five runs for 4 MiB and three for
the rest.

| File | curl from nginx | `ridgeline get` | curl from the edge |
|---|--:|--:|--:|
| 10 KB, cold | 157 (157-160) | 180 (176-202) | 162 (160-174) |
| 10 KB, warm | 51 (51-54) | 180 (176-180) | 51 (50-52) |
| 4 MiB, cold | 384 (379-387) | 372 (369-382) | 394 (379-689) |
| 4 MiB, cold, after 70 s with no traffic | 394 (389-397) | Not run | 382 (376-382) |
| 4 MiB, warm | 272 (271-275) | 310 (308-317) | 270 (267-276) |
| 128 MiB, cold | 4,047 (4,017-4,058) | 4,198 (4,148-4,395) | 4,605 (4,377-4,972) |
| 128 MiB, warm | 3,943 (3,931-3,980) | 3,923 (3,917-3,958) | 3,925 (3,915-3,945) |
| 128 MiB, the first after the servers start (one run, before the others) | 4,818 | Not run | 6,036 |

| Goal, cold | `get` | curl |
|---|---|---|
| 4 MiB no slower than nginx | Met | **Missed** by 3%, which is within the spread |
| 128 MiB within 15% of the warm time | Met: 7% | **Missed**: 17% |

The path from the origins loses packets. An edge stops fetching once 4 MiB are waiting for
the player, which lasts 0.1 s on this link, and a repair takes longer. nginx buffers the whole file.

A new `get` waits for a bulletin from the registry, so it
pays the 100 ms even for a warm file.

### A launch on 42 machines

Three regions are 80, 140 and 180 ms apart. Each has a registry replica, an origin, two cores, six
edges and four machines for players, 20 ms away. Registry replicas have one processor core, and the
rest have two. Each edge's link is limited to 150 Mbit/s each way. Capacity, as measured with 144
players who never pause, is 316 MB/s, or 319 MB/s for 0.1.0.

The patch is 256 files of 4 MiB, and file *n* is asked for in proportion to 1/*n*. All relays start
empty. Each of 6,108 players is a new client that arrives at a random moment, downloads one file and
compares every byte. The players of one machine share its address.

```sh
ridgeline lab load --publish --patch launch --files 256   # once, with the publisher's settings
# On all 12 players' machines at once, each with its own seed and its region in the launcher's settings:
ridgeline lab load --patch launch --files 256 --arrivals 3.1:15,9.4:40,1.9:45 --seed 10 --json
```

At 35 s a core, an origin and the registry's leader fail together, and stay down. In the first run
they are frozen, in the second killed, and in the third cut off from the network. Version 0.1.0
(`7c40440`, with this command added) met the same players and faults on the same machines. It has no
`udp.uplink_mbit`.

| Seconds | Asked for, of capacity | Goodput, MB/s, mean of the runs | With `uplink_mbit = 150` | 0.1.0 |
|---|--:|--:|--:|--:|
| 0-15 | 0.5 | 151 | 153 | 150 |
| 15-35 | 1.5 | 300 | 268 | 297 |
| 35-40, after the faults | 1.5 | 300 | 259 | 278 |
| 40-55 | 1.5 | 303 | 273 | 306 |
| 55-70 | 0.3 | 311 | 286 | 313 |
| 70-85 | 0.3 | 317 | 294 | 321 |
| 85-100 | 0.3 | 121 | 250 | 119 |

| Frozen; killed; cut off | Default settings | With `uplink_mbit = 150` | 0.1.0 |
|---|--:|--:|--:|
| Failed downloads | 0; 0; 0 | 0; 0; 0 | 13; 0; 49 |
| Median, s | 11; 10; 11 | 33; 33; 34 | 20; 22; 20 |
| p99, s | 53; 53; 53 | 47; 47; 48 | 44; 45; 49 |
| The worst second from 35 to 55 s, MB/s | 286; 283; 280 | 222; 247; 223 | 247; 264; 248 |
| The longest wait for a first byte, s | 28; 25; 34 | 9; 4; 7 | 20; 18; 20 |
| The longest wait for a later one, s | 29; 30; 26 | 4; 4; 4 | 21; 11; 22 |
| From the peak's end until its players have left, s | 34; 33; 33 | 42; 41; 43 | 40; 34; 42 |

The p99 counts a failure as endless. The median and the waits cover finished downloads.

**No download fails, but the slowest 1% take longer than in 0.1.0.** Forty seconds at 1.5 times capacity
leave 20 s of work queued, so long times are certain, and the columns differ in who bears them. With
default settings the queue is in the network, where the connections share unevenly. Setting
`uplink_mbit` evens that out and ends the long waits, for a tenth of the goodput.

Patience explains part of the difference in failures. Version 0.1.0 gives up after 20 s without
progress. Today's client waits longer while edges say that they are busy
or bytes are arriving. With default settings, 9 to 26 players in each run went over 20 s without a
verified byte.
