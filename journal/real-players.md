# Sending to real players

## The problem

The benchmarks' players took 200 MB/s each from no distance. A real one takes 5-100 Mbit/s from
20-80 ms away. BBR paces such a player in sends of two or three packets, each behind a timer, and the
player acknowledges every second packet. Eighty of them filled a core. On stock Debian it was worse in
another way: BBR is a module there, the node could not load it, and CUBIC collapsed under loss.

## Measuring it

This kernel has no netem. Holding back only the acknowledgements is cheap, but cannot lose a packet or
overflow a queue, and those decide whether large sends are safe. So the rig turns what the server sends
aside into TUN devices, and delivers it two packets at a time. It shares its line model with `lab link`.

Processor time is the time that the server's core was not idle. A process's own time misses the pacing
timers, which run in the idle task.

## The options

Eighty players on one core of an idle Zen 3. The first, second and last rows are medians of three runs.

| Sender | Processor s/GB | Of the lines' rate | Overflowed |
|---|--:|--:|--:|
| 0.2.0 | 5.86 | 56% | 1.8% |
| nginx with BBR and `tcp_tso_rtt_log=16` | 2.40 | 98% | 0.3% |
| 0.2.0, pacing in the relay under CUBIC | 5.93 | 37% | 0.0% |
| Our congestion control, with thinning | 2.17 | 96% | 0.0% |

On a busy Zen 5, in single runs, 0.2.0 cost 3.42 s/GB and ours 1.30. With the kernel's setting 0.2.0 sent 22
packets at once, and in queues of 5 ms 21% of them overflowed, where ours lose 3.6%. The rig ran late in those
two runs, so their processor times are left out.

**The kernel's setting** makes sends of up to 64 KiB, whatever the line. That is 100 ms at 5 Mbit/s. It also needs BBR,
and changes every connection of the host.

**Pacing in the relay** cannot work under BBR, which cuts the bursts up again. Under CUBIC the window
stays CUBIC's, which random loss keeps small, so the bursts are small too.

**A congestion control in BPF** (chosen) sets the size of a send for each connection, needs no module,
and can treat a child differently from a player. It costs a loader of our own, since aya has no
`struct_ops`, and an algorithm of our own to keep right.

**Thinning acknowledgements** in XDP (also chosen). Once sends were large, receiving was two thirds of
what was left. Passing about six a round trip saved a further 17% (2.0 to 1.65 s/GB on a busy Zen 5).
A frame that is dropped still costs its interrupt, so that is all that there is to gain on this rig.

## What failed in the algorithm

Single runs of `lab link` at 50 Mbit/s and 40 ms, unless they say *simulated*.

| Symptom | Cause | Fix |
|---|---|---|
| 41 ms of standing queue when alone | The highest of every acknowledgement's rate sample. Bursts shorten the interval that keeps those honest in BBR | One sample a round: 7 ms |
| 87% of the lines' rate at 0.1% loss | That queue, with a random loss, looked like a rival | A queue must outlast five rounds of draining: 96% |
| 3-17% beside CUBIC, 13% beside BBR | Draining a queue that was someone else's | Beside rivals, stop draining and be limited by the window |
| Four of our own flows kept 114 ms of queue (simulated) | Each took the others for rivals, and widened its window | Only an overflow, or a queue longer than ours could be, widens it: 38 ms |
| Four flows fell to 5% each on an empty line (simulated) | On a line much faster than the flow, acknowledgements come in clumps, so bursts left late and the measured rate spiralled down | After a long gap, the kernel's timer paces for two rounds |
| Lines of 0.5-1 Mbit/s kept their queue full | A few packets of our own looked like a rival's queue, and the first window was too large | Allow for them, and use every sample while starting: 265 ms became 70 (simulated) |
| 85% under jitter and 1% loss, where BBR gets 89% | The pace was the rate that survived the loss | Make up for up to 4% |

The fifth was the dangerous one. No run with one flow on a line shows it, and a player who downloads from
several edges is exactly that case.

Wrong guesses: that the timers were most of the cost, when acknowledgements were; and that a loss beside
a queue is always an overflow, when our own probing makes a queue every eighth round.

## Very slow lines

Under 3 Mbit/s a round trip has one burst or two. The one rate sample of an epoch then often comes from a burst's first
packet and is too low, and the pace follows it down: to 44% of 1 Mbit/s at 20 ms (simulated). Three sends in four needed a timer.
Single runs of 1,250 players at 0.5-1 Mbit/s on the rig, all hits:

| Sender | Of the lines' rate; 5th percentile | Median queue | Simulated |
|---|--:|--:|---|
| Before | 95.5%; 76% | 51 ms | 44% on its worst line |
| Bursts of six | 98.7%; 92% | 73 ms | 25% on its worst line |
| No pace: six packets whenever the queue is down to two; three; four (chosen) | 92.9%; 96.3%; 98.3% | 54; 72; 83 ms | 98% or more on all, with a timer for one send in ten |
| nginx with BBR | 99.8%; 99% | 111 ms | |

Beside a simulated CUBIC at 2 Mbit/s, in a queue of 100 ms, the rival now keeps 32% where it kept 69%.

## Left as it is

- Three of our flows on one line with a short queue take each other for rivals that do not give way, and
  9-15% of their packets overflow, where BBR loses 5%. Giving way three times in a row, not once, cut that to about 1%
  (simulated). But it left us 13% beside BBR, where we get 43%, and cost jittery lines 2%. The two cases
  look alike from inside one flow. A player's client could tell them apart. Opening a full window only by whole bursts
  gave 5-21 packets a send on three simulated lines of five, but left one flow 7%, and changed nothing on the two that lose a tenth.
- Beside CUBIC in a queue of half a round trip, the simulated rival keeps 28-30%, which is under a third.
- On a saturated core a tenth of the time goes to pacing timers again. Tolerating gaps of 16 ms gave no
  gain that could be measured (1.17 and 1.24 s/GB), and jittery lines did worse, so it was taken out.
- In a very shallow queue, 4-6% of packets overflow, because bursts keep growing back.
- A player above 20 Mbit/s has 256 KiB unsent, which is over the goal of 150 KB. Half of that would double
  the worker's wake-ups for the players who take most of the bytes.
- Large hits go through a pipe 4 KiB at a time, where nginx's `sendfile` moves ext4's large folios.
