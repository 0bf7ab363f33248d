# The baseline

> This records 0.1.0 and the build before it. [Performance](../docs/performance/README.md) has today's figures.

The baseline is commit `7e63c28`: the first build in which
every role was a real process and a download was verified at every hop. It had one plain socket for
each worker and no defence in the kernel.

## Its figures

`ridgeline lab bench` with no options: one edge worker on one core, a warm cache, 64 players, 32
files of 16 MiB with Zipf popularity, every byte checked. The flood is 2 million fake roots and 1
million false names a second. The run had 16 cores of a busy 32-core AMD EPYC machine, on loopback,
so the attackers fell short of the rate that was asked for.

| Run | No flood, MB/s | p99, ms | Flood delivered, packets/s | Under the flood, MB/s | Kept | Failed downloads |
|---|---|---|---|---|---|---|
| 1 | 2,637 | 4,685 | 2.40 million | 3.8 | 0.1% | 31 |
| 2 | 2,798 | 1,937 | 1.97 million | 11.5 | 0.4% | 14 |
| 3 | 2,620 | 4,261 | 2.38 million | 4.5 | 0.2% | 13 |

Two things stood out. The flood did not slow downloads, it ended them: honest requests shared one
receive queue with it, and the kernel dropped both alike. And even in peace the players were served
very unevenly (Jain's index 0.37 to 0.46), so the p99 was 18 to 41 times the median.

Also at this commit, on `ridgeline up --loss 2`, a 2 GiB file was published in 3.0 s with a peak of
37 MB, and came back identical through `get` in 32 s with a peak of 46 MB, and through curl in 12 s.

## Against 0.1.0

`7e63c28` and `8d39fb8`, the last commit of 0.1.0 that changed code, ran the same command in turn, five times
each, on an otherwise idle 32-core AMD EPYC machine. Rates are MB/s and times are ms.

| Run | Build | No flood | p99 | Flood, million packets/s | Flooded | p99 | Kept | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `7e63c28` | 1,673 | 5,185 | 2.44 | 3.1 | never | 0.2% | 35 |
| | final | 2,542 | 517 | 2.18 | 2,451 | 565 | 96% | 0 |
| 2 | `7e63c28` | 2,101 | 4,043 | 2.31 | 2.7 | never | 0.1% | 48 |
| | final | 2,549 | 555 | 2.41 | 2,557 | 600 | 100% | 0 |
| 3 | `7e63c28` | 1,317 | 5,412 | 2.44 | 1.8 | never | 0.1% | 30 |
| | final | 2,077 | 662 | 2.41 | 2,860 | 499 | 138% | 0 |
| 4 | `7e63c28` | 1,909 | 5,279 | 2.41 | 3.5 | never | 0.2% | 32 |
| | final | 2,240 | 575 | 2.31 | 1,969 | 672 | 88% | 0 |
| 5 | `7e63c28` | 1,942 | 4,025 | 2.44 | 4.1 | never | 0.2% | 35 |
| | final | 2,255 | 555 | 2.21 | 2,099 | 687 | 93% | 0 |
| Median | `7e63c28` | 1,909 | 5,185 | 2.44 | 3.1 | never | 0.2% | 35 |
| | final | 2,255 | 555 | 2.31 | 2,451 | 600 | 96% | 0 |

The 138% is noise in that run's first half, not a gain from being flooded, and it shows how far any
one share can be trusted. This machine was about a quarter slower than the one that gave the final
code 2,542, 2,836 and 2,910 MB/s under the flood (75, 94 and 94%) a few minutes earlier.
The default ten attacking cores did not reach 3 million
packets a second. Fairness rose from 0.31-0.38 to 0.98, which is why the median download got slower
(about 145 ms to 460) while the p99 fell ninefold.

The benchmark of 0.1.0 warms the cache with two passes and the baseline's with one. At `7e63c28`, one
pass already put every segment in memory.
