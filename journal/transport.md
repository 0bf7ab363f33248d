# Transport: datagrams by default, TCP as the fallback

## The problem

The design chose UDP because a flood can be sorted in the kernel, and asked that it earn its place
against TCP on each kind of link. Both were built for players. They carry the same asks and the same
verified segments, and share everything above `crates/client/src/link/`.

## The options, measured

All at commit 5b84035, on 16 cores of a shared virtual machine. Other work on that machine moved
repeats by up to 45%, so on loopback only large differences mean anything.

**One saturated edge core**, `ridgeline lab bench --seconds 3 --via udp|http`, 64 players, in MB/s. The
flood delivered 2.4 to 2.6 million packets a second.

| Case | Datagrams | TCP |
|---|---|---|
| No flood, three runs | 3,112; 3,006; 4,166 | 3,052; 3,998; 2,758 |
| Fake roots and false names, same runs | 2,978; 2,896; 3,601 | 2,836; 3,353; 2,688 |
| The same plus `missing-urls=20000`, one run | 3,195 (77% kept, p99 600 ms) | 1,689 (61% kept, p99 4,026 ms) |
| 16 KiB files, 192 players, one run | 57,100 files/s | 58,100 files/s |
| Receiver without GRO, one run | 2,304 | |

**One player on an emulated link**, `ridgeline lab link`, median of three, as a share of the link.

| Link | Datagrams | TCP on BBR |
|---|---|---|
| Clean, 50 Mbit/s, 40 ms | 92.8% | 91.0% |
| 300 Mbit/s, 40 ms, 1% loss | 90.6% | 75.1% |
| 15 Mbit/s, 220 ms, 3% loss | 87.9% | 82.6% |
| 50 Mbit/s with loss, jitter, reordering and a small MTU | 88.0% | 86.4% |

## What surprised us

- We expected datagrams to cost the edge less. On loopback the two cannot be told apart. Loopback
  flatters both: it carries a segment in one datagram, and gives TCP a 64 KB MTU.
- A flood of datagrams hardly hurts TCP players, since the kernel drops it before the edge reads it.
  What separates the two is a flood of HTTP requests, which shares the TCP players' workers.
- Our TCP link is slower than curl under loss (75% against 83%). We believe that the cause is its
  asks, which travel on the lossy path too, so that one lost ask holds up all behind it. The first
  version kept two periods' worth of asks open and got 43% on the 220 ms link with a 26 MB file. Keeping
  about six round trips' worth gave 74%. We stopped there, because a bulletin waits behind those asks.

## The choice

Datagrams are the default: they are as cheap, faster on lossy links, and keep more under a mixed
flood. They also do not depend on the edge's kernel offering BBR. In a simulation, a CUBIC flow beside
ours got 1% to 3% of the two lossy links.

TCP starts 0.5 s after datagrams and the first to answer wins, so a network that blocks UDP costs half
a second. Starting both at once would sometimes leave a player on the worse one for no reason.

TLS on the fallback checks no certificate. Edges are listed by address and are not trusted, and a check
would add a way to fail without protecting a byte. HTTPS is there for firewalls that pass only that port.

## Not measured

Relay links use datagrams only, and no TCP version of them was built. The player figures suggest that
it would cost about the same on a clean link and lose on a lossy one. No real network card was used.
