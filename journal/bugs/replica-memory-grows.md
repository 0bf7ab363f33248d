# A replica's memory grew with every nightly

## How it showed

In `benches/history.sh`, a replica's resident memory rose by 0.2 MB for each large nightly, and nobody knew why.

## Cause

We found no leak. These are glibc's `mallinfo2` and the resident size of a lone replica of 0.3.0, in MiB, from one run of each build:

| Files | Nightlies | `names.redb` | In use | Free in the allocator | Resident |
|--:|--:|--:|--:|--:|--:|
| 500 | 100 | 0 | 27 | 10 | 35 |
| 500 | 1,200 | 30 | 52 | 44 | 93 |
| 500 | 2,000 | 50 | 59 | 40 | 97 |
| 18,000 | 50 | 43 | 71 | 93 | 155 |
| 18,000 | 150 | 145 | 71 | 112 | 178 |
| 18,000 | 250 | 248 | 74 | 172 | 234 |

What is in use follows the index until that outgrows its cache of 32 MiB, and then only swings between saves. The later growth
is freed memory that the allocator keeps.

## Fix

A replica calls `malloc_trim` every 10 s (`allocator.rs`). After 50 large nightlies it then held 127 MB, against 220 MB, in one
run each of `benches/history.sh 50`. No longer run was finished.

## Test

`a_replica_gives_back_the_holes_in_its_heap`, in the registry's `tests/memory.rs`. It makes the holes itself: after real publishes,
the difference was 5 MiB against 14, too little for a test that must never fail by chance.

## Cost

Each call locks the allocator's heaps, one after another.

Found by: the audit of 0.3.0.
