# The tree store: packs, an index, and the page cache

## The problem

An origin holds trees from a few bytes to 16 MiB, up to millions of them. Each must be on disk
before its receipt, be read a segment at a time, and give its space back when it is retired.

## Layout

| Option | Why not, or why |
|---|---|
| A file for each tree | A sync of the file and of its folder for every tree, and an inode each. Not built. |
| Payloads in redb | One writer at a time, and a file that does not shrink by itself. Not built. |
| **Append-only packs, with redb as the index** | Any number of trees share one sync of the pack and one of the index. Holes give space back with no compaction. |

Records are padded to 4 KiB, so that a torn write cannot reach a neighbour and a hole frees all of a
record. Two million one-byte trees therefore take 8 GB. Real small files share trees, so this costs
only in tests.

Each record carries its own layout and hashes. The index is then only a cache of the packs and the
catalogue, and a corrupt one is thrown away.

## Where the time went

A 2 GB file to three origins on one ext4 disk, on 16 cores of a busy 32-core AMD EPYC VM. The
variants ran in turn, twice.

| Variant | Publish | One origin's kernel time | Its peak memory | Then a cold `get` |
|---|---|---|---|---|
| A new 16 MiB buffer for each tree | 5.6 s, 4.4 s | 12.7 s, 8.2 s | 181 MB, 149 MB | 5.5 s, 5.8 s |
| **Buffers used again** | 2.0 s, 2.0 s | 2.2 s, 2.4 s | 98 MB, 99 MB | 3.9 s, 3.8 s |
| The same, with `O_DIRECT` writes | 3.6 s, 3.4 s | 1.2 s, 1.2 s | 98 MB, 99 MB | 3.8 s, 3.9 s |
| Three `dd conv=fdatasync` at once | 2.8 s, 2.3 s | | | |
| The same with `oflag=direct` | 3.1 s, 3.8 s | | | |

The guess was direct I/O: a lone `dd` had reached 1.6 GB/s with it and 0.34 GB/s without. The real
cost was faulting in fresh buffers, at seven times the origin's own work. With that gone, the page
cache won, probably because it lets one tree's sync overlap the next one's arrival. The direct
variant is in [experiments/direct-writes](../experiments/direct-writes).

The scrubber does read with `O_DIRECT`. Through the cache it would check memory and not the disk.

## Two passes over the source

A leaf commits to its file's digest, so nothing can be sent until the file has been read once. The
hashes of that pass take 2 MB for each GB, which at 100 GB is the whole memory allowance. Hashing
again in a third pass would avoid keeping them; writing them to a temporary file costs 0.2% of that
pass's I/O, so the publisher does that above 1 GiB.
