# An update's round trips, and its line

## The problem

Each skipped release cost nine round trips, because the deltas of a chain were looked up, read and downloaded in turn. And a large update left its line idle half of the time.

## Round trips

A pack of 4 MB gets 20 small edits in each release. The line has 100 Mbit/s and 80 ms, and there are two edges. The programs were built in the test profile, and ran on a busy machine.

| Releases behind | Before, s (one run) | Now, s (two runs) |
|---|--:|--:|
| None | 0.95 | 0.93-0.94 |
| 1 | 2.09 | 1.41-1.42 |
| 5 | 6.17 | 2.17-2.19 |
| 15 | 15.24 | 2.19-2.26 |

The changes were not timed apart. By count:

| Change | Round trips saved |
|---|---|
| The list of ancestors names every delta, so all are looked up at once, and then all their heads are read | About ten for each release |
| Short deltas are downloaded side by side, with the blocks, and applied in turn | One for each release whose patches do not come with its head |
| The first delta and the label are looked up beside the release | Two or more |
| Before it reports a download, a launcher asks about a key that it knows, and not for the release again | Three |

What is left of an update with nothing to do is the client's: two new links, the channel, a second word on its rollout, and the release under a fresh bulletin.

## The line

One budget of memory covered a patch from its first byte until it was written, and the largest took 59 MB of 136. So while one arrived, only one was applied.
Now downloaded bytes have 48 MiB of their own, and three of the largest patches are applied at once. Threads that write one file take a lock of ours, on which they sleep. On the file system's they spun.

A patch of 208 MB to 600 MB of 0 A.D., in memory, at 1 Gbit/s and 30 ms, took 3.8 to 4.0 s before and 3.3 to 3.5 s after, in three runs of each in turn. Its memory rose from about 320 MB to 360.
A plain `get` of as many bytes took 2.2 s, and the line needs 1.7. That was twice the line. But the machine was overloaded and the build not optimised, and the update took 5 processor seconds.

### A larger patch, on a quiet machine

`benches/large-update.sh` cuts two packs from 0 A.D.'s `public.zip`. The update downloads 684 MB and writes 3.1 GB, in memory. The line has 1 Gbit/s and no delay, and needs 5.47 s.

One run of a release build on a busy machine gave the timeline: 0.4 s for the manifest and the plan, 6.3 s downloading, 0.4 s reading back, and 0.8 s for the commit and the profiler's exit.
Of its 21 processor seconds, LZMA2 took 31%, BLAKE3 14%, the kernel's copies for reads 7% and zstd 6%. So three patches at once had no slack: a run of patches with LZMA2 filled the queue, and the line stood still.

These are three runs of each in turn, of one release build with switches, on a quiet EPYC:

| Seconds | 8 cores | 4 cores |
|---|--:|--:|
| Three patches at once | 6.43, 6.85, 7.44 | 6.71, 6.71, 6.87 |
| Five | 6.25, 6.38, 6.61 | 6.26, 6.27, 6.28 |
| Five, and sections read back as soon as they are whole | 6.22, 6.23, 6.30 | 6.25, 6.28, 6.35 |

That is 1.14 to 1.16 times the line. It was 1.17 to 1.36 before, so most of the earlier factor of two was the busy machine, the shorter patch or the delay.
The early read gains nothing on four cores, and on eight its gain is within the spread. Memory was 380 to 440 MB in every row, but on a busy machine five patches took 70 MB more.
Replaced files are now deleted on several threads. That and the writers' lock were not timed by themselves.

Not measured: a line with delay, a real disk, and a patch of many files. By reading, blocks are looked up only once a long delta has been applied, which idles the line for a few round trips.
The rest is the publisher's: a patch reserves and reads all of its source, though its steps may take a third of that.

In [a launch](launch-with-a-hand-of-edges.md), installing is 0.7% of a player's time. The one wait that must stay there is the fresh proof of the key before the commit.

## A patch in place still reads its pack

The goal was to read at most 8 times the patch. A pack of 4 GB with a patch of 37 MB reads 115 times that. The only way not to is to trust the pack's times and hashes that were kept.
Rot changes no time, and an update promises to mend rot in every file that it changes. [That was tried](an-update-costs-the-patch.md), and the promise stays. The read runs beside the download.
