# Pieces: memory for slow readers

It overtakes what [runs](runs.md) says of read-ahead and of S3-FIFO.

## The problem

A reader pinned a run of 1 MiB and had 4 MiB opened ahead of it, however slowly it read. With a patch six
times a 1 GiB cache, 10,000 players at 0.5-1 Mbit/s got a quarter of their rate, and 5,600 failed. Each
can have 100 KB.

## Options

| Option | Verdict |
|---|---|
| Room for the whole run, filled 128 KiB at a time and kept briefly | A prototype gave 99% with 0.8 MiB a player. It cannot go lower, and a one-byte range still takes 1 MiB |
| Slots of one segment | Not built. Receiving, direct I/O and lending pages all want contiguous memory |
| Private buffers for slow readers | Not built. A second path through the fetcher, and two readers would fetch twice |
| A cache entry for any range of a run | Chosen. A whole run is the largest piece, so there is one path |

**How far ahead.** We first meant to count the bytes that are open ahead, and stop at a budget. Readers who
stall would then hold the budget for a minute. Instead the time is the budget over the cache's recent
turnover, which needs no account for each reader and forgets those who stall.

**A slow reader needs none.** Its socket holds a good part of a second, so its next piece is read when the
socket has room, and leaves at once.

## What failed

Figures are from `lab relay crowd` at 100 KB of cache a player, single runs on a loaded machine.

| Version | Players | Share of line rate | Failed |
|---|--:|--:|--:|
| Pieces alone | 300; 1,500 | 21-25%; 29% | 120; 420 |
| Slow readers get copies, and awaited pieces are moved out of a block that goes | 300 | 97% | 0 |
| The same, cold, on a disk that others kept busy | 1,500 | 79% | 0 |

We had counted bytes, but memory leaves by the 2 MiB block. One payload waiting for its socket, or one piece
waiting for its reader, pinned 63 others. The last row was the same fault again: reads and writes that queued
for the disk pinned their blocks. A short read now goes to a parent after 50 ms, and queued writes are given up once
readers have waited 40 ms for memory.

Keeping a piece for three times the read-ahead's time looked tidy. With ten times the memory in files that was
40 ms, less than a round of turns, so runs were evicted untaken and read again 64 KiB at a time: 0.34-0.43 of
nginx. Kept for a second, it is 0.68-0.70.

**Still open.** At 1,500 players rows reach 95-99%, but one run of our client had waits for memory and first bytes of
6 s. At 4,000, HTTP got 64% cold and 96% from disk, and our client 73% and 88%, with thousands of such waits. We
suspect that loans take half of the cache and the main queue half of the rest, which leaves pieces a quarter. The
only runs at 10,000, before the last changes and with the origin on the edge's disk, got 12-24%.

The first rule for copying popular runs out of a block looped for ever on a block that was half full and
all popular. A block now stays if three quarters of what it *uses* would.

## Admission

S3-FIFO admits whatever is read twice. One threshold on a count of reads, raised until what is above it
fits, does the work of a frequency sketch with no comparison of victims. The price is inertia: content that
is read no more often than the old favourites displaces them only after the counts are halved, which took
ten passes in the test where S3-FIFO took six. A launch reaches the highest count at once.

## Lent pages

Reusing a page that the kernel has acknowledged is a third faster on cold files, and wrong when the reader is
on the same host, which a relay cannot tell through a veth. So only what is above the threshold is lent, and
it seldom leaves. All else is copied, and its pages are used again as they are.

## First touches

A cold cache in a virtual machine used to make readers wait so that it could grow slowly, and first
bytes took 10-15 s. It still recycles what is on disk in preference to growing, but never waits.
