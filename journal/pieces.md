# Pieces: memory for slow readers

[Passing pieces](passing.md) overtakes what it says of private buffers and of what was still open.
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

The first rule for copying popular runs out of a block looped for ever on a block that was half full and
all popular. A block now stays if three quarters of what it *uses* would.

## Loans to slow readers

At 1,500 players rows reached 95-99%, but at 4,000 thousands of misses waited for memory. Counting blocks at those
moments showed 95-97 of about 190 on loan, which is the limit of a half. A slow reader of a popular piece was still
lent its block, and in a crowd a piece is popular by chance. The rest of probation was being filled, or held a long
piece for its reader. So slow readers now get copies once an eighth of the cache is on loan. Always copying was not
built: it would charge every player under 10 Mbit/s on an edge with memory to spare.

Each row is one run of 4,000 players by HTTP, with 410 MiB and four workers, on a loaded machine. Each cell is from
cold, then from disk. The machine changed more than most versions did, so only the two pairs, each run back to back, compare well.

| Version | Share of line rate | Waits for memory | Failed |
|---|--:|--:|--:|
| First pair: before | 67%; 74% | 25,476; 24,602 | 0; 0 |
| First pair: copies past an eighth (chosen) | 94%; 91% | 1,535; 0 | 0; 0 |
| Second pair: before | 24%; 39% | 18,760; 25,189 | 611; 1,076 |
| Second pair: copies past an eighth | 60%; 57% | 13,553; 793 | 0; 1 |
| With that, probation may take seven eighths of what is not lent | 63%; 70% | 0; 0 | 0; 0 |
| Or a short read goes to a parent after 10 ms (two runs) | 50-59%; 60-67% | 8,124-8,525; 86-4,542 | 0; 0-2 |
| Or no early eviction from a full pool (two runs) | 51-59%; 54-58% | 6,025-9,320; 1,517-2,055 | 0; 0 |
| That, and eight short reads queued for each disk thread | 37%; 48% | 26,926; 28,957 | 661; 315 |

The last four were not kept, since none showed a gain in rate. The first of them ended the waits, and deserves a quiet machine.

**Still open.** Memory is not the only limit: one run had no waits and got 63%. In the slow runs most short reads gave
up waiting for a disk thread, while the disk did about 230 reads a second. We suspect that a busy worker hands its
places on too slowly, and then pays more to fetch. A longer queue only pinned more blocks. While memory was short,
searching for a block took a fifth of the edge's samples, under the cache's one lock.

**The goal is missed.** It is 95% for 10,000 players, with no failure and first bytes within 1 s. These are three
runs of `benches/caches.sh crowd/http` at 04bbc08, on an idle machine with 32 cores:

| | Share of line rate | Failed | First byte, p99 | Waits for memory | Fetched; read from disk | Cores of 8 |
|---|--:|--:|--:|--:|--:|--:|
| From cold | 43, 43, 41% | 4, 1, 0 | 1.5, 1.6, 1.5 s | 2,525-6,022 | 81-84%; 3-4% | 6.5-6.6 |
| From disk | 29, 42, 31% | 153, 0, 11 | 4.5, 2.4, 2.7 s | 1,875-13,873 | 61-63%; 20-23% | 5.2-6.5 |

So even on an idle machine, an edge with the patch on its disk fetches most of it again. Earlier runs at this size got
12-24%, but with the origin on the edge's disk and before other changes, so they do not measure this one.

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
