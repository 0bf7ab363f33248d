# From the disk to datagrams with no copy

> Overtaken in part: [reads are now made in batches, and slow players' bytes read once](batched-reads.md).

## The problem

`target/library` has 2,250 players, 20 GB on disk and 2 GiB of memory. It got all of its lines in peace, and kept 67-71% in the flood.
We expected the flood to starve its cold tenth. It did not: the edge had no processor left for its disk.

## Where the time goes

Each column is one valid run on 32 Zen 3 cores with Linux 6.18, by [watch.py](../experiments/read-path/README.md). It counts for 8 s, and samples the last 2 s.
The flood leaves the edge its three workers' cores, since the other three only receive. The lines are the limit, at 12.4 Gbit/s.

| | Before, flooded | The same with nothing cold | After, flooded | After, in peace |
|---|--:|--:|--:|--:|
| Gbit/s | 8.73 | 11.98 | **12.13** | 12.34 |
| % of the lines | 70 | 96 | **97** | 99 |
| First byte p99, s | 0.96 | 1.20 | 1.33 | 0.62 |
| Processor seconds a GB, without the receive cores | 2.41 | 1.76 | 1.54 | 1.91 |
| **Workers,** in cores | 2.03 | 1.89 | 1.73 | 1.92 |
| Our code | 0.62 | 0.57 | 0.64 | 0.85 |
| The kernel's send | 0.77 | 0.74 | 0.44 | 0.42 |
| Copies, ours and the kernel's | 0.22 | 0.27 | 0.08 | 0.10 |
| **The disk's readers** | 0.63 | 0.67 | 0.63 | 0.93 |
| Of that, the MAC | 0.11 | 0.14 | 0.13 | 0.15 |
| Workers waited for a core | 0.92 | 0.64 | 0.75 | 0.28 |
| Sends that made no copy, % | 26 | 31 | 82 | 82 |
| Reads a second, in thousands; their mean size, KB | 9.9; 69 | 10.4; 84 | 7.6; 103 | 7.3; 105 |
| Read and evicted unsent, % of reads | 29 | 14 | 9 | 8 |
| Memory of whole framed runs, MB | 1,070 | 1,070 | 638 | 570 |
| Lost at the receive queues, % | 13 | 10 | 15 | 0 |
| The parent's packets that it sent again, % | 10 | | 13 | 0.1 |

No download failed, and no write was skipped. A read took 0.3-0.4 ms, so nobody waited for the disk. The run in peace gave the attackers' cores to the players.

Before, the edge's threads used 2.6 of their three cores, with or without the cold tenth. Half of the memory held framed copies of whatever had been read twice. The rest
turned over so fast that pieces shrank and left unsent, and the cold tenth made that worse. Each byte that was not in such a copy was copied twice more.

The roofline is a bare send for each burst (0.22 cores), the MAC (0.06), a direct read of each piece (0.1) and hashing what is fetched (0.03): about 0.4 cores, against 2.3.
The largest parts left are our own code, which has no single cost over 0.07, and the readers' threads.

## Options

| Option | Verdict |
|---|---|
| Frames on the disk | Not built. It needs a second format and a copy in the writer, and streams would copy every read apart. An edge cannot know who will read what it stores |
| Hand the kernel each header and payload apart | Not built. It saves our copy, but a send without one takes at most 17 pieces |
| **Read plain bytes a page into the piece's room, check them, and spread them out in place** | Chosen. The check has just brought them into the processor's cache. The disk's format does not change |
| Whole framed runs only as pieces of the one cache | Not built. Popular content that both kinds of player read needs both forms |

A framed piece needs no whole framed run, so it gets one only once its count of reads is full. A stream that meets a popular framed piece has it made plain.
What is fetched stays plain, since the writer and other names need that.

Such a piece is a page longer than a power of two, so two of 1 MiB do not fit a block. It is cut where its block ends.

The pool's pages are used again, which framed runs' never were. Fresh pages would cost about what the copy did. So a send holds its pieces until the kernel reports it.
The kernel numbers sends itself, and a refused one may or may not take a number. Its report is there at once if it did, so reading the reports puts the count right.

## Each change by itself

These are 140 fast players on one core, with 2 GB on disk and 192 MiB of memory. They get 95-99% of their lines, which is 4.3 Gbit/s. Each figure is one run.

| Processor seconds a GB | A host that was busy | A quiet one | Read, MB/s |
|---|--:|--:|--:|
| 0.5.0 | | 1.32 | 412 |
| Neither change | 1.85 | | 542 |
| io_uring | 1.47 | | 515 |
| **Framed pieces** | **1.06** | **1.07** | 374 |
| Both | 1.10 | | 377 |

So that is 0.81 times 0.5.0's cost, and **the goal of 0.6 is missed.** The code before this change was dearer than 0.5.0, since it evicted 236 MB/s unsent. nginx was not measured.

Slow players gained nothing. With 384 MiB, 450 of them read 87-88 bytes for 100 sent, against 90-92. With 192 MiB it was 107-119, against 106-127, on a very busy host and with the ring below.

## io_uring, which was taken out

A ring for each worker replaced the readers' threads. With it `target/library` took 2.07 cores for 10.2 Gbit/s, in a run that the host spoilt. It had two faults:

- **A completion acts on its thread as a signal does,** and probably cut a `splice` short, which the sender took for a full socket. About one run in six of a test hung in an HTTP response,
  with bytes in hand and an empty socket. None of 20 did without the ring. `IORING_SETUP_DEFER_TASKRUN` should cure that, and was not tried.
- **ext4 and XFS wait for a place in the disk's queue** inside `io_uring_enter`, [though they are told not to](https://github.com/axboe/liburing/issues/826). A hung disk would stop a worker.
  The [patch](../experiments/read-path/README.md) has the kernel's threads start each read, which gives back part of the gain.

## Writes that were skipped

The writer held 64 MiB, and the rest was never written. A cold edge that fetched 1.2 GB/s skipped 45-73% of it. What does not fit is now noted, and written later if memory still has it.
That helps a patch that fits in memory. Filling the disk of `target/library` still takes five or six passes, against seven.
