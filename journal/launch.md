# A launch on real machines

> Overtaken in part: read-ahead by [pieces](pieces.md), turns by [one account for each payer](one-account.md), BBR and
> the bound on unsent bytes by [sending to real players](real-players.md), and changes of edge by
> [a region is one cache](a-region-is-one-cache.md).

## The problem

Every overload figure came from one machine, with no delay on the path. We ran one download and then a
whole launch across machines, as [the figures](../docs/performance/machines.md) describe, and fixed the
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
