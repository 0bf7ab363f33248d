# Passing pieces: what really stopped the crowd

It overtakes what [pieces](pieces.md) says of private buffers, of copies for slow readers, and of what was still open.

## The problem

10,000 players at 0.5-1 Mbit/s, in a patch six times a 1 GiB cache, got 29-43% of their rate. Two earlier attempts
had changed thresholds of the memory cache.

## The arithmetic

| | Needed for 870 MB/s | There |
|---|---|---|
| Memory for pieces in flight | 14,000 a second of 64 KiB, for 10 ms: 9 MB | 1 GiB |
| The disk, since memory can hit only a sixth | 725 MB/s | 1,200-1,500 MB/s at any size from 32 KiB (`fio`) |
| The parent, from cold | About half of the bytes, in 1,500-byte frames | Enough, at three times the disk's processor time for each byte |
| Eight cores | At most 9.2 s/GB | 4-7 s/GB go when every byte is a hit, for nginx too. The edge took 14-17 |

So neither memory nor the disk was short. Processor time was, and waits for memory were a symptom of its backlog.

## What the profiles showed

| Seen | Cause | Change |
|---|---|---|
| Workers asleep on a futex for 42% of the time | The one lock that admits and evicts. A backlog pins blocks, which makes each search longer, which adds to the backlog | Passing pieces |
| Two workers on one core, and another core idle | This kernel packs threads on few cores | With a worker for every core, each keeps to its own, and serves the connections that arrive there |
| Reads given up after 50 ms on a disk that answered in 0.2 | A thread got its next read only in the worker's next round | Threads take jobs themselves |
| 6-12 MB unread on a parent's socket | Its task had 16 reads a round, and a piece takes one. The whole crowd waited for that task | Its turn is 4 MiB. At twice a core's load, from cold: 39 MB/s and 2,438 failures became 113 and 1 |
| Three or four writes and two copies for each piece | The kernel held 16 KiB, and the rest waited in the process | A slow reader is handed 128 KiB in one write |
| 1,200 honest players in debt | One sweep with no acknowledgement raised a doubt that only a drained socket cleared | Acknowledged progress clears it |
| 95.5% of the lines' rate with every byte a hit, and 76% at the 5th percentile | The congestion control's pace [spiralled down](real-players.md#very-slow-lines) | Very slow lines are not paced |

## Options for the lock

| Option | Verdict |
|---|---|
| A larger probation | It ended the waits and gave 63%. Every piece still takes the lock |
| A lock and a pool for each worker | Not built. Each search stays as long, and the cache is split |
| Pieces that pass by the cache | Chosen. With 5,000 players on four workers, 50% became 73-79%, with no wait for memory |

We had rejected private buffers as a second path through the fetcher. They need none: a passing piece is an ordinary
run whose memory is not a block's. A small table of weak references lets readers who come together share one fetch, and
the history of reads, now without a lock, admits a piece that is read again. The proof goes with the reader, so it is
read and checked once a run.

Pieces of 128 KiB halve the trips to the disk. The kernel reports room at half of its bound on unsent bytes, so holding
two pieces would have averaged 192 KB a player. The bound is instead raised for the one write: 79 KB.

## What is left

The edge is short of processor time, and the machine decides by how much: one build gave 60% and 96% within the hour, with
1,250 players on one core. Of a core that reads from disk, receiving acknowledgements takes 39%, the worker 24% and disk threads 14%.

- Submitting reads in batches would save most of the last: `fio` takes 14 µs a read that way, and our threads about 90.
  It was not built, since it needs a second way to read for hosts that forbid it.
- Passing only two acknowledgements a window through the filter saved nothing that could be measured. The frame's interrupt is the cost.
- A new player's first 256 KB come in five short pieces, because a peer that never reads must not be given more. In this
  short benchmark those are most of the pieces.

## Wrong guesses

That the disk was too slow. That pinning alone would do: it moved 50% to 46-62%, because the workers then slept on the lock.
That the failures under overload were all the debtors': most were the parent's task.

## The other rows

Each was profiled on one core. The trials ran on a loaded machine whose speed jumped by half between runs, so they rule out only large gains.

| Work | Where the core's time goes | Tried |
|---|---|---|
| Large hits | 80% is the kernel's work on each 64 KiB, as for nginx. The profile of 0.2.0 has the same shape | It was no regression: side by side on an idle machine, three runs gave 0.92-0.97 of nginx, and 0.2.0's relay 0.77-0.78. The old 1.09 was from another machine. What proofs left of a write took one segment of the next run, which was copied: fixed |
| 16 KiB hits | 62% is the kernel's, of which the copy is 11%. No function of ours has over 2% | Lending the pages: 17-19 thousand a second, against 13-19. Not kept |
| Ten times the memory | Hashing 24%, and copying what is not popular 18%. nginx does neither | Lending every page: 1,056-1,099 MB/s, against 1,125-1,307. Not kept |
| Cold small files | Sending 11%, receiving 28%, the disk's writer 10%, look-ups 6%, and a long tail | Never writing them to disk: 4,754 files a second against 3,637, in one pair. That is short of the goal too, and costs the parent |
| Real players | The core is idle in 70% of samples. Of the rest, a third is switching threads and timers for the rig's interrupt | Fewer acknowledgements through the filter, on slow lines only: no gain |
| Memory of a fast player | 169 KB unsent, since its socket holds 256 KiB | Nothing. Half of that doubles its wake-ups, in the row that matters most |

## At full size

Both sets of runs on the idle Zen 3 (the last at 126c8ae) had a congestion
control that Linux 6.12's verifier refuses, which was found afterwards. We infer that the edge fell back to BBR there: its real players cost
3.8-4.9 s/GB and overflowed as 0.2.0's do, while the same build behaved well on Linux 7. With that, 10,000 players filled eight cores at
230-340 MB/s and thousands failed, which is worse than the 29-43% and 0-153 failures that we began with. A benchmark should refuse to run
when the edge says that its host lacks something.

With the control mended, an idle Zen 5 gave 10,000 HTTP players 99% of their rate on four cores' time, in two runs of three. The first
gave 74% and 84%, and 125 failed. Another row was as bad in the same minutes, so we suspect the host, but did not show it.
