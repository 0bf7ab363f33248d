# A download goes on while its acknowledgements are lost

## The problem

Plain HTTP downloads failed in the flood, and the lab reported both a lost request and a begun download as "stalled". It now tells them apart.

An edge's packets get out, and only the way in loses any. If the last acknowledgements of a window are lost, a time-out sends one packet that the player
already has. That draws one acknowledgement, and gives the player nothing to read. With a time-out each second, the player gives up after about five.
At 40% loss that is one such pause in a hundred.

## Options

| Option | Verdict |
|---|---|
| Shorter time-outs | Linux takes no cap under a second. Its linear time-outs are only for under four packets in flight |
| Slower turns while the queue loses packets | Not built. [The flood overruns the queue by itself](helpers-in-shifts.md#why-turns-are-not-slowed-when-the-queue-loses-packets) |
| **Three new packets after each time-out** | Chosen. The player has bytes to read whatever is lost, and sends more acknowledgements |

The congestion control opens the window, and only while it is frugal. The kernel's timer sends just the old packet, so the worker's sweep pushes the rest.

## Figures

The workload of `target/10000-http` with a patch of 500 MB, in the order run. The machine was a Zen 5, mostly with several times more work than cores, so no run is valid
and the rates say little. The build without the change also lacked an hour's other commits.

| Build | Gbit/s: peace; flood | Lost in the queue | Could not connect | No response | Stalled once begun |
|---|--:|--:|--:|--:|--:|
| With | 11.4; 5.2 | 39% | 544 | 335 | 4 |
| Without | 11.7; 4.5 | 42% | 387 | 181 | 61 |
| Without | 11.1; 4.7 | 64% | 2,110 | 1,024 | 1,092 |
| With, as the machine's load doubled | 3.3; 4.1 | 53% | 473 | 317 | 17 |
| With, on a quieter machine, and a patch of 2 GB | 12.5; 6.0 | 57% | 1,520 | 853 | 12 |

## The price, and what is left

- A line that really is congested gets four packets after a time-out, and not one, while the edge is frugal.
- A socket that goes idle in a flood costs up to 35 more system calls. We did not measure that apart.
- We did not find why a few still stall. A socket with nothing unsent has nothing to push.
- Near players have CUBIC, and gain nothing. Each of `flood/crowd-http`'s makes a request for every MiB, so lost requests are probably most of its failures.
- Nothing behind the queue can save a lost SYN or request.
