# When the flood overflows the receive queue

> Overtaken in part: cookies now carry timestamps, and an edge uses the short floor only in a flood. See
> [flooded-links.md](flooded-links.md).

## The problem

On the rig a frame costs the receive core about 430 ns, of which the filter is 90. So one core takes about
2.1 of the flood's 3 million a second, and the queue drops the rest, honest packets included. The edge
kept 14 to 18% of its goodput, and its worker was 85% idle. [The filter's entry](flood-filter.md) took that
for the rig's limit.

The idle worker said otherwise. What an edge receives from players is small: SYNs, asks and
acknowledgements. Losing a third of them costs no bandwidth, only time-outs, and Linux's shortest is 200 ms.

All figures are goodput kept by `lab bench --rig nic --turnover --receive-cores 1`, on 16 cores of a
virtual machine (Linux 7.3) whose other 16 were busy. One figure is one run.

## What each step gave

| Change | Kept |
|---|--:|
| None | 14%, 16% |
| A floor of 8 ms on retransmission, at the edge only | 20% |
| At the players only | 33% |
| At both | 50% |
| And a second SYN after 100 ms, not 250 | 48%, 55%, 41% |
| The same after 20 ms | 63% |
| 100 ms, and a request that does nothing when a new link falls silent | 43%, 30%, 51% |
| That request on any link, and time-outs that do not double | 32%, 49%, 48% |
| **And the floor on control links** | 62%, 60%, 56% |
| The same with 256 players, not 64 | 100% |

The two middle steps did not move goodput. They are kept because the slowest first byte fell from
1.6-3.3 s to 0.8-1.3 s. A second SYN after 20 ms was not kept: every player more than 20 ms away would send
several on every connection, to save a fifth of a second once in a flood.

The last step was found by accident. With 10,000 players arriving, one run delivered nothing for nine
seconds and then 7.9 GB in one. Every new player waits for a bulletin, so we took it that the edge's own round was
backing off. The stall did not recur in three runs after the change, nor in one before it, so that is not proved.

The edge keeps the usual floor on paths of 8 ms or more. There a long download has other packets in
flight to repair a lost acknowledgement, and wireless links pause for longer than a short floor allows.

## Wrong guesses

- We expected the slow first bytes to be the edge's first time-out of a second, since a connection that
  began with a cookie has no round trip yet. `ss` showed mostly something else: cookies carry no
  timestamps, so a time-out that has doubled stays doubled until a packet gets through at the first try.
  Timestamps in the cookie would mend both, and are the next thing to try.
- Looking at that showed a plain bug. Such a connection reported a round trip of zero, and so kept CUBIC
  on a long path, just when a flood made loss likely.
- We read 64 players as a saturated edge. Each waits about 100 ms for its bulletin, so they can finish 640
  files a second, and with a receive core the worker is a quarter idle. Times then come in steps of 100 ms, and
  a small delay halves the figure. The benchmark keeps that row, and has one with 256 players beside it.

## What is left

With one core for everything, receiving preempts the worker, and the full flood leaves it the 5% that
the kernel reserves. No time-out helps there.
