# Reading the disk in batches, and each byte once

## The problems

The threads that waited for the disk took [0.6 to 0.9 cores](framed-pieces.md) in `target/library`, or 80 µs for each read of 100 KB. The read itself and its MAC need about a third of that.
And slow players with under 0.8 MiB of memory each had their bytes read more than once.

## Batches

| Option | Verdict |
|---|---|
| io_uring on the worker | No. Starting a read can wait for a hung disk. And a completion sets `TIF_NOTIFY_SIGNAL`, which the kernel takes for a pending signal, so a `splice` can end early. The sender took that for a full socket, which is how [responses hung](framed-pieces.md#io_uring-which-was-taken-out) |
| io_uring on a thread of its own | It would do, but most containers forbid it |
| Larger reads | They are as large as memory allows: a piece must be sent before it is evicted |
| **Linux's own asynchronous I/O, on one thread for each worker** | Chosen. Its completions interrupt no thread, and a hung disk stops only that one |

The gain is in the wake-ups, and not in the interface. At 2,000 reads a second and 0.3 ms for each, few overlap by themselves. So while several are under way, the thread sleeps for 4 ms and nobody wakes it.
A lone read, or 4 MiB of them, is collected as it ends. We tried no other period.

These are single runs on one core of a busy Zen 5, with 192 MiB of memory. The rig's players were short of time in all of them.

| Players | Reads a second | The readers' threads, in cores | They waited for the core |
|---|--:|--:|--:|
| 140 fast, a thread for each read | 2,100 | 0.23 | 0.65 |
| In batches | 2,300-2,600 | 0.09-0.15 | 0.09-0.16 |
| 450 slow, a thread for each read | 4,700 | 0.26 | 0.99 |
| In batches | 3,800-4,500 | 0.09-0.10 | 0.11 |

Half of what is left on that thread is the MAC. The worker's profile is flat: its largest function takes 2% of the edge's time.

Near HTTP players have little read ahead, so the 4 ms could slow them. With 64 MiB of memory, 16 of them got 0.7 to 1.6 GB/s against 1.2 to 1.7, and 48 got 1.2 to 1.8 against 0.9 to 1.7.
Those are four pairs each on a very busy host, which show no loss and would hide one of a fifth. With a hung disk (`lab relay hung-disk`), no download failed.

## Each byte once

450 slow players read 1.2 GB evenly, so reading each miss once gives 85 to 90 bytes for 100 that are sent.

| Build | Read for 100 sent | Evicted unsent, MB/s |
|---|--:|--:|
| As it was | 137 | 60 |
| What is owed stays in the main queue too, and repairs do not count as progress | 126-135 | 46-59 |
| **The lead is measured by places in files** | **87** | **0** |

We first blamed the eviction. A piece that the cache remembers enters the main queue at once, where nothing kept it for its reader. That was a fault, which a unit test shows, but not this one.
Its first cure had no bound, and let readers who took nothing push out all popular content.
Then we took the cache to be simply too small, as [the earlier entry](one-read-ahead.md) had.

A log of ages settled it. Half of the pieces were taken within 60 ms, and those that were evicted had waited for 530. So some players were read far ahead of. A session counted the bytes that it had opened, less all that it had sent.
But the log also showed a player beginning its next run, and coming back. Such an ask reset the count, and nothing ever corrected a count that was too low. We did not trace the drift any further.
Now only bytes that were read ahead shorten the lead, so no error lasts.

With 900 players, which is 0.2 MiB for each, one run read 89 bytes for 100 and gave them 94% of their lines. Before, it was 165 and 56%.

## Beside nginx

Each is one valid run on an idle machine with 32 cores, before that bound. 0.5.0 was not run beside them, so the goal of 0.6 times its cost is not shown.

| Row | Processor seconds a GB | nginx | Goal | % of the lines; nginx's | Read for 100 sent |
|---|--:|--:|---|--:|--:|
| `cost/140-disk` | 0.84 | 1.69 | 2.5 times: **missed**, at 2.0 | **92.5**; 95.5 | 49 |
| `cost/900-disk` | 2.12 | 4.56 | Twice: met | 98.6; 81 | 58 |

We do not know why the fast players got under 95% of their lines. The 4 ms are a suspect.

`target/library` gave 12.3 Gbit/s in peace and 12.1 in the flood, with a first byte p99 of 0.63 and 0.62 s. In the flood one download stalled for 5 s, and we did not find why.
