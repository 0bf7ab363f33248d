# Segments of 16 KiB, in trees of 1,024

## The problem

A segment is the unit that a relay verifies, caches and waits for. A small one pays the fixed cost
of a leaf and a path too often. A large one must arrive whole before any of it moves on, takes more
datagrams that can each be lost, and makes a short range or a small edit fetch bytes that nobody
wanted. A tree's size trades signature checks against the length of the path in every segment.

## The options

`experiments/segment-size`, one AMD EPYC core, medians of five. The time is one hop's whole check,
with the tree's one signature (40.8 µs) spread over its leaves.

| Segment | Leaves | Check | Rate | Proof, as a share of the payload |
|---|---|---|---|---|
| 1 KiB | 1,024 | 3.11 µs | 329 MB/s | 36.0% |
| 4 KiB | 1,024 | 3.14 µs | 1,305 MB/s | 9.0% |
| 8 KiB | 1,024 | 3.38 µs | 2,425 MB/s | 4.5% |
| 16 KiB | 16 | 5.42 µs | 3,021 MB/s | 1.1% |
| **16 KiB** | **1,024** | **3.62 µs** | **4,527 MB/s** | **2.3%** |
| 16 KiB | 65,536 | 4.57 µs | 3,587 MB/s | 3.4% |
| 32 KiB | 1,024 | 5.58 µs | 5,878 MB/s | 1.1% |
| 64 KiB | 1,024 | 9.67 µs | 6,776 MB/s | 0.6% |

A segment that fits one datagram is attractive, because nothing needs reassembling. The first row
rules it out: BLAKE3 hashes sixteen 1 KiB chunks side by side, so 16 KiB costs hardly more than 1.

Above 16 KiB the check gains 30% and then 15%. It runs only on a miss and at the player, never on an
edge's hits, so it does not move the main figure. The costs do grow. At 3% loss a 16 KiB segment (14
datagrams on a 1,280-byte path) needs a second round trip 35% of the time, and a 64 KiB one 81%. Each
edit in a release costs about one segment more than its own bytes: an update with 40 edits came to
1.115 times the new bytes, against a goal of 1.15, and 64 KiB segments would have added about 2 MB to
its 30.8 and missed.

For trees, 1,024 leaves is where the signature has stopped mattering (1% of the check) and the path
has not started to. It also makes a tree 16 MiB, which a publisher and an origin can hold in memory.

## What we changed from the first design

The first design put the signed root in every segment. Ours carries only the root's hash, and the
signature is in the name's catalogue entry, which a relay has before it asks for anything. That saves
68 bytes a segment, but the real gain is that no packet can put a signature of its own choosing in
front of the verifier. The flood of invented roots ends at a 32-byte comparison.

A leaf commits to the payload's BLAKE3 *subtree* value, not to a hash of its own. The file's plain
digest then follows from the leaves, so an origin checks a claimed digest without a second pass.
