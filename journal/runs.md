# Runs: one pool of memory, one worker, one proof

[Pieces](pieces.md) overtakes what this says of read-ahead and admission.

## The problem

On a link with Ethernet's MTU, 0.1.0 was behind nginx on all but small hits. A miss made 8 thread hops
and 15 copies for each 16 KiB, and hashing was a tenth of its cost. [Transport](transport.md) says why
the bytes now go over TCP. This entry is about what happens to them inside a relay.

Every figure here is a single run on a 32-core AMD EPYC virtual machine (Linux 7.3) whose other cores
were saturated. Current ones are in [performance](../docs/performance/README.md).

## The proof

| Option | For | Against |
|---|---|---|
| A path for each segment, as before | Nothing changes | 11 more hashes a segment, and a header between payloads, so that a run is not contiguous in memory |
| Hash the whole run as one subtree | The least hashing | Nothing can be forwarded until 1 MiB has arrived, at each hop |
| **The run's 64 payload hashes and one shared path** | Checked once; each segment then goes on as it arrives | 2 KB for every ask, however short |

Runs are counted from the start of the file, not of the tree. A run can then lie in two trees, but two
names for the same bytes have the same runs, which is what lets relays share them. The signed formats
did not change.

## Sending without a copy

One core sent 512 MiB to four loopback readers with CUBIC, in MB/s:

| Bytes in a send | `write` | `sendfile` from a memfd in huge pages | `vmsplice` from anonymous huge pages |
|--:|--:|--:|--:|
| 16,384 | 3,075 | 4,780 | 4,838 |
| 262,144 | 6,132 | 7,384 | 8,072 |
| 1,048,576 | 6,618 | 7,491 | 8,171 |

The hard part is knowing when a page may be written again. We first meant to use TCP's
acknowledgements. That is wrong for a reader on the same host, such as a reverse proxy: its kernel
acknowledges pages that it still shares with the sender. `MSG_ZEROCOPY` has true completions, but
copies on local delivery. Acknowledgements in our own protocol would not cover HTTP.

So a page that the kernel was given is never written again; its block gets new pages. Replacing and
filling a block cost 59 µs a MiB in anonymous memory, against 33 for filling alone, and 124 in a memfd,
which also needs `MADV_COLLAPSE`. That decided for `vmsplice`. A test holds acknowledged, unread bytes
while their block is reused, and fails every time if the pages are not replaced.

Content that is sent for the first time is copied after all. Splicing it kept its block until the next
acknowledgement was noticed, up to 200 ms on an idle connection, and then cost new pages. With that
change, and slower growth, cold large files went from 151-238 to 345 MB/s, beside nginx's 513-620.

## Blocks

Runs of any size lie end to end in 2 MiB blocks, and leave a block at a time. Size classes would have
avoided copying out the popular runs of a block that goes, but they are how the old cache reached twice
its budget. We did not build them.

Memory is taken when a run is asked for, so the pool is also the bound on pending fetches. That has a
price where the first touch of memory is dear: here 2.7 ms a MiB, against 0.03 for the second. Eight
cold readers ask for 128 MiB at once, which is most of a second of touching at each tier. Growth is
therefore paced while blocks whose content is on disk can be reused. On half of the machine, with nginx at 650 MB/s,
three runs of each way of spending less on it gave:

| Cold large files | MB/s |
|---|--:|
| **Paced growth** | 369-414 |
| Growth paced by the time of one touch, not twelve | 370-446 |
| No pacing | 175-267 |
| No pacing, small pages | 373-392 |
| Paced, 24 blocks before any is reused | 380-444 |
| Paced, 2 MiB of read-ahead for each player | 429-478 |

The last stands in for taking memory only when bytes arrive, and would cost a distant origin most of its
rate. A timeline puts touches at 16% of the edge's core and waits at 10%, so with neither we would be at
0.9 times nginx. We left it.

## Why cold work still misses its goals

A cold edge's core, at 345 MB/s on the rig: receiving frames 20%, the disk cache's writer on tmpfs 19%,
idle 16%, first touches 12%, hashing 7%, the copies in and out 8%. nginx pays the same for frames and for
its write, and has no hashing, so 1.5 times its rate would need the write left out. We kept the write,
for the reason in [the earlier entry](cold-path.md). For cold small files, reading each binding and its
proof from the catalogue was another 26%. Doing that on the worker when the page cache has it, and keeping the
tree's upper nodes, took 10,700-11,400 files a second to 11,300-13,300.

Beyond the memory cache we read, hash and send each byte, while nginx never touches one. From a real disk,
the page cache's own work is 45% of our time. Direct reads would save most of that, and still be far behind, but
would waste the spare memory of every host whose `memory_mib` is left at its default. We did not build them.

A 16 KiB hit is one receive, one send and one acknowledgement for both servers, and those are over 60%
of our time. Most of the rest is cache misses in three tables. Three times nginx is out of reach while
each player asks for one file at a time.

## The build

Three runs of each in turn, in thousands of 16 KiB files a second:

| Build | Hits | Cold | Program |
|---|---|---|--:|
| **Cargo's default** | 52.1, 52.2, 60.5 | 9.5, 10.4, 11.5 | 62 MB |
| Thin LTO, one code-generation unit | 56.5, 55.1, 59.1 | 10.5, 10.4, 9.3 | 41 MB |
| The same with mimalloc | 57.9, 56.4, 61.1 | 11.6, 10.9, 7.1 | |

The gain is within the spread, as two thirds of the time is the kernel's, and the README's first command
would take longer to build. [The patch](../experiments/link-time) is kept.

## Wrong guesses and faults found

- One cold run gave 1,467 MB/s, and we nearly believed it. The benchmark's second library had the same
  bytes as its first under new names, so the edge shared them and fetched only proofs. Libraries now
  differ.
- Blocks on loan counted as pending fetches. With all of them on probation, nothing could be evicted
  and every miss hung. A test with stalled readers found it.
- Review found that a data frame for an ask not yet made ended the process, that a whole answer not
  marked last got honest parents shunned, and two ways for slow readers to hold memory outside the
  bound. Each has a test.
- `up --loss` first used a socket filter, which this kernel allows on TCP only with privileges.
